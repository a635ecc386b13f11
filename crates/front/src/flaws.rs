//! Bugs that fronts have had. The simulation plants one at a time, to show that it would catch them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// An upload that the spool could not keep frees its key while it is in doubt.
    FreeKeyInDoubt,
    /// A hang-up goes unnoticed while its write waits for room.
    MissHangUp,
    /// A write takes the spool's reserve before its turn.
    ReserveBeforeTurn,
    /// A stop does not wait for the writes that have yet to be sent.
    StopBeforeTheWaiting,
}

#[cfg(test)]
thread_local! {
    pub static PLANTED: std::cell::Cell<Option<Flaw>> = const { std::cell::Cell::new(None) };
}

impl Flaw {
    pub fn is_planted(self) -> bool {
        #[cfg(test)]
        return PLANTED.get() == Some(self);
        #[cfg(not(test))]
        false
    }
}
