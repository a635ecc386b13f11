//! The one way from a request to the log. It gives each write its sender and its [id](crate::write::id).
//!
//! Another copy of a write with an id may be anywhere. So even a lack of room is put to the log, which
//! answers with that copy's result, or else refuses it too.

use std::sync::atomic::Ordering;

use async_trait::async_trait;
use s3s::{S3Request, S3Result};
use shardwright_api::{
    Author, Change, Checksummed, Command, Error, Etag, Grantee, Key, Position, Receipt, Refusal,
    Result, Seal, Service, Upload,
};

use super::id::Once;
use super::recheck::{
    Target, {self},
};
use crate::auth::caller::Caller;

/// What a request's writes have in common.
#[derive(Clone, Default)]
pub struct Writer {
    pub sender: Option<Grantee>,
    pub once: Option<Once>,
    pub seal: Option<Seal>,
    pub target: Option<Target>,
}

impl Writer {
    /// The writer of a request that has been handed to `s3s`.
    pub fn of<T>(request: &S3Request<T>) -> Writer {
        request.extensions.get().cloned().expect("each request is handed over with its writer")
    }

    /// The writer for one of several writes of a request.
    pub fn nth(&self, number: usize) -> Writer {
        Writer { once: self.once.as_ref().map(|once| once.nth(number)), ..self.clone() }
    }

    /// Makes a write that has no value.
    pub async fn commit(&self, service: &dyn Service, command: Command) -> Result<Receipt> {
        self.order(service, command, |it| service.commit(it.by(self.sender.clone()))).await
    }

    /// Makes the write that stores a value.
    pub async fn store(
        &self,
        service: &dyn Service,
        value: Box<dyn Upload>,
        command: Command,
    ) -> Result<Receipt> {
        self.order(service, command, |it| value.commit(it.by(self.sender.clone()))).await
    }

    /// Makes several writes that have no values, with no other between them.
    pub async fn commit_all(
        &self,
        service: &dyn Service,
        commands: Vec<Command>,
    ) -> Result<Vec<Result<Receipt, Refusal>>> {
        let stand_ins: Option<Vec<_>> = commands.iter().map(|it| self.stand_in(it)).collect();
        let identify = |(number, command)| self.nth(number).identify(command);
        let commands =
            commands.into_iter().enumerate().map(identify).map(|it| it.by(self.sender.clone()));
        let results = match (service.commit_all(commands.collect()).await, stand_ins) {
            (Err(Error::IndexFull), Some(stand_ins)) => {
                let refusals = stand_ins.into_iter().map(|it| it.refuse(Refusal::IndexFull));
                service.commit_all(refusals.enumerate().map(identify).collect()).await
            }
            (results, _) => results,
        };
        self.left_open(results)
    }

    /// Ties the id of a request with several writes to its body, before any of them is made. Their own
    /// ids could not stop another body's further writes.
    pub async fn claim(&self, service: &dyn Service, bucket: &str) -> Result<()> {
        if self.seal.is_none() {
            return Ok(());
        }
        let key = Some(Key { bucket: bucket.into(), key: String::new() });
        let command = StandIn { key, ..StandIn::default() }.refuse(Refusal::CalledOff);
        match service.commit(self.identify(command)).await {
            Err(Error::Refused(Refusal::CalledOff)) => Ok(()),
            result => self.left_open(result).map(drop),
        }
    }

    /// Has the log refuse this write, unless another copy has been ordered. Returns the answer that all get.
    pub async fn refuse(
        &self,
        service: &dyn Service,
        key: Option<Key>,
        refusal: Refusal,
    ) -> Result<Receipt> {
        let command = StandIn { key, ..StandIn::default() }.refuse(refusal);
        self.noted(self.left_open(service.commit(self.identify(command)).await))
    }

    /// Refuses this write for a reason that may not have held when another copy was made.
    pub async fn refuse_unless_made(
        &self,
        service: &dyn Service,
        key: Key,
        refusal: Refusal,
    ) -> Result<Receipt> {
        match self.once.is_some() {
            true => self.refuse(service, Some(key), refusal).await,
            false => Err(refusal.into()),
        }
    }

    async fn order<F: Future<Output = Result<Receipt>>>(
        &self,
        service: &dyn Service,
        command: Command,
        send: impl FnOnce(Command) -> F,
    ) -> Result<Receipt> {
        if let Some((asked, key)) = self.target.zip(command.key()) {
            recheck::compare(asked, Target::of(key))?;
        }
        let stand_in = self.stand_in(&command);
        let result = send(self.identify(command)).await;
        let (stand_in, refusal) = match (stand_in, &result) {
            (Some(it), Err(Error::Full)) => (it, Refusal::Full),
            (Some(it), Err(Error::IndexFull | Error::LogFull)) => (it, Refusal::IndexFull),
            _ => return self.noted(result),
        };
        match service.commit(self.identify(stand_in.refuse(refusal))).await {
            Err(error @ Error::LogFull) => Err(Error::Unavailable(error.to_string())),
            Err(Error::Full | Error::IndexFull) => {
                self.noted(Err(Error::Refused(refusal))).or(result)
            }
            result => self.noted(result),
        }
    }

    fn identify(&self, command: Command) -> Command {
        let Some(Once { id, .. }) = self.once else { return command };
        match self.seal {
            Some(seal) => Command::Sealed { id, seal, command: command.into() },
            None => command.once(Some(id)),
        }
    }

