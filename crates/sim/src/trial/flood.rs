//! A writer who wants the leader deposed. It sends waves of valid saves that the leader cannot take at once.

use std::time::Duration;

use keel_client::core::Session;
use keel_proof::content::Content;
use keel_proof::{Blob, Condition, Metadata, Op, Right, ServerId};
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus};
use keel_wire::{Message, Tag};

use super::{HOME, RING};
use crate::{Ask, START_TIME, Sim, key};

/// Long enough for the leader's window to shrink again, and for the servers to stop counting as busy.
const WAVE_INTERVAL: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// How many keys it has had granted the right to write.
    pub keys: u32,
    pub saves: u32,
    pub bytes: usize,
}

impl Flood {
    pub(super) fn enrol(self, sim: &mut Sim) {
        let grants = (0..self.keys).map(|nth| (key("flooder", nth).public(), Some(Right::Write))).collect();
        sim.call(0, Ask::Administer(sim.file(""), Op::Share { grants }));
    }

    /// Each save goes to one follower, so that all have clocks running and no two agree on what matters.
    /// Returns the time until the next wave.
    pub(super) fn wave(self, sim: &mut Sim) -> Duration {
        let followers: Vec<ServerId> = sim.members(RING).into_iter().filter(|it| *it != HOME).collect();
        let session =
            |nth| Session::new(key("flooder", nth), sim.directory.cluster, &key("link", 0).public());
        let sessions: Vec<_> = (0..self.keys).map(session).collect();
        let bytes = Blob::from(sim.rng.bytes(self.bytes));
        let content = Content::of_chunk(&bytes);
        let reply_to = ReplyTo { tag: Tag(u64::from(u32::MAX)), ring: RING, epoch: Default::default() };
        for nth in 0..self.saves as usize {
            // Half of them conflict, and so cost the leader's window more than they leave in the ring.
            let condition = if nth % 2 == 0 { Condition::Always } else { Condition::Absent };
            let op = Op::Save { condition, content, metadata: Metadata::new() };
            let (session, file) = (sim.rng.pick(&sessions), sim.file("flood"));
            let save = session.prepare(START_TIME + sim.now(), nth as u64, file, op, bytes.clone());
            let update = save.expect("the flood is of valid saves").update();
            let to = sim.rng.pick(&followers);
            sim.inject_from_user(
                0,
                to,
                Message::Consensus(ToConsensus::Submit { reply_to, update, intent: Intent::Order }),
            );
        }
        WAVE_INTERVAL
    }
}
