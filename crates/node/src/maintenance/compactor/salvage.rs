//! Moving the values that can still be read out of packs that cannot be rebuilt.
//!
//! Such a value lies wholly in plain fragments that are left. Repair cannot protect it, since that
//! needs the whole pack, and `shardwright lost` does not list it. So it would keep its pack, and
//! the report of the loss, for ever.
//!
//! The servers that lack such a pack do this, since only they know of it. They are `recovering`,
//! and there may be no other kind. Each begins a pass at a random time, so the first usually
//! leaves the others nothing to move.

use std::time::Duration;

use shardwright_api::Result;
use shardwright_core::model::contents::PAGE_PACKS;
use shardwright_core::model::ids::Serial;
use shardwright_env::Moment;

use super::Compactor;
use super::plan::Round;

/// The wait between passes doubles from the first of these to the second. A pass may have to search
/// the index, and the values that are lost stay until an operator deletes them.
const MIN_WAIT: Duration = Duration::from_secs(2);
const MAX_WAIT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Salvage {
    /// Where the current pass goes on.
    from: Serial,
    wait: Duration,
    /// When the next pass begins, or `None` if no pack was gone at the last look.
    due: Option<Moment>,
}

impl Compactor {
    /// Takes one step of a pass over the packs that are gone, if one is due.
    pub(super) async fn salvage(&mut self) -> Result<()> {
        if self.holder.gone_from(Serial(0), 1).is_empty() {
            self.salvage = Salvage::default();
            return Ok(());
        }
        let now = self.context.env.now();
        let Some(due) = self.salvage.due else {
            self.end_pass();
            return Ok(());
        };
        if now < due || self.search.is_full() {
            return Ok(());
        }
        let packs = self.holder.gone_from(self.salvage.from, PAGE_PACKS);
        match packs.get(PAGE_PACKS - 1) {
            Some((_, last)) => self.salvage.from = last.serial + 1,
            None => self.end_pass(),
        }
        let recipients = self.context.peers.set_health().recipients();
        self.empty(Round { packs, is_full: false, is_urgent: false, recipients }).await.map(drop)
    }

    fn end_pass(&mut self) {
        let env = &self.context.env;
        let wait = (self.salvage.wait * 2).clamp(MIN_WAIT, MAX_WAIT);
        let due = env.now() + wait + wait * (env.random() % 64) as u32 / 64;
        self.salvage = Salvage { from: Serial(0), wait, due: Some(due) };
    }
}
