"""record_ffmpeg.py SHARDWRIGHT CLUSTER URL SEGMENT_TYPE: the steps of docs/clips.md, with ffmpeg at both ends.

The encoder lists three segments of one second. Each clip must decode to just the frames of its span.
"""

import os
import re
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import datetime, timedelta

program, cluster, url, segment_type = sys.argv[1:]
os.environ["SHARDWRIGHT_CLUSTER"] = cluster
FPS, SECONDS = 25, 9
MASTER = "video/live/news/master.m3u8"


def shardwright(*words: str) -> str:
    return subprocess.check_output([program, *words], text=True).strip()


def get(path: str) -> str:
    try:
        return str(urllib.request.urlopen(f"{url}/{path}", timeout=60).read().decode())
    except urllib.error.HTTPError:
        return ""


def wait_for(what: str, is_there: Callable[[], object]) -> None:
    deadline = time.monotonic() + 100
    while not is_there():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


def frames(playlist: str, stream: str) -> list[str]:
    """The hash of each decoded frame."""
    decode = f"ffmpeg -nostdin -loglevel error -xerror -i {url}/{playlist} -map 0:{stream}:0 -vsync passthrough -f framemd5 -"
    return [it.split()[-1] for it in subprocess.check_output(decode.split(), text=True).splitlines() if it[0] != "#"]


shardwright("bucket", "create", "video")
shardwright("bucket", "open", "video", "--prefix", "live/", "--prefix", "clips/")
shardwright("bucket", "expire", "video", "live/=24h")
token = shardwright("token", "create", "--bucket", "video", "--prefix", "live/")
encode = f"""ffmpeg -nostdin -loglevel error -re -f lavfi -i testsrc2=s=160x90:r={FPS} -f lavfi -i sine -t {SECONDS}
    -map 0 -map 1 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g {FPS} -c:a aac
    -f hls -hls_time 1 -hls_list_size 3 -hls_flags program_date_time -hls_segment_type {segment_type}
    -master_pl_name master.m3u8 -method PUT -headers"""
children = [subprocess.Popen([program, "record", "video/live/"])]
try:
    wait_for("record", lambda: ".turn" in shardwright("ls", "video/.shardwright-record/live/"))
    ladder = ["-var_stream_map", "v:0,agroup:a,name:video a:0,agroup:a,name:audio", f"{url}/video/live/news/%v.m3u8"]
    children.append(subprocess.Popen([*encode.split(), f"Authorization: Bearer {token}\r\n", *ladder]))
    first = "video/.shardwright-record/live/news/video.m3u8/"
    wait_for("a segment", lambda: shardwright("ls", first) and get(MASTER))
    began = datetime.utcfromtimestamp(int(re.findall(r"0000000000_(\d+)", shardwright("ls", first))[0]) / 1000)

    def at(seconds: float) -> str:
        return (began + timedelta(seconds=seconds)).isoformat() + "Z"

    children.append(subprocess.Popen([program, "clip", MASTER, "video/clips/again/", "--from", at(0)]))
    assert children[1].wait(100) == 0 and children[2].wait(100) == 0
    assert "MEDIA-SEQUENCE:0" not in get("video/live/news/video.m3u8")
    whole = frames("video/clips/again/master.m3u8", "v")
    assert len(set(whole)) == len(whole) == FPS * SECONDS, len(whole)

    print(shardwright("clip", MASTER, "video/clips/goal/", "--from", at(1.5), "--to", at(5)))
    print(shardwright("clip", MASTER, "video/clips/kept/", "--from", at(1.5), "--to", at(5), "--copy"))
    assert frames("video/clips/goal/master.m3u8", "v") == whole[FPS : 5 * FPS]
    shardwright("rm", "-r", "video/live/")
    assert frames("video/clips/kept/master.m3u8", "v") == whole[FPS : 5 * FPS]
    audio_s = len(frames("video/clips/kept/master.m3u8", "a")) * 1024 / 44100
    assert abs(audio_s - 4) < 0.2, audio_s
finally:
    for child in children:
        child.kill()
