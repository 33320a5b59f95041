//! Chooses a parent, and leaves one that trails, stalls or lies.
//!
//! Withholding looks like idleness, so silence alone proves nothing. We ask a few other elders, in turn,
//! for their newest certificate. If one shows a head that our parent still has not given us a moment later,
//! we move to that witness. We move back up to a better elder once it is forgiven and shows that it is current.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Head, Height, Lineage, ServerId};
use keel_wire::tree::{Tip, ToHolder};

use crate::chain::{skips_epochs, verify_tip};
use crate::turn::Turn;

/// How often we renew our seat, and ask one witness.
const BEAT: Duration = Duration::from_millis(500);
const WITNESSES: usize = 3;
/// How far a parent may trail. Up to as much again is added at random before we fall back to a member.
const LAG: Duration = Duration::from_millis(400);
/// If one parent after another trails, the fault is likely ours or the network's, and moving only adds
/// load. So each move doubles the lag that we allow, up to this, until there has been none for a while.
const LONGEST_LAG: Duration = Duration::from_millis(3200);
const CALM: Duration = Duration::from_secs(10);
/// A ring certifies a head every second. With an older one, our usual witnesses may be in league.
const SUSPECT_AGE: Duration = Duration::from_millis(1500);
/// With one this old, every member that we know of may have been replaced.
const ORPHANED_AGE: Duration = Duration::from_secs(3);
const MEND_REST: Duration = Duration::from_millis(100);

/// Nobody is compared with a parent while we copy from it. So it may not send us to copy again so soon.
const COPY_REST: Duration = Duration::from_secs(10);

