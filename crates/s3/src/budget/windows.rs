//! Holding bodies back by TCP's window, where their clients do not ask first.
//!
//! The kernel takes 128 KB of a request before any is read. On a full link, the bodies that are never stored then
//! leave no room for the others. So while uploads wait for the link, new connections begin with a window for little
//! more than a head, and it opens when the body is wanted. A window cannot be taken back, so each such
//! connection carries one upload.

use std::os::fd::{AsFd, AsRawFd, RawFd};

use parking_lot::Mutex;
use shardwright_sys::{suggest_receive_buffer, widen_window};
use socket2::SockRef;

const NARROW_BYTES: usize = 4 << 10;

/// The windows with which a port's connections begin.
#[derive(Default)]
pub struct Windows {
    /// The size of a receive buffer, once any has been narrowed.
    usual_bytes: Option<usize>,
    are_narrow: bool,
}

/// One connection's window. It is used only by requests, which keep their socket open.
#[derive(Default)]
pub struct Window(Mutex<Option<Narrow>>);

pub struct Narrow {
    socket: RawFd,
    usual_bytes: usize,
}

impl Windows {
    /// Applies to the handshakes from now on, if the kernel can do it.
    pub fn set_narrow(&mut self, listener: &impl AsFd, is_wanted: bool) {
        if std::mem::replace(&mut self.are_narrow, is_wanted) != is_wanted {
            self.usual_bytes = self.usual_bytes.or_else(|| buffer_bytes(listener));
            if let Some(usual_bytes) = self.usual_bytes {
                let bytes = if is_wanted { NARROW_BYTES } else { usual_bytes };
                _ = suggest_receive_buffer(listener.as_fd().as_raw_fd(), bytes);
            }
        }
    }

    /// The window of a connection that has been accepted, if it is narrow.
    pub fn of(&self, stream: &impl AsFd) -> Option<Narrow> {
        let is_narrow = |&usual: &usize| buffer_bytes(stream).is_some_and(|bytes| bytes < usual);
        let usual_bytes = self.usual_bytes.filter(is_narrow)?;
        Some(Narrow { socket: stream.as_fd().as_raw_fd(), usual_bytes })
    }
}

impl Window {
    pub fn set(&self, narrow: Option<Narrow>) {
        *self.0.lock() = narrow;
    }

    pub fn is_narrow(&self) -> bool {
        self.0.lock().is_some()
    }

    /// If this fails, the window still grows as the body is read.
    pub fn open(&self) {
        if let Some(Narrow { socket, usual_bytes }) = self.0.lock().take() {
            _ = widen_window(socket, usual_bytes);
        }
    }
}

fn buffer_bytes(socket: &impl AsFd) -> Option<usize> {
    SockRef::from(socket).recv_buffer_size().ok()
}
