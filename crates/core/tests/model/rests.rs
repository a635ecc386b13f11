//! Voters that hand over only the rest of a tail wherever they can. The last release does that to save much.

use crate::scenario::{Bounds, Scenario};
use crate::scenarios::{THREE, holds, sample};
use crate::search::Step::*;

const SHORTENING: Bounds = Bounds { shortens_tails: true, ..THREE };

/// The leader forgets two committed writes. Server 1 has both, and server 2 the first.
#[test]
fn a_write_that_is_only_in_the_rest_of_a_tail_is_kept() {
    let send = |follower, last| Replicate { leader: 0, follower, last };
    let writes = [Copy(0), Write(0), Write(0), send(1, 3), send(2, 2)];
    holds(Scenario::new(SHORTENING).after(writes).after([RollBack(0), Crash(1), Crash(2)]));
}

#[test]
fn a_few_random_runs_with_shortened_tails() {
    sample(Bounds { victims: &[0, 1, 2], ..SHORTENING }, 100_000);
}
