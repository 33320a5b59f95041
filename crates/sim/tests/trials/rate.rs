//! Rule L10: an overload slows only those who send it, ends when it ends, and no liar can fake or hide one.

use std::ops::Range;
use std::time::Duration;

use keel_adversary::Attack;
use keel_client::Error;
use keel_client::core::Session;
use keel_machine::RareEvent;
use keel_proof::content::Content;
use keel_proof::{Blob, Condition, Epoch, Key, Metadata, Op, RingId};
use keel_sim::{Ask, Call, CallId, Capacity, Detail, Processors, START_TIME, Shape, Sim, key};
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

const RING: RingId = RingId(1);
const SECOND: Duration = Duration::from_secs(1);

/// About the saves a second that a ring carries on these processors.
const CARRIED: u64 = 500;

/// This user saves ten times a second throughout. The auditor and user 0 aside, all others are the crowd.
const LIGHT: usize = 1;

struct Ring {
    sim: Sim,
    /// What happens beside the load, a hundred times a second.
    beside: Box<dyn FnMut(&mut Sim)>,
}

impl Ring {
    fn new(faults: usize, users_a_site: usize) -> Self {
        let processors = Some(Processors { slowdown: 40 });
        let shape = Shape { processors, users_a_site, ..Shape::tidewater_tolerating(faults, "boston") };
        Self::of(shape, 1)
    }

    /// The load is spread over the projects of three rings, which the same four servers hold.
    fn three(users_a_site: usize, projects_a_ring: usize) -> Self {
        let processors = Some(Processors { slowdown: 40 });
        let shape =
            Shape { processors, users_a_site, projects: 3, ..Shape::tidewater_tolerating(1, "boston") };
        Self::of(shape, projects_a_ring)
    }

    fn of(shape: Shape, projects_a_ring: usize) -> Self {
        let mut sim = Sim::new(0, shape, Detail::Nothing);
        let rings = sim.projects.len();
        for nth in rings..rings * projects_a_ring {
            sim.found_project(RingId((1 + nth % rings) as u64), &format!("more{nth}"), nth);
        }
        (0..sim.auditor()).for_each(|user| sim.act_as_gateway(user));
        sim.run_for(3 * SECOND);
        Self { sim, beside: Box::new(|_| {}) }
    }

    /// The crowd offers this many saves a second. Returns the calls that began.
    fn run(&mut self, seconds: u64, per_s: u64) -> Range<usize> {
        let sim = &mut self.sim;
        let first = sim.history.calls.len();
        for tick in 0..100 * seconds {
            let mut users = Vec::from_iter(
                (tick * per_s / 100..(tick + 1) * per_s / 100).map(|_| 2 + sim.rng.below(sim.auditor() - 2)),
            );
            if tick % 10 == 0 {
                users.push(LIGHT);
            }
            for user in users {
                let name = format!("{}", sim.rng.below(1000));
                let project = sim.projects[sim.history.calls.len() % sim.projects.len()];
                sim.ask(user, Ask::Save(Key::new(project, &name), vec![1; 1024].into(), Condition::Always));
            }
            (self.beside)(sim);
            sim.run_for(SECOND / 100);
        }
        first..sim.history.calls.len()
    }

    fn ended(&mut self, calls: Range<usize>) -> &[Call] {
        calls.clone().for_each(|call| _ = self.sim.wait(CallId(call)));
        &self.sim.history.calls[calls]
    }

    /// Offers half of what is carried, then ten times, and then half again, and checks what is promised of that.
    #[track_caller]
    fn withstands_ten_times_its_load(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        self.run(5, CARRIED / 2);
        self.run(3, 10 * CARRIED);
        meanwhile(self);
        let overload = self.run(6, 10 * CARRIED);
        self.run(3, CARRIED / 2);
        let after = self.run(2, CARRIED / 2);
        let (saved, failed): (Vec<_>, Vec<_>) = self.ended(overload).iter().partition(|call| is_saved(call));
        let timely = saved.iter().filter(|call| wait(call) < 2 * SECOND).count() as u64 / 6;
        assert!(timely >= CARRIED * 9 / 10, "{timely} saves a second were answered in time");
        for call in failed {
            assert!(
                wait(call) < 2 * SECOND && matches!(call.ended, Some((_, Err(Error::NotSent)))),
                "{call:?}"
            );
        }
        let slowest = self.slowest(after, |_| true);
        assert!(slowest < SECOND * 2 / 3, "a save waited for {slowest:?} after the overload");
        assert_eq!(self.sim.check_servers(), Ok(()));
    }

    /// The longest wait of these users' calls, which must all succeed.
    #[track_caller]
    fn slowest(&mut self, calls: Range<usize>, is_counted: impl Fn(usize) -> bool) -> Duration {
        let calls = Vec::from_iter(self.ended(calls).iter().filter(|call| is_counted(call.user)));
        assert_eq!(calls.iter().filter(|call| !is_saved(call)).count(), 0, "saves failed");
        calls.into_iter().map(wait).max().unwrap()
    }

