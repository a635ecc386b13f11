//! prune

pub mod floors;
pub mod planner;
mod shortfall;
pub mod watermarks;

#[cfg(test)]
mod tests;
