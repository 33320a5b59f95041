//! An attack by a writer who wants the leader deposed. It sends waves of more valid saves than the leader can
//! take.

use std::time::Duration;

use keel_client::core::Session;
use keel_proof::content::Content;
use keel_proof::{Blob, Condition, Metadata, Op, Right, ServerId};
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus};
use keel_wire::{Message, Tag};

use super::{HOME, RING};
use crate::{Ask, START_TIME, Sim, key};

/// The time between waves. It lets the leader's window shrink again, and the servers stop counting as busy.
const WAVE_INTERVAL: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// How many keys with the right to write the attacker has.
    pub keys: u32,
    pub saves: u32,
    pub bytes: usize,
}

impl Flood {
    /// Grants each of the attacker's keys the right to write.
    pub(super) fn enrol(self, sim: &mut Sim) {
        let grants = (0..self.keys).map(|nth| (key("flooder", nth).public(), Some(Right::Write))).collect();
        sim.call(0, Ask::Administer(sim.file(""), Op::Share { grants }));
    }

    /// Sends one wave, and returns the time until the next. Each save goes to one follower only, so that every
    /// follower's timer runs, and no two followers wait for the same request.
    pub(super) fn wave(self, sim: &mut Sim) -> Duration {
        let followers: Vec<ServerId> = sim.members(RING).into_iter().filter(|it| *it != HOME).collect();
        let session =
            |nth| Session::new(key("flooder", nth), sim.directory.cluster, &key("link", 0).public());
        let sessions: Vec<_> = (0..self.keys).map(session).collect();
        let bytes = Blob::from(sim.rng.bytes(self.bytes));
        let content = Content::of_chunk(&bytes);
        let reply_to =
            ReplyTo { tag: Tag(u64::from(u32::MAX)), ring: RING, epoch: Default::default(), mark: None };
        for nth in 0..self.saves as usize {
            // Half of the saves conflict, so they take room in the leader's window and store nothing.
            let condition = if nth % 2 == 0 { Condition::Always } else { Condition::Absent };
            let op = Op::Save { condition, content, metadata: Metadata::new() };
            let (session, file) = (sim.rng.pick(&sessions), sim.file("flood"));
            let save = session.prepare(START_TIME + sim.now(), nth as u64, file, op, bytes.clone());
            let update = save.expect("the flood is of valid saves").update();
            let to = sim.rng.pick(&followers);
            sim.inject_from_user(
                0,
                to,
                Message::Consensus(ToConsensus::Submit {
                    reply_to,
                    update,
                    intent: Intent::Order,
                    patience_ms: u16::MAX,
                    sent_ms: 0,
                }),
            );
        }
        WAVE_INTERVAL
    }
}