    fn deposed(&self) -> bool {
        self.sim.rare.contains_key(&RareEvent::DeposedLeader)
    }
}

fn is_saved(call: &Call) -> bool {
    call.outcome().is_some()
}

fn wait(call: &Call) -> Duration {
    call.ended.as_ref().unwrap().0.at - call.began.at
}

/// User 0 sends this many saves to every member, past her client, with the stamp that `stamp` makes of the true one.
fn send_past_the_client(sim: &mut Sim, saves: u64, stamp: fn(u32) -> u32) {
    for submit in past_the_client(sim, sim.file("a"), (saves, 1024), stamp) {
        sim.members(RING).into_iter().for_each(|member| sim.inject_from_user(0, member, submit.clone()));
    }
}

fn past_the_client(sim: &Sim, file: Key, (saves, size): (u64, usize), stamp: fn(u32) -> u32) -> Vec<Message> {
    let session = Session::new(key("user", 0), sim.directory.cluster, &key("link", 0).public());
    let reply_to = ReplyTo { tag: Tag(u32::MAX.into()), ring: RING, epoch: Epoch(0), mark: None };
    let bytes = Blob::from(vec![1; size]);
    let op = Op::Save {
        condition: Condition::Always,
        content: Content::of_chunk(&bytes),
        metadata: Metadata::new(),
    };
    let submit = |nonce| {
        let save = session.prepare(START_TIME + sim.now(), nonce, file.clone(), op.clone(), bytes.clone());
        let (update, sent_ms) = (save.unwrap().update(), stamp(sim.now().as_millis() as u32));
        Message::Consensus(ToConsensus::Submit {
            reply_to,
            update,
            intent: Intent::Order,
            patience_ms: u16::MAX,
            sent_ms,
        })
    };
    (0..saves).map(submit).collect()
}

#[test]
fn ten_times_the_load_is_answered_or_fails_unsent_within_two_seconds_and_ends_when_it_ends() {
    for users_a_site in [3, 100] {
        let mut ring = Ring::new(1, users_a_site);
        ring.withstands_ten_times_its_load(|_| {});
        assert!(!ring.deposed());
    }
}

/// Each client saves to each project about once in 30 s, so few of its saves have a word of their own.
#[test]
fn a_crowd_that_saves_to_many_projects_is_answered_in_time_at_four_times_the_load() {
    let mut ring = Ring::three(200, 5);
    ring.run(12, CARRIED / 2);
    ring.run(4, 4 * CARRIED);
    let overload = ring.run(5, 4 * CARRIED);
    let calls = ring.ended(overload);
    let timely = calls.iter().filter(|call| is_saved(call) && wait(call) < 2 * SECOND).count() as u64 / 5;
    assert!(timely >= CARRIED * 9 / 10, "{timely} saves a second were answered in time");
    assert!(calls.iter().all(|call| is_saved(call) || matches!(call.ended, Some((_, Err(Error::NotSent))))));
}

#[test]
fn the_rate_outlives_a_leader_that_is_killed_in_an_overload() {
    Ring::new(2, 20).withstands_ten_times_its_load(|ring| ring.sim.kill(ring.sim.leader(RING)));
}

/// Clients must first find a second witness, so the first second's backlog is twice as long, and gets 3 s more to clear.
#[test]
fn a_leader_that_hides_the_rate_does_not_let_an_overload_in() {
    let mut ring = Ring::new(1, 20);
    ring.sim.attack(&[ring.sim.leader(RING)], Attack::FalseRate { weight_per_s: 0 });
    ring.withstands_ten_times_its_load(|ring| _ = ring.run(3, 10 * CARRIED));
}

/// RA1. Whoever leads has long passes, as on a core that it shares.
#[test]
fn a_leader_does_not_resign_for_the_stalls_of_an_overload() {
    let mut ring = Ring::new(1, 3);
    ring.run(3, CARRIED / 2);
    ring.run(1, 4 * CARRIED);
    let mut ticks = 0;
    let mut stalled = ring.sim.leader(RING);
    ring.beside = Box::new(move |sim| {
        ticks += 1;
        if ticks % 17 == 0 {
            stalled = sim.leader(RING);
            sim.pause(stalled);
        } else if ticks % 17 == 4 {
            sim.resume(stalled);
        }
    });
    ring.run(8, 4 * CARRIED);
    assert!(!ring.sim.rare.contains_key(&RareEvent::Resigned) && !ring.deposed(), "{:?}", ring.sim.rare);
}

#[test]
fn a_light_user_fails_no_save_beside_heavy_ones_of_her_own_sponsor() {
    let mut ring = Ring::new(1, 2);
    ring.run(5, CARRIED / 2);
    let overload = ring.run(8, 4 * CARRIED);
    let slowest = ring.slowest(overload, |user| user == LIGHT);
    assert!(slowest < SECOND && !ring.deposed(), "{slowest:?}");
}

