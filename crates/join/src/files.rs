//! Finding the files that an input lists, and copying them.

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Condition, Position, Span};
use shardwright_follower::Put;
use shardwright_playlist::media::File;
use shardwright_playlist::place::playlist_of_copy;
use shardwright_playlist::tables;

use crate::context::Context;
use crate::step::{Input, Step, Wait, digest};

const HEADS_AT_ONCE: usize = 8;
/// No playlist overtakes more of its files than this, and one that lists nothing real must not cost a request each.
const MOST_UNSTORED: usize = 256;

/// A file of an input, as it was found.
#[derive(Clone)]
pub struct Source {
    pub input: usize,
    pub name: String,
    pub range: Option<(u64, u64)>,
    pub put: Put,
}

impl Source {
    pub fn of(input: usize, file: &File, put: Put) -> Source {
        Source { input, name: file.name.clone(), range: file.range, put }
    }
}

impl Step<'_> {
    /// Finds a file of an input, if all the bytes that are wanted are stored.
    pub async fn locate(
        &self,
        input: usize,
        name: &str,
        range: Option<(u64, u64)>,
    ) -> Result<Option<Source>> {
        let found = self.readers[input].find(name).await?.filter(|it| it.has(range));
        Ok(found.map(|put| Source { input, name: name.into(), range, put }))
    }

    /// The same, if it was stored before the input's playlist. A later one may be of the encoder's next run.
    pub async fn locate_listed(&self, input: usize, name: &str) -> Result<Option<Source>> {
        let listed_at = self.input(input).map(|it| it.version.position);
        Ok(self.locate(input, name, None).await?.filter(|it| Some(it.put.position) < listed_at))
    }

    /// Of an input's files, finds the last run that was stored after the floor, and returns where it begins.
    /// The files after that run are not stored yet. Those before it are gone, or are older.
    pub async fn first_new(
        &self,
        input: usize,
        count: usize,
        file: impl Fn(usize) -> Option<(String, Option<(u64, u64)>)>,
    ) -> Result<Option<usize>> {
        self.first_after(self.memory.floor, input, count, file).await
    }

    /// The same, for any floor.
    pub async fn first_after(
        &self,
        floor: Position,
        input: usize,
        count: usize,
        file: impl Fn(usize) -> Option<(String, Option<(u64, u64)>)>,
    ) -> Result<Option<usize>> {
        let file = &file;
        let locate = |index: usize| async move {
            let (name, range) = file(index).expect("it is within the count");
            anyhow::Ok((index, self.locate(input, &name, range).await?))
        };
        let mut found = stream::iter((0..count).rev()).map(locate).buffered(HEADS_AT_ONCE);
        let mut first = None;
        while let Some((index, source)) = found.try_next().await? {
            match source {
                Some(source) if source.put.position > floor => first = Some(index),
                None if first.is_none() && count - index < MOST_UNSTORED => {}
                _ => break,
            }
        }
        Ok(first)
    }

    /// Whether a segment is the one that its manifest meant, though it may be newer.
    pub async fn is_as_listed(&self, source: &Source, init: Option<&str>) -> Result<bool> {
        let Some(Input { version, .. }) = self.input(source.input) else { return Ok(false) };
        Ok(source.put.position < version.position
            || self.readers[source.input].may_be_late(&source.put, version.position, init).await?)
    }

    /// Whether a segment is older than its init segment, and may have been in a manifest before that came.
    pub async fn is_from_before(&self, source: &Source, init: Option<&str>) -> Result<bool> {
        let (reader, Some(init)) = (&self.readers[source.input], init) else { return Ok(false) };
        let init = reader.find(init).await?.filter(|it| source.put.position < it.position);
        Ok(init.is_some_and(|it| reader.may_part(&source.put, &it)))
    }

    /// Finds an init segment or a key. A restarted encoder writes those before its first playlist, so one that
    /// is newer than the playlist counts only if that has ended, and no other has come in good time.
    ///
    /// That first playlist may also overtake them. So at a restart, one from before the floor has to wait as long.
    pub async fn locate_lasting(
        &mut self,
        input: usize,
        name: &str,
        range: Option<(u64, u64)>,
        is_restart: bool,
    ) -> Result<Option<Source>> {
        let Some(Input { version, content, .. }) = self.input(input) else { return Ok(None) };
        let found = self.locate(input, name, range).await?;
        Ok(found.filter(|source| {
            let is_newer = source.put.position > version.position;
            let is_doubtful = is_newer || is_restart && source.put.position < self.memory.floor;
            !is_doubtful
                || (!is_newer || content.has_ended())
                    && self.has_waited(Wait::File, content.patience() / 2)
        }))
    }

    /// What tells a source's bytes from others. A range's file may grow, so its ETag will not do.
    pub async fn fingerprint(&self, source: &Source) -> Result<String> {
        let range = self.read_range(source).await?;
        Ok(range.map_or_else(|| source.put.etag.clone(), |it| digest(&it)))
    }

    async fn read_range(&self, source: &Source) -> Result<Option<Vec<u8>>> {
        let Some((first, length)) = source.range else { return Ok(None) };
        let client = self.shared.context.client_for(source.put.size);
        let input = &self.options.inputs[source.input];
        let reading = || format!("reading {input}{}", source.name);
        let span = Span::From { first, last: Some(first + length - 1) };
        let read = client.get_range(&input.bucket, &input.key(&source.name), span).await;
        let read = read.with_context(reading)?.filter(|it| it.info.etag == source.put.etag);
        Ok(Some(read.context("it has changed").with_context(reading)?.bytes.into()))
    }

    /// Has the cluster copy a source to a name under the output, which must be free. Returns its fingerprint.
    pub async fn copy(&mut self, source: &Source, to: &str) -> Result<String> {
        if let Some(bytes) = self.read_range(source).await? {
            let fingerprint = digest(&bytes);
            return self.put(to, bytes).await.map(|()| fingerprint);
        }
        let Context { options, metrics, .. } = &*self.shared.context;
        let client = self.shared.context.client_for(source.put.size);
        let (input, output) = (&options.inputs[source.input], &options.output);
        let key = input.key(&source.name);
        let copying = || format!("copying {input}{}", source.name);
        self.made.push(to.into());
        let from = (&*input.bucket, &*key, &*source.put.etag);
        client
            .copy_to_new_key(from, (&output.bucket, &output.key(to)))
            .await
            .with_context(copying)?;
        metrics.copied_bytes.inc_by(source.put.size);
        Ok(source.put.etag.clone())
    }

    /// The same, for an I-frame of MPEG-TS.
    pub async fn copy_with_tables(&mut self, source: &Source, to: &str) -> Result<String> {
        let start = Source { range: source.range.and_then(tables::range_for), ..source.clone() };
        let Some(start) = self.read_range(&start).await? else {
            return self.copy(source, to).await;
        };
        let frame = self.read_range(source).await?.unwrap_or_default();
        self.put(to, [tables::within(&start), &frame].concat()).await?;
        Ok(digest(&frame))
    }

    /// Writes the bytes of several copies, one after another, as a new one.
    pub async fn concatenate(&mut self, names: &[String], to: &str) -> Result<()> {
        let Context { options, patient, .. } = &*self.shared.context;
        let read = |index: usize| async move {
            let object =
                patient.get(&options.output.bucket, &options.output.key(&names[index])).await?;
            anyhow::Ok(object.map(|it| it.bytes))
        };
        let all: Vec<_> =
            stream::iter(0..names.len()).map(read).buffered(HEADS_AT_ONCE).try_collect().await?;
        // A part that somebody has deleted must not stop the stream. It has been reported.
        self.put(to, Vec::from_iter(all.into_iter().flatten()).concat()).await
    }

    async fn put(&mut self, to: &str, bytes: Vec<u8>) -> Result<()> {
        let Context { options, patient, metrics, .. } = &*self.shared.context;
        ensure!(playlist_of_copy(to) == Some(self.name), "{to} is not the name of a copy");
        self.made.push(to.into());
        let size = bytes.len() as u64;
        let key = options.output.key(to);
        let written = patient.put_if(&options.output.bucket, &key, bytes, Condition::Absent).await;
        written.with_context(|| format!("writing {key}"))?;
        metrics.copied_bytes.inc_by(size);
        Ok(())
    }
}
