"""Every value written is unique, and follows from its name and size alone.

So a digest names the one request that wrote it, and the checker can work out what any
range of it should have held without the record storing a byte.
"""

import functools
import hashlib
import random

MIN_BYTES = 32
MAX_BYTES = 4 << 20
PART_BYTES = 5 << 20


@functools.cache
def _noise():
    return random.Random(0).randbytes(MAX_BYTES + PART_BYTES)


def value(name, size):
    if size > PART_BYTES:
        return value(name, PART_BYTES) + value(f"{name}+", max(MIN_BYTES, size - PART_BYTES))[: size - PART_BYTES]
    head = hashlib.sha256(name.encode()).digest()
    start = int.from_bytes(head[:4], "big") % MAX_BYTES
    return head + _noise()[start : start + size - len(head)]


def digest(data):
    """MD5, because that is the ETag that S3 gives a plain PUT."""
    return hashlib.md5(data, usedforsecurity=False).hexdigest()


def written_by(write):
    """The bytes of a recorded write. An object made of parts is their values, joined."""
    return b"".join(value(name, size) for name, size in write.get("parts") or [(write["value"], write["size"])])


def multipart_etag(part_digests):
    return f"{digest(bytes.fromhex(''.join(part_digests)))}-{len(part_digests)}"
