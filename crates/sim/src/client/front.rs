//! A stand-in for the HTTP front end. It runs in the server's process, and dies with it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use shardwright_api::{
    Attributes, Command, Error, Info, Line, Position, Result, Service, WriteClass,
};

use crate::history::{Answer, Request, Value, Version};
use crate::rng::SimRng;
use crate::trace::count;
use crate::world::{Pid, World};

/// When a client stops for a while in a put.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stalls {
    Never,
    /// After any piece, for up to eight seconds.
    Sometimes,
    /// After its last byte.
    BeforeTheEnd(Duration),
}

pub(super) async fn serve(
    service: Arc<dyn Service>,
    request: Request,
    slowness: f64,
    stalls: Stalls,
    world: World,
) -> Result<Answer> {
    Ok(match request {
        Request::Write(command) => Answer::Written(match Value::carried_by(&command) {
            Some(value) => upload(&*service, command, value.bytes(), stalls, world).await?,
            None => service.execute(command).await?,
        }),
        Request::Head(name) => Answer::Described(version(&service.head(&name).await?)),
        Request::Get(name, span) => {
            let download = service.get(Default::default(), &name, span).await?;
            let (version, range) = (version(&download.info), download.range);
            let body = receive(download.body, slowness, world).await;
            // Its headers have gone out, so any error now only cuts the response short.
            let body = body.map_err(|error| Error::Unavailable(error.to_string()))?;
            let expected = version.1.bytes().slice(range.start as usize..range.end as usize);
            assert!(body == expected, "altered: bytes {range:?} of {version:?} are not as written");
            Answer::Fetched(version, range)
        }
        Request::List(request) => {
            let listing = service.list(&request).await?;
            let objects = listing.objects.iter().map(|(key, info)| (key.clone(), version(info)));
            Answer::Listed { objects: objects.collect(), more: listing.next.is_some() }
        }
        Request::Log(request) => {
            // The model has no clock, and its clients no names.
            let lines = service.log(request).await?.into_iter();
            Answer::Lines(lines.map(|line| Line { stamp: None, ..line }).collect())
        }
        Request::Buckets => Answer::Buckets(
            service.buckets().await?.into_iter().map(|bucket| bucket.name).collect(),
        ),
    })
}

/// Reads a body, sometimes so slowly that its later extents move or die, or their set is removed.
async fn receive(
    mut body: impl Stream<Item = Result<Bytes>> + Unpin,
    slowness: f64,
    world: World,
) -> Result<Vec<u8>> {
    let (mut rng, mut received) = (world.with_rng(SimRng::fork), Vec::new());
    let mut is_slow = rng.chance(slowness);
    // Drop each piece at once, since it counts against the server's memory.
    while let Some(piece) = body.try_next().await?.map(|piece| piece.to_vec()) {
        received.extend(piece);
        if std::mem::take(&mut is_slow) {
            count("client: slow download");
            world.sleep(Pid::HARNESS, rng.millis(100..=8000)).await;
        }
    }
    Ok(received)
}

pub(super) async fn upload(
    service: &dyn Service,
    command: Command,
    mut rest: Bytes,
    stalls: Stalls,
    world: World,
) -> Result<Position> {
    let mut rng = world.with_rng(SimRng::fork);
    let size = rng.chance(0.7).then_some(rest.len() as u64);
    let class = (rest.len() % 3 == 1).then_some(WriteClass::Bulk);
    let mut upload = service.upload_as(Default::default(), size, class).await?;
    while !rest.is_empty() {
        let len = if rng.chance(0.5) { rest.len() } else { 1 + rng.below(rest.len()) };
        upload.push(rest.split_to(len)).await?;
        // A slow sender leaves covered packs waiting to be ordered, while disks come and go.
        if rng.chance(0.05) && stalls == Stalls::Sometimes {
            count("client: slow upload");
            world.sleep(Pid::HARNESS, rng.millis(100..=8000)).await;
            upload.on_stall().await?;
        }
    }
    if let Stalls::BeforeTheEnd(pause) = stalls {
        world.sleep(Pid::HARNESS, pause).await;
    }
    upload.finish(command).await
}

fn version(info: &Info) -> Version {
    let value = Value::of(info.attributes.etag);
    // Clients change the locks of versions, so the model judges those.
    let lock = info.version.as_ref().and(info.attributes.lock);
    let intact =
        info.size == value.size && info.attributes == Attributes { lock, ..value.attributes() };
    assert!(intact, "altered: {info:?} is not as written");
    (info.position, value)
}
