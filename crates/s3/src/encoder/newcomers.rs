//! Connections that have been accepted, and whose first bytes have not been seen.
//!
//! An encoder sends a request on one connection and then opens the next. That one may be accepted
//! before the runtime has reported the first one's bytes, and would [seem earlier](crate::encoder::arrivals).
//! So at each accept, the kernel is asked about the latest connections that were still silent.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::net::TcpStream;

use super::arrivals::{Arrival, Arrivals};
use super::door::{Port, Round};
use crate::transport::socket::peek;

/// Each of these costs a system call at every accept.
const MAX_WATCHED: usize = 16;

#[derive(Default)]
pub struct Newcomers(VecDeque<Weak<Newcomer>>);

pub struct Newcomer {
    stream: Mutex<Option<TcpStream>>,
    pub arrival: Arc<Arrival>,
    pub accepted_at: Instant,
}

impl Newcomers {
    /// Numbers a connection that has just been accepted.
    pub fn admit(
        &mut self,
        stream: TcpStream,
        arrivals: &Arc<Arrivals>,
        port: &Arc<Port>,
        round: Round,
    ) -> Arc<Newcomer> {
        self.0.retain(|earlier| earlier.upgrade().is_some_and(|earlier| earlier.is_still_silent()));
        if self.0.len() == MAX_WATCHED {
            self.0.pop_front();
        }
        let (arrival, accepted_at) = (arrivals.accept(port.clone(), round), Instant::now());
        let newcomer = Arc::new(Newcomer { stream: Some(stream).into(), arrival, accepted_at });
        self.0.push_back(Arc::downgrade(&newcomer));
        newcomer
    }
}

impl Newcomer {
    fn is_still_silent(&self) -> bool {
        let stream = self.stream.lock();
        stream
            .as_ref()
            .is_some_and(|it| peek(it).inspect(|_| self.arrival.note_unnoticed()).is_err())
    }

    /// Waits for the first byte. If that is there already, it counts as having come when the connection
    /// did.
    pub async fn first_byte(&self) -> TcpStream {
        if let Some(stream) = &*self.stream.lock()
            && peek(stream).is_err()
        {
            self.arrival.note_noticed();
        }
        let stream = poll_fn(|cx| {
            let mut slot = self.stream.lock();
            let stream = slot.as_ref().expect("it is taken only once");
            let polled =
                self.arrival.watch(cx, |cx| stream.poll_peek(cx, &mut ReadBuf::new(&mut [0])));
            polled.map(|_| slot.take().expect("it was there"))
        })
        .await;
        self.arrival.note_noticed();
        stream
    }
}
