"""Every value written is unique, and follows from its name and size alone.

So a digest names the one request that wrote it, and the checker can work out what any
range of it should have held without the record storing a byte.
"""

import functools
import hashlib
import random
import sys

MIN_BYTES = 32
MAX_BYTES = 4 << 20
PART_BYTES = 5 << 20


@functools.cache
def _noise():
    return random.Random(0).randbytes(MAX_BYTES + PART_BYTES)


def _pieces(name, size):
    if size > PART_BYTES:
        return _pieces(name, PART_BYTES) + _pieces(f"{name}+", size - PART_BYTES)
    head = hashlib.sha256(name.encode()).digest()
    start = int.from_bytes(head[:4], "big") % MAX_BYTES
    return [head[:size], memoryview(_noise())[start : start + max(0, size - len(head))]]


def value(name, size):
    return b"".join(_pieces(name, size))


def digest(data):
    """MD5, because that is the ETag that S3 gives a plain PUT."""
    return hashlib.md5(data, usedforsecurity=False).hexdigest()


def written_by(write, first=0, last=sys.maxsize):
    """The bytes of a recorded write, or a range of them. An object made of parts is their values, joined."""
    wanted, offset = [], 0
    for part in write.get("parts") or [(write["value"], write["size"])]:
        for piece in _pieces(*part):
            wanted.append(piece[max(0, first - offset) : max(0, last + 1 - offset)])
            offset += len(piece)
    return b"".join(wanted)


def multipart_etag(part_digests):
    return f"{digest(bytes.fromhex(''.join(part_digests)))}-{len(part_digests)}"
