"""hls.js and dash.js play what `join` publishes, while its encoders are killed, stopped and restarted.

    join_players.py SHARDWRIGHT CLUSTER_DIRECTORY SCRATCH_DIRECTORY ffmpeg|shaka

The scratch directory must have `hls.js` and `dash.js` in `page/`. Each run of an encoder has a colour of its own, by
which the page tells whose frames it shows.
"""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PATIENCE_S = 120
SHADE = 24
WINDOW_S = 8
CORS = """<CORSConfiguration><CORSRule>
<AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"""
PAGE = """<!doctype html><link rel="icon" href="data:,">
<video id="HLS" autoplay muted></video><video id="DASH" autoplay muted></video>
<script src="hls.js"></script><script src="dash.js"></script>
<script>
  const hls = new Hls();
  hls.on(Hls.Events.ERROR, (_, { details, fatal }) => console.log(`${fatal ? "FATAL" : "note"} HLS ${details}`));
  hls.loadSource("OUT/master.m3u8");
  hls.attachMedia(HLS);
  const dash = dashjs.MediaPlayer().create();
  dash.updateSettings({ streaming: { delay: { liveDelay: 3 }, utcSynchronization: { enabled: false } } });
  dash.on("error", ({ error }) => console.log(`FATAL DASH ${error.message}`));
  dash.initialize(DASH, "OUT/stream.mpd", true);
  const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  for (const video of [HLS, DASH]) {
    video.addEventListener("error", () => console.log(`FATAL ${video.id} ${video.error.message}`));
    video.addEventListener("ended", () => console.log(`ended ${video.id}`));
    setInterval(() => {
      if (video.readyState < video.HAVE_FUTURE_DATA) return;
      canvas.drawImage(video, 0, 0, 1, 1);
      const run = Math.round(canvas.getImageData(0, 0, 1, 1).data[0] / SHADE);
      console.log(`shows ${video.id} run ${run} width ${video.videoWidth} at ${video.currentTime}`);
    }, 200);
  }
</script>"""


class Studio:
    def __init__(self, program: str, cluster: str, scratch: Path, packager: str) -> None:
        self.command = [program]
        self.scratch = scratch
        self.packager = packager
        self.children: list[subprocess.Popen[bytes]] = []
        self.encoders: dict[str, list[subprocess.Popen[bytes]]] = {}
        self.runs: dict[str, tuple[int, int]] = {}
        self.count = 0
        os.environ.update(SHARDWRIGHT_CLUSTER=cluster, no_proxy="127.0.0.1")
        file = json.loads(Path(cluster, "cluster.json").read_text())
        self.server = file["nodes"][0]["endpoint"]
        self.run("bucket", "create", "video")
        self.run("bucket", "open", "video", "--prefix", "out/")
        key = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{file['access_key']}:{file['secret_key']}"]
        subprocess.check_call(["curl", "-fsS", *key, "-XPUT", "-d", CORS, f"http://{self.server}/video?cors="])
        self.token = self.run("token", "create", "--bucket", "video", "--prefix", "in/")

    def run(self, *arguments: str) -> str:
        return subprocess.check_output([*self.command, *arguments], text=True).strip()

    def spawn(self, name: str, command: list[str], stdin: int | None = None) -> "subprocess.Popen[bytes]":
        with open(self.scratch / f"{name}.log", "ab") as log:
            child = subprocess.Popen(command, stdin=stdin or subprocess.DEVNULL, stdout=log, stderr=log)
        self.children.append(child)
        return child

    def start(self, name: str, width: int) -> None:
        """Starts an encoder from 0, so that it overwrites what it wrote before."""
        print(f"starting {name} at width {width}", flush=True)
        self.count += 1
        self.runs[name] = (self.count, width)
        url = f"http://encoder:{self.token}@{self.server}/video/in/{name}"
        colour = f"{self.count * SHADE:02x}" * 3
        ffmpeg = f"""ffmpeg -nostdin -loglevel error -re -f lavfi -i color=0x{colour}:s={width}x64:r=10
            -re -f lavfi -i sine=r=48000 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 10 -c:a aac"""
        if self.packager == "ffmpeg":
            dash = f"""-f dash -seg_duration 1 -window_size {WINDOW_S} -extra_window_size 2 -hls_playlist 1 -method PUT
                -http_opts auth_type=basic {url}/stream.mpd"""
            self.encoders[name] = [self.spawn(name, f"{ffmpeg} {dash}".split())]
            return
        pipe = self.scratch / f"{self.count}.ts"
        os.mkfifo(pipe)
        streams = [
            f"in={pipe},stream={it},init_segment={url}/{it}.mp4,segment_template={url}/{it}-$Number$.m4s"
            f",playlist_name={it}.m3u8"
            for it in ("video", "audio")
        ]
        options = f"""--segment_duration 1 --time_shift_buffer_depth {WINDOW_S} --io_block_size 1880 --quiet
            --mpd_output {url}/stream.mpd --hls_playlist_type LIVE --hls_master_playlist_output {url}/master.m3u8"""
        self.encoders[name] = [
            self.spawn(name, ["packager", *streams, *options.split()]),
            self.spawn(name, f"{ffmpeg} -f mpegts -flush_packets 1 -muxrate 1M -y {pipe}".split()),
        ]

    def kill(self, name: str) -> None:
        print(f"killing {name}", flush=True)
        for child in self.encoders[name]:
            child.kill()
            child.wait()

    def stop(self, name: str) -> None:
        """Shaka Packager ends its stream when its input ends."""
        print(f"stopping {name}", flush=True)
        self.encoders[name][-1].send_signal(signal.SIGTERM)
        for child in self.encoders[name]:
            child.wait(PATIENCE_S)

    def reports(self) -> str:
        text = (self.scratch / "browser.log").read_text(errors="replace")
        fatal = re.search(r'"(FATAL|ended).*', text)
        assert not fatal, fatal and fatal[0]
        return text

    def await_shown(self, name: str) -> None:
        """Waits until both players have played a second of an encoder's present run."""
        run, width = self.runs[name]

        def has_played(player: str) -> bool:
            pattern = f"shows {player} run {run} width {width} at ([0-9.]+)"
            times = [float(it) for it in re.findall(pattern, self.reports())]
            return bool(times) and times[-1] - times[0] >= 1

        for player in ("HLS", "DASH"):
            began = time.monotonic()
            wait(f"the player of {player} to show run {run}", lambda: has_played(player))  # noqa: B023
            print(f"  {player} shows {name} after another {time.monotonic() - began:.1f} s", flush=True)

    def has_ended(self, name: str) -> bool:
        playlists = ("media_0", "media_1") if self.packager == "ffmpeg" else ("video", "audio")
        files = ["stream.mpd", *(f"{it}.m3u8" for it in playlists)]
        texts = "".join(self.run("get", f"video/in/{name}/{it}") for it in files)
        return "ENDLIST" in texts or "mediaPresentationDuration" in texts

    def listing(self) -> str:
        return self.run("ls", "video/out/") + "\n"


