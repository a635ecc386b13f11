//! `clip`: publishing a span of a stream, and extending it while the stream goes on.

use std::collections::HashMap;
use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use prometheus::IntCounter;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use shardwright_client::{Client, Config, LogScope};
use shardwright_follower::{
    Document, Follower, Ledger, Names, Reader, Shown, Turn, Warnings, is_conflict, require_bucket,
};
use shardwright_playlist::media::File;
use shardwright_playlist::multivariant::Multivariant;
use shardwright_playlist::place::{Directory, relative_uri};
use shardwright_playlist::{Playlist, dates};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use crate::entry::{Moment, Source};
use crate::files::refusal;
use crate::live::{self, Live};
use crate::pages::{PageName, ROOT, turn_key};
use crate::rendition::{ClipOptions, Expected, Rendition};
use crate::selection::{LOOK_INTERVAL, Selection, Wanted, select};

const NAMES: Names = Names("clip");
/// Playlists round their dates and durations.
const ROUNDING_MS: i64 = 5;
/// Audio is cut a little before or after its video.
const OTHER_CUTS_MS: i64 = 250;
/// An end that has just passed is waited for while the playlist is younger than three segments, or this.
const MOST_SILENCE_MS: i64 = 20_000;
/// A segment that was waited for may be taken as it is after a while, with no line in the log.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

/// One copy of the command `clip`.
pub struct Clip {
    client: Client,
    options: ClipOptions,
    watch: Shown<Watch>,
    warnings: Warnings,
    gaps: IntCounter,
}

/// The playlists that are cut.
struct Stream {
    multivariant: Option<Multivariant>,
    /// The first decides where the cuts fall.
    renditions: Vec<String>,
}

struct Watch {
    follower: Follower,
    /// When the oldest line that has not been acted on was heard, and the oldest that is being.
    heard_at: Mutex<[Option<Instant>; 2]>,
}

/// The folds of a growing clip's playlists, by their keys. They last while it follows the log.
type Readers<'a> = HashMap<&'a str, Arc<Reader>>;

/// What has been published.
pub struct Summary {
    span: (Moment, Moment),
    has_ended: bool,
    expiry_s: Option<i64>,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (from, to) = (dates::format(self.span.0.start_ms), dates::format(self.span.1.end_ms));
        write!(f, "The clip runs from {from} to {to}.")?;
        let expiry = self.expiry_s.map(|it| dates::format(1000 * it));
        expiry.iter().try_for_each(|it| write!(f, " A rule expires its first files at {it}."))
    }
}

impl Clip {
    /// Checks the options. It sends nothing.
    pub fn new(options: ClipOptions, endpoints: &[String], config: &Config) -> Result<Clip> {
        ensure!(options.to_ms.is_none_or(|it| it > options.from_ms), "--to must be after --from");
        ensure!(!options.output.prefix.starts_with(ROOT), "{ROOT} is for the records");
        let client = Client::new(endpoints, config)?.routing_by_key();
        Ok(Clip {
            client,
            options,
            watch: Shown::default(),
            warnings: Warnings::default(),
            gaps: NAMES.gaps(),
        })
    }

