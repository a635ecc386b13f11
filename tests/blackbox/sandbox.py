"""A cluster in namespaces of its own, where root can drop packets, set clocks and cut the power to file systems."""

import ctypes
import fcntl
import os
import re
import shutil
import struct
import subprocess
from pathlib import Path

from cluster import Cluster

NEW_MOUNTS, NEW_NETWORK = 0x20000, 0x40000000
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2
"""The ioctl by which ext4 drops all that has not been synced."""
DISK_BYTES = 4 << 30


def enter():
    """For this process and its children. Mounts and rules for packets end with the last of them."""
    if ctypes.CDLL(None, use_errno=True).unshare(NEW_MOUNTS | NEW_NETWORK):
        raise SystemExit(f"drills need root: {os.strerror(ctypes.get_errno())}")
    _run("mount", "--make-rprivate", "/")
    _run("ip", "link", "set", "lo", "up")


def _run(*command, **options):
    subprocess.run(list(map(str, command)), check=True, **options)


def _source_address(server):
    return f"127.0.1.{server + 1}"


class Sandbox(Cluster):
    has_own_disks = False

    def environment(self, server):
        clock = self.directory / f"clock-{server}"
        if not clock.exists():
            clock.write_bytes(bytes(8))
        return {**super().environment(server), "AILMENTS_CLOCK": str(clock), "AILMENTS_SOURCE": _source_address(server)}

    def shift_clock(self, server, seconds):
        with open(self.directory / f"clock-{server}", "r+b") as clock:
            clock.write(struct.pack("q", seconds))

    def hang(self, server, directory):
        """Calls to open, sync or read the files in it do not return until `cure`."""
        self._ailment(server, "-".join(["hung", *Path(directory).relative_to(self.directory).parts])).touch()

    def fail_syncs(self, servers):
        for server in servers:
            self._ailment(server, "failing").touch()

    def drop_packets(self, servers, others):
        """Between the two groups, on connections that are open too. All other links are mended at the same instant."""
        rules = ["flush ruleset", "add table ip cut", "add chain ip cut out { type filter hook output priority 0; }"]
        for callers, called in ((servers, others), (others, servers)):
            for source, port in ((_source_address(caller), self.peer_port(s)) for caller in callers for s in called):
                rules.append(f"add rule ip cut out ip saddr {source} tcp dport {port} drop")
                rules.append(f"add rule ip cut out ip daddr {source} tcp sport {port} drop")
        _run("nft", "-f", "-", input="\n".join(rules) + "\n", text=True)

    def mend_links(self):
        self.drop_packets([], [])

    def retune(self, **settings):
        """It holds from each server's next start. `[tuning]` is the last table of a configuration."""
        for node in self.nodes.values():
            config = Path(node["config"])
            kept = re.sub(rf"(?m)^({'|'.join(settings)}) = .*\n", "", config.read_text())
            config.write_text(kept + "".join(f"{key} = {setting}\n" for key, setting in settings.items()))

    def copy_machine(self, server, addresses):
        """Its files, with another host in each address that begins with `addresses`. Returns the copy as a node."""
        node = self.nodes[server]
        copy = {**node, "data_dir": f"{node['data_dir']}-copy", "config": node["config"].replace(".toml", "-copy.toml")}
        copy["endpoint"] = node["endpoint"].replace("127.0.0.1", "127.0.0.2")
        _run("cp", "-a", node["data_dir"], copy["data_dir"])
        text = Path(node["config"]).read_text().replace(f'"{node["data_dir"]}"', f'"{copy["data_dir"]}"')
        Path(copy["config"]).write_text(text.replace(addresses, addresses.replace("127.0.0.1", "127.0.0.2")))
        return copy

    def clone(self, server):
        """Freezes it, and lets a copy go on in its place, which calls its peers but listens elsewhere. Returns what `thaw` needs."""
        self.pause([server])
        frozen = self.nodes[server], self.processes[server]
        self.nodes[server] = self.copy_machine(server, '_listen = "127.0.0.1:')
        self.restart([server])
        return frozen

    def thaw(self, server, frozen):
        """As a virtual machine that is put back to a snapshot with its memory."""
        self.kill([server])
        self.nodes[server], self.processes[server] = frozen
        self.pids[server] = self.processes[server].pid
        self.resume([server])

    def _bear(self, servers):
        for server in servers if self.has_own_disks else []:
            directory = self.nodes[server]["data_dir"]
            os.makedirs(directory, exist_ok=True)
            _run("truncate", "--size", DISK_BYTES, f"{directory}.image")
            _run("mkfs.ext4", "-q", f"{directory}.image")
            self._mount(server)
            os.rmdir(Path(directory, "lost+found"))
        super()._bear(servers)

    def _mount(self, server):
        directory = self.nodes[server]["data_dir"]
        _run("mount", "-o", "loop,noinit_itable", f"{directory}.image", directory)

    def forget(self, servers):
        self.kill(servers)
        for server in servers if self.has_own_disks else []:
            _run("umount", self.nodes[server]["data_dir"])
        super().forget(servers)

    def wipe(self, server):
        """A file system of its own stays mounted."""
        for path in Path(self.nodes[server]["data_dir"]).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def cut_power(self, servers):
        self.pause(servers)
        for server in servers:
            directory = os.open(self.nodes[server]["data_dir"], os.O_RDONLY)
            fcntl.ioctl(directory, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(directory)
        self.kill(servers)
        for server in servers:
            _run("umount", self.nodes[server]["data_dir"])
            self._mount(server)
            self._lose_bookmark(server)

    def _lose_bookmark(self, server: int) -> None:
        """It is in the machine's memory, which a power cut empties."""
        cluster = re.search(r'(?m)^cluster = "(.*)"', Path(self.nodes[server]["config"]).read_text())[1]
        for bookmark in Path("/dev/shm").glob(f"shardwright-{cluster}-{server}-*"):
            bookmark.unlink()

    def stop(self):
        super().stop()
        for node in self.nodes.values():
            if os.path.ismount(node["data_dir"]):
                _run("umount", "--lazy", node["data_dir"])
