//! Scripts about one server and its data directory, in a set of five.

use std::error::Error;
use std::time::Duration;

use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::recovery::startup::{Action, Event, Startup, should_retire};
use shardwright_erasure::Shape;

/// Shorter than a real server's, to keep the scripts short.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(goldenscript::Command)]
pub enum Command {
    /// The process starts.
    Start {
        #[arg(key, optional)]
        superseded: bool,
    },
    /// The directory is sound.
    Loaded,
    /// The directory cannot be used.
    Unusable,
    Waited,
    /// The sponsor says nothing for this many milliseconds.
    NoAnswer(u64),
    /// The sponsor says which incarnation is the current one.
    Rejoined {
        incarnation: u32,
        #[arg(key)]
        ours: bool,
    },
    /// The sponsor says that the set has been removed.
    Removed,
    Created,
    /// A later incarnation has superseded this server, and so many other voters are running and
    /// current.
    Superseded {
        #[arg(key)]
        current_peers: usize,
    },
}

#[derive(Default)]
pub struct Server(Option<Startup>);

fn describe(action: Action) -> String {
    match action {
        Action::AskToRejoin(rejoin) => {
            format!("asks to replace incarnation {}, with nonce {}", rejoin.replaces, rejoin.nonce)
        }
        other => format!("{other:?}"),
    }
}

impl goldenscript::Runner for Server {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let (elapsed_ms, event) = match *command {
            Command::Start { superseded } => {
                let (startup, action) = Startup::new(ServerId(0), PATIENCE, 7, superseded);
                self.0 = Some(startup);
                return Ok(describe(action));
            }
            Command::Superseded { current_peers } => {
                let retires = should_retire(Shape::new(5)?, current_peers);
                return Ok(if retires { "stops, to rejoin" } else { "goes on voting" }.into());
            }
            Command::Loaded => (0, Event::Loaded),
            Command::Unusable => (0, Event::Unusable),
            Command::Waited => (0, Event::Waited),
            Command::Created => (0, Event::Created),
            Command::Removed => (0, Event::Sponsored(Some(Effect::Superseded))),
            Command::NoAnswer(ms) => (ms, Event::Sponsored(None)),
            Command::Rejoined { incarnation, ours } => {
                let incarnation = Incarnation(incarnation);
                (0, Event::Sponsored(Some(Effect::Rejoined { incarnation, is_ours: ours })))
            }
        };
        let startup = self.0.as_mut().ok_or("the server has not started")?;
        Ok(describe(startup.step(Duration::from_millis(elapsed_ms), event)))
    }
}
