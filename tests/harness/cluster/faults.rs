//! What a test can do to servers. A server that ends by itself fails the test.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};

use rustix::process::Signal;

use super::{Cluster, Server};
use crate::harness::{Process, files};

impl Cluster {
    /// Starts dead servers with the ordinary command, and does not wait for them.
    pub fn start(&mut self, ids: &[usize]) {
        ids.iter().for_each(|&id| self.start_with(id, &mut self.command("node", id)));
    }

    pub fn start_with(&mut self, id: usize, command: &mut Command) {
        assert!(matches!(self.servers[id], Server::Dead), "server {id} is alive");
        self.servers[id] = Server::Running(Process::logged(command, &self.log_path(id)));
    }

    /// Sends SIGKILL to all of these servers at once.
    pub fn kill(&mut self, ids: &[usize]) {
        self.assert_none_has_ended();
        let doomed: Vec<_> = ids.iter().map(|&id| self.take(id)).collect();
        doomed.iter().for_each(|process| process.signal(Signal::KILL));
    }

    /// Kills every server, and clears what the machine's memory has kept for them.
    pub fn cut_power(&mut self) {
        self.kill(&self.running());
        self.site.clear_bookmarks();
    }

    pub fn pause(&mut self, ids: &[usize]) {
        for &id in ids {
            let process = self.take(id);
            process.pause();
            self.servers[id] = Server::Paused(process);
        }
    }

    pub fn resume(&mut self, ids: &[usize]) {
        for &id in ids {
            let process = self.take(id);
            process.signal(Signal::CONT);
            self.servers[id] = Server::Running(process);
        }
    }

    /// Kills as many other servers as the cluster tolerates, so that it needs all of these.
    pub fn depend_on(&mut self, ids: &[usize]) {
        self.kill(&self.all_but(ids)[..self.servers.len() / 2]);
    }

    /// Leaves dead servers with empty directories.
    pub fn wipe(&self, ids: &[usize]) {
        for &id in ids {
            assert!(matches!(self.servers[id], Server::Dead), "server {id} is alive");
            fs::remove_dir_all(self.data_dir(id)).unwrap();
            fs::create_dir(self.data_dir(id)).unwrap();
        }
    }

    /// Copies the directory of a dead or paused server, in place of any earlier copy.
    pub fn back_up(&self, id: usize) {
        assert!(!matches!(self.servers[id], Server::Running(_)), "server {id} is running");
        if self.backup_dir(id).exists() {
            fs::remove_dir_all(self.backup_dir(id)).unwrap();
        }
        files::copy_recognisably(self.data_dir(id), &self.backup_dir(id));
    }

    /// Takes a dead server's directory back to its copy, as a snapshot of the block device would:
    /// nothing in it shows that it has been copied.
    pub fn restore(&self, id: usize) {
        self.wipe(&[id]);
        files::copy(&self.backup_dir(id), self.data_dir(id));
    }

    /// Replaces a dead server's directory by copying the files back, which the server can tell.
    pub fn restore_files(&self, id: usize) {
        self.wipe(&[id]);
        files::copy_recognisably(&self.backup_dir(id), self.data_dir(id));
    }

    /// The files outside the data directories that show that the voters have been formatted.
    pub fn stubs(&self) -> Vec<PathBuf> {
        let is_stub = |path: &PathBuf| path.to_string_lossy().contains("/.formatted-");
        files::under(self.site.dir()).into_iter().filter(is_stub).collect()
    }

    pub fn backup_dir(&self, id: usize) -> PathBuf {
        self.site.path(&format!("backup-{id}"))
    }

    /// Waits for a server to end by itself. Any other server that does so fails the test.
    pub async fn exit(&mut self, id: usize) -> ExitStatus {
        self.take(id).exit().await
    }

    /// Hands over the processes of servers that may end by themselves. The cluster counts them as
    /// dead.
    pub fn release(&mut self, ids: &[usize]) -> Vec<Process> {
        ids.iter().map(|&id| self.take(id)).collect()
    }

    fn take(&mut self, id: usize) -> Process {
        match std::mem::replace(&mut self.servers[id], Server::Dead) {
            Server::Running(process) | Server::Paused(process) => process,
            Server::Dead => panic!("server {id} is dead"),
        }
    }

    pub(super) fn assert_none_has_ended(&mut self) {
        for (id, server) in self.servers.iter_mut().enumerate() {
            if let Server::Running(process) = server {
                assert_eq!(process.ended(), None, "server {id} has ended by itself");
            }
        }
    }
}
