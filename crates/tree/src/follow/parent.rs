//! Chooses a parent, and leaves one that trails, stalls or lies.
//!
//! Withholding looks like idleness, so silence alone proves nothing. We ask a few other elders, in turn,
//! for their newest certificate. If one shows a head that our parent still has not given us a moment later,
//! we move to that witness. We move back up to a better elder once it is forgiven and shows that it is current.
//!
//! A parent may trail a little once, as in a slow moment. One that makes a habit of it is left too, and so is
//! one that was caught lying, whatever it lied about.
//!
//! An idle ring still certifies an empty block each second. While those keep coming, the parent cannot be hiding
//! much, so we ask it and the witnesses less often.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::{Instant, RareEvent};
use keel_proof::{Block, Head, Height, Lineage, ServerId};
use keel_wire::tree::{Tip, ToHolder};

use super::lookout::{Lookout, SUSPECT_AGE};
use crate::chain::{skips_epochs, verify_tip};
use crate::turn::Turn;

/// How often we renew our seat, and ask one witness.
const BEAT: Duration = Duration::from_millis(500);
/// The same while the ring is idle.
pub const IDLE_BEAT: Duration = Duration::from_secs(8);
const WITNESSES: usize = 3;
/// How far a parent may trail. Up to half as much again is added at random before we fall back to a member.
const LAG: Duration = Duration::from_millis(400);
/// Beyond the round trip to it, how far a parent may trail twice within this time.
const HABITUAL_LAG: Duration = Duration::from_millis(100);
const PROBATION: Duration = Duration::from_secs(4);
/// If one parent after another trails, the fault is likely ours or the network's, and moving only adds
/// load. So each move doubles the lag that we allow, up to this, until there has been none for a while.
const LONGEST_LAG: Duration = Duration::from_millis(3200);
const CALM: Duration = Duration::from_secs(10);
const MEND_REST: Duration = Duration::from_millis(100);
/// A link loses pushes only when it breaks, which shows as two gaps at most. So many in a row are the parent's doing.
const GAPS: u32 = 4;

/// Nobody is compared with a parent while we copy from it. So it may not send us to copy again so soon.
const COPY_REST: Duration = Duration::from_secs(10);
/// And with a head this young we try one other elder first, which most likely has the blocks since.
const BARELY_BEHIND: Duration = Duration::from_secs(1);

