//! Bringing a follower up to date from the archive, at the pace at which it stores entries.
//!
//! Raft finds archived entries "temporarily unavailable", so it sends that follower nothing and
//! goes on with the others. The leader's [`Feeder`] reads a page of entries on another thread, and
//! makes it available to Raft for one append. Only so many pages are unacknowledged, and the
//! follower's [`Throttle`] delays its acknowledgements while too many entries wait in its memory, until they
//! have been applied or have joined its [backlog](crate::voter::backlog). So neither side fills its memory, and no
//! page is sent only to be dropped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_core::voting::raft::RaftView;
use shardwright_env::Moment;
use shardwright_store::StoreError;
use shardwright_store::archive::Bookmark;

use super::race::{self, Pace};
use super::rationing::Rationing;
use crate::voter::event::{Event, Page};
use crate::voter::library::{APPEND_BYTES, RaftNode};
use crate::voter::log::Log;
use crate::voter::shared::Shared;

/// The pages that a follower may leave unacknowledged. Once the link has carried those, they wait only for its
/// disk. More may then follow, up to this part of the log in memory, or it would get 2 MB for each sync.
const PAGES_IN_FLIGHT: usize = 4;
const LOG_PART_IN_FLIGHT: u64 = 4;
/// After this long without an acknowledgement, one more page is sent. If the others were lost, the
/// follower's refusal of it shows that.
const RESEND_WAIT: Duration = Duration::from_secs(1);
/// An I/O error may be temporary, so a read is tried this many times before its entries count as
/// lost.
const READ_ATTEMPTS: u32 = 5;
const READ_RETRY: Duration = Duration::from_millis(500);

/// The leader's side: it reads pages from the archive for the followers that need them.
#[derive(Default)]
pub(super) struct Feeder {
    feeds: BTreeMap<RaftId, Feed>,
}

#[derive(Default)]
struct Feed {
    is_reading: bool,
    bookmark: Bookmark,
    /// The last index of each page in flight, and when the latest was sent.
    in_flight: VecDeque<u64>,
    sent_at: Moment,
    pace: Pace,
}

impl Feeder {
    /// Begins to read a page for each follower that needs one, and has room for it.
    pub(super) fn read_pages(
        &mut self,
        shared: &Arc<Shared>,
        raft: &RaftNode,
        windows: &Rationing,
    ) {
        let log = raft.log();
        let is_leader = raft.is_leader();
        let archived = log.base().index + 1..=log.tail_base().index;
        let is_fed = |id| raft.replica(id).is_some_and(|peer| archived.contains(&peer.next));
        self.feeds.retain(|&id, feed| feed.is_reading || is_leader && is_fed(id));
        if !is_leader || archived.is_empty() {
            return;
        }
        let log_bytes = shared.disk_budget.limits().log_bytes;
        let most_pages = (log_bytes / LOG_PART_IN_FLIGHT / page_bytes(shared).max(1)) as usize;
        let now = shared.context.env.now();
        let resting = self.resting(shared, raft, windows);
        for peer in raft.replicas().filter(|peer| peer.id != raft.id() && is_fed(peer.id)) {
            let feed = self.feeds.entry(peer.id).or_default();
            let acknowledged = feed.in_flight.iter().filter(|&&last| last <= peer.matched).count();
            feed.in_flight.retain(|&last| peer.matched < last && last < peer.next);
            feed.pace.run(now, acknowledged, most_pages.max(PAGES_IN_FLIGHT));
            if resting.contains(&peer.id) {
                if feed.in_flight.is_empty() {
                    feed.pace.rest(now);
                }
                continue;
            }
            let has_room = feed.in_flight.len() < PAGES_IN_FLIGHT
                || feed.in_flight.len() < most_pages && windows.flights_to(peer.id) <= 1
                || shared.context.env.since(feed.sent_at) >= RESEND_WAIT;
            if has_room && !feed.is_reading && !peer.is_paused {
                feed.is_reading = true;
                read_page(shared, log, peer.id, peer.next, feed.bookmark);
            }
        }
    }

