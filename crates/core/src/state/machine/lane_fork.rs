//! A lane's own [`Machine`], so that lanes and the serial thread run the same rules.
//!
//! A *fork* starts from the rows before its run, and its changes stay in its buffer. It fails if a rule
//! scans, uses a table that is not listed here, or changes metadata that its lane does not hand back.
//! The run is then applied serially. So a rule that was not written for lanes costs only speed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::Machine;
use super::quotas::Demand;
use super::write_ids::NewId;
use crate::model::index::{IndexError, Result, Row, View};
use crate::model::meta::ClusterMeta;
use crate::model::row_map::RowMap;
use crate::model::rows::Extent;

/// The [tables](crate::model::rows) in which each row belongs to one lane.
const DIVIDED: &[u8] = b"odglphNO";
/// Those that no run changes before its lanes have ended.
const CONSTANT: &[u8] = b"cUWktuqr";

/// What a key's lane leaves to others, since all keys share it.
#[derive(Default)]
pub(super) struct Deferred {
    pub(super) freed: Vec<Extent>,
    pub(super) demands: BTreeMap<String, Demand>,
    /// The id of the write that it has just decided, if that is to be remembered.
    pub(super) id: Option<NewId>,
}

/// What the forks of one run start from.
pub(super) struct Base<'a> {
    pub(super) machine: &'a Machine,
    /// It has no sets, which are costly to copy.
    meta: ClusterMeta,
    view: Arc<dyn View>,
}

impl<'a> Base<'a> {
    pub(super) fn new(machine: &'a Machine, view: Arc<dyn View>) -> Base<'a> {
        let mut meta = machine.meta.clone();
        meta.sets.clear();
        meta.labels.clear();
        Base { machine, meta, view: Arc::new(Fenced(view)) }
    }

    pub(super) fn fork(&self) -> Machine {
        let index = self.machine.index.clone();
        Machine {
            deferred: Some(Deferred::default()),
            write_ids: self.machine.write_ids.for_reading(),
            ..Machine::new(index, self.meta.clone(), self.view.clone())
        }
    }

    /// A fork's changed rows. `undo` is given its metadata and the base's, and sets back the fields
    /// that the lane has accounted for.
    pub(super) fn join(
        &self,
        mut fork: Machine,
        undo: impl FnOnce(&mut ClusterMeta, &ClusterMeta),
    ) -> Result<RowMap> {
        undo(&mut fork.meta, &self.meta);
        let changes = fork.buffer.into_changes();
        let is_contained = fork.meta == self.meta
            && fork.usage_changes.is_empty()
            && fork.packs.is_empty()
            && fork.audit_events.is_empty()
            && changes.since(0).all(|row| DIVIDED.contains(&row.key[0]));
        if is_contained { Ok(changes) } else { Err(spans_lanes()) }
    }
}

pub(super) fn spans_lanes() -> IndexError {
    IndexError::Invalid("a write reaches beyond its lane".into())
}

struct Fenced(Arc<dyn View>);

impl View for Fenced {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let is_listed = DIVIDED.contains(&key[0]) || CONSTANT.contains(&key[0]);
        if is_listed { self.0.get(key) } else { Err(spans_lanes()) }
    }

    fn scan(&self, _: &[u8], _: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        Box::new(std::iter::once(Err(spans_lanes())))
    }
}