#[test]
fn a_leader_and_its_accomplice_who_name_a_rate_hold_nobody_back() {
    let mut ring = Ring::new(2, 2);
    let members = ring.sim.members(RING);
    let tallies = ring.sim.attack(&members[..2], Attack::FalseRate { weight_per_s: 1 });
    ring.run(2, CARRIED / 4);
    let calls = ring.run(5, CARRIED / 4);
    let slowest = ring.slowest(calls, |_| true);
    assert!(slowest < SECOND * 2 / 3, "{slowest:?}");
    assert!(tallies.iter().all(|tally| tally.acted() > 0));
}

/// Its lateness would have honest members name a rate.
#[test]
fn a_leader_that_is_slow_to_bring_a_rate_about_is_replaced() {
    let mut ring = Ring::new(1, 2);
    ring.run(3, CARRIED / 2);
    let liar = ring.sim.leader(RING);
    ring.sim.attack(&[liar], Attack::SlowLeader { delay: Some(SECOND / 2) });
    ring.run(5, CARRIED / 2);
    let calls = ring.run(3, CARRIED / 2);
    assert!(ring.sim.leader(RING) != liar && ring.slowest(calls, |_| true) < SECOND * 2 / 3);
}

#[test]
fn a_user_who_lies_in_her_stamps_holds_back_nobody_else() {
    let mut ring = Ring::new(1, 2);
    ring.beside = Box::new(|sim| send_past_the_client(sim, 1, |now| now / 2));
    let calls = ring.run(10, CARRIED / 4);
    let slowest = ring.slowest(calls, |_| true);
    assert!(slowest < SECOND * 2 / 3, "{slowest:?}");
}

#[test]
fn a_user_who_ignores_the_rate_holds_back_nobody_else() {
    let stamps: [fn(u32) -> u32; 2] = [|now| now, |now| now * 2];
    for stamp in stamps {
        let mut ring = Ring::new(1, 2);
        ring.run(3, CARRIED / 4);
        ring.beside = Box::new(move |sim| send_past_the_client(sim, 4 * CARRIED / 100, stamp));
        let calls = ring.run(12, CARRIED / 4);
        let slowest = ring.slowest(calls, |_| true);
        assert!(slowest < SECOND && !ring.deposed(), "{slowest:?}");
    }
}

/// The step from idle is a surge, which starts a rate. Every primary loses its cores for 100 ms in 300.
#[test]
fn a_noisy_ring_that_carries_its_load_refuses_nothing() {
    let processors = Some(Processors { slowdown: 8 });
    let shape =
        Shape { processors, users_a_site: 30, projects: 3, ..Shape::tidewater_tolerating(1, "boston") };
    let mut ring = Ring::of(shape, 3);
    let (primaries, mut ticks) = (ring.sim.shape.primaries(), 0);
    ring.beside = Box::new(move |sim| {
        ticks += 1;
        for &primary in &primaries {
            match (ticks + 7 * primary.0) % 30 {
                0 => sim.pause(primary),
                10 => sim.resume(primary),
                _ => {}
            }
        }
    });
    ring.run(3, CARRIED / 10);
    let calls = ring.run(8, 2 * CARRIED);
    ring.sim.shape.primaries().into_iter().for_each(|primary| ring.sim.resume(primary));
    ring.slowest(calls, |_| true);
}

/// The leader's link carries a small part of the flood, which would fill its pool.
#[test]
fn a_flood_waits_unread_and_so_is_not_refused_and_delays_nobody() {
    let processors = Some(Processors { slowdown: 2 });
    let links = Some(Capacity { primary_mbit_s: Some(200), ..Capacity::default() });
    let shape = Shape { processors, links, users_a_site: 5, ..Shape::tidewater_tolerating(1, "boston") };
    let mut ring = Ring::of(shape, 2);
    let flooded = Key::new(ring.sim.projects.remove(0), "a");
    ring.sim.call(0, Ask::Save(flooded.clone(), vec![1].into(), Condition::Always));
    ring.run(3, CARRIED / 10);
    ring.sim.lose(|_, _, message| {
        assert!(!matches!(message, Message::Reply(_, Reply::Declined(Declined::Busy))), "a save was refused");
        false
    });
    ring.beside = Box::new(move |sim| {
        let leader = sim.leader(RING);
        for submit in past_the_client(sim, flooded.clone(), (3, 60_000), |now| now) {
            sim.inject_from_user(0, leader, submit);
        }
    });
    ring.run(5, CARRIED / 10);
    let calls = ring.run(5, CARRIED / 10);
    let slowest = ring.slowest(calls, |_| true);
    assert!(slowest < SECOND * 2 / 3, "{slowest:?}");
}
