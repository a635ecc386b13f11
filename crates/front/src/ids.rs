//! The front's write ids.
//!
//! The servers refuse an id that is older than one of the same sender which they have forgotten. So each
//! open write of a credential has a *slot*, which counts as a sender of its own. No later id then shares its
//! sender, and it is never too old, however long its upload or an outage lasts.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::SystemTime;

use http::HeaderValue;
use http::request::Parts;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use shardwright_api::ONCE_HEADER;
use shardwright_s3::proxying::WRITE_ID_HEADER;

use crate::credentials;
use crate::facts::Repeat;

pub struct Ids {
    name: String,
    /// What tells this process from earlier ones of its name.
    run: u64,
    state: Mutex<State>,
}

/// Whose slots a write uses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sender {
    Token([u8; 32]),
    Key([u8; 32]),
    /// Its writes are sent once. To the servers, their ids are a client's own.
    Once([u8; 32]),
}

#[derive(Default)]
struct State {
    /// The latest time in an id that the servers have accepted. Later ids do not go back when the clock does.
    /// Signed puts and deletes have their own, since all others may be dated far ahead.
    others_ms: u64,
    signers_ms: u64,
    count: u64,
    /// Of the senders that have open writes.
    slots: HashMap<Sender, Slots>,
}

#[derive(Default)]
struct Slots {
    count: usize,
    free: BTreeSet<usize>,
}

/// A slot, until it is dropped.
pub struct Slot<'a> {
    ids: &'a Ids,
    sender: Sender,
    number: usize,
    /// The time in its latest id.
    dated_ms: u64,
}

/// What tells a front from others, and outlasts its restart. The servers order a playlist's versions by their dates if those
/// come under one name, so two clocks must not share it. Machines from one image share all but their addresses.
pub fn name_of(port: SocketAddr, servers: &[String]) -> String {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let machine = ["/proc/sys/kernel/hostname", "/etc/machine-id"].map(read);
    let address = servers.iter().find_map(|it| own_address_towards(it));
    let hash = Sha256::digest(format!("{machine:?} {address:?} {port}"));
    format!("front@{:x}", u128::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes")))
}

/// This sends nothing, and looks no name up.
fn own_address_towards(server: &str) -> Option<IpAddr> {
    let server: SocketAddr = server.rsplit("://").next()?.trim_end_matches('/').parse().ok()?;
    let any: IpAddr =
        if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    Some(socket.connect(server).and_then(|()| socket.local_addr()).ok()?.ip())
}

/// Whether the client has given a write its id, and may be repeating it under that.
pub fn has_own_id(head: &Parts) -> bool {
    [ONCE_HEADER, WRITE_ID_HEADER].iter().any(|&it| head.headers.contains_key(it))
}

impl Sender {
    pub fn of(head: &Parts, credential: &[u8; 32], repeat: Repeat) -> Sender {
        match credentials::has_token(head) {
            _ if repeat == Repeat::Once => Sender::Once(*credential),
            true => Sender::Token(*credential),
            false => Sender::Key(*credential),
        }
    }
}

impl State {
    fn accepted_ms(&mut self, sender: Sender) -> &mut u64 {
        if let Sender::Key(_) = sender { &mut self.signers_ms } else { &mut self.others_ms }
    }
}

impl Ids {
    pub fn new(name: String) -> Ids {
        Ids { name, run: rand::random(), state: Mutex::default() }
    }

    /// A sender's lowest free slot. The servers keep a row for each that has been used.
    pub fn slot(&self, sender: Sender) -> Slot<'_> {
        let mut state = self.state.lock();
        let Slots { count, free } = state.slots.entry(sender).or_default();
        let number = free.pop_first().unwrap_or(*count);
        *count = (number + 1).max(*count);
        Slot { ids: self, sender, number, dated_ms: 0 }
    }
}

impl Slot<'_> {
    pub fn new_id(&mut self) -> HeaderValue {
        let Slot { ids: Ids { name, run, state }, sender, number, dated_ms } = self;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let mut state = state.lock();
        *dated_ms = now_ms.max(*state.accepted_ms(*sender));
        state.count += 1;
        let unique: u64 = rand::random();
        let id = format!("{dated_ms} {name} {unique:x} {run:x}.{number} {}", state.count);
        id.try_into().expect("the name is one word")
    }

    /// Notes that its latest id is in the log.
    pub fn note_accepted(&self) {
        let mut state = self.ids.state.lock();
        let accepted_ms = state.accepted_ms(self.sender);
        *accepted_ms = self.dated_ms.max(*accepted_ms);
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let all = &mut self.ids.state.lock().slots;
        let slots = all.get_mut(&self.sender).expect("this one is taken");
        slots.free.insert(self.number);
        if slots.free.len() == slots.count {
            all.remove(&self.sender);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_writes_share_no_sender_and_a_freed_slot_is_used_again() {
        let ids = Ids::new("front".into());
        let process =
            |slot: &mut Slot| slot.new_id().to_str().unwrap().split(' ').nth(3).unwrap().to_owned();
        let [mut first, mut second] = [(); 2].map(|()| ids.slot(Sender::Key([1; 32])));
        let freed = process(&mut first);
        assert_ne!(process(&mut second), freed);
        assert_eq!(process(&mut ids.slot(Sender::Key([0; 32]))), freed);
        drop(first);
        assert_eq!(process(&mut ids.slot(Sender::Key([1; 32]))), freed);
    }
}
