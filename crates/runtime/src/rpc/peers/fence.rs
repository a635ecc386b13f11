//! Keeping the generations of a cluster apart. `shardwright_core::recovery::disaster` says why.
//!
//! Every frame names its sender's generation, and a frame of another generation is dropped. A
//! sender that is behind is told so. It then restarts, and finds that its disk can only rejoin.

use std::sync::atomic::Ordering;

use shardwright_core::model::ids::{Generation, ServerId};
use shardwright_env::Lane;

use super::Peers;
use crate::rpc::message::Body;

impl Peers {
    /// The generation whose frames this server sends and accepts.
    pub fn generation(&self) -> Generation {
        Generation(self.generation.load(Ordering::SeqCst))
    }

    /// Raises the generation to one that the configuration or the data directory names. Once the
    /// server listens to its peers only a restart can do that, and this returns `false`.
    pub fn enter_generation(&self, generation: Generation) -> bool {
        if !self.is_listening.load(Ordering::SeqCst) {
            self.generation.fetch_max(generation.0, Ordering::SeqCst);
        }
        generation <= self.generation()
    }

    /// Waits until a peer has told this server of a later generation.
    pub async fn later_generation(&self) -> Generation {
        self.later_generation.wait(|later| *later).await
    }

    /// Deals with a frame of another generation.
    pub(super) fn fence(&self, from: ServerId, theirs: Generation, body: &Body) {
        match *body {
            // The envelope and the body must name the same generation, since one corrupt number
            // could otherwise fence every server.
            Body::Recovered(named) if named == theirs && theirs > self.generation() => {
                self.later_generation.set(Some(theirs));
            }
            Body::Recovered(_) => {}
            _ if theirs < self.generation() => {
                self.send(from, Lane::Order, Body::Recovered(self.generation()));
            }
            // The sender is ahead. It will send `Recovered` in answer to this server's next frame.
            _ => {}
        }
    }
}
