//! A socket option that `socket2`, `rustix` and `nix` all lack.

use std::io;
use std::os::fd::AsFd;

/// Has the kernel go on tuning buffers whose size has been set. Linux allows that since 5.14.
#[cfg(target_os = "linux")]
pub fn let_buffers_grow(socket: &impl AsFd) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    const SO_BUF_LOCK: libc::c_int = 72;
    let (fd, no_locks): (_, libc::c_int) = (socket.as_fd().as_raw_fd(), 0);
    let (value, size) = ((&raw const no_locks).cast(), size_of_val(&no_locks) as libc::socklen_t);
    // SAFETY: the socket is open, and the call only reads `size` bytes at `value`.
    let outcome = unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, SO_BUF_LOCK, value, size) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Only Linux has that option.
#[cfg(not(target_os = "linux"))]
pub fn let_buffers_grow(_: &impl AsFd) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
