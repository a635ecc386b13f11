//! Where a server is: its host, its rack and its zone.
//!
//! Each of the three is a failure domain, which is a group of servers that can fail together. They
//! nest: a host is in one rack, and a rack is in one zone.

use std::fmt;

use serde::{Deserialize, Serialize};

const MAX_LABEL_BYTES: usize = 63;

/// The failure domains that one server is in. Sorting keeps each domain's servers together.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    /// Its zone, if the operator named one.
    pub zone: Option<String>,
    /// Its rack, if the operator named one. Racks in different zones may have the same name.
    pub rack: Option<String>,
    /// Its machine's name or address. It is empty if that is not known.
    pub host: String,
}

/// A kind of failure domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DomainKind {
    /// A data centre, or a part of one with its own power and network.
    Zone,
    /// A rack of machines.
    Rack,
    /// One machine.
    Host,
}

/// How many failure domains of one kind the cluster can lose now, with nothing lost or refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tolerance {
    /// The kind of domain.
    pub kind: DomainKind,
    /// Any this many of them may be lost together.
    pub count: u16,
    /// After that, any this many servers of each set may be lost too.
    pub more_servers: u16,
    /// The domain whose loss would leave some set with the least margin.
    pub worst: String,
}

impl Location {
    /// Reads labels of the form `[zone=NAME] [rack=NAME]`.
    pub fn parse(host: &str, labels: &str) -> Result<Location, String> {
        let mut location = Location { host: host.to_ascii_lowercase(), ..Location::default() };
        for word in labels.split_whitespace() {
            let (label, name) = match word.split_once('=') {
                Some(("zone", name)) => (&mut location.zone, name),
                Some(("rack", name)) => (&mut location.rack, name),
                _ => return Err(format!("{word:?} is neither zone=NAME nor rack=NAME")),
            };
            let is_allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
            if !(1..=MAX_LABEL_BYTES).contains(&name.len()) || !name.chars().all(is_allowed) {
                return Err(format!(
                    "{word:?}: a name has 1 to {MAX_LABEL_BYTES} letters, digits, dots, dashes or \
                     underscores"
                ));
            }
            if label.replace(name.to_owned()).is_some() {
                return Err(format!("{word:?}: that label is given twice"));
            }
        }
        Ok(location)
    }

    /// The zone and the rack, as [`Location::parse`] reads them.
    pub fn labels(&self) -> String {
        let zone = self.zone.iter().map(|zone| format!("zone={zone}"));
        let rack = self.rack.iter().map(|rack| format!("rack={rack}"));
        zone.chain(rack).collect::<Vec<_>>().join(" ")
    }

    /// The name of its domain of one kind, if it is in one. A rack in a zone is `ZONE/RACK`.
    pub fn domain(&self, kind: DomainKind) -> Option<String> {
        match (kind, &self.zone) {
            (DomainKind::Zone, zone) => zone.clone(),
            (DomainKind::Rack, Some(zone)) => Some(format!("{zone}/{}", self.rack.as_ref()?)),
            (DomainKind::Rack, None) => self.rack.clone(),
            (DomainKind::Host, _) => (!self.host.is_empty()).then(|| self.host.clone()),
        }
    }
}

impl DomainKind {
    /// All kinds, the widest first.
    pub const ALL: [DomainKind; 3] = [DomainKind::Zone, DomainKind::Rack, DomainKind::Host];
}

impl fmt::Display for DomainKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            DomainKind::Zone => "zone",
            DomainKind::Rack => "rack",
            DomainKind::Host => "host",
        })
    }
}
