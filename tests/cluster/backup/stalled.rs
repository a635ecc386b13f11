//! A command that waits at one of its requests, so that a test can act at just that moment.

use std::convert::identity;

use rustix::process::Signal;

use super::{command, command_through, start};
use crate::harness::{Cluster, Process};
use crate::mirror::proxy::{Withheld, withholding};

pub struct Stalled {
    process: Process,
    withheld: Withheld,
    server: String,
}

impl Stalled {
    /// It waits at its first request to the cluster whose head or body starts with `at`.
    pub async fn by_source(both: (&Cluster, &Cluster), arguments: &str, at: &str) -> Stalled {
        Stalled::by(both.0, at, |proxy| {
            start(both.0, command(both.0, both.1, &format!("{arguments} --endpoints {proxy}")))
        })
        .await
    }

    /// The same for a request to the store.
    pub async fn by_store(both: (&Cluster, &Cluster), arguments: &str, at: &str) -> Stalled {
        Stalled::by(both.1, at, |proxy| {
            start(both.0, command_through(both.0, (proxy, both.1), arguments))
        })
        .await
    }

    async fn by(cluster: &Cluster, at: &str, start: impl FnOnce(&str) -> Process) -> Stalled {
        let (proxy, mut withheld) = withholding(cluster, at.into(), identity).await;
        let process = start(&proxy);
        let withheld = withheld.recv().await.unwrap();
        process.pause();
        Stalled { process, withheld, server: cluster.endpoint(0).into() }
    }

    /// Kills it, and then lets its request arrive.
    pub async fn kill_and_deliver(self) {
        drop(self.process);
        self.withheld.request.send(&self.server).await;
    }

    /// Lets it go on. It must succeed.
    pub async fn finish(self) {
        assert!(self.succeeds().await);
    }

    pub async fn succeeds(mut self) -> bool {
        _ = self.withheld.answer.send(self.withheld.request.send(&self.server).await);
        self.process.signal(Signal::CONT);
        self.process.exit().await.success()
    }
}
