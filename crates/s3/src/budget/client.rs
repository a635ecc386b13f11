//! Who counts as one client, and which client gives way first.
//!
//! Clients form a tree. A resource is shared equally among credentials, with all requests that have
//! none counting as one. A credential's part is shared among its presigned URLs, since those are
//! given to strangers, and each of those parts among addresses. So an attacker gains nothing at the
//! expense of other credentials by using more URLs or more addresses.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::IpAddr;

use tokio::time::Instant;

/// Hashes of a credential, a presigned URL and an address. Either of the first two may be `NONE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Client([u64; 3]);

const NONE: u64 = 0;

/// A level of the tree. The clients under one of its nodes are a group.
#[derive(Clone, Copy)]
pub enum Level {
    Credential = 1,
    Url = 2,
    Address = 3,
}

impl Level {
    pub const NARROWEST_FIRST: [Level; 3] = [Level::Address, Level::Url, Level::Credential];
}

impl Client {
    /// A client that has proved nothing. One machine usually has a whole /64 of IPv6 addresses.
    pub fn anonymous(address: IpAddr) -> Client {
        let network = match address.to_canonical() {
            IpAddr::V4(address) => hash(address),
            IpAddr::V6(address) => hash(address.to_bits() >> 64),
        };
        Client([NONE, NONE, network])
    }

    /// The client at the same address that has proved this credential, perhaps by a presigned URL.
    pub fn with(self, credential: Option<&str>, url_signature: Option<&str>) -> Client {
        let Client([_, _, network]) = self;
        Client([credential.map_or(NONE, hash), url_signature.map_or(NONE, hash), network])
    }

    pub fn is_anonymous(&self) -> bool {
        self.0[0] == NONE
    }

    /// What it has in common with the rest of its group.
    pub fn group(&self, level: Level) -> &[u64] {
        &self.0[..level as usize]
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Something that a client has, and that could be taken from it.
pub struct Candidate<T> {
    pub client: Client,
    pub amount: usize,
    pub active_at: Instant,
    pub item: T,
}

/// Orders candidates so that each belongs to the credential that has the most once the earlier ones
/// are gone, and likewise to its largest URL and address. A client loses its least recently active
/// first.
pub fn eviction_order<T>(mut candidates: Vec<Candidate<T>>) -> Vec<Candidate<T>> {
    candidates.sort_by_key(|candidate| candidate.active_at);
    for level in Level::NARROWEST_FIRST {
        // A candidate's rank is what its group still has when its turn comes. That falls along each
        // group, so sorting by it interleaves the groups without reordering any.
        let mut totals = HashMap::new();
        let mut ranks = Vec::with_capacity(candidates.len());
        for candidate in candidates.iter().rev() {
            let total = totals.entry(candidate.client.group(level)).or_insert(0);
            *total += candidate.amount;
            ranks.push(*total);
        }
        let mut ranked: Vec<_> = ranks.into_iter().rev().zip(candidates).collect();
        ranked.sort_by_key(|&(rank, _)| Reverse(rank));
        candidates = ranked.into_iter().map(|(_, candidate)| candidate).collect();
    }
    candidates
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The order in which these clients' holdings go, given that the earlier ones are the staler.
    fn order(holdings: &[(Client, usize)]) -> Vec<u64> {
        let start = Instant::now();
        let candidate = |(&(client, amount), item)| {
            let active_at = start + Duration::from_secs(item);
            Candidate { client, amount, active_at, item }
        };
        let ordered = eviction_order(holdings.iter().zip(0..).map(candidate).collect());
        ordered.into_iter().map(|candidate| candidate.item).collect()
    }

    fn at(address: &str) -> Client {
        Client::anonymous(address.parse().unwrap())
    }

    #[test]
    fn many_addresses_do_not_outweigh_another_credential() {
        let honest = at("10.0.0.1").with(Some("key"), None);
        let holdings = [(honest, 15), (at("10.0.0.2"), 10), (at("10.0.0.3"), 10)];
        assert_eq!(order(&holdings), [1, 0, 2]);
    }

    #[test]
    fn a_presigned_url_gives_way_before_the_key_that_signed_it() {
        let key = at("10.0.0.1").with(Some("key"), None);
        let url = key.with(Some("key"), Some("signature"));
        assert_eq!(order(&[(key, 1), (url, 1), (url, 1), (url, 1)]), [1, 2, 0, 3]);
    }

    #[test]
    fn an_ipv6_network_is_one_client() {
        assert_eq!(at("2001:db8::1"), at("2001:db8::2"));
        assert_ne!(at("2001:db8::1"), at("2001:db8:0:1::1"));
        assert_ne!(at("::ffff:10.0.0.1"), at("::ffff:10.0.0.2"));
    }
}
