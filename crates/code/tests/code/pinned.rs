//! Shares outlive the program that wrote them. If these bytes change, stored packs are lost.
//!
//! The expected values come from a separate, byte-at-a-time implementation.

use bytes::Bytes;
use crc_fast::CrcAlgorithm::Crc32IsoHdlc;

use crate::common::{code, pack};

#[test]
fn five_shares_byte_for_byte() {
    let expected = [
        "73686172 daa81c47 c1e9dd02",
        "64777269 10ec0e6b c1e9dd02",
        "67687400 9fe43de4 c1e9dd02",
        "8f0e9994 a65f8496 c1e9dd02",
        "f3e6538f 0fbf067c c1e9dd02",
    ];
    let shares = code(5).encode(&Bytes::from_static(b"shardwright"), 2);
    let hex = |share: &Vec<Bytes>| {
        share.iter().map(|layer| format!("{layer:x}")).collect::<Vec<_>>().join(" ")
    };
    assert_eq!(shares.iter().map(hex).collect::<Vec<_>>(), expected);
}

#[test]
fn checksums_of_all_shares_at_the_highest_level() {
    let cases = [
        (1, 100, 0x18bb_747a),
        (3, 1, 0x571f_698f),
        (7, 1000, 0x2bd6_3f19),
        (25, 5, 0x1226_3ea6),
        (25, 65536, 0xfcc7_1e0e),
    ];
    for (servers, pack_len, expected) in cases {
        let code = code(servers);
        let bytes = code.encode(&pack(pack_len), code.shape().faults()).concat().concat();
        let checksum = crc_fast::checksum(Crc32IsoHdlc, &bytes);
        assert_eq!(checksum, expected, "{pack_len} bytes on {servers} servers");
    }
}