    /// The followers that must leave the leader to those who will give it a majority [sooner](race).
    fn resting(&self, shared: &Shared, raft: &RaftNode, windows: &Rationing) -> Vec<RaftId> {
        if raft.has_committed_in_term() {
            return Vec::new();
        }
        let now = shared.context.env.now();
        let times = raft.replicas().filter_map(|peer| {
            let lacking = raft.last_index().saturating_sub(peer.matched);
            Some((self.feeds.get(&peer.id)?.pace.time_for(now, lacking)?, peer.id))
        });
        // A wide quorum needs one more, but a leader stands again if only a majority keeps up.
        let size = shared.context.identity.shape.threshold();
        let done = raft.replicas().filter(|peer| peer.matched >= windows.inherited()).count();
        let mut resting = race::resting(times, size.saturating_sub(done));
        resting.retain(|&id| !raft.quorum().names(server_of(id)));
        resting
    }

    /// Has Raft send a page, if its follower still needs it. Returns the entry that could not be
    /// read, if there is one.
    pub(super) fn send(&mut self, raft: &mut RaftNode, page: Page, now: Moment) -> Option<u64> {
        let Page { to, first, entries, bookmark } = page;
        let feed = self.feeds.get_mut(&to).expect("a feed stays while it is reading");
        (feed.is_reading, feed.bookmark) = (false, bookmark);
        let entries = match entries {
            Ok(entries) => entries,
            Err(_) if first <= raft.log().base().index => return None,
            Err(error) => {
                tracing::warn!(%error, "archived entries are lost, so a voter may need a snapshot");
                return Some(first);
            }
        };
        let next = |raft: &RaftNode| raft.replica(to).map(|peer| peer.next);
        if raft.is_leader() && next(raft) == Some(first) {
            tracing::debug!("sent a follower entries from the archive");
            feed.in_flight.extend(entries.last().map(|last| last.index));
            feed.sent_at = now;
            raft.log_mut().page = entries;
            raft.send_append(to);
            raft.log_mut().page = Vec::new();
        }
        None
    }
}

fn page_bytes(shared: &Shared) -> u64 {
    APPEND_BYTES.min(shared.disk_budget.limits().log_bytes) / 2
}

/// Begins to read a page for a replica, which may be this one. It arrives as an [`Event::Page`].
pub(super) fn read_page(
    shared: &Arc<Shared>,
    log: &Log,
    to: RaftId,
    first: u64,
    mut bookmark: Bookmark,
) {
    let (file, last) = log.archive.find(first, log.tail_base()).expect("the entry is archived");
    let (page_bytes, shared) = (page_bytes(shared), shared.clone());
    shared.context.env.clone().spawn(async move {
        let env = &shared.context.env;
        let mut attempts = 0;
        let mut entries = loop {
            let disk = shared.context.disk.clone();
            let read = move || (file.read(&*disk, first, page_bytes, &mut bookmark), bookmark);
            let entries;
            (entries, bookmark) = env.blocking(read).await;
            attempts += 1;
            if attempts == READ_ATTEMPTS || !matches!(entries, Err(StoreError::Failed(_))) {
                break entries;
            }
            env.sleep(READ_RETRY).await;
        };
        // A file may go on past the start of the next, if a crash came between them.
        entries.iter_mut().for_each(|entries| entries.retain(|entry| entry.index <= last));
        shared.tell(Event::Page(Box::new(Page { to, first, entries, bookmark }))).await;
    });
}

/// The follower's side. It delays only the acknowledgements of entries that are committed already.
#[derive(Default)]
pub(super) struct Throttle {
    /// The commit index in the last append.
    leaders_commit: u64,
    held: Option<Message>,
}

impl Throttle {
    pub(super) fn receive(&mut self, message: &Message) {
        if message.msg_type == MessageType::MsgAppend {
            self.leaders_commit = message.commit;
        }
    }

    /// Returns an outgoing message, unless it is an acknowledgement that must wait. Only the latest
    /// of those is kept, since it implies the others.
    pub(super) fn pass(
        &mut self,
        message: Message,
        is_behind: impl Fn() -> bool,
    ) -> Option<Message> {
        if message.msg_type != MessageType::MsgAppendResponse || message.reject {
            return Some(message);
        }
        if message.index >= self.leaders_commit || !is_behind() {
            return Some(message);
        }
        tracing::debug!("an acknowledgement waits for the applier");
        let rank = |message: &Message| (message.term, message.index);
        self.held = self.held.take().filter(|held| rank(held) > rank(&message)).or(Some(message));
        None
    }

    pub(super) fn is_holding(&self) -> bool {
        self.held.is_some()
    }

    pub(super) fn release(&mut self, is_behind: impl Fn() -> bool) -> Option<Message> {
        self.held.take_if(|_| !is_behind())
    }
}
