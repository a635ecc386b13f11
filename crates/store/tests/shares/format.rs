//! The stored format is pinned and versioned, and malformed contents are harmless even under valid
//! checksums.

use rand::Rng;
use shardwright_core::model::seal::checksum;
use shardwright_store::StoreError;
use shardwright_store::frame::{self, Place};

use super::*;

const PATH: &str = "shares/0000000000000001-7-0000000001-0000000000000000.segment";
const PINNED: &str = concat!(
    "575ba2e001420a00000032a4ec0700000000000000010007", // the batch's frame
    "010103ac020000010500",                             // its listing
    "956f3bf37368617265",                               // a block sum and the layer
    "590e8e0701530a0000001b5a6ac600000000000000010007", // the footer's frame
    "010103ac020000010522",                             // its listing
    "afddb6b5015408000000a054571800000000000000010007", // the trailer's frame
    "2b00000000000000",                                 // the footer's offset
);

fn place(offset: usize) -> Place {
    Place { owner: OWNER, file: 1, offset: offset as u64 }
}

fn disk_with(segment: &[u8]) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    disk.shared().create_dir("shares").unwrap();
    disk.shared().create(PATH).unwrap().write_at(0, &[segment]).unwrap();
    disk
}

#[test]
fn a_segment_and_the_progress_mark_are_pinned() {
    let seal = |layer, bytes: &'static [u8]| {
        Sealed::new(Label { pack: pack(300), owner: OWNER, layer }, bytes.into())
    };
    let layers = vec![seal(0, b"share"), seal(1, b"")];
    let disk = MemoryDisk::new(0);
    let first_run = ShareStore::open(disk.shared(), OWNER, 0, ShareOptions::tiny()).unwrap();
    first_run.append(&[Delivery { pack: pack(300), first_layer: 0, layers }]).unwrap();
    let store = open(&disk);
    let hex: String = contents(&disk, PATH).iter().map(|byte| format!("{byte:02x}")).collect();
    assert_eq!(hex, PINNED);
    assert_eq!(store.read(pack(300), 0, ALL), Some(seal(0, b"share")));

    store.prune_to(pack(300), None);
    settle(&store);
    let mark = "shares/0000000000000001-7-0000000001-fffffffffffffffe.progress";
    assert_eq!(disk.files(), [(mark.into(), 0)]);
}

#[test]
fn hints_directories_and_the_scrubs_place_are_pinned() {
    let disk = MemoryDisk::new(0);
    let options = ShareOptions { segment_bytes: 1, directory_segments: 1, ..ShareOptions::tiny() };
    let store = ShareStore::open(disk.shared(), OWNER, 0, options).unwrap();
    (1..3).for_each(|number| store.append(&[delivery(number, 0, &[5])]).unwrap());
    hint_all(&store);
    store.scrub(1).unwrap();
    let paths: Vec<_> = disk.files().into_iter().map(|(path, _)| path).collect();
    let expected = [
        "shares/0000000000000001-7-0000000000-0000000000000000.hints",
        "shares/0000000000000001-7-0000000001-0000000000000000.segment",
        "shares/0000000000000001-7-0000000001-0000000000000002.scrub",
        "shares/0001/0000000000000001-7-0000000002-0000000000000000.segment",
    ];
    assert_eq!(paths, expected);
    // The name's two numbers, the stamp's two, and the listing as in the footer.
    let hint = [1, 0, 107, 2, 1, 1, 3, 1, 0, 0, 0, 5, 33];
    assert_eq!(
        contents(&disk, expected[0]),
        frame::encode(Place { file: 0, ..place(0) }, b'H', &hint)
    );
}

#[test]
fn a_newer_format_is_refused_and_left_untouched() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[100])]).unwrap();
    let fields = [[2, b'B', 0, 0, 0, 0, 0, 0, 0, 0], OWNER.to_bytes()].concat();
    let sum = checksum(&[&(place(0).file + 1).to_le_bytes()[..], &[0; 8], &fields].concat());
    let newer = disk.shared().create(&PATH.replace("-0000000001-", "-0000000002-")).unwrap();
    newer.write_at(0, &[&sum.to_le_bytes(), &fields]).unwrap();

    let before = disk.files();
    let outcome = try_open(&disk);
    assert!(matches!(outcome, Err(StoreError::Unsupported(_))));
    assert_eq!(disk.files(), before);
}

/// A listing whose every number is small, or at the edge of its type.
fn hostile_listing(rng: &mut SmallRng) -> Vec<u8> {
    let mut number = |max: u64| [0, 1, 2, 40, max / 2, max][rng.random_range(0..6)];
    let mut body = postcard::to_stdvec(&(number(1 << 62), number(u64::MAX))).unwrap();
    for _ in 0..2 {
        let layers = (number(255) as u8, number(255) as u8);
        let extent = (pack(number(3)), layers, number(u32::MAX.into()), number(u32::MAX.into()));
        body.extend(postcard::to_stdvec(&extent).unwrap());
    }
    body
}

#[test]
fn nonsense_under_valid_checksums_is_harmless() {
    for seed in 0..20_000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut bytes = frame::encode(place(0), b'B', &hostile_listing(rng));
        bytes.resize(200, 1);
        if rng.random() {
            bytes.extend(frame::encode(place(200), b'S', &hostile_listing(rng)));
            let summary_offset = [200, 200, 0, u64::MAX][rng.random_range(0..4)];
            bytes.extend(frame::encode(place(bytes.len()), b'T', &summary_offset.to_le_bytes()));
        }
        let store = open(&disk_with(&bytes));
        assert!(store.usage().held_bytes < 400, "seed {seed}");
        scrub_all(&store);
        settle(&store);
        assert_eq!(store.usage().held_bytes, 0, "seed {seed}");
    }
}

#[test]
fn the_shares_of_another_server_are_refused_and_left_untouched() {
    for owner in [Owner { cluster: 2, ..OWNER }, Owner { server: ServerId(0), ..OWNER }] {
        let theirs = MemoryDisk::new(0);
        let store = ShareStore::open(theirs.shared(), owner, 0, ShareOptions::tiny()).unwrap();
        let layers = vec![Sealed::new(Label { pack: pack(1), owner, layer: 0 }, "theirs".into())];
        store.append(&[Delivery { pack: pack(1), first_layer: 0, layers }]).unwrap();
        let (path, _) = segments(&theirs).remove(0);
        let bytes = contents(&theirs, &path);
        forget_all(&store);
        settle(&store);
        let (mark, _) = theirs.files().remove(0);

        // Even when the file has one of this server's names, its first frame shows whose it is.
        for (path, bytes) in [(&*path, &*bytes), (PATH, &bytes), (&mark, &[])] {
            let disk = MemoryDisk::new(0);
            let running = open(&disk);
            disk.plant_file(path, bytes);
            let foreign = Some(StoreError::Foreign { path: path.into(), owner });
            assert_eq!(running.recheck().err(), foreign);
            assert_eq!(try_open(&disk).err(), foreign);
            assert_eq!((disk.files().len(), &*contents(&disk, path)), (1, bytes));
        }
    }
}
