"""A stranger on one of the ports must not spoil a run, and a run must not harm a stranger."""

import os
import socket
import subprocess
import tempfile
import unittest

from cluster import Cluster


class Ports(unittest.TestCase):
    def setUp(self):
        stranger, directory = socket.create_server(("127.0.0.1", 0)), tempfile.TemporaryDirectory()
        self.addCleanup(stranger.close)
        self.addCleanup(directory.cleanup)
        self.port = stranger.getsockname()[1]
        self.cluster = Cluster("false", directory.name, directory.name, 1, 3, self.port, [])

    def test_a_run_does_not_start_on_a_port_that_is_taken(self):
        with self.assertRaisesRegex(SystemExit, f"port {self.port} is in use"):
            self.cluster.start()
        self.assertEqual(self.cluster.children, [])

    def test_a_later_server_goes_past_it(self):
        self.cluster.nodes[0] = {}
        [host] = self.cluster._hosts(1)
        self.assertGreater(int(host.rpartition(":")[2]), self.port)


class Processes(unittest.TestCase):
    def test_a_stranger_with_the_number_of_a_server_that_has_ended_is_not_taken_for_it(self):
        ended = subprocess.Popen(["true"])
        ended.wait()
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster("false", directory, directory, 1, 3, 1, [])
            cluster.processes[0], cluster.pids[0] = ended, os.getpid()
            self.assertFalse(cluster.running(0))
