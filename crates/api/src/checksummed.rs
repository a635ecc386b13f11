//! Bytes that carry the checksum which they had when they arrived.

use bytes::Bytes;

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Some bytes, and the checksum that they should have. If faulty memory changes them, the two no
/// longer agree. So the checksum is passed on with them, and never computed from them again.
#[derive(Clone, Debug, Default)]
pub struct Checksummed {
    /// The bytes.
    pub bytes: Bytes,
    /// Their original [`checksum`].
    pub checksum: u32,
}

impl Checksummed {
    /// Checksums bytes that have just arrived. Do that before computing any digest of the client's,
    /// so that a change at any moment fails one check or the other.
    pub fn new(bytes: Bytes) -> Checksummed {
        Checksummed { checksum: checksum(&bytes), bytes }
    }

    /// Whether the bytes still have their checksum.
    pub fn is_intact(&self) -> bool {
        checksum(&self.bytes) == self.checksum
    }
}
