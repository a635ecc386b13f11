//! Carrying the rounds of the core's [`Confirmation`] in Raft's messages.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::confirmation::{self, Stamp, WentBack};
use shardwright_core::voting::raft::RaftView;
use shardwright_runtime::rpc::peers::Responder;

use crate::voter::library::RaftNode;

pub(super) type Confirmation = confirmation::Confirmation<Responder>;

/// The round that an outgoing message carries.
pub(super) fn round_for(
    confirmation: &mut Confirmation,
    raft: &RaftNode,
    message: &Message,
) -> Stamp {
    if message.msg_type == MessageType::MsgAppendResponse && !message.reject {
        confirmation.acknowledge(LogEnd { term: message.term, index: message.index });
    }
    match message.msg_type {
        MessageType::MsgAppend | MessageType::MsgHeartbeat => confirmation.latest(),
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            confirmation.note_received(raft.log_end());
            confirmation.echo(message.term)
        }
        _ => Stamp::default(),
    }
}

/// Notes the round that an incoming message carries. Call this before Raft is given the message.
pub(super) fn receive(
    confirmation: &mut Confirmation,
    raft: &mut RaftNode,
    message: &Message,
    round: Stamp,
) -> Result<(), WentBack> {
    match message.msg_type {
        MessageType::MsgAppend | MessageType::MsgHeartbeat => {
            confirmation.receive_round(raft, message.term, round)
        }
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            confirmation.receive_echo(raft, message.from, message.term, round)?;
            if raft.is_leader() && message.term == raft.term() {
                raft.note_received(message.from, round.received());
            }
        }
        _ => {}
    }
    Ok(())
}
