//! Asking the relay for the time, while this server hears too few clocks of its own set.

use std::sync::Arc;

use shardwright_core::model::stored::Format;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest, Reply, Request};

use super::Subscriber;

pub(super) async fn borrow(subscriber: Arc<Subscriber>) {
    let Context { env, peers, settings, .. } = &*subscriber.context;
    let ask = async || {
        let reply = peers.call(subscriber.relay(), Lane::Order, Request::Relay(RelayRequest::Time));
        match env.timeout(subscriber.uplink.timeout(), reply).await? {
            Reply::Relay(RelayReply::Time(time)) => time,
            _ => None,
        }
    };
    loop {
        env.tick(settings.ping_interval()).await;
        if peers.level() >= Format::V14 {
            peers.borrow_time(ask()).await;
        }
    }
}
