//! The work that a server does only while it is a voter.

use std::sync::Arc;

use shardwright_consensus::relay::Relay;
use shardwright_consensus::voter::Voter;

use super::hand_over;
use crate::maintenance::rescue::Rescue;
use crate::maintenance::{expiry, overruled, replays, tasks};
use crate::server::Server;

/// Has the server relay for other sets, and starts the tasks that end when the voter retires.
pub(crate) fn serve_as_voter(server: &Arc<Server>, voter: &Arc<Voter>) {
    let (context, crew) = (&server.context, voter.crew());
    server.relay.set(Some(Relay::new(context, voter)));
    server.estate.set(Some(voter.estate()));
    crew.spawn(tasks::trim(context.clone(), voter.clone()));
    crew.spawn(tasks::hold_history(context.clone(), voter.clone()));
    crew.spawn(tasks::hold_write_ids(context.clone(), voter.clone()));
    crew.spawn(tasks::hold_senders(context.clone(), voter.clone()));
    crew.spawn(expiry::run(context.clone(), voter.clone()));
    crew.spawn(hand_over::run(context.clone(), voter.clone()));
    crew.spawn_vital(overruled::run(server.clone(), voter.clone()));
    let rescue = Rescue {
        search: server.loss_search(),
        voter: voter.clone(),
        reader: server.reader.clone(),
        gateway: server.gateway.clone(),
        progress: server.rescue.clone(),
    };
    crew.spawn(async move {
        futures::future::join(replays::run(&rescue), rescue.run()).await;
    });
}
