//! How long a server waits for the others to finish their repairs, before it repairs more in their stead.
//!
//! A server repairs only up to the level that becomes a cover once all who ping have done the same. But
//! one may ping and do nothing, and then no floor would ever fall. So when a server has done its part
//! and its packs stay short, it counts one more server as absent, then two, then four. At worst it
//! reaches the floor, which depends on nobody.

use std::time::Duration;

use shardwright_erasure::Level;

use crate::model::ids::Serial;

/// The least wait. Watermarks take about a second to lower a floor.
const LEAST_WAIT: Duration = Duration::from_secs(4);
/// Servers that repair together finish at about the same time. So one also waits for this fraction of
/// the time that its own part took, rather than fetch layers that would only be pruned.
const WORK_DIVISOR: u32 = 4;

/// One server's wait for the floors of the packs that it has repaired.
#[derive(Default)]
pub struct Patience {
    /// The levels to repair beyond the number of absent servers.
    extra_levels: Level,
    /// When it last had nothing to repair, or last raised the level.
    began: Duration,
    /// Since when it has waited, and the newest pack at that time.
    wait: Option<(Duration, Serial)>,
}

impl Patience {
    /// The level to repair to, if `absent` servers can hold nothing.
    pub fn level(&self, absent: Level) -> Level {
        absent.saturating_add(self.extra_levels)
    }

    /// Notes that the server has a backlog of its own, and so waits for nobody.
    pub fn is_behind(&mut self) {
        self.wait = None;
    }

    /// Notes that the server has repaired all that it can. `oldest_waiting` is the oldest pack that is
    /// short nevertheless, and `newest` is the newest pack of all.
    pub fn has_kept_up(&mut self, now: Duration, oldest_waiting: Option<Serial>, newest: Serial) {
        let (since, through) = *self.wait.get_or_insert((now, newest));
        if oldest_waiting.is_none_or(|oldest| oldest > through) {
            *self = Patience { began: now, ..Patience::default() };
        } else if now - since >= LEAST_WAIT + since.saturating_sub(self.began) / WORK_DIVISOR {
            let extra_levels = self.extra_levels.saturating_mul(2).max(1);
            *self = Patience { extra_levels, began: now, wait: None };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the level rises, while the oldest waiting pack is as given.
    fn rises(work_s: u64, oldest: impl Fn(u64) -> u64) -> Vec<(u64, Level)> {
        let mut patience = Patience::default();
        let second = |s| {
            let before = patience.level(0);
            patience.has_kept_up(Duration::from_secs(s), Some(Serial(oldest(s))), Serial(s));
            (patience.level(0) > before).then(|| (s - work_s, patience.level(0)))
        };
        (work_s..work_s + 30).filter_map(second).take(3).collect()
    }

    #[test]
    fn the_level_rises_only_while_the_same_packs_wait_and_later_after_a_long_repair() {
        assert_eq!(rises(0, |_| 0), [(4, 1), (10, 2), (16, 4)]);
        assert_eq!(rises(80, |_| 0), [(24, 1)]);
        assert_eq!(rises(2, |second| second - 2), []);
    }
}
