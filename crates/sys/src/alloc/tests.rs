use std::sync::mpsc;
use std::thread;

use super::*;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn every_size_gets_the_smallest_class_that_holds_it() {
    for bytes in 1..=LARGEST_BYTES {
        let class = Class::of_size(bytes);
        assert!(class.0 < CLASSES && class.bytes() >= bytes, "{bytes}");
        assert!(class.0 == 0 || Class(class.0 - 1).bytes() < bytes, "{bytes}");
    }
}

#[test]
fn the_last_freed_blocks_come_back_first_and_only_a_few_are_kept() {
    let class = Class::of_size(1000);
    let block = |_| Vec::<u8>::with_capacity(1000);
    let blocks = [(); 100].map(block);
    let addresses = blocks.each_ref().map(Vec::as_ptr);
    drop(blocks);
    assert_eq!(KEPT.with(|kept| kept.0[class.0].len.get()), 16);
    let again = [(); 16].map(block);
    assert!(again.iter().rev().map(Vec::as_ptr).eq(addresses[..16].iter().copied()));
}

#[test]
fn a_used_block_is_aligned_and_zeroed_as_asked() {
    #[repr(align(128))]
    struct Line(#[expect(dead_code)] u8);
    drop([(); 64].map(|_| vec![7_u8; 128]));
    assert_eq!(std::hint::black_box(vec![0_u8; 128]), [0; 128]);
    assert!([(); 64].map(|_| Box::new(Line(0))).iter().all(|it| (&raw const **it).is_aligned()));
}

#[test]
fn bytes_survive_growing_shrinking_and_the_end_of_their_thread() {
    let (sender, made) = mpsc::channel();
    let size = |turn: usize| 1 + turn * 7919 % (LARGEST_BYTES << 2 >> (turn % 12));
    for _ in 0..4 {
        let sender = sender.clone();
        let make = move |turn| sender.send((turn, vec![turn as u8; size(turn)])).unwrap();
        thread::spawn(move || (0..2000).for_each(make));
    }
    drop(sender);
    let resize = |(turn, mut bytes): (usize, Vec<u8>)| {
        bytes.resize(size(turn + 5), turn as u8);
        bytes.shrink_to_fit();
        (turn, bytes)
    };
    let all: Vec<_> = made.iter().map(resize).filter(|(turn, _)| turn % 3 == 0).collect();
    assert!(all.iter().all(|(turn, bytes)| bytes.iter().all(|&byte| byte == *turn as u8)));
}
