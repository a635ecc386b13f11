//! Writes without a value: deletes, the steps of uploads, and administrators' actions.
//!
//! They are admitted by a budget in which buckets take turns, and a batch also by its record's size. A record that has been proposed cannot be
//! called back, so a write keeps its reservation until it is decided, even if its client has gone.

use std::sync::Arc;

use shardwright_api::{
    Change, Client, Command, Error, Position, Receipt, Refusal, Result, Versioning,
};
use shardwright_core::model::record::Action;
use shardwright_env::{Class, Env};
use shardwright_runtime::budget::{Budget, Reservation};
use shardwright_runtime::errors;
use tokio::sync::oneshot;

use super::Gateway;
use super::pack::{Packed, PendingWrite};
use crate::admission::{Permit, RecordPermit, WRITE_OVERHEAD_BYTES};

const MEMORY_BYTES: u64 = 32 << 20;
/// How much one bucket may have of the memory that the others have left.
const BUCKET_PERCENT: u64 = 75;
/// Deleting or configuring a bucket counts as this many writes, for the work that it is to apply.
const BUCKET_CHANGE_WRITES: usize = 256;

type Results = Arc<[Result<Receipt, Refusal>]>;

pub(super) fn memory(env: &Env) -> Budget {
    Budget::with_threshold(env.clone(), MEMORY_BYTES, BUCKET_PERCENT)
}

fn client_for(bucket: Option<&str>) -> Client {
    Client::default().with(bucket, None)
}

impl Gateway {
    /// Performs a client's command that has no value, such as a delete.
    pub(crate) async fn execute(self: &Arc<Self>, command: Command) -> Result<Receipt> {
        self.order.room().check_write(self.adds_rows(&command))?;
        let memory = self.admit_valueless(client_for(command.bucket()), 1).await?;
        // A multipart command's layout can be tens of kilobytes, so it gets a record of its own.
        if let Command::Multipart { .. } = command {
            let write = PendingWrite::valueless(Action::Client(command));
            return Ok(self.commit_alone(vec![write], memory, None).await?[0]?);
        }
        self.write_valueless(command, memory, None).await
    }

    /// Performs a write that has no value, in one batch with whichever others are waiting.
    pub(super) async fn write_valueless(
        &self,
        command: Command,
        memory: Reservation,
        permit: Option<Permit>,
    ) -> Result<Receipt> {
        let pending = PendingWrite::valueless(Action::Client(command));
        Ok(self.valueless.submit(pending, memory, permit).await?.result?)
    }

    /// Performs writes without values as one batch.
    pub(crate) async fn execute_all(
        self: &Arc<Self>,
        commands: Vec<Command>,
    ) -> Result<Vec<Result<Receipt, Refusal>>> {
        let Some(first) = commands.first() else { return Ok(Vec::new()) };
        self.order.room().check_write(commands.iter().any(|command| self.adds_rows(command)))?;
        let client = client_for(first.bucket());
        let writes =
            Vec::from_iter(commands.into_iter().map(Action::Client).map(PendingWrite::valueless));
        let bytes: u64 = writes.iter().map(PendingWrite::record_bytes).sum();
        if writes.len() > 1 && bytes > self.order.record_limit().bytes() {
            return Err(Error::TooManyDeletes);
        }
        let permit = self.records.admit(client, bytes).await?;
        let memory = self.admit_valueless(client, writes.len()).await?;
        Ok(self.commit_alone(writes, memory, permit).await?.to_vec())
    }

    /// Commits an administrator's action, in a batch of its own.
    pub(crate) async fn administer(self: &Arc<Self>, action: Action) -> Result<Position> {
        self.order.room().check_write(action.adds_rows())?;
        let (bucket, writes) = match &action {
            Action::Change(_, change) if let Change::Configure { bucket, .. } = change.plain() => {
                (Some(&**bucket), BUCKET_CHANGE_WRITES)
            }
            Action::Administer(_, command) => match command.plain() {
                Command::DeleteBucket { bucket } => (Some(&**bucket), BUCKET_CHANGE_WRITES),
                command => (command.bucket(), 1),
            },
            _ => (None, 1),
        };
        let memory = self.admit_valueless(client_for(bucket), writes).await?;
        let write = PendingWrite::valueless(action);
        Ok(self.commit_alone(vec![write], memory, None).await?[0]?.position)
    }

    /// In a bucket with versions a delete adds a marker, and so must not use the voters' reserve.
    fn adds_rows(&self, command: &Command) -> bool {
        let Command::Delete { key, .. } = command.plain() else { return command.adds_rows() };
        self.order.config_of(&key.bucket).is_some_and(|it| it.versioning != Versioning::Off)
    }

    async fn admit_valueless(&self, client: Client, writes: usize) -> Result<Reservation> {
        let bytes = writes as u64 * WRITE_OVERHEAD_BYTES;
        self.valueless_memory.reserve_for(client, bytes).await
    }

    /// Commits writes as one batch, in a task that keeps their memory and their permit until it has ended.
    async fn commit_alone(
        self: &Arc<Self>,
        writes: Vec<PendingWrite>,
        memory: Reservation,
        permit: Option<RecordPermit>,
    ) -> Result<Results> {
        let packed = Packed::new(writes);
        let (gateway, (client, committed)) = (self.clone(), oneshot::channel());
        self.context.env.spawn(async move {
            let batch = gateway.commit_batch(packed, Class::Live, &mut None, &|| ()).await;
            drop((memory, permit));
            drop(client.send(batch.map(|(_, results)| results)));
        });
        committed.await.unwrap_or_else(|_| Err(errors::stopping()))
    }
}
