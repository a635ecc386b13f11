//! The shares that wait for one writer.

use parking_lot::Mutex;
use shardwright_runtime::budget::Reservation;
use shardwright_runtime::rpc::message::Reply;
use shardwright_store::Delivery;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Queue {
    arrivals: Mutex<Vec<(Delivery, Sender)>>,
    pub(super) arrived: Notify,
}

/// Whoever waits for a share to be stored, and the memory that the share takes meanwhile.
pub(super) struct Sender {
    reply: Box<dyn FnOnce(Reply) + Send>,
    _memory: Reservation,
}

impl Queue {
    pub(super) fn push(&self, delivery: Delivery, sender: Sender) {
        self.arrivals.lock().push((delivery, sender));
        self.arrived.notify_one();
    }

    pub(super) fn take(&self) -> (Vec<Delivery>, Vec<Sender>) {
        std::mem::take(&mut *self.arrivals.lock()).into_iter().unzip()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.arrivals.lock().is_empty()
    }

    pub(super) fn waiting_bytes(&self) -> u64 {
        self.arrivals.lock().iter().map(|(delivery, _)| bytes_of(delivery)).sum()
    }
}

impl Sender {
    pub(super) fn new(reply: impl FnOnce(Reply) + Send + 'static, memory: Reservation) -> Sender {
        Sender { reply: Box::new(reply), _memory: memory }
    }

    pub(super) fn reply(self, reply: Reply) {
        (self.reply)(reply);
    }
}

pub(super) fn bytes_of(delivery: &Delivery) -> u64 {
    delivery.layers.iter().map(|layer| layer.bytes.len() as u64).sum()
}
