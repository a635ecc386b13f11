//! Watching a cluster with Prometheus, and with a browser.

mod page;
mod prometheus;