    fn stand_in(&self, command: &Command) -> Option<StandIn> {
        let idempotency_key = command.idempotency_key();
        may_have_copies(self.once.as_ref(), idempotency_key.is_some()).then(|| StandIn {
            key: command.key().cloned(),
            etag: command.etag(),
            idempotency_key: idempotency_key.map(Into::into),
        })
    }

    /// If there was no room even to ask the log, another copy may have taken effect.
    fn left_open<T>(&self, result: Result<T>) -> Result<T> {
        match result {
            Err(error @ (Error::LogFull | Error::TooManyDeletes))
                if may_have_copies(self.once.as_ref(), false) =>
            {
                Err(Error::Unavailable(error.to_string()))
            }
            result => result,
        }
    }

    /// Notes whether the log remembers this result for all copies.
    fn noted<T>(&self, result: Result<T>) -> Result<T> {
        let is_settled = match result {
            Ok(_) => true,
            Err(Error::Refused(refusal)) => is_remembered(refusal),
            Err(_) => false,
        };
        if let Some(once) = &self.once {
            once.is_settled.store(is_settled, Ordering::Relaxed);
        }
        result
    }
}

/// Whether the log gives this refusal to all copies.
pub fn is_remembered(refusal: Refusal) -> bool {
    use Refusal::{InDoubt, PartsChanged, Revoked, TimeInDoubt, TooLate, TooManyToRemember};
    !matches!(refusal, InDoubt | PartsChanged | Revoked | TimeInDoubt | TooLate | TooManyToRemember)
}

/// Whether the log must be asked before a write is refused. A client with an id of its own does that itself.
pub fn may_have_copies(once: Option<&Once>, has_key: bool) -> bool {
    has_key || once.is_some_and(|once| !once.is_own)
}

/// What the log needs to know of a write that cannot be made.
#[derive(Default)]
struct StandIn {
    key: Option<Key>,
    etag: Option<Etag>,
    idempotency_key: Option<String>,
}

impl StandIn {
    fn refuse(self, refusal: Refusal) -> Command {
        let StandIn { key, etag, idempotency_key } = self;
        Command::Refuse { refusal, key, etag, idempotency_key }
    }
}

/// The writer of a request that only an administrator may make.
pub struct Admin {
    author: Author,
    writer: Writer,
}

impl Admin {
    pub fn new(caller: &Caller, writer: Writer) -> S3Result<Admin> {
        Ok(Admin {
            author: caller.author()?,
            writer: Writer { sender: caller.restorer(), ..writer },
        })
    }

    pub fn of<T>(request: &S3Request<T>) -> S3Result<Admin> {
        Admin::new(Caller::of(request), Writer::of(request))
    }

    pub async fn administer(&self, service: &dyn Service, command: Command) -> Result<Position> {
        let send = |it: Command| async {
            let command = it.by(self.writer.sender.clone());
            service.administer(self.author.clone(), command).await.map(Receipt::from)
        };
        Ok(self.writer.order(service, command, send).await?.position)
    }

    /// As [`Writer::refuse_unless_made`], for a change to a bucket.
    pub async fn refuse_unless_made(
        &self,
        service: &dyn Service,
        bucket: String,
        refusal: Refusal,
    ) -> Result<()> {
        let key = Key { bucket, key: String::new() };
        self.writer.refuse_unless_made(service, key, refusal).await.map(drop)
    }

    pub async fn change(self, service: &dyn Service, change: Change) -> Result<()> {
        let change = match &self.writer.once {
            Some(once) => {
                Change::Once { id: once.id, seal: self.writer.seal, change: change.into() }
            }
            None => change,
        };
        self.writer.noted(self.writer.left_open(service.change(self.author, change).await))
    }
}

/// An upload that takes its value to the end even if there is no room, and only then fails. The log can
/// then tell whether another copy has stored the same value.
pub struct Patient(Result<Box<dyn Upload>>);

impl Patient {
    pub fn around(upload: Result<Box<dyn Upload>>) -> Result<Box<dyn Upload>> {
        match upload {
            Err(error) if !lacks_room(&error) => Err(error),
            upload => Ok(Box::new(Patient(upload))),
        }
    }

    fn defer<T: Default>(&mut self, result: Result<T>) -> Result<T> {
        match result {
            Err(error) if lacks_room(&error) => {
                self.0 = Err(error);
                Ok(T::default())
            }
            result => result,
        }
    }
}

fn lacks_room(error: &Error) -> bool {
    matches!(error, Error::Full | Error::IndexFull | Error::LogFull)
}

#[async_trait]
impl Upload for Patient {
    async fn push_checksummed(&mut self, bytes: Checksummed) -> Result<()> {
        let Ok(upload) = &mut self.0 else { return Ok(()) };
        let pushed = upload.push_checksummed(bytes).await;
        self.defer(pushed)
    }

    fn verify(&self, checksum: u32) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |upload| upload.verify(checksum))
    }

    async fn on_stall(&mut self) -> Result<usize> {
        let Ok(upload) = &mut self.0 else { return Ok(0) };
        let held_bytes = upload.on_stall().await;
        self.defer(held_bytes)
    }

    async fn commit(self: Box<Self>, command: Command) -> Result<Receipt> {
        self.0?.commit(command).await
    }
}
