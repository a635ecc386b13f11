//! Adding and draining sets of servers. [`Client::status`] shows how far a drain has come.

use hyper::Method;

use crate::request::{Effect, Request, Route};
use crate::{Client, Result};

impl<R: Route> Client<R> {
    /// Takes an id for a new set, and returns whether nobody had taken it. If an attempt gets no
    /// answer, the next may find that it has been taken, and the id then stays unused.
    pub async fn reserve_set(&self, set: u16) -> Result<bool> {
        let request = Request::new(Method::POST, &format!("/shardwright/sets/{set}/reserve"));
        match self.route.exchange(&request.effect(Effect::Idempotent)).await {
            Err(error) if error.has_code("SetExists") => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// Has a set move its values to the others. Once it is empty it is removed, for good.
    pub async fn drain_set(&self, set: u16) -> Result<()> {
        self.change_drain(Method::PUT, set).await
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
