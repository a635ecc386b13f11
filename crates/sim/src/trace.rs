//! A run's trace: counts of the code paths that it reached, and on request a log in virtual time.
//!
//! The servers' own log messages double as the counters, so the product needs no probes. A run
//! keeps to one thread, so all of this is per thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::panic;
use std::sync::Once;
use std::time::Duration;

use tracing::field::{Field, Visit};
use tracing::{Event, Level, Metadata, Subscriber, span, subscriber};

/// How often each thing happened.
pub type Counts = BTreeMap<String, u64>;

thread_local! {
    static PLACE: Cell<(Duration, Option<u16>)> = const { Cell::new((Duration::ZERO, None)) };
    static COUNTS: RefCell<Counts> = const { RefCell::new(Counts::new()) };
    static PANIC: Cell<String> = const { Cell::new(String::new()) };
    static RUNNING: Cell<bool> = const { Cell::new(false) };
    static VERBOSE: Cell<bool> = const { Cell::new(false) };
}

/// Starts a run on this thread.
pub fn begin(verbose: bool) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        subscriber::set_global_default(Listener).expect("no other subscriber");
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let message = panic.payload_as_str().unwrap_or("a panic");
            let source = panic.location().map(ToString::to_string).unwrap_or_default();
            PANIC.set(format!("{message} [{}, {source}]", place().trim_start()));
            if !RUNNING.get() || VERBOSE.get() {
                usual(panic);
            }
        }));
    });
    RUNNING.set(true);
    VERBOSE.set(verbose);
    COUNTS.take();
    locate(Duration::ZERO, None);
}

/// Ends the run on this thread, and returns its counts.
pub fn finish() -> Counts {
    RUNNING.set(false);
    COUNTS.take()
}

/// What the last panic on this thread said, and when and where.
pub fn last_panic() -> String {
    PANIC.take()
}

/// Notes the time, and which server's turn it is.
pub fn locate(now: Duration, server: Option<u16>) {
    PLACE.set((now, server));
}

/// The time and the server, as the log shows them.
fn place() -> String {
    let (now, server) = PLACE.get();
    let who = server.map_or("--".to_string(), |server| format!("s{server}"));
    format!("{:10.6} {who:>3}", now.as_secs_f64())
}

pub fn count(what: &str) {
    COUNTS.with_borrow_mut(|counts| match counts.get_mut(what) {
        Some(count) => *count += 1,
        None => drop(counts.insert(what.to_string(), 1)),
    });
}

/// How often something has happened so far.
#[cfg(test)]
pub fn counted(what: &str) -> u64 {
    COUNTS.with_borrow(|counts| counts.get(what).copied().unwrap_or(0))
}

/// Adds a line to the log, if one is wanted.
pub fn say(line: fmt::Arguments) {
    if VERBOSE.get() {
        println!("{} {line}", place());
    }
}

struct Listener;

#[derive(Default)]
struct Text {
    message: String,
    fields: String,
}

impl Visit for Text {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "message" {
            self.message = format!("{value:?}");
        } else if VERBOSE.get() {
            write!(self.fields, " {field}={value:?}").expect("a string takes any text");
        }
    }
}

impl Subscriber for Listener {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> subscriber::Interest {
        subscriber::Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && (*metadata.level() <= Level::DEBUG || VERBOSE.get())
    }

    fn event(&self, event: &Event) {
        let mut text = Text::default();
        event.record(&mut text);
        say(format_args!("{}{}", text.message, text.fields));
        if *event.metadata().level() <= Level::DEBUG {
            // What follows a colon, and any number, varies from one occurrence to the next.
            let gist = text.message.split(':').next().unwrap_or_default();
            count(&format!("server: {}", gist.replace(|c: char| c.is_ascii_digit(), "")));
        }
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
