//! The ids by which the cluster carries out only one of a write's attempts.
//!
//! The cluster refuses a write that is no newer than a forgotten one of its sender. So each write that is
//! under way has a sender to itself, and is never too old, however long it takes.

use std::time::SystemTime;

use parking_lot::Mutex;

/// The senders of this process that have no write under way. Each costs the cluster a row for a week.
static IDLE: Mutex<Vec<Sender>> = Mutex::new(Vec::new());

#[derive(Clone, Copy)]
struct Sender {
    name: u64,
    count: u64,
}

/// The id of a write that is under way.
pub(crate) struct WriteId {
    sender: Sender,
    pub(crate) text: String,
}

impl WriteId {
    pub(crate) fn new() -> WriteId {
        let mut sender =
            IDLE.lock().pop().unwrap_or_else(|| Sender { name: rand::random(), count: 0 });
        sender.count += 1;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let unique: u64 = rand::random();
        WriteId {
            sender,
            text: format!("{now_ms} client {unique:x} {:x} {}", sender.name, sender.count),
        }
    }
}

impl Drop for WriteId {
    fn drop(&mut self) {
        IDLE.lock().push(self.sender);
    }
}
