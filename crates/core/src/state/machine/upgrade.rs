//! What the beginning of a format does, at the same entry on every voter.

use super::Machine;
use crate::model::index::{IndexError, Result};
use crate::model::stored::Format;
use crate::policy::upgrade;

impl Machine {
    /// Puts a format's rules in force, unless they are.
    pub(super) fn enter_format(&mut self, format: Format) -> Result<()> {
        let before = self.meta.format;
        self.meta.format = before.max(format);
        self.end_old_formats(before)?;
        if before < Format::V13 && format >= Format::V13 {
            self.end_contests()?;
            self.begin_bounded_dates()?;
            self.begin_counting_keys()?;
        }
        Ok(())
    }

    /// Raises the level, and returns whether that is a change. Nothing after a level that this program
    /// does not know may be applied, since the rules may differ even where the records do not.
    pub(super) fn raise(&mut self, level: Format) -> Result<bool> {
        if level > Format::CURRENT {
            return Err(IndexError::Unsupported(upgrade::too_old(level, Format::CURRENT)));
        }
        let is_higher = level > self.meta.format;
        self.enter_format(level)?;
        Ok(is_higher)
    }
}
