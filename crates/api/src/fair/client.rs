//! What counts as one client, when a limit is shared fairly.
//!
//! Clients form a tree, and a resource is shared equally among the branches at each [`Tier`]. So
//! using more URLs or addresses takes nothing from other credentials, and the users of a key's
//! presigned URLs take nothing from the key's own requests.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::IpAddr;

/// The sender of a request, as a path through the tree. The default is the server itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Client([u64; 4]);

const NONE: u64 = 0;

/// A tier of the tree. The clients under one node of a tier form a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// A key or a token. All requests that have none count as one credential.
    Credential,
    /// A credential has two principals: the requests that its owner signs, and all its presigned
    /// URLs together.
    Principal,
    /// One presigned URL. The owner's own requests form a single group at this tier.
    Url,
    /// An IPv4 address, or the /64 that one machine usually has of IPv6.
    Address,
}

impl Tier {
    /// All tiers, from the root of the tree to its leaves.
    pub const ALL: [Tier; 4] = [Tier::Credential, Tier::Principal, Tier::Url, Tier::Address];
}

impl Client {
    /// A client without a verified credential.
    pub fn anonymous(address: IpAddr) -> Client {
        let network = match address.to_canonical() {
            IpAddr::V4(address) => hash(address),
            IpAddr::V6(address) => hash(address.to_bits() >> 64),
        };
        Client([NONE, NONE, NONE, network])
    }

    /// The same address with a verified credential, which may be a presigned URL.
    pub fn with(self, credential: Option<&str>, url_signature: Option<&str>) -> Client {
        let credential = credential.map_or(NONE, hash);
        let principal = u64::from(url_signature.is_some());
        let url = url_signature.map_or(NONE, hash);
        Client([credential, principal, url, self.branch(Tier::Address)])
    }

    /// The same client, with one kind of its requests counting as a principal of their own.
    pub fn apart(mut self, kind: u64) -> Client {
        self.0[Tier::Principal as usize] |= kind << 1;
        self
    }

    /// Whether it has shown no credential.
    pub fn is_anonymous(&self) -> bool {
        self.branch(Tier::Credential) == NONE
    }

    /// Whether its credential is a presigned URL.
    pub fn is_presigned(&self) -> bool {
        self.branch(Tier::Principal) & 1 != 0
    }

    /// The path to the client's group at a tier. It is the same for all clients in that group.
    pub fn group(&self, tier: Tier) -> &[u64] {
        &self.0[..=tier as usize]
    }

    /// The last step of that path, which tells the group from its siblings.
    pub(super) fn branch(&self, tier: Tier) -> u64 {
        self.0[tier as usize]
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_network_is_one_client() {
        let at = |address: &str| Client::anonymous(address.parse().unwrap());
        assert_eq!(at("2001:db8::1"), at("2001:db8::2"));
        assert_ne!(at("2001:db8::1"), at("2001:db8:0:1::1"));
        assert_ne!(at("::ffff:10.0.0.1"), at("::ffff:10.0.0.2"));
    }
}
