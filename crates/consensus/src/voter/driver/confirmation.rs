//! Carrying the rounds of the core's [`Confirmation`] in Raft's messages.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::voting::confirmation::{self, Stamp, WentBack};
use shardwright_runtime::rpc::peers::Responder;

use crate::voter::library::RaftNode;

pub(super) type Confirmation = confirmation::Confirmation<Responder>;

/// The round that an outgoing message carries.
pub(super) fn round_for(confirmation: &Confirmation, message: &Message) -> Stamp {
    match message.msg_type {
        MessageType::MsgAppend | MessageType::MsgHeartbeat => confirmation.latest(),
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            confirmation.echo(message.term)
        }
        _ => Stamp::default(),
    }
}

/// Notes the round that an incoming message carries. Call this before Raft is given the message.
pub(super) fn receive(
    confirmation: &mut Confirmation,
    raft: &RaftNode,
    message: &Message,
    round: Stamp,
) -> Result<(), WentBack> {
    match message.msg_type {
        MessageType::MsgAppend | MessageType::MsgHeartbeat => {
            confirmation.receive_round(raft, message.term, round)
        }
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            confirmation.receive_echo(raft, message.from, message.term, round)?
        }
        _ => {}
    }
    Ok(())
}
