//! Adding and draining sets of servers, and upgrading them.
//! [`Client::status`] shows how far a drain has come.

use hyper::Method;

use crate::request::{Effect, Request, Route};
use crate::{Client, Result};

impl<R: Route> Client<R> {
    /// Takes the ids for a new set, given the sizes of all sets up to it, and returns whether nobody
    /// had taken them. If an attempt gets no answer, the next may find that they have been taken, and
    /// they then stay unused.
    pub async fn reserve_set(&self, sizes: &[u8]) -> Result<bool> {
        let sizes = Vec::from_iter(sizes.iter().map(u8::to_string)).join("-");
        let request = Request::new(Method::POST, &format!("/shardwright/set-sizes/{sizes}"));
        match self.route.exchange(&request.effect(Effect::Idempotent)).await {
            Err(error) if error.has_code("SetExists") => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// Has a set move its values to the others. Once it is empty it is removed, for good.
    pub async fn drain_set(&self, set: u16) -> Result<()> {
        self.change_drain(Method::PUT, set).await
    }

    /// The same, even if the sets that are left survive fewer failures.
    pub async fn shrink_by_set(&self, set: u16) -> Result<()> {
        let request = Request::new(Method::PUT, &format!("/shardwright/sets/{set}/shrink"));
        self.route.exchange(&request.effect(Effect::Overwrite)).await.map(drop)
    }

    /// Raises the cluster's level, if every server's release knows the new one. There is no way back.
    pub async fn raise_level(&self, level: u8, ignores_down: bool) -> Result<()> {
        let suffix = if ignores_down { "/ignore-down" } else { "" };
        let request = Request::new(Method::POST, &format!("/shardwright/level/{level}{suffix}"));
        self.route.exchange(&request.effect(Effect::Idempotent)).await.map(drop)
    }

    /// Has the voters hand their role to a later set, once it is ready. Naming their own calls that off.
    pub async fn move_voters(&self, set: u16) -> Result<()> {
        let request = Request::new(Method::PUT, &format!("/shardwright/sets/{set}/voters"));
        self.route.exchange(&request.effect(Effect::Overwrite)).await.map(drop)
    }

    /// Calls off a drain, unless the set has already been removed.
    pub async fn keep_set(&self, set: u16) -> Result<()> {
        self.change_drain(Method::DELETE, set).await
    }

    async fn change_drain(&self, method: Method, set: u16) -> Result<()> {
        let request = Request::new(method, &format!("/shardwright/sets/{set}/drain"));
        self.route.exchange(&request.effect(Effect::Overwrite)).await.map(drop)
    }
}
