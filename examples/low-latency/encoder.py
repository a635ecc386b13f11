#!/usr/bin/env python3
"""One of two encoders, each with its own directory: encoder.py HOST:PORT/BUCKET/DIRECTORY TOKEN START COLOUR

ffmpeg encodes, and publishes low-latency DASH itself. It cannot write the parts of low-latency
HLS, so it also hands its fragments to this script, which puts them and their playlist.

The encoders are *epoch-locked*. Both take frame N at the time START + N / 25, as they would from
one camera, so both give the same numbers to the same segments. Each marks a corner with its colour.
"""

import http.client
import itertools
import queue
import subprocess
import sys
import threading
import time
from typing import IO

FPS = 25
PART_FRAMES = 5
PART_S = PART_FRAMES / FPS
SEGMENT_PARTS = 10
SEGMENT_S = round(SEGMENT_PARTS * PART_S)
WINDOW_SEGMENTS = 30


def start_ffmpeg(place: str, token: str, colour: str) -> "subprocess.Popen[bytes]":
    dash = (
        f"f=dash:ldash=1:streaming=1:use_timeline=0:seg_duration={SEGMENT_S}:frag_type=every_frame"
        ":init_seg_name=init.mp4:media_seg_name=$Number$.m4s:method=PUT:http_opts=auth_type=basic"
    )
    fragments = "f=mp4:movflags=empty_moov+default_base_moof+frag_keyframe:flush_packets=1"
    mark = f"drawbox=0:0:16:16:{colour}:fill"
    # Each part begins with a key frame, so that a player can come over from the other encoder at any part.
    arguments = f"""
        -loglevel error -probesize 32 -f rawvideo -pix_fmt gray -s 8x8 -r {FPS} -i pipe:0
        -filter_complex scale=320:180[camera];testsrc2=s=320x180:r={FPS},[camera]overlay=shortest=1,{mark}
        -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g {PART_FRAMES} -b:v 400k
        -pix_fmt yuv420p -flags +global_header
        -f tee [{dash}]http://encoder:{token}@{place}/dash/stream.mpd|[{fragments}]pipe:1
    """
    command = ["ffmpeg", *arguments.split()]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def run_camera(ffmpeg: IO[bytes], start: float) -> None:
    """Sends a blank frame at each frame's time. ffmpeg draws the picture on it."""
    for frame in itertools.count():
        time.sleep(max(0, start + frame / FPS - time.time()))
        ffmpeg.write(bytes(8 * 8))
        ffmpeg.flush()


def split_fragments(ffmpeg: IO[bytes], pieces: "queue.Queue[bytes]") -> None:
    """Queues the init segment, then each fragment, and at the end nothing."""
    piece = b""
    while header := ffmpeg.read(8):
        piece += header + ffmpeg.read(int.from_bytes(header[:4], "big") - 8)
        if header[4:] in (b"moov", b"mdat"):
            pieces.put(piece)
            piece = b""
    pieces.put(b"")


def playlist(parts: int, start: float) -> str:
    """The playlist once this many parts have been put."""
    segments = parts // SEGMENT_PARTS
    first = max(0, segments - WINDOW_SEGMENTS)
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start + first * SEGMENT_S))
    lines = [
        "#EXTM3U",
        "#EXT-X-VERSION:6",
        f"#EXT-X-TARGETDURATION:{SEGMENT_S}",
        "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.0",
        f"#EXT-X-PART-INF:PART-TARGET={PART_S}",
        f"#EXT-X-MEDIA-SEQUENCE:{first}",
        '#EXT-X-MAP:URI="init.mp4"',
        f"#EXT-X-PROGRAM-DATE-TIME:{date}",
    ]
    for number in range(first * SEGMENT_PARTS, parts):
        segment, part = divmod(number, SEGMENT_PARTS)
        if segment >= segments - 3:
            lines.append(f'#EXT-X-PART:DURATION={PART_S},INDEPENDENT=YES,URI="part-{number}.m4s"')
        if part == SEGMENT_PARTS - 1:
            lines += [f"#EXTINF:{SEGMENT_S},", f"{segment}.m4s"]
    return "\n".join([*lines, f'#EXT-X-PRELOAD-HINT:TYPE=PART,URI="part-{parts}.m4s"', ""])


def main(place: str, token: str, start: str, colour: str) -> None:
    front, directory = place.split("/", 1)
    connection = http.client.HTTPConnection(front)

    def put(name: str, body: bytes) -> None:
        headers = {"Authorization": f"Bearer {token}", "Connection": "close"}
        connection.request("PUT", f"/{directory}/hls/{name}", body, headers)
        answer = connection.getresponse()
        if answer.status != 200:
            sys.exit(f"{name} got {answer.status}: {answer.read().decode()}")
        connection.close()

    ffmpeg = start_ffmpeg(place, token, colour)
    pieces: queue.Queue[bytes] = queue.Queue()
    threading.Thread(target=run_camera, args=(ffmpeg.stdin, int(start)), daemon=True).start()
    threading.Thread(target=split_fragments, args=(ffmpeg.stdout, pieces), daemon=True).start()
    put("init.mp4", pieces.get())
    segment = b""
    for number, part in enumerate(iter(pieces.get, b"")):
        put(f"part-{number}.m4s", part)
        segment += part
        if (number + 1) % SEGMENT_PARTS == 0:
            put(f"{number // SEGMENT_PARTS}.m4s", segment)
            segment = b""
        # An encoder that has been held up catches up sooner with fewer playlists.
        if pieces.empty() or not segment:
            put("index.m3u8", playlist(number + 1, int(start)).encode())


if __name__ == "__main__":
    main(*sys.argv[1:])
