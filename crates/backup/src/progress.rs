//! How far a command has got, for its user.

use std::iter::Sum;
use std::ops::AddAssign;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Some values or objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// How many they are.
    pub count: u64,
    /// Their size.
    pub bytes: u64,
}

impl AddAssign<u64> for Amount {
    fn add_assign(&mut self, bytes: u64) {
        self.count += 1;
        self.bytes += bytes;
    }
}

impl Sum<u64> for Amount {
    fn sum<I: Iterator<Item = u64>>(sizes: I) -> Amount {
        let mut amount = Amount::default();
        sizes.for_each(|bytes| amount += bytes);
        amount
    }
}

/// The step that a command is at.
#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    /// What it is doing, such as "copying". It is empty between steps.
    pub step: &'static str,
    /// What the step has done.
    pub done: Amount,
    /// All that it has to do, or nothing if that is not known.
    pub total: Amount,
}

/// Where a command reports. Clones share one [`Report`].
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Report>>);

impl Progress {
    /// How far the command is now.
    pub fn report(&self) -> Report {
        *self.0.lock()
    }

    pub(crate) fn begin(&self, step: &'static str, total: Amount) {
        *self.0.lock() = Report { step, done: Amount::default(), total };
    }

    pub(crate) fn advance(&self, count: usize, bytes: u64) {
        let done = &mut self.0.lock().done;
        done.count += count as u64;
        done.bytes += bytes;
    }
}
