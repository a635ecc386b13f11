//! Giving a version whose shares are lost its own bytes again, from a client that has a copy.
//!
//! Each extent is *moved* to its copy, as compaction would move it. So the version keeps its id, its date
//! and its lock, and the log gets no line. A lock is no obstacle, since no other bytes are taken: an
//! extent is known by its hash. One from before format 11 has none, and waits for the value's MD5.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use md5::{Digest, Md5};
use shardwright_api::{Key, Mending, Name, Position, Refusal, Result, VersionId};
use shardwright_core::model::contents::LiveExtent;
use shardwright_runtime::errors;

use crate::server::Server;
use crate::write::staged::StagedMoves;

pub(crate) struct Mender {
    server: Arc<Server>,
    /// The extents that are still to come, and what has come of the first.
    wanted: VecDeque<LiveExtent>,
    arrived: Vec<u8>,
    /// If any extent has no hash: the MD5 so far, and what it must come to.
    md5: Option<(Md5, [u8; 16])>,
    /// The copies that wait for that.
    staged: StagedMoves,
}

impl Mender {
    pub(crate) async fn begin(
        server: Arc<Server>,
        (key, position): (Key, Position),
        part: usize,
    ) -> Result<Box<dyn Mending>> {
        let mut name = Name::of(key, Some(VersionId::Value(position)));
        let mut value = server.order.ask(name.clone()).await?;
        if let Some(layout) = &value.layout {
            let (number, _) = layout.parts().nth(part).ok_or(Refusal::ConditionFailed)?;
            name = Name::Part { upload: layout.upload, number };
            value = server.order.ask(name.clone()).await?;
        } else {
            require(part == 0)?;
        }
        if !value.is_valid() {
            return Err(errors::invalid_peer_reply());
        }
        let is_hashed = value.extents.iter().all(|extent| extent.hash.is_some());
        Ok(Box::new(Mender {
            server,
            wanted: LiveExtent::matching(&name, &value, |_| true).into(),
            arrived: Vec::new(),
            md5: (!is_hashed).then(|| (Md5::new(), value.info.attributes.etag.md5)),
            staged: StagedMoves::default(),
        }))
    }

    async fn accept(&mut self, live: LiveExtent, bytes: Bytes) -> Result<()> {
        let (extent, copy) = (live.extent, bytes.clone());
        require(self.server.context.computations.run(move || extent.matches(&copy)).await)?;
        let Some((md5, _)) = &mut self.md5 else {
            let recipients = self.server.context.peers.set_health().recipients();
            return self.server.gateway.relocate(vec![(live, bytes)], &recipients).await;
        };
        *md5 = self.server.reader.digest(md5.clone(), bytes.clone()).await;
        self.staged.add(&self.server.gateway, (live, bytes)).await
    }
}

#[async_trait]
impl Mending for Mender {
    async fn push(&mut self, mut bytes: Bytes) -> Result<()> {
        while !bytes.is_empty() {
            let len = self.wanted.front().ok_or(Refusal::ConditionFailed)?.extent.len as usize;
            let lacking = len - self.arrived.len();
            self.arrived.reserve_exact(lacking);
            self.arrived.extend_from_slice(&bytes.split_to(lacking.min(bytes.len())));
            if let Some(live) = self.wanted.pop_front_if(|_| self.arrived.len() == len) {
                let arrived = std::mem::take(&mut self.arrived);
                self.accept(live, arrived.into()).await?;
            }
        }
        Ok(())
    }

    async fn finish(mut self: Box<Self>) -> Result<()> {
        require(self.wanted.is_empty())?;
        require(self.md5.take().is_none_or(|(md5, expected)| md5.finalize()[..] == expected))?;
        self.staged.commit(&self.server.gateway).await
    }
}

fn require(is_same: bool) -> Result<()> {
    if is_same { Ok(()) } else { Err(Refusal::ConditionFailed.into()) }
}
