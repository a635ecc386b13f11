//! When the kernel received a TCP socket's handshake, and the bytes that wait in it.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::{Duration, SystemTime};

type TcpInfo = [u32; TOTAL_RTO_TIME_MS + 1];
const LAST_DATA_SENT_MS: usize = 11;
const LAST_DATA_RECV_MS: usize = 13;
const RTT_US: usize = 17;
const TOTAL_RTO_TIME_MS: usize = 61;

/// Has the kernel note when it receives bytes for this socket, and for those that it accepts.
pub fn note_receipts(socket: BorrowedFd) -> io::Result<()> {
    crate::window::set_option(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMP, 1)
}

/// When the next byte was received, if there is one. The kernel joins a packet to the one before, if that
/// is still unread, and then has only the later time. That holds for the packet that closes a stream too.
/// A reset is reported only once, so the caller must pass an error on.
pub fn next_receipt(socket: BorrowedFd) -> io::Result<Option<SystemTime>> {
    let (mut byte, mut control) = (0_u8, [0_u64; 8]);
    let mut slice = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
    // SAFETY: zeros are a valid `msghdr`. Its buffers outlive the call, and have the stated lengths. The
    // kernel's first control message lies within `control`, and holds a `timeval` if it is of that type.
    let time = unsafe {
        let mut message: libc::msghdr = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut slice, 1);
        message.msg_control = control.as_mut_ptr().cast();
        message.msg_controllen = size_of_val(&control) as _;
        let flags = libc::MSG_PEEK | libc::MSG_DONTWAIT;
        if libc::recvmsg(socket.as_raw_fd(), &mut message, flags) < 0 {
            let error = io::Error::last_os_error();
            return if error.kind() == io::ErrorKind::WouldBlock { Ok(None) } else { Err(error) };
        }
        let first = libc::CMSG_FIRSTHDR(&message);
        let kind = first.as_ref().map(|it| (it.cmsg_level, it.cmsg_type));
        if kind != Some((libc::SOL_SOCKET, libc::SCM_TIMESTAMP)) {
            return Ok(None);
        }
        libc::CMSG_DATA(first).cast::<libc::timeval>().read_unaligned()
    };
    let since = Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    Ok(SystemTime::UNIX_EPOCH.checked_add(since))
}

/// Whether the other end has closed the stream, though bytes may lie unread.
pub fn has_hung_up(socket: impl AsRawFd) -> bool {
    #[cfg(target_os = "linux")]
    const HANG_UP: libc::c_short = libc::POLLRDHUP;
    #[cfg(not(target_os = "linux"))]
    const HANG_UP: libc::c_short = libc::POLLHUP;
    let mut watched = libc::pollfd { fd: socket.as_raw_fd(), events: HANG_UP, revents: 0 };
    // SAFETY: the pointer is to one `pollfd`.
    unsafe { libc::poll(&mut watched, 1, 0) != 0 }
}

/// Whether bytes wait to be read. If the socket has been closed, the answer means nothing.
pub fn has_unread_bytes(socket: RawFd) -> bool {
    let mut count: libc::c_int = 0;
    // SAFETY: whatever the descriptor is, this request only writes one `int`.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut count) == 0 && count > 0 }
}

/// How long ago the last bytes came, whether or not a close has followed them. It goes by the kernel's ticks.
pub fn time_since_data(socket: impl AsRawFd) -> Option<Duration> {
    Some(Duration::from_millis(tcp_info(socket)?[LAST_DATA_RECV_MS].into()))
}

/// What the kernel knows of an accepted socket's handshake.
pub struct HandshakeTimes {
    /// From the answer to the SYN that the client took. If there were several, only TCP timestamps tell it.
    pub round_trip: Option<Duration>,
    /// From the first of several such answers. It is zero before Linux 6.7.
    pub since_first_answer: Duration,
    /// How long ago it ended, by the kernel's ticks.
    pub age: Duration,
}

/// The socket must have sent nothing.
pub fn handshake_times(socket: impl AsRawFd) -> Option<HandshakeTimes> {
    let info = tcp_info(socket)?.map(u64::from);
    Some(HandshakeTimes {
        round_trip: Some(Duration::from_micros(info[RTT_US])).filter(|it| !it.is_zero()),
        since_first_answer: Duration::from_millis(info[TOTAL_RTO_TIME_MS]),
        age: Duration::from_millis(info[LAST_DATA_SENT_MS]),
    })
}

/// The words of Linux's `struct tcp_info`, of which `libc` lacks the newer. Those that the kernel lacks are zero.
#[cfg(target_os = "linux")]
fn tcp_info(socket: impl AsRawFd) -> Option<TcpInfo> {
    let mut info: TcpInfo = [0; _];
    let (value, mut bytes) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the call writes at most `bytes` bytes to `value`.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, value, &mut bytes)
    };
    (result == 0).then_some(info)
}

#[cfg(not(target_os = "linux"))]
fn tcp_info(_: impl AsRawFd) -> Option<TcpInfo> {
    None
}
