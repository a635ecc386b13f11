//! Where the servers are. Each says so itself, in a record, and all learn it from the catalog.
//!
//! A configuration file names only the server's own set and the voters. That is enough to get in,
//! so neither a new set nor a machine at a new address needs anyone else to be reconfigured.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::ids::SetId;
use shardwright_core::record::Record;

use crate::server::Server;

const INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn learn(server: Arc<Server>) {
    let (context, mut known) = (&server.context, None);
    loop {
        server.order.wait(|excerpt| Some(excerpt.catalog.changed_at) != known).await;
        let catalog = server.order.excerpt().catalog;
        for (&peer, address) in &catalog.addresses {
            // The configuration may know a better way than the server itself does.
            let is_configured =
                [SetId::FIRST, context.seat.set()].contains(&peer.set(context.seat.shape));
            if address.has_moved || !is_configured {
                context.network.locate(peer, &address.at);
            }
        }
        known = Some(catalog.changed_at);
        context.host.sleep(INTERVAL / 10).await;
    }
}

pub(crate) async fn announce(server: Arc<Server>) {
    let (context, me) = (&server.context, server.context.seat.me);
    loop {
        let catalog = server.order.excerpt().catalog;
        let is_known = catalog.addresses.get(&me).is_some_and(|known| known.at == context.address);
        if !is_known {
            server.order.suggest(Record::Locate(me, server.incarnation, context.address.clone()));
        }
        context.host.sleep(if is_known { INTERVAL } else { INTERVAL / 4 }).await;
    }
}