const FIRST_SHUN: Duration = Duration::from_secs(2);
const LONGEST_SHUN: Duration = Duration::from_secs(64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Offence {
    Slow,
    Lied,
}

pub struct Parent {
    server: ServerId,
    /// Best first.
    elders: Vec<ServerId>,
    shunned: BTreeMap<ServerId, Shun>,
    lag: Duration,
    calm_at: Instant,
    beat: Instant,
    beats: usize,
    /// Whether the parent should start again from the height that we hold.
    mend: bool,
    mend_rests_until: Instant,
    copy_rests_until: Instant,
    /// Those that we have asked, and that have not answered.
    asked: Vec<ServerId>,
    /// What each witness showed past our head, and by when we expect it. Verified only if it is late.
    ahead: BTreeMap<ServerId, (Tip, Instant)>,
}

struct Shun {
    until: Instant,
    term: Duration,
}

impl Parent {
    pub fn new(turn: &Turn, lineage: &Lineage) -> Self {
        let elders = turn.place.elders(lineage.committee());
        Self {
            server: elders[0],
            elders,
            shunned: BTreeMap::new(),
            beat: turn.now.instant + turn.jitter(BEAT),
            beats: 0,
            lag: LAG,
            calm_at: turn.now.instant,
            mend: true,
            mend_rests_until: turn.now.instant,
            copy_rests_until: turn.now.instant,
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

    /// We have copied a state from the parent, and go on from there.
    pub fn on_copied(&mut self, turn: &Turn) {
        (self.mend, self.copy_rests_until) = (true, turn.after(COPY_REST));
    }

    pub fn may_copy(&self, turn: &Turn) -> bool {
        turn.passed(self.copy_rests_until)
    }

    /// Moves to the best elder that is not shunned, or else to the one that is forgiven first.
    pub fn leave(&mut self, turn: &mut Turn, offence: Offence) {
        self.shun(turn, self.server, offence);
        let forgiven =
            |elder: &&ServerId| self.shunned.get(elder).map(|shun| shun.until).max(Some(turn.now.instant));
        self.adopt(*self.elders.iter().min_by_key(forgiven).expect("a ring has other members"));
    }

    fn adopt(&mut self, server: ServerId) {
        (self.server, self.mend, self.copy_rests_until) = (server, true, Instant::default());
        self.ahead.clear();
    }

    fn shun(&mut self, turn: &Turn, server: ServerId, offence: Offence) {
        let recent = self.shunned.get(&server).filter(|shun| !turn.passed(shun.until + LONGEST_SHUN));
        let term = match offence {
            Offence::Slow => recent.map_or(FIRST_SHUN, |shun| (2 * shun.term).min(LONGEST_SHUN)),
            Offence::Lied => LONGEST_SHUN,
        };
        self.shunned.insert(server, Shun { until: turn.after(term), term });
    }

    fn shuns(&self, turn: &Turn, server: ServerId) -> bool {
        self.shunned.get(&server).is_some_and(|shun| !turn.passed(shun.until))
    }

    pub fn deadline(&self) -> Instant {
        let late = self.ahead.values().map(|(_, due)| *due);
        late.chain(self.mend.then_some(self.mend_rests_until)).fold(self.beat, Instant::min)
    }

    /// `head` is the one that we hold. `lineage` learns the successions that witnesses show.
    pub fn poll(&mut self, turn: &mut Turn, lineage: &mut Lineage, head: Option<&Head>) {
        let held = head.map(|head| head.height);
        self.judge(turn, lineage, held);
        let beat = turn.passed(self.beat);
        if beat {
            self.beat = turn.after(BEAT);
            self.elders = turn.place.elders(lineage.committee());
            if !self.elders.contains(&self.server) {
                self.adopt(self.elders[0]);
            }
            let suspect = head.is_none_or(|head| turn.now.time.since(head.time) > SUSPECT_AGE);
            self.compare(turn, lineage, suspect);
            if head.is_none_or(|head| turn.now.time.since(head.time) > ORPHANED_AGE) {
                self.ask_a_stranger(turn, lineage);
            }
        }
        if beat || self.mend && turn.passed(self.mend_rests_until) {
            let mend = std::mem::take(&mut self.mend);
            if mend {
                self.mend_rests_until = turn.after(MEND_REST + turn.place.round_trip(self.server));
            }
            turn.send(self.server, ToHolder::Follow { held, mend });
        }
    }

    /// Asks the next usual witness, and one of the other elders too if they are `suspect`.
    fn compare(&mut self, turn: &mut Turn, lineage: &Lineage, suspect: bool) {
        let mut others: Vec<_> = self.elders.iter().copied().filter(|elder| *elder != self.server).collect();
        if others.iter().any(|elder| !self.shuns(turn, *elder)) {
            others.retain(|elder| !self.shuns(turn, *elder));
        }
        let (usual, rest) = others.split_at(WITNESSES.min(others.len()));
        for group in [usual, if suspect { rest } else { &[] }].into_iter().filter(|group| !group.is_empty()) {
            self.ask(turn, lineage, group[self.beats % group.len()]);
        }
        self.beats += 1;
    }

    /// Asks the primaries that we do not know as members, in turn, since the ring may have moved to them.
    fn ask_a_stranger(&mut self, turn: &mut Turn, lineage: &Lineage) {
        let (context, known) = (&turn.place.context, lineage.committee());
        let primaries = context.directory.primaries().map(|server| server.id);
        let strangers: Vec<_> =
            primaries.filter(|id| *id != context.me && known.member(*id).is_err()).collect();
        if let Some(turn_of) = self.beats.checked_rem(strangers.len()) {
            self.ask(turn, lineage, strangers[turn_of]);
        }
    }

    fn ask(&mut self, turn: &mut Turn, lineage: &Lineage, witness: ServerId) {
        turn.send(witness, ToHolder::Compare(lineage.committee().epoch));
        if !self.asked.contains(&witness) {
            self.asked.push(witness);
        }
    }

    pub fn on_compared(&mut self, turn: &mut Turn, from: ServerId, tip: Tip, head: Option<&Head>) {
        let Some(asked) = self.asked.iter().position(|asked| *asked == from) else { return };
        self.asked.swap_remove(asked);
        let shown = &tip.certificate.head;
        let rank = |server| self.elders.iter().position(|elder| *elder == server).unwrap_or(usize::MAX);
        // Its word is enough here: if it then feeds us nothing, it is shunned for twice as long.
        let keeps_up = head.is_none_or(|head| head.time.since(shown.time) < LAG / 2);
        if rank(from) < rank(self.server) && keeps_up && !self.shuns(turn, from) {
            self.adopt(from);
        } else if from != self.server && head.is_none_or(|head| head.height < shown.height) {
            let jitter = if turn.place.is_primary(from) { turn.jitter(LAG) } else { Duration::ZERO };
            self.ahead.entry(from).or_insert((tip, turn.after(self.lag + jitter)));
        }
    }

    fn judge(&mut self, turn: &mut Turn, lineage: &mut Lineage, held: Option<Height>) {
        if turn.passed(self.calm_at) {
            self.lag = LAG;
        }
        self.ahead.retain(|_, (tip, _)| held < Some(tip.certificate.head.height));
        let late = self.ahead.extract_if(.., |_, (_, due)| turn.passed(*due)).next();
        let Some((witness, (tip, _))) = late else { return };
        if tip.certificate.head.epoch < lineage.committee().epoch || skips_epochs(lineage, &tip) {
            return;
        }
        match verify_tip(&turn.place.context.verifier, lineage, tip) {
            Ok((newer, _)) => {
                *lineage = newer;
                turn.rare("left a parent that trailed");
                self.shun(turn, self.server, Offence::Slow);
                self.adopt(witness);
                (self.lag, self.calm_at) = ((2 * self.lag).min(LONGEST_LAG), turn.after(CALM));
            }
            Err(why) => {
                turn.blame(witness, why);
                self.shun(turn, witness, Offence::Lied);
            }
        }
    }
}
