//! The attacks.

mod backdate;
mod bounded_map;
mod congestion;
mod costly_blocks;
mod crowd_out;
mod delay_queue;
mod equivocate;
mod false_health;
mod false_load;
mod false_rate;
mod false_sizes;
mod hide_stamps;
mod lie;
mod messages;
mod mutate;
mod replay_old;
mod slow_leader;
mod withhold;

use keel_machine::Part;

use crate::Attack;
use crate::ctx::Behaviour;

pub(crate) fn behaviour(attack: Attack) -> Box<dyn Behaviour> {
    match attack {
        Attack::Silent => Box::new(withhold::Silent),
        Attack::Censor => Box::<withhold::Censor>::default(),
        Attack::CrowdOut => Box::<crowd_out::CrowdOut>::default(),
        Attack::Starve => Box::new(withhold::Starve),
        Attack::FalseBusy => Box::new(withhold::FalseBusy),
        Attack::FalseLoad => Box::<false_load::FalseLoad>::default(),
        Attack::FalseRate { weight_per_s } => Box::new(false_rate::FalseRate(weight_per_s)),
        Attack::SlowFeed { delay } => Box::new(withhold::Slow::new(Part::Reads, delay)),
        Attack::SlowRelay { delay } => Box::new(withhold::Slow::new(Part::Chunks, delay)),
        Attack::SlowLeader { delay } => Box::new(slow_leader::SlowLeader::new(delay)),
        Attack::RashLeader => Box::new(slow_leader::SlowLeader::rash()),
        Attack::ImitateCongestion => Box::new(congestion::Congestion::imitated()),
        Attack::FillOwnLink => Box::new(congestion::Congestion::self_inflicted()),
        Attack::CostlyBlocks => Box::<costly_blocks::CostlyBlocks>::default(),
        Attack::FalseSizes => Box::<false_sizes::FalseSizes>::default(),
        Attack::WithholdCommits => Box::new(withhold::WithholdCommits),
        Attack::Backdate => Box::new(backdate::Backdate),
        Attack::HideStamps => Box::<hide_stamps::HideStamps>::default(),
        Attack::FeignHealth => Box::new(false_health::FeignHealth),
        Attack::FeignSickness => Box::new(false_health::FeignSickness),
        Attack::Lie => Box::<lie::Lie>::default(),
        Attack::Mutate => Box::new(mutate::Mutate),
        Attack::Equivocate => Box::<equivocate::Equivocate>::default(),
        Attack::ReplayOld => Box::<replay_old::ReplayOld>::default(),
    }
}
