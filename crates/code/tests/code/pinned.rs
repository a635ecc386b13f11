//! Shares outlive the program that wrote them. If these bytes change, stored packs are lost.
//!
//! The expected values come from a separate, byte-at-a-time implementation.

use bytes::Bytes;
use crc_fast::CrcAlgorithm::Crc32IsoHdlc;

use crate::common::{code, pack};

#[test]
fn five_shares_byte_for_byte() {
    let expected = [
        "73686172 daa8 10ec0e6bd467",
        "64777269 1c47 10ec0e6bd467",
        "67687400 9269 087607bb6abd",
        "8f0e9994 b33e fbaff1d24cd6",
        "f3e6538f edca 043b8dd335d0",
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
        (3, 1, 0x65c7_056c),
        (7, 1000, 0x101e_ce96),
        (25, 5, 0x57d5_cb5a),
        (25, 65536, 0xa90a_2b5d),
        (51, 10007, 0xca54_3741),
        (101, 10007, 0x1d3e_824d),
        (171, 10007, 0xaad8_4021),
    ];
    for (servers, pack_len, expected) in cases {
        let code = code(servers);
        let bytes = code.encode(&pack(pack_len), code.shape().faults()).concat().concat();
        let checksum = crc_fast::checksum(Crc32IsoHdlc, &bytes);
        assert_eq!(checksum, expected, "{pack_len} bytes on {servers} servers");
    }
}