def wait(what: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)


def play(studio: Studio) -> None:
    page = studio.scratch / "page"
    text = PAGE.replace("SHADE", str(SHADE)).replace("OUT", f"http://{studio.server}/video/out")
    (page / "index.html").write_text(text)
    site = ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=str(page)))
    threading.Thread(target=site.serve_forever, daemon=True).start()
    join = [*studio.command, "join", "video/out/", "--input", "video/in/a/", "--input", "video/in/b/"]
    studio.spawn("join", join)
    studio.start("a", 96)
    wait("the stream", lambda: "master.m3u8\n" in studio.listing() and "stream.mpd\n" in studio.listing())
    studio.start("b", 96)
    # No name resolves, so the browser reaches nothing but the page and the server. A long TMPDIR would stop it.
    browser = """env TMPDIR=/tmp chromium --headless --no-sandbox --disable-gpu --no-proxy-server
        --enable-logging=stderr --remote-debugging-port=0"""
    rules = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
    profile = f"--user-data-dir={studio.scratch}/browser"
    studio.spawn("browser", [*browser.split(), rules, profile, f"http://127.0.0.1:{site.server_port}/"])
    wait("the player of HLS to begin", lambda: "shows HLS" in studio.reports())
    wait("the player of DASH to begin", lambda: "shows DASH" in studio.reports())

    # With the other down, each step has one encoder whose frames must come.
    studio.kill("a")
    studio.await_shown("b")
    studio.start("a", 128)
    studio.stop("b")
    studio.await_shown("a")
    studio.kill("a")
    # Both are down for longer than the window.
    time.sleep(WINDOW_S + 4)
    studio.start("a", 128)
    studio.await_shown("a")
    studio.start("b", 160)
    wait("b to run again, or the stream would end", lambda: not studio.has_ended("b"))
    studio.stop("a")
    studio.await_shown("b")
    studio.kill("b")
    studio.start("b", 192)
    studio.await_shown("b")
    print("both players played on")


def main(program: str, cluster: str, scratch: str, packager: str) -> None:
    studio = Studio(program, cluster, Path(scratch), packager)
    try:
        play(studio)
    finally:
        for child in studio.children:
            child.terminate()
        for child in studio.children:
            child.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
