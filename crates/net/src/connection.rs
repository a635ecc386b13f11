//! One task drives a connection in both directions, and spends as few system calls as it can.
//!
//! Whatever is queued when the task runs leaves in one write, so batches grow with load and an
//! idle link adds no wait. Reads and writes go through a large buffer that belongs to the thread,
//! so a connection that is idle holds none.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use shardwright_core::ids::ServerId;
use shardwright_host::Inbox;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tracing::debug;

use crate::framing::{Decoder, Encoder, FAREWELL, Outgoing};
use crate::link::{Link, Serial, Standing};
use crate::records::{Content, Decrypter, Encrypter};
use crate::tenures::Tenure;
use crate::tls::{self, Secured};

/// The most that one system call moves: enough to hide its cost, and little enough to stay in
/// the processor's cache between the cipher and the kernel.
const BATCH_BYTES: usize = 256 << 10;

/// A busy connection lets other tasks run after this many batches each way.
const BATCHES_PER_TURN: usize = 4;

thread_local! {
    static BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; BATCH_BYTES].into());
}

pub(crate) struct Connection {
    me: ServerId,
    link: Arc<Link>,
    serial: Serial,
    inbox: Arc<dyn Inbox>,
    socket: TcpStream,
    encrypter: Encrypter,
    decrypter: Decrypter,
    /// The end that dialled closes after this many records either way. It is sure to be able to
    /// dial again, should a request be crossing its farewell.
    most_records: Option<u64>,
    /// Records that the socket has not taken yet.
    unsent: Bytes,
    tenure: Tenure,
    encoder: Encoder,
    decoder: Decoder,
    /// We have closed it or moved to a newer connection, and said so with TLS's `close_notify`.
    left: bool,
    /// The peer has done the same.
    peer_left: bool,
}

impl Connection {
    /// Becomes the link's carrier.
    pub fn new(
        me: ServerId,
        link: Arc<Link>,
        secured: Secured,
        inbox: Arc<dyn Inbox>,
        most_records: u64,
    ) -> Self {
        let Secured { socket, encrypter, decrypter, tenure, dialled_here } = secured;
        let serial = link.adopt(dialled_here);
        let (encoder, decoder) = (Encoder::default(), Decoder::default());
        let (left, peer_left) = (false, false);
        Connection {
            me,
            link,
            serial,
            inbox,
            socket,
            encrypter,
            decrypter,
            most_records: dialled_here.then_some(most_records),
            unsent: Bytes::new(),
            tenure,
            encoder,
            decoder,
            left,
            peer_left,
        }
    }

    /// Runs until the connection breaks or both ends have left it.
    pub async fn run(mut self) {
        let (peer, lane) = (self.link.peer, self.link.lane);
        if let Err(error) = poll_fn(|cx| self.poll_turn(cx)).await {
            debug!(%peer, ?lane, %error, "a connection broke");
        }
        self.link.release(self.encoder.frames.iter().map(Outgoing::memory_bytes).sum());
        if self.link.ended(self.serial) {
            self.inbox.broken(peer, lane);
        }
    }

    fn poll_turn(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.tenure.is_over() {
            return Poll::Ready(Err(tls::replaced()));
        }
        for _ in 0..BATCHES_PER_TURN {
            let (received, sent) = (self.receive(cx)?, self.send(cx)?);
            if self.left && self.peer_left && self.unsent.is_empty() {
                return Poll::Ready(Ok(()));
            }
            if !received && !sent {
                return Poll::Pending;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Reads once. Returns `false` if there was nothing, and the task will be woken.
    fn receive(&mut self, cx: &mut Context) -> io::Result<bool> {
        if self.peer_left {
            return Ok(false);
        }
        BUFFER.with_borrow_mut(|buffer| {
            let partial_bytes = self.decrypter.partial.len();
            let mut arrived = ReadBuf::new(&mut buffer[partial_bytes..]);
            if Pin::new(&mut self.socket).poll_read(cx, &mut arrived)?.is_pending() {
                return Ok(false);
            }
            let end = partial_bytes + arrived.filled().len();
            if end == partial_bytes {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            buffer[..partial_bytes].copy_from_slice(&self.decrypter.partial);
            self.deliver(&mut buffer[..end])?;
            self.link.heard();
            Ok(true)
        })
    }

    /// Decrypts the whole records, hands over the frames that they complete, and keeps the rest.
    fn deliver(&mut self, mut records: &mut [u8]) -> io::Result<()> {
        let link = &self.link;
        while !self.peer_left {
            let content = self.decrypter.next(&mut records);
            let content = content.inspect_err(|error| self.tenure.note_failure(error));
            match content.map_err(io::Error::other)? {
                None => break,
                Some(Content::CloseNotify) => self.peer_left = true,
                Some(Content::Data(data)) => self
                    .decoder
                    .feed(data, |frame| self.inbox.receive(link.peer, link.lane, frame))?,
            }
        }
        self.decrypter.partial = records.to_vec();
        if self.decoder.heard_farewell {
            link.close(self.serial);
        }
        if self.peer_left {
            link.peer_left(self.serial, self.me);
        }
        Ok(())
    }

    /// Writes once. Returns `false` if it could not, and the task will be woken.
    fn send(&mut self, cx: &mut Context) -> io::Result<bool> {
        if !self.unsent.is_empty() {
            let sent_bytes = write(&mut self.socket, &self.unsent, cx)?;
            // An empty slice lets go of the buffer.
            self.unsent = self.unsent.slice(sent_bytes..);
            return Ok(sent_bytes > 0);
        }
        if self.left {
            return Ok(false);
        }
        BUFFER.with_borrow_mut(|buffer| {
            let records = self.encrypt_batch(buffer, cx)?;
            let sent_bytes = write(&mut self.socket, records, cx)?;
            self.unsent = Bytes::copy_from_slice(&records[sent_bytes..]);
            Ok(sent_bytes > 0)
        })
    }

    fn encrypt_batch<'a>(&mut self, buffer: &'a mut [u8], cx: &Context) -> io::Result<&'a [u8]> {
        let records = self.encrypter.records().max(self.decrypter.records());
        if self.most_records.is_some_and(|most| records >= most) {
            self.link.close(self.serial);
        }
        let frames = &mut self.encoder.frames;
        let standing = if frames.is_empty() {
            self.link.take(self.serial, BATCH_BYTES, frames, cx.waker())
        } else {
            Standing::Carrier
        };
        let mut writer = self.encrypter.writer(buffer);
        if standing == Standing::Closed {
            writer.write(&mut [IoSlice::new(&FAREWELL)])?;
        }
        if standing != Standing::Carrier {
            self.left = true;
            writer.close_notify()?;
        } else if frames.is_empty() {
            frames.shrink_to(64);
        } else {
            self.link.release(self.encoder.write_with(|slices| writer.write(slices))?);
        }
        Ok(writer.finish())
    }
}

/// Returns how many bytes the socket took. If it is full, the task will be woken.
fn write(socket: &mut TcpStream, bytes: &[u8], cx: &mut Context) -> io::Result<usize> {
    if bytes.is_empty() {
        return Ok(0);
    }
    match Pin::new(socket).poll_write(cx, bytes) {
        Poll::Ready(Ok(0)) => Err(io::ErrorKind::WriteZero.into()),
        Poll::Ready(result) => result,
        Poll::Pending => Ok(0),
    }
}
