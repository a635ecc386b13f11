//! What `status` says of the keys and tokens that an upgrade or a recovery has suspended.

use std::time::Duration;

use itertools::Itertools;
use tokio::time::timeout;

use crate::client::connect::Connect;

const MOST_NAMED: usize = 20;
/// The listing needs a leader, and `status` must not wait for one.
const TIMEOUT: Duration = Duration::from_secs(3);
const ADVICE: &str = "see `shardwright key confirm`";

/// Its line, if there are any. Only an admin is told their ids.
pub async fn describe(connect: &Connect, names_all: bool) -> String {
    let listing = timeout(TIMEOUT, async { connect.client().ok()?.credentials().await.ok() });
    let Ok(Some(credentials)) = listing.await else {
        return format!("access    keys or tokens may be suspended; {ADVICE}\n");
    };
    let ids = Vec::from_iter(credentials.iter().filter(|it| it.suspended).map(|it| &it.id));
    let named = if names_all { ids.len() } else { ids.len().min(MOST_NAMED) };
    let rest = match ids.len() - named {
        _ if ids.is_empty() => return String::new(),
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    format!("access    suspended: {}{rest}; {ADVICE}\n", ids[..named].iter().join(", "))
}