const FIRST_SHUN: Duration = Duration::from_secs(2);
const LONGEST_SHUN: Duration = Duration::from_secs(64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Offence {
    Slow,
    /// It keeps leaving out pushes. Between them it looks current, so only a long shun keeps us from going back.
    Skipped,
    Lied,
}

pub struct Parent {
    server: ServerId,
    /// Best first.
    elders: Vec<ServerId>,
    shunned: BanList,
    lag: Duration,
    calm_at: Instant,
    probation_ends: Instant,
    gaps: u32,
    beat: Instant,
    beats: usize,
    /// Until when the last push shows that the ring is idle, and until when our seat then needs no renewing.
    idle_until: Instant,
    idle_beat: Instant,
    lookout: Lookout,
    /// Whether the parent should start again from the height that we hold.
    mend: bool,
    mend_rests_until: Instant,
    copy_rests_until: Instant,
    second_opinion_until: Instant,
    /// Those that we have asked, and that have not answered.
    asked: Vec<ServerId>,
    ahead: BTreeMap<ServerId, Sighting>,
}

/// What a witness showed past our head. It is verified only if the parent has not matched it when it is due.
struct Sighting {
    tip: Tip,
    slightly_late: Instant,
    due: Instant,
}

impl Parent {
    pub fn new(turn: &Turn, lineage: &Lineage) -> Self {
        let elders = turn.place.elders(lineage.committee());
        Self {
            server: elders[0],
            elders,
            shunned: BanList::default(),
            beat: turn.now.instant + turn.jitter(BEAT),
            beats: 0,
            idle_until: Instant::default(),
            idle_beat: Instant::default(),
            lookout: Lookout::new(turn),
            lag: LAG,
            calm_at: turn.now.instant,
            probation_ends: Instant::default(),
            gaps: 0,
            mend: true,
            mend_rests_until: turn.now.instant,
            copy_rests_until: turn.now.instant,
            second_opinion_until: turn.now.instant,
            asked: Vec::new(),
            ahead: BTreeMap::new(),
        }
    }

    pub fn server(&self) -> ServerId {
        self.server
    }

    /// Asks for the blocks past our head again.
    pub fn mend(&mut self) {
        self.mend = true;
    }

    /// The parent pushed these blocks, and they were good.
    pub fn on_blocks(&mut self, turn: &Turn, blocks: &[Arc<Block>]) {
        let is_idle =
            blocks.iter().all(|block| block.batch.entries.is_empty()) && self.server == self.elders[0];
        let age =
            blocks.last().filter(|_| is_idle).map_or(SUSPECT_AGE, |it| turn.now.time.since(it.head.time));
        self.idle_until = turn.after(SUSPECT_AGE.saturating_sub(age));
    }

    fn next_beat(&self) -> Instant {
        self.beat.max(self.idle_beat.min(self.idle_until))
    }

    /// A push began past our head.
    pub fn on_gap(&mut self, turn: &mut Turn) {
        if !std::mem::replace(&mut self.mend, true) {
            self.gaps = if turn.passed(self.probation_ends) { 1 } else { self.gaps + 1 };
            self.probation_ends = turn.after(PROBATION);
        }
        if self.gaps >= GAPS && self.is_strict(turn) {
            turn.rare(RareEvent::LeftSkippingParent);
            self.unsettle(turn);
            self.leave(turn, Offence::Skipped);
        }
    }

    /// Going from one far member to another only moves load about, so it is not done lightly after a recent move.
    fn is_strict(&self, turn: &Turn) -> bool {
        let mut better = self.elders.iter().take_while(|elder| **elder != self.server);
        self.lag == LAG || !better.any(|elder| turn.place.is_primary(*elder))
    }

    fn unsettle(&mut self, turn: &Turn) {
        (self.lag, self.calm_at) = ((2 * self.lag).min(LONGEST_LAG), turn.after(CALM));
    }

    /// Only a member's pace is worth hurrying, and from another site the request would come too late.
    pub fn hurry(&self, turn: &mut Turn, height: Height) {
        if turn.place.is_primary(self.server) && turn.place.site_of(self.server) == Some(turn.place.site) {
            turn.send(self.server, ToHolder::Hurry(height));
        }
    }

    /// We have copied a state from the parent, and go on from there.
    pub fn on_copied(&mut self, turn: &Turn) {
        (self.mend, self.copy_rests_until) = (true, turn.after(COPY_REST));
    }

    /// Whether to believe that no blocks lead on from the `head` that we hold.
    pub fn may_copy(&self, turn: &Turn, head: Option<&Head>) -> bool {
        let barely_behind = head.is_some_and(|head| turn.now.time.since(head.time) < BARELY_BEHIND);
        let second_opinion = !turn.passed(self.second_opinion_until);
        turn.passed(self.copy_rests_until) && (second_opinion || !barely_behind)
    }

    pub fn refuse_copy(&mut self, turn: &mut Turn) {
        self.second_opinion_until = turn.after(BARELY_BEHIND);
        self.leave(turn, Offence::Slow);
    }

    /// Moves to the best elder that is not shunned, or else to the one that is forgiven first.
    pub fn leave(&mut self, turn: &mut Turn, offence: Offence) {
        self.shun(turn, self.server, offence);
        let forgiven = |elder: &&ServerId| self.forgiven_at(turn, **elder).max(turn.now.instant);
        self.adopt(*self.elders.iter().min_by_key(forgiven).expect("a ring has other members"));
        // The rest spares a parent repeated requests. Among shunned elders it also slows our going round.
        if !self.shuns(turn, self.server) {
            self.mend_rests_until = turn.now.instant;
        }
    }

    fn adopt(&mut self, server: ServerId) {
        (self.server, self.mend, self.copy_rests_until) = (server, true, Instant::default());
        (self.probation_ends, self.idle_until, self.gaps) = (Instant::default(), Instant::default(), 0);
        self.ahead.clear();
    }

    fn shun(&mut self, turn: &Turn, server: ServerId, offence: Offence) {
        let recent = self.shunned.latest(server).filter(|shun| !turn.passed(shun.until + LONGEST_SHUN));
        let term = match offence {
            Offence::Slow => recent.map_or(FIRST_SHUN, |shun| (4 * shun.term).min(LONGEST_SHUN)),
            Offence::Skipped | Offence::Lied => LONGEST_SHUN,
        };
        self.shunned.ban(turn.now.instant, server, term);
    }

    fn shuns(&self, turn: &Turn, server: ServerId) -> bool {
        !turn.passed(self.forgiven_at(turn, server))
    }

    fn forgiven_at(&self, turn: &Turn, server: ServerId) -> Instant {
        self.shunned.until(server).max(turn.shared.liars.until(server))
    }

    pub fn deadline(&self) -> Instant {
        let late = self.ahead.values().map(|sighting| sighting.due);
        late.chain(self.mend.then_some(self.mend_rests_until)).fold(self.next_beat(), Instant::min)
    }

    /// `head` is the one that we hold. `lineage` learns the successions that witnesses show.
    pub fn poll(&mut self, turn: &mut Turn, lineage: &mut Lineage, head: Option<&Head>) {
        let held = head.map(|head| head.height);
        self.judge(turn, lineage, held);
        if turn.is_liar(self.server) && self.elders.iter().any(|elder| !self.shuns(turn, *elder)) {
            self.leave(turn, Offence::Lied);
        }
        let beat = turn.passed(self.next_beat());
        if beat {
            self.beat = turn.after(BEAT);
            self.elders = turn.place.elders(lineage.committee());
            if !self.elders.contains(&self.server) {
                self.adopt(self.elders[0]);
            }
            self.compare(turn, lineage, head);
        }
        if beat || self.mend && turn.passed(self.mend_rests_until) {
            let mend = std::mem::take(&mut self.mend);
            if mend {
                self.mend_rests_until = turn.after(MEND_REST + turn.place.round_trip(self.server));
            }
            let idle = !turn.passed(self.idle_until);
            self.idle_beat = if idle { turn.after(IDLE_BEAT) } else { turn.now.instant };
            turn.send(self.server, ToHolder::Follow { held, mend, idle });
        }
    }

    /// Asks the next usual witness, and others too if our head is old.
    fn compare(&mut self, turn: &mut Turn, lineage: &Lineage, head: Option<&Head>) {
        let mut others: Vec<_> = self.elders.iter().copied().filter(|elder| *elder != self.server).collect();
        if others.iter().any(|elder| !self.shuns(turn, *elder)) {
            others.retain(|elder| !self.shuns(turn, *elder));
        }
        let (usual, far) = others.split_at(WITNESSES.min(others.len()));
        let next = self.beats.checked_rem(usual.len()).map(|at| usual[at]);
        for witness in next.into_iter().chain(self.lookout.choose(turn, lineage.committee(), head, far)) {
            turn.send(witness, ToHolder::Compare(lineage.committee().epoch));
            if !self.asked.contains(&witness) {
                self.asked.push(witness);
            }
        }
        self.beats += 1;
    }

    pub fn on_compared(&mut self, turn: &mut Turn, from: ServerId, tip: Tip, head: Option<&Head>) {
        let Some(asked) = self.asked.iter().position(|asked| *asked == from) else { return };
        self.asked.swap_remove(asked);
        let shown = &tip.certificate.head;
        let rank = |server| self.elders.iter().position(|elder| *elder == server).unwrap_or(usize::MAX);
        // Its word is enough here: if it then feeds us nothing, it is shunned for four times as long.
        let keeps_up = head
            .is_none_or(|head| head.time.since(shown.time) < HABITUAL_LAG + turn.place.round_trip(from) / 2);
        if rank(from) < rank(self.server) && keeps_up && !self.shuns(turn, from) {
            self.adopt(from);
            self.probation_ends = turn.after(PROBATION);
        } else if from != self.server && head.is_none_or(|head| head.height < shown.height) {
            let sighting = self.sighting(turn, from, tip);
            self.ahead.entry(from).or_insert(sighting);
        }
    }

    fn sighting(&self, turn: &Turn, witness: ServerId, tip: Tip) -> Sighting {
        let slight = HABITUAL_LAG + turn.place.round_trip(self.server);
        let lag = if !turn.passed(self.probation_ends) && self.is_strict(turn) {
            slight.min(self.lag)
        } else {
            self.lag
        };
        let jitter =
            if turn.place.is_primary(witness) { turn.jitter(lag.min(LAG) / 2) } else { Duration::ZERO };
        Sighting { tip, slightly_late: turn.after(slight), due: turn.after(lag + jitter) }
    }

    fn judge(&mut self, turn: &mut Turn, lineage: &mut Lineage, held: Option<Height>) {
        if turn.passed(self.calm_at) {
            self.lag = LAG;
        }
        for (_, matched) in self.ahead.extract_if(.., |_, it| held >= Some(it.tip.certificate.head.height)) {
            if turn.passed(matched.slightly_late) {
                self.probation_ends = turn.after(PROBATION);
            }
        }
        let late = self.ahead.extract_if(.., |_, sighting| turn.passed(sighting.due)).next();
        let Some((witness, Sighting { tip, .. })) = late else { return };
        if tip.certificate.head.epoch < lineage.committee().epoch || skips_epochs(lineage, &tip) {
            return;
        }
        match verify_tip(&turn.place.context.verifier, lineage, tip) {
            Ok((newer, _)) => {
                *lineage = newer;
                turn.rare(RareEvent::LeftTrailingParent);
                let skipped = self.gaps > 0 && !turn.passed(self.probation_ends);
                self.shun(turn, self.server, if skipped { Offence::Skipped } else { Offence::Slow });
                self.adopt(witness);
                self.unsettle(turn);
            }
            Err(why) => turn.blame(witness, why),
        }
    }
}
