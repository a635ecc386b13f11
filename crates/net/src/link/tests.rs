//! The bounds on what links hold, and what becomes of it when a connection ends.

use bytes::Bytes;
use shardwright_env::MAX_FRAME_BYTES;

use super::*;

const FRAME_BYTES: usize = 64 << 10;

fn links(count: u16) -> Vec<Link> {
    let pool = Arc::<AtomicUsize>::default();
    let link = |peer| Link::new(ServerId(peer), Lane::Write, Some("a:1".into()), pool.clone());
    (0..count).map(link).collect()
}

/// Offers frames to the links in turn until all refuse, and returns the bytes accepted.
fn fill(links: &[Link]) -> usize {
    let bytes = Bytes::from(vec![0; FRAME_BYTES]);
    let offer = |link: &&Link| link.push(Outgoing::new(vec![bytes.clone()]).unwrap(), None);
    let rounds = std::iter::repeat_with(|| links.iter().filter(offer).count());
    rounds.take_while(|&accepted| accepted > 0).sum::<usize>() * FRAME_BYTES
}

#[test]
fn a_stuck_peer_costs_its_limit_until_it_is_given_up() {
    let links = links(1);
    assert_eq!(fill(&links), 16 << 20);
    assert!(links[0].dial_failed());
    assert_eq!(links[0].pooled_bytes.load(Relaxed), 0);
    assert_eq!(fill(&links), 0);
    links[0].adopt(true);
    assert_eq!(fill(&links), 16 << 20);
}

#[test]
fn the_shares_that_wait_for_a_slow_peer_do_not_keep_their_packs() {
    let (links, mut packs) = (links(1), Vec::new());
    for number in 0..200 {
        let pack = Bytes::from(vec![number; 13 * FRAME_BYTES]);
        assert!(links[0].push(Outgoing::new(vec![pack.slice(..FRAME_BYTES)]).unwrap(), None));
        packs.push(pack);
    }
    let kept = packs.iter().filter(|pack| !pack.is_unique()).count();
    assert!(kept <= GUARANTEED_BYTES / FRAME_BYTES, "{kept} packs are kept");
}

#[test]
fn stuck_peers_leave_room_for_a_healthy_one() {
    let links = links(25);
    let (stuck, healthy) = (fill(&links[..24]), fill(&links[24..]));
    assert!(stuck + healthy <= POOL_BYTES);
    assert!(healthy >= 3 << 20, "{healthy}");
}

#[test]
fn the_largest_frame_fits_an_empty_queue_when_the_pool_is_spent() {
    let bytes = Bytes::from(vec![0; MAX_FRAME_BYTES]);
    for link in links(10) {
        assert!(link.push(Outgoing::new(vec![bytes.clone()]).unwrap(), None));
        assert!(!link.push(Outgoing::new(vec![]).unwrap(), None));
    }
}

#[test]
fn only_the_end_of_the_active_connection_drops_the_queue() {
    let links = links(1);
    let (old, new) = (links[0].adopt(true), links[0].adopt(true));
    fill(&links);
    assert_eq!(links[0].take(old, 1, &mut VecDeque::new(), Waker::noop()), Role::Replaced);
    assert!(!links[0].ended(old));
    assert_eq!(fill(&links), 0);
    assert!(links[0].ended(new));
    assert_eq!(fill(&links), 16 << 20);
}
