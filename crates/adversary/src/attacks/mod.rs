//! The attacks.

mod bounded_map;
mod congestion;
mod costly_blocks;
mod delay_queue;
mod equivocate;
mod false_load;
mod lie;
mod mutate;
mod replay_old;
mod slow_leader;
mod withhold;

use keel_machine::Part;
use keel_proof::RingId;
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember, Update};

use crate::Attack;
use crate::ctx::{Behaviour, Ctx};

pub(crate) fn behaviour(attack: Attack) -> Box<dyn Behaviour> {
    match attack {
        Attack::Silent => Box::new(withhold::Silent),
        Attack::Censor => Box::<withhold::Censor>::default(),
        Attack::Starve => Box::new(withhold::Starve),
        Attack::FalseBusy => Box::new(withhold::FalseBusy),
        Attack::FalseLoad => Box::<false_load::FalseLoad>::default(),
        Attack::SlowFeed { delay } => Box::new(withhold::Slow::new(Part::Reads, delay)),
        Attack::SlowRelay { delay } => Box::new(withhold::Slow::new(Part::Chunks, delay)),
        Attack::SlowLeader { delay } => Box::new(slow_leader::SlowLeader::new(delay)),
        Attack::RashLeader => Box::new(slow_leader::SlowLeader::rash()),
        Attack::ImitateCongestion => Box::new(congestion::Congestion::imitated()),
        Attack::FillOwnLink => Box::new(congestion::Congestion::self_inflicted()),
        Attack::CostlyBlocks => Box::<costly_blocks::CostlyBlocks>::default(),
        Attack::Lie => Box::<lie::Lie>::default(),
        Attack::Mutate => Box::new(mutate::Mutate),
        Attack::Equivocate => Box::<equivocate::Equivocate>::default(),
        Attack::ReplayOld => Box::<replay_old::ReplayOld>::default(),
    }
}

fn between_members(message: &Message) -> Option<(RingId, &ToMember)> {
    match message {
        Message::Consensus(ToConsensus::Member { ring, message, .. }) => Some((*ring, message)),
        _ => None,
    }
}

/// The update that a client submits, or that a member forwards.
fn update_in(message: &Message) -> Option<(RingId, &Update)> {
    match message {
        Message::Consensus(ToConsensus::Submit { reply_to, update, .. }) => Some((reply_to.ring, update)),
        Message::Consensus(ToConsensus::Member {
            ring, message: ToMember::Forward { update, .. }, ..
        }) => Some((*ring, update)),
        _ => None,
    }
}

/// Drops this server's complaints about a leader that it colludes with.
fn drop_complaint_about_accomplice(ctx: &Ctx, message: Message) -> Option<Message> {
    match between_members(&message) {
        Some((ring, ToMember::Complain(_))) if ctx.led_by_accomplice(ring) => ctx.drop_message(),
        _ => Some(message),
    }
}
