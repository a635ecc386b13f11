//! Waiting for a state of the cluster, by asking its servers and never by sleeping.

use anyhow::{Context, ensure};
use shardwright_client::{NodeState, NodeStatus, Status};

use super::Cluster;
use crate::harness::eventually;
use crate::harness::monitoring::total;

impl Cluster {
    /// Waits until every running server says that it can serve.
    pub async fn serving(&mut self) {
        self.healthy_but_for(|_| false).await;
    }

    /// The same, but a server may refuse because it knows the history to be an old one.
    pub async fn ordering(&mut self) {
        self.healthy_but_for(|why| why.contains("a history that the cluster lacks")).await;
    }

    async fn healthy_but_for(&mut self, is_excused: fn(&str) -> bool) {
        for id in self.running() {
            eventually(&format!("server {id} to serve"), async || {
                self.assert_none_has_ended();
                match self.at(id).health().await {
                    Err(error) if !is_excused(&error.to_string()) => Err(error.into()),
                    _ => Ok(()),
                }
            })
            .await;
        }
    }

    /// Waits until a running server says that it leads, and a majority confirms it.
    pub async fn leader(&mut self) -> usize {
        eventually("a leader", async || {
            self.assert_none_has_ended();
            let leader = self.client().status().await?.leader.context("there is none")?.into();
            ensure!(self.running().contains(&leader), "it is still {leader}");
            self.at(leader).health().await?;
            ensure!(
                self.at(leader).status().await?.leader == Some(leader as u16),
                "it has changed"
            );
            Ok(leader)
        })
        .await
    }

    /// Waits until the status at server `id` satisfies `holds`.
    pub async fn until(
        &mut self,
        id: usize,
        what: &str,
        holds: impl Fn(&Status) -> bool,
    ) -> Status {
        let client = self.at(id);
        eventually(what, async || {
            self.assert_none_has_ended();
            let status = client.status().await?;
            ensure!(holds(&status), "server {id} says {status:#?}");
            Ok(status)
        })
        .await
    }

    /// Waits until every running server reports itself as `up`.
    pub async fn recovered(&mut self) {
        self.serving().await;
        for id in self.running() {
            let is_up = |node: &NodeStatus| (node.id, node.state) == (id as u16, NodeState::Up);
            self.until(id, "recovery", |status| status.nodes.iter().any(is_up)).await;
        }
    }

    /// Waits until a server has been given at least this incarnation.
    pub async fn rejoined(&mut self, id: usize, incarnation: u32) {
        let what = format!("incarnation {incarnation} of server {id}");
        self.until(id, &what, |status| status.nodes[id].incarnation >= incarnation).await;
    }

    /// Waits until server `id` has heard from every server that its disk has exactly this much free.
    pub async fn room_measured(&mut self, id: usize, free_bytes: usize) {
        let has_measured = |node: &NodeStatus| node.free_bytes == free_bytes as u64;
        self.until(id, "word of the free space", |it| it.nodes.iter().all(has_measured)).await;
    }

    /// Waits until `count` of these voters have halted at a fork, and have saved the evidence. A
    /// voter that only reports another's halt does not count.
    pub async fn halted(&self, ids: &[usize], count: usize) {
        eventually(&format!("{count} of {ids:?} to halt"), async || {
            let mut halted = Vec::new();
            for &id in ids {
                let problem = self.at(id).status().await?.problem.unwrap_or_default();
                halted.extend(problem.contains("this server has committed").then_some(id));
            }
            ensure!(halted.len() >= count, "only {halted:?} have");
            Ok(())
        })
        .await;
    }

    /// Waits until the voters' whole indexes have been compared once more, and demands that no server
    /// then knows of a difference.
    pub async fn compared(&self) {
        let running = self.running();
        let passes = async || total(self, &running, "index_comparisons_total").await;
        let before = passes().await;
        eventually("a comparison of the indexes", async || {
            ensure!(passes().await > before, "none has ended");
            Ok(())
        })
        .await;
        for &id in &running {
            assert!(!self.log(id).contains("state_differs"), "server {id} has been outvoted");
        }
    }

    /// Waits until one of these servers has printed this text, in any of its runs.
    pub async fn printed(&self, ids: &[usize], text: &str) {
        eventually(&format!("one of {ids:?} to print {text:?}"), async || {
            ensure!(ids.iter().any(|&id| self.log(id).contains(text)), "none has");
            Ok(())
        })
        .await;
    }

    /// Waits until the running servers have nothing left to repair, prune or reclaim.
    pub async fn settled(&mut self) -> Status {
        self.recovered().await;
        let running = self.running();
        let is_as_expected = |node: &NodeStatus| match running.contains(&node.id.into()) {
            true => node.state == NodeState::Up,
            false => node.state == NodeState::Down,
        };
        let is_settled =
            |status: &Status| status.settled && status.nodes.iter().all(is_as_expected);
        self.until(running[0], "the cluster to settle", is_settled).await
    }
}
