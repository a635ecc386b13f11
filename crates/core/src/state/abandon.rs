//! Ending a query that nobody waits for any more.
//!
//! A page has a bounded number of rows, but a scan may pass any number of deleted ones to find them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;

use crate::model::index::{IndexError, Result, Row, View};
use crate::state::read::State;

/// Says that a query's answer is wanted, until this is dropped.
#[derive(Default)]
pub struct Interest(Arc<AtomicBool>);

impl Drop for Interest {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl State {
    /// The same state, in which every scan fails once `interest` has been dropped. Whoever drops it must
    /// not look at the query's result.
    pub fn while_wanted(self, interest: &Interest) -> State {
        let view = Abandonable { view: self.view, is_abandoned: interest.0.clone() };
        State { meta: self.meta, view: Arc::new(view) }
    }
}

struct Abandonable {
    view: Arc<dyn View>,
    is_abandoned: Arc<AtomicBool>,
}

impl View for Abandonable {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.view.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        Box::new(self.view.scan_with_gaps(from, to).filter_map(|row| {
            match self.is_abandoned.load(Ordering::Relaxed) {
                true => Some(Err(IndexError::Failed("the query was abandoned".into()))),
                false => row.transpose(),
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing but deleted rows, without end.
    struct Deleted;

    impl View for Deleted {
        fn get(&self, _: &[u8]) -> Result<Option<Bytes>> {
            Ok(None)
        }

        fn scan(&self, _: &[u8], _: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
            unreachable!("it would never end")
        }

        fn scan_with_gaps(
            &self,
            _: &[u8],
            _: &[u8],
        ) -> Box<dyn Iterator<Item = Result<Option<Row>>> + '_> {
            Box::new(std::iter::repeat(Ok(None)))
        }
    }

    #[test]
    fn an_abandoned_scan_ends_among_deleted_rows() {
        let interest = Interest::default();
        let view = Abandonable { view: Arc::new(Deleted), is_abandoned: interest.0.clone() };
        let mut scan = view.scan(b"a", b"z");
        drop(interest);
        assert!(scan.next().unwrap().is_err());
    }
}
