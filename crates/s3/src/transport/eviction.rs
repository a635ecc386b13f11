//! Which client is evicted first, when the server runs out of connections or memory.
//!
//! The client that holds the most goes first, at each tier of the tree of clients. Within one
//! principal, idle connections go before busy ones, since closing them loses no request. Across
//! principals idleness does not count, or one client's stalled requests could displace all other
//! clients' idle connections.

use std::cmp::Reverse;
use std::collections::HashMap;

use shardwright_api::fair::{Client, Tier};
use tokio::time::Instant;

/// A connection or a reservation that could be evicted.
pub struct Candidate<T> {
    pub client: Client,
    pub amount: usize,
    pub active_at: Instant,
    /// Whether its connection is between two requests.
    pub is_idle: bool,
    pub item: T,
}

/// Sorts candidates into the order of eviction. Each next one belongs to the credential that then
/// holds the most, and within that to the largest principal, URL and address. A client loses its
/// least recently active candidate first.
pub fn eviction_order<T>(mut candidates: Vec<Candidate<T>>) -> Vec<Candidate<T>> {
    candidates.sort_by_key(|candidate| (!candidate.is_idle, candidate.active_at));
    for tier in Tier::ALL.into_iter().rev() {
        if tier == Tier::Principal {
            candidates.sort_by_key(|candidate| !candidate.is_idle);
        }
        // A candidate's rank is what its group still holds when its turn comes. Ranks fall within
        // each group, so sorting by rank interleaves the groups and keeps each group's own order.
        let mut totals = HashMap::new();
        let mut ranks = Vec::with_capacity(candidates.len());
        for candidate in candidates.iter().rev() {
            let total = totals.entry(candidate.client.group(tier)).or_insert(0);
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

    /// The order in which these clients' holdings go, given that the earlier ones have been
    /// inactive for longer.
    fn order(holdings: &[(Client, usize)], idle: &[u64]) -> Vec<u64> {
        let start = Instant::now();
        let candidate = |(&(client, amount), item)| {
            let active_at = start + Duration::from_secs(item);
            Candidate { client, amount, active_at, is_idle: idle.contains(&item), item }
        };
        let ordered = eviction_order(holdings.iter().zip(0..).map(candidate).collect());
        ordered.into_iter().map(|candidate| candidate.item).collect()
    }

    fn at(address: &str) -> Client {
        Client::anonymous(address.parse().unwrap())
    }

    fn key_or_url(signature: Option<&str>) -> (Client, usize) {
        (at("10.0.0.1").with(Some("key"), signature), 1)
    }

    #[test]
    fn many_addresses_do_not_outweigh_another_credential() {
        let honest = at("10.0.0.1").with(Some("key"), None);
        let holdings = [(honest, 15), (at("10.0.0.2"), 10), (at("10.0.0.3"), 10)];
        assert_eq!(order(&holdings, &[]), [1, 0, 2]);
    }

    #[test]
    fn many_presigned_urls_give_way_before_the_key_that_signed_them() {
        let holdings = [None, None, Some("a"), Some("b"), Some("c"), Some("d")].map(key_or_url);
        assert_eq!(order(&holdings, &[0, 1])[..2], [2, 3]);
    }

    #[test]
    fn a_principal_loses_its_idle_connections_first() {
        let holdings = [Some("a"), Some("a"), Some("a"), Some("b")].map(key_or_url);
        assert_eq!(order(&holdings, &[3]), [3, 0, 1, 2]);
    }
}
