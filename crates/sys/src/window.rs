//! The size of a socket's receive buffer, which bounds what its peer can send before any is read.

use std::io;
use std::os::fd::RawFd;

/// Linux has had it since 5.15.
const SO_BUF_LOCK: libc::c_int = 72;

/// Sizes the buffer of a socket, and of those that it accepts, and leaves the kernel free to enlarge it as it is read.
/// `SO_RCVBUF` alone would fix the size, and with it the largest window of every connection accepted meanwhile.
pub fn suggest_receive_buffer(socket: RawFd, bytes: usize) -> io::Result<()> {
    if !cfg!(target_os = "linux") {
        return Err(io::ErrorKind::Unsupported.into());
    }
    // The first call only finds out whether the last will work. The kernel doubles the size.
    for (name, value) in [(SO_BUF_LOCK, 0), (libc::SO_RCVBUF, bytes / 2), (SO_BUF_LOCK, 0)] {
        set_option(socket, libc::SOL_SOCKET, name, value as libc::c_int)?;
    }
    Ok(())
}

/// The same for a connection, whose window then opens at once.
pub fn widen_window(socket: RawFd, bytes: usize) -> io::Result<()> {
    suggest_receive_buffer(socket, bytes)?;
    #[cfg(target_os = "linux")]
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, bytes as libc::c_int)?;
    Ok(())
}

pub(crate) fn set_option(
    socket: RawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let bytes = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the pointer is to `bytes` bytes, which the call only reads.
    let result = unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), bytes) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
