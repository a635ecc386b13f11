//! Remembering where a rewind began, so that a run which resumes it can say how to undo all of it.
//!
//! No line of the log tells a rewind's writes from a client's. So while it lasts, the rewind has an unfinished
//! upload beside its keys, whose name has both positions. No reader of the bucket sees that.

use shardwright_client::{Client, Error, Position, Upload};

pub struct Start {
    /// The log's last position before the first run's writes.
    pub position: Position,
    marks: Vec<Upload>,
}

impl Start {
    /// For a rewind `to` a position, which begins at `end` unless it is being resumed.
    pub async fn note(
        client: &Client,
        (bucket, prefix, is_prefix): (&str, &str, bool),
        (to, end): (Position, Position),
    ) -> Result<Start, Error> {
        let any = format!("{prefix}/.shardwright-rewind-");
        let own = format!("{any}{}to-{to}-from-", if is_prefix { "prefix-" } else { "" });
        let mut start = Start { position: end, marks: Vec::new() };
        for found in unless_refused(client.unfinished(bucket, &any).await)?.unwrap_or_default() {
            match found.upload.key.strip_prefix(&own).and_then(|it| it.parse().ok()) {
                Some(position) => {
                    start.position = start.position.min(position);
                    start.marks.push(found.upload);
                }
                // That rewind has been given up for this one.
                None => _ = unless_refused(client.abort_upload(&found.upload).await)?,
            }
        }
        if start.marks.is_empty() {
            let key = format!("{own}{end}");
            start.marks.extend(unless_refused(client.begin_upload(bucket, &key, None).await)?);
        }
        Ok(start)
    }

    /// For a rewind that is finished.
    pub async fn forget(self, client: &Client) -> Result<(), Error> {
        for mark in &self.marks {
            unless_refused(client.abort_upload(mark).await)?;
        }
        Ok(())
    }
}

/// A name that is too long, or a bucket that is full, must not stop a rewind.
fn unless_refused<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Refused(_) | Error::Invalid(_)) => Ok(None),
        answer => answer.map(Some),
    }
}
