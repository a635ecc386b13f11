//! How many stragglers not to wait for. Layers sent in the first place cost bytes; layers sent
//! after a wait cost the same bytes and the wait. So when many packs need them, all get them.

use parking_lot::Mutex;
use shardwright_code::Level;

/// The slack is reconsidered after this many packs.
const PACKS: u32 = 32;
/// It goes up if this many of them had to wait, and down if none did, several times running.
const LATE_PACKS: u32 = 3;
const CALM_PERIODS: u32 = 4;
const MOST_EXTRA: Level = 2;

#[derive(Default)]
pub(super) struct Slack(Mutex<State>);

#[derive(Default)]
struct State {
    extra: Level,
    packs: u32,
    late: u32,
    calm_periods: u32,
}

impl Slack {
    /// What to add to the configured slack.
    pub(super) fn extra(&self) -> Level {
        self.0.lock().extra
    }

    pub(super) fn covered(&self, was_late: bool) {
        let state = &mut *self.0.lock();
        state.packs += 1;
        state.late += u32::from(was_late);
        if state.packs == PACKS {
            let calm_periods = if state.late == 0 { state.calm_periods + 1 } else { 0 };
            let extra = match calm_periods {
                0 if state.late >= LATE_PACKS => MOST_EXTRA.min(state.extra + 1),
                CALM_PERIODS => state.extra.saturating_sub(1),
                _ => state.extra,
            };
            *state = State { extra, calm_periods: calm_periods % CALM_PERIODS, ..State::default() };
        }
    }
}
