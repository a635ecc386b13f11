//! Which panics end only their connection.
//!
//! A request that made a server abort would be sent on to the next by a front, a balancer or its client,
//! and so stop a whole set. Nothing durable rests on this crate's invariants, and a connection's task may
//! be dropped at any moment. So it is safe to unwind that task if the panic is in the code for HTTP.

use std::panic::{AssertUnwindSafe, Location};

use futures::FutureExt;

/// The directories of that code. Only this crate uses those libraries in a server.
const HTTP_CODE: [&str; 5] = ["crates/s3/src/", "/httparse-", "/http-", "/s3s-", "/quick-xml-"];

tokio::task_local! {
    static IN_CONNECTION: ();
}

/// Runs the task of a connection, until it ends or panics.
pub(crate) fn confine(task: impl Future<Output = ()>) -> impl Future<Output = ()> {
    IN_CONNECTION.scope((), AssertUnwindSafe(task).catch_unwind().map(drop))
}

/// Whether the process may outlive the panic that this thread is beginning. It is for a panic hook.
pub fn is_panic_confined(at: &Location) -> bool {
    IN_CONNECTION.try_with(|()| ()).is_ok() && HTTP_CODE.iter().any(|it| at.file().contains(it))
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot;

    use super::*;
    use crate::Limits;
    use crate::transport::connections::Connections;

    #[tokio::test]
    async fn a_panic_is_confined_only_in_a_connection_and_the_others_go_on() {
        let here = Location::caller();
        assert!(!is_panic_confined(here));
        let mut connections = Connections::new(Limits::default());
        for _ in 0..2 {
            let (sender, verdict) = oneshot::channel();
            connections.open(Ipv4Addr::LOCALHOST.into(), |_, _| async {
                _ = sender.send(is_panic_confined(here));
                panic!("a parser has a bug");
            });
            assert_eq!(verdict.await, Ok(true));
            connections.enforce_limit().await;
        }
        assert_eq!(connections.room(), Limits::default().connections);
    }
}
