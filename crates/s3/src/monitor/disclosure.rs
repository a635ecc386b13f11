//! Keeping buckets' names from a key that may have been revoked.
//!
//! Operators need the status and the metrics most when there is no majority, and then no server can
//! confirm a key. Such a server still answers, but leaves the buckets out.

use std::time::Duration;

use futures::future::join;
use prometheus::proto::MetricFamily;
use s3s::S3Result;
use shardwright_api::{Service, Status};
use tokio::time::timeout;

use crate::auth::caller::Caller;

/// How long the voters may take to confirm an out-of-date keyring.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(1);

pub trait NamesBuckets {
    fn leave_out_buckets(&mut self);
}

impl NamesBuckets for Status {
    fn leave_out_buckets(&mut self) {
        self.buckets = None;
    }
}

/// The metrics, and the text of the buckets' usage.
impl NamesBuckets for (Vec<MetricFamily>, String) {
    fn leave_out_buckets(&mut self) {
        self.1.clear();
        self.0.retain(|family| {
            let mut labels = family.get_metric().iter().flat_map(|metric| metric.get_label());
            labels.all(|label| label.name() != "bucket")
        });
    }
}

/// As much of a report as this caller may see. There is no caller for the monitor token and loopback,
/// which the configuration admits, and no keyring can revoke.
pub async fn disclose<T: NamesBuckets>(
    service: &dyn Service,
    caller: Option<&Caller>,
    report: impl Future<Output = T>,
) -> S3Result<T> {
    let Some(caller) = caller else { return Ok(report.await) };
    let refresh = async {
        if !service.keyring().is_recent {
            _ = timeout(CONFIRM_TIMEOUT, service.current_keyring()).await;
        }
    };
    let (mut report, ()) = join(report, refresh).await;
    let held = service.keyring();
    caller.check_in(&held.keyring, service.time())?;
    if !held.is_recent {
        report.leave_out_buckets();
    }
    Ok(report)
}
