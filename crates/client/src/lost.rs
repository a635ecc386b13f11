//! Listing the values whose bytes cannot be rebuilt, and accepting such losses. Each takes an administrator's key.

use std::collections::HashSet;

use futures::{Stream, TryStreamExt, stream};
use hyper::Method;

use crate::request::{Effect, Request, Route};
use crate::{Client, Error, LostPage, LostValue, Position, Result, ValueName};

/// How often one page is asked for, in the hope of reaching a server that can go on from its cursor.
const MOST_REPEATS: u32 = 200;

/// How far a listing has got. A server starts again if the cursor is another release's, and behind a
/// balancer each page may go to another server.
#[derive(Default)]
struct Walk {
    after: Option<String>,
    cursors: HashSet<String>,
    names: HashSet<ValueName>,
    repeats: u32,
}

impl Walk {
    /// Moves on, unless the page leads back to where the walk has been. Returns the new values.
    fn take(&mut self, LostPage { mut values, next }: LostPage) -> Result<Vec<LostValue>> {
        if next.clone().is_none_or(|next| self.cursors.insert(next)) {
            (self.after, self.repeats) = (next, 0);
        } else if self.repeats < MOST_REPEATS {
            self.repeats += 1;
        } else {
            let why = "the listing keeps starting again, as servers of two releases take turns; \
                       ask one server, and not a balancer";
            return Err(Error::Invalid(why.into()));
        }
        values.retain(|value| self.names.insert(value.name.clone()));
        Ok(values)
    }
}

impl<R: Route> Client<R> {
    /// Every value that cannot be rebuilt, each once. The cluster needs a leader, but its servers
    /// need not be `up`. If anything is lost, this reads the whole index once.
    pub fn lost_values(&self) -> impl Stream<Item = Result<LostValue>> {
        let pages = stream::try_unfold(Some(Walk::default()), async |walk: Option<Walk>| {
            let Some(mut walk) = walk else { return Ok::<_, Error>(None) };
            let page = self.lost_page(walk.after.as_deref()).await?;
            let has_more = page.next.is_some();
            let values = walk.take(page)?;
            Ok(Some((stream::iter(values.into_iter().map(Ok)), has_more.then_some(walk))))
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

#[cfg(test)]
mod tests {
    use shardwright_api::Loss;

    use super::*;

    /// One of ten values, from a release that begins again at any other's cursor.
    fn page(release: char, after: Option<&str>) -> LostPage {
        let position = after.and_then(|it| it.strip_prefix(release)?.parse().ok()).unwrap_or(0);
        let value =
            LostValue { state: Loss::Gone, name: ValueName::Append { position }, size: position };
        let next = (position < 9).then(|| format!("{release}{}", position + 1));
        LostPage { values: vec![value], next }
    }

    #[test]
    fn a_listing_gives_each_value_once_although_two_releases_take_turns() {
        let (mut walk, mut found) = (Walk::default(), Vec::new());
        let has_ended = "aab".chars().cycle().take(100).any(|release| {
            let page = page(release, walk.after.as_deref());
            let is_last = page.next.is_none();
            found.extend(walk.take(page).unwrap().iter().map(|value| value.size));
            is_last
        });
        assert!(has_ended);
        assert_eq!(found, Vec::from_iter(0..10));
    }
}
