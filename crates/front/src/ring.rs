//! HAProxy's `hash-type consistent`. A front that HAProxy has started sends a put to the server that HAProxy will
//! ask for the value. Only speed depends on their agreeing.

/// A server of weight 1 has so many points on the ring, out of those that its `id` reserves.
const POINTS: usize = 16;
const RESERVED_POINTS: u32 = 4096;

/// A server's points.
pub struct Points([u32; POINTS]);

impl Points {
    pub fn of(id: u16) -> Points {
        Points(std::array::from_fn(|at| scatter(u32::from(id) * RESERVED_POINTS + at as u32)))
    }

    /// A path goes to the server that is nearest to its [`point_of`].
    pub fn distance_to(&self, point: u32) -> Option<u32> {
        self.0.iter().map(|own| own.wrapping_sub(point).cast_signed().unsigned_abs()).min()
    }
}

/// The hash is SDBM.
pub fn point_of(path: &str) -> u32 {
    scatter(
        path.bytes().fold(0, |hash: u32, byte| hash.wrapping_mul(65_599).wrapping_add(byte.into())),
    )
}

/// Bob Jenkins's hash of an integer, times a large prime.
fn scatter(mut n: u32) -> u32 {
    n = n.wrapping_add(0x7ed5_5d16).wrapping_add(n << 12);
    n = n ^ 0xc761_c23c ^ (n >> 19);
    n = n.wrapping_add(0x1656_67b1).wrapping_add(n << 5);
    n = n.wrapping_add(0xd3a2_646c) ^ (n << 9);
    n = n.wrapping_add(0xfd70_46c5).wrapping_add(n << 3);
    n = n ^ 0xb55a_4f09 ^ (n >> 16);
    n.wrapping_mul(3_221_225_473)
}