    /// Returns once the clip has ended, or with nothing at `stop`.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<Option<Summary>> {
        let ClipOptions { bucket, output, to_ms, .. } = &self.options;
        let grows = to_ms.is_none_or(|it| it > dates::now_ms());
        let mut stop = pin!(stop);
        let begin = async {
            try_join_all([bucket, &output.bucket].map(|it| require_bucket(&self.client, it)))
                .await?;
            let stream = self.stream().await?;
            loop {
                match self.advance(&stream, &Readers::new(), grows).await {
                    Ok(Some(summary)) => return anyhow::Ok((stream, summary)),
                    Err(error) if !is_conflict(&error) => return Err(error),
                    _ => sleep(LOOK_INTERVAL).await,
                }
            }
        };
        let (stream, first) = tokio::select! {
            begun = begin => begun?,
            () = &mut stop => return Err(refusal("it was stopped, and the same command goes on".into())),
        };
        if first.has_ended {
            return Ok(Some(first));
        }
        info!("{first} It grows with the stream.");
        let last = Mutex::new(None);
        let work = || async {
            let summary = self.warnings.persist(|| self.follow(&stream)).await?;
            *last.lock() = Some(Summary { expiry_s: first.expiry_s, ..summary });
            Ok(())
        };
        let turn = turn_key(&output.key(&self.options.key[self.options.directory().len()..]));
        Turn::new(&self.client, &output.bucket, &turn).work(work, stop).await?;
        Ok(last.into_inner())
    }

    /// Its metrics.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        let watch = self.watch.get();
        let mut all = NAMES.active(watch.is_some());
        if let Some(watch) = watch {
            let heard_at = *watch.heard_at.lock();
            all.extend(
                NAMES.lag(
                    heard_at
                        .iter()
                        .flatten()
                        .map(Instant::elapsed)
                        .fold(watch.follower.lag(), Duration::max),
                ),
            );
        }
        all.extend(self.gaps.collect());
        all
    }

    async fn follow(&self, stream: &Stream) -> Result<Summary> {
        loop {
            let (bucket, prefix) =
                (Some(self.options.bucket.clone()), Some(self.options.directory().into()));
            let follower =
                Follower::begin(&self.client, LogScope { bucket, prefix, ..LogScope::default() })
                    .await?;
            let ledger = Arc::new(Ledger::following(
                &self.client,
                self.within(),
                follower.bookmark().position,
            ));
            let reader = |key: &str| Arc::new(Reader::new(&ledger, "", key));
            let readers =
                Readers::from_iter(stream.renditions.iter().map(|it| (&**it, reader(it))));
            let (watch, bell) = (
                Arc::new(Watch { follower, heard_at: Mutex::new([Some(Instant::now()), None]) }),
                Notify::new(),
            );
            let hear = |line: &_| {
                ledger.hear(line);
                // Its write may be as old as the follower lags.
                let now = Instant::now();
                let written_at = now.checked_sub(watch.follower.lag()).unwrap_or(now);
                watch.heard_at.lock()[0].get_or_insert(written_at);
                bell.notify_one();
            };
            let extend = async {
                loop {
                    watch.heard_at.lock().swap(0, 1);
                    if let Some(summary) =
                        self.advance(stream, &readers, true).await?.filter(|it| it.has_ended)
                    {
                        return Ok(summary);
                    }
                    watch.heard_at.lock()[1] = None;
                    let _ = timeout(IDLE_INTERVAL, bell.notified()).await;
                }
            };
            tokio::select! {
                // The record has what the lines would have led to.
                gap = watch.follower.run(hear) => gap.map(|_| self.gaps.inc())?,
                ended = self.watch.during(&watch, extend) => return ended,
            }
        }
    }

    fn within(&self) -> Directory {
        Directory { bucket: self.options.bucket.clone(), prefix: self.options.directory().into() }
    }

    async fn read(&self, source: &Source) -> Result<Option<(Playlist, Document)>> {
        let found = Document::read(&self.client, &source.bucket, &source.key).await;
        let Some(document) = found.with_context(|| format!("reading {source}"))? else {
            return Ok(None);
        };
        let variant = live::read_variant(&self.client, source).await?;
        let playlist = live::parse(&document, source, &self.within(), variant.as_ref())
            .with_context(|| format!("{source} cannot be used"))?;
        Ok(Some((playlist, document)))
    }

    async fn stream(&self) -> Result<Stream> {
        let source = Source { bucket: self.options.bucket.clone(), key: self.options.key.clone() };
        let multivariant = match self.read(&source).await? {
            Some((Playlist::Multivariant(multivariant), _)) => Some(multivariant),
            None if PageName::list(&self.client, &source).await?.is_empty() => {
                return Err(refusal(format!("{source} does not exist, and has no record")));
            }
            _ => None,
        };
        let first =
            multivariant.as_ref().and_then(Multivariant::first_variant).unwrap_or(&source.key);
        let others = multivariant.iter().flat_map(|it| &it.playlists).filter(|&it| it != first);
        let renditions = Vec::from_iter([first.to_owned()].into_iter().chain(others.cloned()));
        Ok(Stream { multivariant, renditions })
    }

    /// What a rendition has to add, unless that is about to come.
    async fn select(
        &self,
        rendition: &Rendition<'_>,
        readers: &Readers<'_>,
        wanted: Wanted,
        grows: bool,
    ) -> Result<Option<Selection>> {
        let source = &rendition.source;
        if let Some(head) = rendition.media()?.filter(|it| it.has_ended) {
            return Ok(Some(Selection {
                head,
                entries: Vec::new(),
                edge_ms: None,
                is_complete: true,
            }));
        }
        let live = match self.read(source).await? {
            Some((Playlist::Media(media), document)) => {
                let reader = readers.get(&*source.key).cloned().unwrap_or_else(|| {
                    let ledger = Arc::new(Ledger::still(&self.client, self.within()));
                    Reader::new(&ledger, "", &source.key).into()
                });
                reader.catch_up(&document).await;
                Some(Live::new(media, &document, reader))
            }
            Some(_) => return Err(refusal(format!("{source} is not a media playlist"))),
            None => None,
        };
        let wanted = Wanted { after: rendition.span().map(|it| it.1), ..wanted };
        let selection = select(&self.client, source, live.as_ref(), wanted).await?;
        let is_empty = selection.entries.is_empty() && rendition.published.is_none();
        if !is_empty && (selection.is_complete || grows) {
            return Ok(Some(selection));
        }
        let now_ms = dates::now_ms();
        let is_coming = |live: &Live| {
            let patience_ms = MOST_SILENCE_MS.min(3000 * live.media.target_s as i64 + 1000);
            now_ms - live.modified_ms < patience_ms && wanted.from_ms <= now_ms
        };
        if !selection.is_complete && live.as_ref().is_some_and(is_coming) {
            return Ok(None);
        }
        let edge = selection.edge_ms.map(dates::format);
        Err(refusal(match edge.filter(|_| !selection.is_complete) {
            Some(edge) => format!("{source} has only got as far as {edge}, and has not ended"),
            None => format!("{source} has no segment in that time"),
        }))
    }

    /// Publishes all that there is, unless more is about to come that it needs. It writes nothing until every
    /// rendition has been checked, and a multivariant playlist comes last.
    async fn advance(
        &self,
        stream: &Stream,
        readers: &Readers<'_>,
        grows: bool,
    ) -> Result<Option<Summary>> {
        let ClipOptions { key, from_ms, to_ms, .. } = &self.options;
        let open = |key| Rendition::open(&self.client, &self.options, key);
        let (all, top) =
            tokio::try_join!(try_join_all(stream.renditions.iter().map(|it| open(it))), open(key))?;
        let wanted = Wanted {
            from_ms: *from_ms,
            to_ms: to_ms.unwrap_or(i64::MAX),
            slack_ms: ROUNDING_MS,
            after: None,
        };
        let Some(lead) = self.select(&all[0], readers, wanted, grows).await? else {
            return Ok(None);
        };
        let moments = all[0]
            .span()
            .into_iter()
            .flat_map(|it| [it.0, it.1])
            .chain(lead.entries.iter().map(|it| it.moment));
        let (from_ms, end_ms) = moments.fold((i64::MAX, i64::MIN), |(from, to), it| {
            (from.min(it.start_ms), to.max(it.end_ms))
        });
        let wanted = Wanted {
            from_ms,
            to_ms: if lead.is_complete { end_ms } else { wanted.to_ms },
            slack_ms: OTHER_CUTS_MS,
            after: None,
        };
        let others =
            try_join_all(all[1..].iter().map(|it| self.select(it, readers, wanted, grows))).await?;
        let Some(selections) = [Some(lead)].into_iter().chain(others).collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };

        let multivariant = stream.multivariant.as_ref().filter(|_| top.published.is_none());
        let session_files = multivariant
            .iter()
            .flat_map(|it| &it.files)
            .map(|it| (File::whole(it.clone()), Expected::Current));
        let session = top.check(session_files.collect()).await?;
        let checked =
            try_join_all(all.iter().zip(&selections).map(|(it, new)| it.check_entries(new)))
                .await?;
        let drafts = all
            .iter()
            .zip(selections)
            .zip(&checked)
            .map(|((it, new), checked)| it.draft(new, checked));
        let drafts = drafts.collect::<Result<Vec<_>>>()?;
        let copies = all
            .iter()
            .zip(&checked)
            .chain([(&top, &session)])
            .map(|(it, checked)| it.copy(checked));
        let expiry_s = try_join_all(copies).await?.into_iter().flatten().min();

        try_join_all(all.iter().zip(&drafts).map(async |(rendition, (media, span))| {
            let text = media.display(str::to_owned).to_string();
            match rendition
                .published
                .as_ref()
                .is_some_and(|it| it.0.text().is_ok_and(|it| it == text))
            {
                true => Ok(()),
                false => rendition.publish(text, *span).await.map(drop),
            }
        }))
        .await?;
        if let Some(multivariant) = multivariant {
            let uri = |name: &str| match multivariant.files.contains(name) {
                true => top.listed(&File::whole(name.into()), &session).name,
                false => relative_uri(key, name),
            };
            top.publish(multivariant.text(uri), None).await?;
        }
        let span = drafts[0].1.expect("no playlist is published empty");
        Ok(Some(Summary { span, has_ended: drafts.iter().all(|it| it.0.has_ended), expiry_s }))
    }
}
