//! The parts of a running server, wired together, and which part gets which message.

use std::sync::{Arc, Weak};

use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::record::{Record, Rejoin};
use shardwright_host::Lane;

use shardwright_store::Delivery;

use crate::boot::Loaded;
use crate::context::{Context, Stop};
use crate::gateway::Gateway;
use crate::holder::Holder;
use crate::message::{Notice, Reply, Request};
use crate::peers::{Handler, Responder};
use crate::reader::Reader;
use crate::voter::Voter;
use crate::{chores, compactor, status};

pub(crate) struct Server {
    pub(crate) context: Arc<Context>,
    pub(crate) incarnation: Incarnation,
    pub(crate) voter: Arc<Voter>,
    pub(crate) holder: Arc<Holder>,
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) reader: Arc<Reader>,
}

impl Server {
    pub(crate) async fn start(context: &Arc<Context>, loaded: Loaded) -> Result<Arc<Server>, Stop> {
        let Loaded { incarnation, durable, shares } = loaded;
        let reader = Arc::new(Reader::new(context.clone()));
        let holder = Holder::open(context, incarnation, shares, durable.state()).await?;
        let voter = Voter::start(context, incarnation, durable, holder.clone());
        holder.start(&voter);
        let gateway = Gateway::start(context, &voter);
        let server = Arc::new(Server {
            context: context.clone(),
            incarnation,
            voter,
            holder,
            gateway,
            reader,
        });
        context.peers.serve(Arc::downgrade(&server) as Weak<dyn Handler>);
        context.host.spawn(status::report(server.clone()));
        context.spawn_vital(compactor::run(server.clone()));
        context.host.spawn(chores::run(context.clone(), server.voter.clone()));
        Ok(server)
    }

    /// Proposes a rejoin record for a server that cannot, and tells it the outcome.
    fn sponsor(&self, rejoin: Rejoin, responder: Responder) {
        let (context, voter) = (self.context.clone(), self.voter.clone());
        self.context.host.spawn(async move {
            let outcome = voter.propose(Record::Rejoin(rejoin), |head| {
                let member = head.member(rejoin.server)?;
                let (incarnation, yours) = (member.incarnation, member.nonce == rejoin.nonce);
                (incarnation > rejoin.replaces).then_some(Reply::Rejoin { incarnation, yours })
            });
            // Without a majority the record would lie in a log until a lost disk is found, and
            // then depose the very server whose disk had brought the majority back.
            let outcome = async {
                voter.current().await;
                outcome.await
            };
            let reply = context.host.timeout(context.settings.request_timeout(), outcome).await;
            responder.reply(reply.unwrap_or(Reply::Refused));
        });
    }
}

impl Handler for Server {
    fn notice(&self, from: ServerId, notice: Notice) {
        match notice {
            Notice::Raft(message) => self.voter.step(from, message),
            Notice::Propose(record) => self.voter.order(from, record),
            Notice::Committed(commit) => self.voter.learn(commit),
        }
    }

    fn request(&self, request: Request, responder: Responder) {
        match request {
            Request::Disperse { pack, bytes } => self.gateway.disperse_for(pack, bytes, responder),
            Request::Store { to, purpose, pack, first_layer, layers } if to == self.incarnation => {
                self.holder.take_in(Delivery { pack, first_layer, layers }, purpose, |reply| {
                    responder.reply(reply)
                });
            }
            Request::Fragment { pack, start, end } => {
                self.holder.serve_fragment(pack, start as usize..end as usize, responder);
            }
            Request::Recent { pack, start, end } => {
                let bytes = self.gateway.recent.get(pack, start as usize..end as usize);
                responder.reply(bytes.map_or(Reply::Refused, Reply::Recent));
            }
            Request::Extent { extent, start, end } => {
                self.reader.serve(extent, start..end, responder)
            }
            Request::Share { pack } => self.holder.serve_share(pack, responder),
            Request::Rebuild { id, pack, first_layer, level } => {
                self.reader.rebuild_for(id, pack, first_layer..=level, responder);
            }
            Request::ReadIndex => self.voter.confirm_read(responder),
            Request::Snapshot { transfer, from } => {
                self.voter.serve_snapshot(transfer, from, responder)
            }
            Request::Rejoin(rejoin) if rejoin.server == responder.asker => {
                self.sponsor(rejoin, responder)
            }
            Request::Store { .. } | Request::Rejoin(_) => responder.reply(Reply::Refused),
        }
    }

    fn broken(&self, peer: ServerId, lane: Lane) {
        if lane == Lane::Order {
            self.voter.lost(peer);
        }
    }
}
