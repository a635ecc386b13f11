//! The places at which the simulator flips bits in a server's memory. Without the
//! [`flaws`](crate::flaws) feature they compile to nothing.

use bytes::Bytes;

/// What the bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    /// A client's bytes, in their upload's buffer.
    Upload,
    /// A pack into which several values have been copied, for their clients or for a move.
    Join,
    /// A pack that another server has sent to be coded.
    Forward,
    /// A pack that has been read and verified for a repair.
    Repair,
    /// A layer that has been coded, and is about to be sealed.
    Coder,
    /// A move's pack, whose server then also fails to notice.
    Mover,
    /// The checksum with which a move's verifier compares the shares.
    Verifier,
    /// A value in the cache.
    Cache,
}

/// Chooses which of so many bits flips, if any does.
#[cfg(feature = "flaws")]
pub type Chooser = Box<dyn FnMut(Site, usize) -> Option<usize>>;

#[cfg(feature = "flaws")]
thread_local!(static CHOOSER: std::cell::RefCell<Option<Chooser>> = Default::default());

/// Makes the memory of the servers on this thread faulty, or sound again.
#[cfg(feature = "flaws")]
pub fn choose_by(chooser: Option<Chooser>) {
    CHOOSER.set(chooser);
}

impl Site {
    /// Returns the bytes, or in the simulator now and then a copy that differs in one bit.
    #[inline]
    pub fn expose(self, bytes: Bytes) -> Bytes {
        #[cfg(feature = "flaws")]
        if let Some(bit) = CHOOSER.with_borrow_mut(|it| it.as_mut()?(self, bytes.len() * 8)) {
            let mut copy = bytes.to_vec();
            copy[bit / 8] ^= 1 << (bit % 8);
            return copy.into();
        }
        bytes
    }
}
