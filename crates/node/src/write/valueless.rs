//! Writes without a value: deletes, the steps of uploads, and administrators' actions.
//!
//! Each takes a permit for its record, for which buckets take turns. A record that has been proposed cannot be
//! called back, so a write keeps its permit until it is decided, even if its client has gone.

use std::sync::Arc;

use shardwright_api::{
    Change, Client, Command, Error, Position, Receipt, Refusal, Result, Versioning,
};
use shardwright_core::model::record::Action;
use shardwright_env::Class;
use shardwright_runtime::budget::Reservation;
use shardwright_runtime::errors;
use tokio::sync::oneshot;

use super::Gateway;
use super::pack::{Packed, PendingWrite, size_in_record};
use crate::admission::Permit;

/// Deleting or configuring a bucket counts as this many writes, for the work that it is to apply.
const BUCKET_CHANGE_WRITES: usize = 256;

type Results = Arc<[Result<Receipt, Refusal>]>;

/// A bucket's batches count as a principal of their own, so that its encoder's deletes do not wait behind them.
fn client_for(bucket: Option<&str>, writes: usize) -> Client {
    Client::default().with(bucket, (writes > 1).then_some(""))
}

impl Gateway {
    /// Performs a client's command that has no value, such as a delete.
    pub(crate) async fn execute(self: &Arc<Self>, command: Command) -> Result<Receipt> {
        self.order.room().check_write(self.adds_rows(&command))?;
        let client = client_for(command.bucket(), 1);
        // A multipart command's layout can be tens of kilobytes, so it gets a record of its own.
        if let Command::Multipart { .. } = command {
            let write = PendingWrite::valueless(Action::Client(command));
            return Ok(self.commit_alone(client, 1, vec![write]).await?[0]?);
        }
        let permit = self.records.admit(client, 1, size_in_record(&command)).await?;
        self.write_valueless(command, permit.into_place(), None).await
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
        let client = client_for(first.bucket(), commands.len());
        let writes =
            Vec::from_iter(commands.into_iter().map(Action::Client).map(PendingWrite::valueless));
        let bytes: u64 = writes.iter().map(PendingWrite::record_bytes).sum();
        if writes.len() > 1 && bytes > self.order.record_limit().bytes() {
            return Err(Error::TooManyDeletes);
        }
        Ok(self.commit_alone(client, writes.len(), writes).await?.to_vec())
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
        let client = client_for(bucket, 1);
        let write = PendingWrite::valueless(action);
        Ok(self.commit_alone(client, writes, vec![write]).await?[0]?.position)
    }

    /// In a bucket with versions a delete adds a marker, and so must not use the voters' reserve.
    fn adds_rows(&self, command: &Command) -> bool {
        let Command::Delete { key, .. } = command.plain() else { return command.adds_rows() };
        self.order.config_of(&key.bucket).is_some_and(|it| it.versioning != Versioning::Off)
    }

    /// Commits writes as one batch, which counts as so many, in a task that keeps their permit until it has ended.
    async fn commit_alone(
        self: &Arc<Self>,
        client: Client,
        count: usize,
        writes: Vec<PendingWrite>,
    ) -> Result<Results> {
        let bytes = writes.iter().map(PendingWrite::record_bytes).sum();
        let permit = self.records.admit(client, count, bytes).await?;
        let packed = Packed::new(writes);
        let (gateway, (client, committed)) = (self.clone(), oneshot::channel());
        self.context.env.spawn(async move {
            let batch = gateway.commit_batch(packed, Class::Live, &mut None, &|_| ()).await;
            drop(permit);
            drop(client.send(batch.map(|(_, results)| results)));
        });
        committed.await.unwrap_or_else(|_| Err(errors::stopping()))
    }
}
