//! What a test has written, and so what it must be able to read.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use shardwright_client::{Client, Route};

use super::random;

/// The bucket that every [`Cluster`](super::Cluster) starts with.
pub const BUCKET: &str = "test";
const IN_FLIGHT: usize = 32;

/// A random key, of which no compression saves half, so that whatever is kept of it shows on the disks.
pub fn long_key(bytes: usize) -> String {
    (0..bytes).map(|_| char::from(random::within(b'a'..=b'z'))).collect()
}

/// Incompressible bytes that need not be kept, because they can be made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    seed: u64,
    pub len: usize,
}

impl Value {
    pub fn fresh(len: usize) -> Value {
        Value { seed: random::any(), len }
    }

    pub fn bytes(self) -> Bytes {
        let mut bytes = vec![0; self.len];
        SmallRng::seed_from_u64(self.seed).fill_bytes(&mut bytes);
        bytes.into()
    }
}

/// For each key, what a read may return; `None` is "no such key". There is more than one
/// possibility only after a write whose outcome is unknown.
#[derive(Clone, Debug, Default)]
pub struct Values(BTreeMap<String, Vec<Option<Value>>>);

impl Values {
    /// Writes a new key of each size, several at a time. Every write must succeed.
    pub async fn write(client: &Client, sizes: impl IntoIterator<Item = usize>) -> Values {
        let mut values = Values::default();
        values.write_more(client, sizes).await;
        values
    }

    pub async fn write_more(&mut self, client: &Client, sizes: impl IntoIterator<Item = usize>) {
        let keyed = |size| (format!("{:016x}", random::any::<u64>()), size);
        self.overwrite(client, sizes.into_iter().map(keyed)).await;
    }

    /// Gives each of these keys, which must differ, a new value of that size.
    pub async fn overwrite(
        &mut self,
        client: &Client,
        keys: impl Iterator<Item = (String, usize)>,
    ) {
        let put = async |(key, size): (String, usize)| {
            let value = Value::fresh(size);
            let written = client.put(BUCKET, &key, value.bytes()).await;
            written.unwrap_or_else(|error| panic!("cannot write {size} bytes: {error}"));
            (key, vec![Some(value)])
        };
        let puts = stream::iter(keys).map(put).buffer_unordered(IN_FLIGHT);
        self.0.extend(puts.collect::<Vec<_>>().await);
    }

    /// Deletes every key. They stay here, as keys that must not be found.
    pub async fn delete_all(&mut self, client: &Client) {
        self.delete_some(client, 1.0).await;
    }

    /// Deletes each key with this probability.
    pub async fn delete_some(&mut self, client: &Client, chance: f64) {
        let delete = async |(key, possible): (&String, &mut Vec<_>)| {
            client.delete(BUCKET, key).await.unwrap();
            *possible = vec![None];
        };
        let doomed = self.0.iter_mut().filter(|_| random::chance(chance));
        stream::iter(doomed).for_each_concurrent(IN_FLIGHT, delete).await;
    }

    /// Notes a write that was acknowledged.
    pub fn acknowledged(&mut self, key: &str, value: Option<Value>) {
        self.0.insert(key.into(), vec![value]);
    }

    /// Notes a write that may have happened, or may yet. The key must not be written again.
    pub fn doubtful(&mut self, key: &str, value: Option<Value>) {
        self.0.entry(key.into()).or_insert(vec![None]).push(value);
    }

    pub fn merge(&mut self, other: Values) {
        self.0.extend(other.0);
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    /// The bytes of all values that were acknowledged last.
    pub fn live_bytes(&self) -> u64 {
        self.0.values().filter_map(|possible| possible[0]).map(|value| value.len as u64).sum()
    }

    /// Reads every key, and panics unless each gets the right answer.
    pub async fn check(&self, client: &Client<impl Route>) {
        assert!(!self.0.is_empty(), "there is nothing to check");
        let read = async |key| {
            let answered = self.read(client, key).await;
            answered.unwrap_or_else(|error| panic!("cannot read {key}: {error}"));
        };
        stream::iter(self.keys()).for_each_concurrent(IN_FLIGHT, read).await;
    }

    /// Reads one key. It panics at a wrong answer, and returns an error if there was no answer.
    pub async fn read(
        &self,
        client: &Client<impl Route>,
        key: &str,
    ) -> shardwright_client::Result<()> {
        let found = match client.get(BUCKET, key).await {
            Ok(found) => found,
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => panic!("reading {key} was refused: {error}"),
        };
        let (possible, bytes) = (&self.0[key], found.as_ref().map(|object| &object.bytes));
        let is_right = possible.iter().any(|value| value.map(Value::bytes).as_ref() == bytes);
        let info = found.map(|object| object.info);
        assert!(is_right, "{key} should be one of {possible:?}, but is {info:?}");
        Ok(())
    }
}

/// Two values with one MD5, for the letters `A` and `E`. They are a published collision of 72 bytes
/// and MD5's own padding, so it lasts whatever follows.
pub fn colliding(letter: char) -> Vec<u8> {
    let end = "cKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak";
    let text = format!("TEXTCOLLBYfGiJUETHQ4h{letter}{end}");
    [text.as_bytes(), &[0x80], &[0; 47], &576u64.to_le_bytes()].concat()
}
