//! Starting a server. The core's [`Startup`] makes the decisions, and this carries them out.
//!
//! 1. [`load`] checks that the data [`directory`] belongs to this server and to the current
//!    [`generation`], and opens it. An old one begins its [`migration`].
//!    Meanwhile [`announce`] pings the peers.
//! 2. If the directory is empty or damaged, the server must [`rejoin`] as a new incarnation.
//! 3. [`launch()`] builds the parts of the server, and starts their tasks.

mod directory;
mod followed;
mod generation;
mod launch;
mod level;
mod migration;
mod moving;
mod newcomer;
mod redundant;
mod refounding;
mod rejoin;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{NodeState, NodeStatus};
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::startup::{Action, Event, Startup};
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::rpc::message::Report;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::{dissent, divergence};

use self::directory::{Contents, retry_while_full};
pub use self::directory::{abandon_history, format};
pub(crate) use self::generation::await_recovery;
use self::launch::Loaded;
pub(crate) use self::launch::launch;
pub(crate) use self::level::{reached as level_reached, stop_when_outdated};
pub use self::moving::hand_over;
pub use self::refounding::{inspect, refound};
use crate::maintenance::addresses;
use crate::succession::{files, news};

const PING_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);

/// Loads the data directory, or rejoins without one.
pub(crate) async fn load(context: &Arc<Context>) -> Result<Loaded, Stop> {
    tokio::select! {
        biased;
        loaded = start(context) => loaded,
        () = rejoin::await_removal(context) => Err(Stop::Removed),
    }
}

/// Pings the peers until the running server takes that over, so that they wait for this one.
pub(crate) async fn announce(context: &Context) -> Infallible {
    loop {
        let status = NodeStatus {
            state: NodeState::Recovering,
            incarnation: context.startup_status.incarnation.get().0,
            waits_for_room: context.room_waits.most_urgent(),
            ..context.blank_status()
        };
        context.peers.ping_all(Report { status, ..Report::default() });
        context.env.sleep(PING_INTERVAL).await;
    }
}

async fn start(context: &Arc<Context>) -> Result<Loaded, Stop> {
    let (identity, env, peers) = (context.identity, &context.env, &context.peers);
    migration::check_peers(context).await?;
    on_disk(context, directory::check_origin).await?;
    // Load these before listening, so that a machine which has been replaced is refused.
    let recall = |context: &Context| newcomer::recall(context).and(addresses::recall(context));
    let moves = on_disk(context, recall).await?;
    on_disk(context, files::recall).await?;
    context.env.spawn(news::tell_peers(context.clone()));
    context.spawn_vital(divergence::publish(context.clone()));
    context.spawn_vital(dissent::publish(context.clone()));
    context.spawn_vital(dissent::remember(context.clone()));
    context.spawn_vital(dissent::remember_ties(context.clone()));
    recall_notes(context).await?;

    let is_superseded = on_disk(context, directory::is_superseded).await?;
    let (mut startup, mut action) =
        Startup::new(identity.me, context.settings.silence_limit(), env.random(), is_superseded);
    let mut contents = None;
    loop {
        let began = env.now();
        let event = match action {
            Action::Load => {
                contents = try_load(context).await?;
                if contents.is_some() { Event::Loaded } else { Event::Unusable }
            }
            Action::AskToRejoin(record) => Event::Sponsored(rejoin::ask(context, record).await),
            Action::Create(incarnation) => {
                rejoin::create_directory(context, incarnation).await?;
                Event::Created
            }
            Action::Wait(time) => {
                env.sleep(time).await;
                Event::Waited
            }
            Action::Serve => {
                let contents = contents.expect("a server starts only after loading its directory");
                tracing::info!(incarnation = %contents.incarnation, "loaded the data directory");
                peers.set_stage(if contents.durable.is_some() {
                    Stage::Restarted
                } else {
                    Stage::Running
                });
                context.startup_status.retirement_delay.set(startup.retirement_delay());
                return Ok(Loaded { contents, moves });
            }
            Action::Leave => return Err(Stop::Removed),
        };
        action = startup.step(env.since(began), event);
    }
}

/// Reads what earlier runs have learned of the others, and starts to listen to them. If this server
/// has halted for a diverged history, it never returns.
async fn recall_notes(context: &Arc<Context>) -> Result<(), Stop> {
    let followed = on_disk(context, followed::recall).await?;
    *context.followed.lock() = followed;
    let has_diverged =
        on_disk(context, |it| Ok::<_, Stop>(divergence::recall(it)? || dissent::recall(it)?))
            .await?;
    if has_diverged {
        let position = on_disk(context, refounding::committed_position).await;
        context.startup_status.halted_position.set(position);
    }
    context.peers.listen();
    if has_diverged {
        context.peers.set_stage(Stage::Running);
        return std::future::pending().await;
    }
    Ok(())
}

/// Loads the data directory, unless it cannot be used.
async fn try_load(context: &Arc<Context>) -> Result<Option<Contents>, Stop> {
    let why = match retry_while_full(context, directory::load).await {
        Ok(contents) => {
            // Read the notes again, since the volume may have been mounted after the first attempt.
            recall_notes(context).await?;
            adopt(context, &contents);
            return Ok(Some(contents));
        }
        Err(Stop::Restart(why)) => why,
        Err(stop) => return Err(stop),
    };
    on_disk(context, directory::refuse_foreign_index).await?;
    on_disk(context, directory::plant_discarded_identity).await?;
    context.peers.set_stage(Stage::Diskless);
    context.startup_status.explain(format!(
        "{why}; this server keeps its files and looks again, and if nothing changes it asks to \
         rejoin as a new incarnation"
    ));
    Ok(None)
}

fn adopt(context: &Arc<Context>, contents: &Contents) {
    context.startup_status.incarnation.set(contents.incarnation);
    context.startup_status.obstacle.set(None);
    context.spawn_vital(followed::keep(context.clone()));
    context.env.spawn(probe_disk(context.clone()));
    if context.settings.scrub_bytes_per_s > 0 {
        context.spawn_vital(scrub_identity(context.clone()));
    }
}

/// Syncs a file every 5 s, so that a disk which hangs shows although nothing is being written. The
/// file never changes, so an error loses nothing, and is left for a real write to meet.
async fn probe_disk(context: Arc<Context>) {
    loop {
        let touch = |context: &Context| {
            let file = context.disk.open(directory::VERSION_NOTE)?;
            // A frozen file system syncs a clean file at once, but holds this up.
            file.truncate(file.size()?)?;
            file.sync()
        };
        let probe = async { on_disk(&context, touch).await };
        context.disk_watch.probe_after(&context.env, PROBE_INTERVAL, probe).await;
    }
}

/// Rereads the identity file every 5 s. Damage to it would otherwise go unnoticed until a restart,
/// perhaps of many servers at once.
async fn scrub_identity(context: Arc<Context>) -> Result<(), Stop> {
    loop {
        context.env.sleep(SCRUB_INTERVAL).await;
        on_disk(&context, |context| directory::load_identity(context.identity, &*context.disk))
            .await?;
    }
}

/// Records on disk why this run stopped, if the next run must act on that.
pub(crate) async fn note_stop(context: &Arc<Context>, stop: Stop) -> Stop {
    let mark = match stop {
        Stop::Restart(_) => directory::mark_as_suspect,
        Stop::Superseded => directory::mark_as_superseded,
        _ => return stop,
    };
    on_disk(context, mark).await.err().unwrap_or(stop)
}
