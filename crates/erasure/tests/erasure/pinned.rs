//! Shares outlive the program that wrote them. If these bytes change, stored packs are lost.

use bytes::Bytes;
use crc_fast::CrcAlgorithm::Crc32IsoHdlc;

use crate::common::{code, pack};

#[test]
fn five_shares_byte_for_byte() {
    let expected = [
        "73686172 daa8 10ec0e6bd467",
        "64777269 1c47 10ec0e6bd467",
        "67687400 9269 10ec0e6bd467",
        "8f0e9994 b33e 10ec0e6bd467",
        "f3e6538f edca 10ec0e6bd467",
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
        (7, 1000, 0xd3dd_3d4f),
        (25, 5, 0xee00_e2b7),
        (25, 65536, 0x8e8a_cc3f),
        (51, 10007, 0x35b2_7da9),
        (101, 10007, 0x925f_0d12),
        (171, 10007, 0x58e1_bf6c),
    ];
    for (servers, pack_len, expected) in cases {
        let code = code(servers);
        let bytes = code.encode(&pack(pack_len), code.shape().faults()).concat().concat();
        let checksum = crc_fast::checksum(Crc32IsoHdlc, &bytes);
        assert_eq!(checksum, expected, "{pack_len} bytes on {servers} servers");
    }
}
