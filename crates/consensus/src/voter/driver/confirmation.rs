//! Carrying the rounds of the core's [`Confirmation`] in Raft's messages.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::voting::confirmation::{self, Stamp};
use shardwright_runtime::rpc::peers::Responder;

use crate::voter::library::RaftNode;

pub(super) type Confirmation = confirmation::Confirmation<Responder>;

/// The round that an outgoing message carries, or 0 for none.
pub(super) fn round_for(confirmation: &Confirmation, message: &Message) -> u64 {
    match message.msg_type {
        MessageType::MsgAppend | MessageType::MsgHeartbeat => confirmation.latest_round(),
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            confirmation.echo(message.term)
        }
        _ => 0,
    }
}

/// Notes the round that an incoming message carries. Call this before Raft is given the message.
pub(super) fn receive(
    confirmation: &mut Confirmation,
    raft: &RaftNode,
    message: &Message,
    round: u64,
) {
    let stamp = Stamp { term: message.term, round };
    match message.msg_type {
        MessageType::MsgAppend | MessageType::MsgHeartbeat => {
            confirmation.receive_round(raft, stamp)
        }
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            confirmation.receive_echo(raft, message.from, stamp)
        }
        _ => {}
    }
}
