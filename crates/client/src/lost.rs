//! Listing the values whose bytes cannot be rebuilt, and accepting such losses. Each takes an administrator's key.

use futures::{Stream, TryStreamExt, stream};
use hyper::Method;

use crate::request::{Effect, Request, Route};
use crate::{Client, Error, LostPage, LostValue, Position, Result};

impl<R: Route> Client<R> {
    /// Every value that cannot be rebuilt, each once. The cluster needs a leader, but its servers
    /// need not be `up`. If anything is lost, this reads the whole index once.
    pub fn lost_values(&self) -> impl Stream<Item = Result<LostValue>> {
        // The outer option says whether there is a further page, and the inner one where it begins.
        let pages = stream::try_unfold(Some(None), async |after: Option<Option<String>>| {
            let Some(after) = after else { return Ok::<_, Error>(None) };
            let LostPage { values, next } = self.lost_page(after.as_deref()).await?;
            Ok(Some((stream::iter(values.into_iter().map(Ok)), next.map(Some))))
        });
        pages.try_flatten()
    }

    /// The first page of [`Client::lost_values`], or the one that an earlier page's `next` names.
    pub async fn lost_page(&self, after: Option<&str>) -> Result<LostPage> {
        let request = Request::new(Method::GET, "/shardwright/lost").param_if("after", after);
        self.route.exchange(&request).await?.json()
    }

    /// Lets a set take new values again, after more than F of its servers have lost their shares.
    pub async fn reopen_set(&self, set: u16) -> Result<()> {
        self.decide(&format!("/shardwright/sets/{set}/reopen")).await
    }

    /// Lets the servers free the shares that they have kept since `cluster recover`.
    pub async fn give_up_lost_writes(&self) -> Result<()> {
        self.decide("/shardwright/lost/give-up").await
    }

    /// Drops the append that had this position before `cluster recover`, if it is still undecided.
    pub async fn give_up_append(&self, was: Position) -> Result<()> {
        self.decide(&format!("/shardwright/lost/give-up/{was}")).await
    }

    async fn decide(&self, path: &str) -> Result<()> {
        let request = Request::new(Method::POST, path).effect(Effect::Overwrite);
        self.route.exchange(&request).await.map(drop)
    }
}
