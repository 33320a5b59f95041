//! Rules L11, L12 and L14, and the saves that meet a change of leader. Boston is the home, on the lab's round trips.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_client::core::Session;
use keel_client::{Error, Recency};
use keel_machine::RareEvent;
use keel_proof::{Blob, Committee, Condition, Epoch, Key, Op, ServerId, SiteId};
use keel_sim::{
    Ask, Call, Capacity, Detail, NetworkFaults, Node, Processors, START_TIME, Shape, Sim, SiteLink, key,
};
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus, ToMember};
use keel_wire::{Message, Tag};

use super::RING;

const HOME: ServerId = ServerId(1);
const STEP: Duration = Duration::from_millis(25);

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// A server that is frozen for about `length` at a time, and runs for about `between`.
struct Freezes {
    server: ServerId,
    length: u64,
    between: u64,
    next: Duration,
    is_frozen: bool,
}

struct Run {
    sim: Sim,
    freezes: Vec<Freezes>,
    began: Duration,
    /// Each new leader since the fault began.
    leaders: Vec<ServerId>,
    /// The reads that the home's user makes beside each save.
    reads: Vec<Recency>,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self::on(seed, None)
    }

    fn on(seed: u64, links: Option<Capacity>) -> Self {
        Self::of(seed, Shape { links, ..Shape::tidewater("boston") })
    }

    /// The processors are so slow that the load keeps the leader's loop 90% busy.
    fn at_peak(seed: u64) -> Self {
        let processors = Some(Processors { slowdown: 200 });
        let mut run = Self::of(seed, Shape { processors, ..Shape::tidewater("boston") });
        run.load(ms(3000));
        run
    }

    fn of(seed: u64, shape: Shape) -> Self {
        let sim = Sim::new(seed, shape, Detail::Nothing);
        let mut run = Self::around(sim);
        run.sim.run_for(ms(2500));
        run.load(ms(1000 + seed * 25));
        run.began = run.sim.now();
        run
    }

    fn around(sim: Sim) -> Self {
        Self { began: sim.now(), sim, freezes: Vec::new(), leaders: Vec::new(), reads: Vec::new() }
    }

    fn freeze(&mut self, server: ServerId, length: u64, between: u64) {
        let next = self.sim.now() + self.sim.rng.up_to(ms(between.min(1000)));
        self.freezes.push(Freezes { server, length, between, next, is_frozen: false });
    }

    fn thaw(&mut self) {
        std::mem::take(&mut self.freezes).into_iter().for_each(|it| self.sim.resume(it.server));
    }

    /// Forty saves a second, two thirds of them from the home.
    fn load(&mut self, time: Duration) {
        let sim = &mut self.sim;
        let until = sim.now() + time;
        while sim.now() < until {
            for it in self.freezes.iter_mut() {
                if it.next <= sim.now() {
                    it.is_frozen = !it.is_frozen;
                    let usual = if it.is_frozen { it.length } else { it.between };
                    it.next = sim.now() + ms(usual / 2) + sim.rng.up_to(ms(usual));
                    if it.is_frozen { sim.pause(it.server) } else { sim.resume(it.server) }
                }
            }
            let user = if sim.rng.percent(66) { HOME.0 as usize } else { sim.rng.below(sim.shape.sites()) };
            let file = sim.file(&sim.history.calls.len().to_string());
            sim.ask(user, Ask::Save(file, vec![1; 4000].into(), Condition::Always));
            for &recency in &self.reads {
                let nth = sim.rng.below(sim.history.calls.len());
                let key = sim.file(&nth.to_string());
                sim.ask(HOME.0 as usize, Ask::Read { key, version: None, range: 0..4000, recency });
            }
            sim.run_for(STEP);
            if sim.leader(RING) != self.leaders.last().copied().unwrap_or(HOME) {
                self.leaders.push(sim.leader(RING));
            }
        }
    }

    /// The 99th percentile and the longest of the waits, in ms, beyond what the network costs without the home and any other that is down.
    fn needless(&mut self) -> (u128, u128) {
        self.thaw();
        let sim = &mut self.sim;
        assert!(sim.run_until(ms(5000), |sim| sim.history.calls.iter().all(|call| call.ended.is_some())));
        assert_eq!(sim.check(), Ok(()));
        let whole = &sim.directory.rings[&RING];
        let rest = Committee {
            members: Vec::from_iter(
                whole.members[1..].iter().filter(|it| sim.is_running(it.server)).cloned(),
            ),
            ..Committee::clone(whole)
        };
        let needless = |call: &Call| {
            assert!(call.outcome().is_some(), "{call:?} failed");
            let site = SiteId(call.user as u16);
            let cost = |it: &Committee| sim.directory.save_time(it, it.members[0].site, site, whole.quorum());
            let wait = call.ended.as_ref().unwrap().0.at - call.began.at;
            wait.saturating_sub(cost(whole).max(cost(&rest))).as_millis()
        };
        let calls = sim.history.calls.iter().filter(|call| call.began.at + ms(500) >= self.began);
        let mut waits = Vec::from_iter(calls.map(needless));
        waits.sort_unstable();
        let figures = (waits[waits.len() * 99 / 100], waits[waits.len() - 1]);
        println!(
            "{}: needless {figures:?}, leaders {:?}",
            std::thread::current().name().unwrap(),
            self.leaders
        );
        figures
    }
}

#[test]
fn a_killed_leader_is_replaced_as_its_connections_close() {
    for seed in 0..3 {
        let mut run = Run::new(seed);
        run.sim.kill(HOME);
        run.load(ms(1000));
        assert!(run.needless().1 <= 220 && run.leaders.len() == 1);
    }
}

#[test]
fn no_save_waits_long_for_a_leader_that_falls_silent() {
    for seed in 0..3 {
        let mut run = Run::new(seed);
        run.sim.cut_power(HOME);
        run.load(ms(15_000));
        let (p99, longest) = run.needless();
        assert!(p99 <= 150 && longest <= 350 && run.leaders.len() == 1);
    }
}

#[test]
fn a_leader_and_its_heir_that_are_killed_together_cost_one_change() {
    let mut run = Run::new(0);
    [HOME, ServerId(2)].into_iter().for_each(|server| run.sim.kill(server));
    run.load(ms(2000));
    run.needless();
    assert_eq!(run.leaders, [ServerId(3)]);
}

#[test]
fn a_home_that_freezes_in_bursts_does_not_lead_until_it_is_well() {
    for (seed, (length, between)) in
        [(80, 160), (150, 450), (300, 2700), (1000, 3000)].into_iter().enumerate()
    {
        let mut run = Run::new(seed as u64);
        run.freeze(HOME, length, between);
        run.load(ms(20_000));
        let (p99, longest) = run.needless();
        assert!(p99 <= 100 && longest <= 350 && run.leaders.len() == 1, "frozen for {length} ms at a time");
        assert!(run.sim.run_until(ms(20_000), |sim| sim.leader(RING) == HOME));
    }
}

/// The 99th percentile of the waits of the reads that began since then, in ms.
fn read_p99(sim: &Sim, since: Duration, kind: Recency) -> u128 {
    let is_read = |call: &&Call| matches!(call.ask, Ask::Read { recency, .. } if recency == kind);
    let reads = sim.history.calls.iter().filter(is_read).filter(|call| call.began.at >= since);
    let mut waits = Vec::from_iter(reads.map(|call| {
        let (ended, result) = call.ended.as_ref().unwrap();
        assert!(result.is_ok(), "{call:?} failed");
        (ended.at - call.began.at).as_millis()
    }));
    waits.sort_unstable();
    println!("{kind:?}: median {}, p99 {}", waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    waits[waits.len() * 99 / 100]
}

#[test]
fn reads_leave_a_member_that_freezes_in_bursts_and_return_when_it_is_well() {
    let kinds = [Recency::NEVER_BACKWARD, Recency::Fresh];
    let mut run = Run::of(0, Shape { secondaries: vec![SiteId(1); 2], ..Shape::tidewater("boston") });
    run.reads = kinds.to_vec();
    let p99s_of = |run: &mut Run, time| {
        let since = run.sim.now();
        run.load(time);
        run.reads.clear();
        run.load(ms(1000));
        run.reads = kinds.to_vec();
        kinds.map(|kind| read_p99(&run.sim, since, kind))
    };
    let healthy = p99s_of(&mut run, ms(3000));
    run.freeze(HOME, 150, 450);
    run.load(ms(3000));
    let sick = p99s_of(&mut run, ms(20_000));
    run.thaw();
    run.sim.run_for(ms(45_000));
    run.load(ms(1000));
    let well = p99s_of(&mut run, ms(3000));
    assert!(sick[0] <= 40 && sick[1] <= healthy[1] + 60, "{sick:?}, against {healthy:?}");
    assert!(well[0] <= healthy[0] + 5 && well[1] <= healthy[1] + 20, "{well:?}, against {healthy:?}");
    assert_eq!(run.sim.check(), Ok(()));
}

#[test]
fn when_all_are_noisy_nobody_moves() {
    for seed in 0..3 {
        let mut run = Run::new(seed);
        run.sim.shape.primaries().into_iter().for_each(|server| run.freeze(server, 100, 900));
        run.load(ms(20_000));
        run.needless();
        assert_eq!(run.leaders, []);
    }
}

#[test]
fn a_leader_that_is_starved_at_its_peak_resigns() {
    for (length, between) in [(40, 80), (80, 160), (150, 450)] {
        let mut run = Run::at_peak(0);
        run.freeze(HOME, length, between);
        run.load(ms(5000));
        assert_eq!(run.leaders.len(), 1, "frozen for {length} ms at a time");
    }
}

#[test]
fn when_all_are_starved_at_their_peak_nobody_moves() {
    for (seed, (length, between)) in [(40, 80), (80, 160), (100, 900)].into_iter().enumerate() {
        let mut run = Run::at_peak(seed as u64);
        run.sim.shape.primaries().into_iter().for_each(|server| run.freeze(server, length, between));
        run.load(ms(15_000));
        assert_eq!(run.leaders, [], "frozen for {length} ms at a time");
    }
}

#[test]
fn a_site_that_loses_packets_keeps_the_lead() {
    for (seed, loss_percent) in [(0, 1.0), (1, 5.0)] {
        let mut run = Run::on(seed, Some(Capacity::campus()));
        run.sim.degrade(SiteId(1), Some(SiteLink { loss_percent, ..SiteLink::default() }));
        run.load(ms(20_000));
        run.needless();
        assert_eq!(run.leaders, []);
    }
}

/// Each member doubts the leader, but never 2f+1 of them at once.
#[test]
fn links_that_stall_in_turn_change_no_leader() {
    let (mut run, doubts) = (Run::new(0), Rc::new(Cell::new(0)));
    let stalled = Rc::new(Cell::new(HOME));
    let (counted, to_whom) = (Rc::clone(&doubts), Rc::clone(&stalled));
    run.sim.lose(move |from, to, message| {
        let is_doubt =
            matches!(message, Message::Consensus(ToConsensus::Member { message: ToMember::Doubt(_), .. }));
        counted.set(counted.get() + usize::from(is_doubt));
        from == Node::Server(HOME) && to == Node::Server(to_whom.get())
    });
    for turn in 0..28 {
        stalled.set(ServerId(turn % 7));
        run.load(ms(175));
    }
    assert!(doubts.get() >= 24 * 6 && run.leaders.is_empty(), "{doubts:?} {:?}", run.leaders);
}

/// Around 150 ms, some members have enough doubts just as the leader is heard again.
#[test]
fn a_pause_of_any_length_leaves_no_member_alone_in_a_view() {
    for length in (100..=225).step_by(25) {
        let mut run = Run::new(0);
        run.sim.pause(HOME);
        run.load(ms(length));
        run.sim.resume(HOME);
        run.load(ms(500));
        let since = run.sim.now();
        run.load(ms(1100));
        assert!(run.sim.members(RING).iter().all(|it| run.sim.has_voted_since(*it, since)), "{length} ms");
        assert!(length > 120 || run.leaders.is_empty(), "a hiccup of {length} ms cost the leader its place");
    }
}

#[test]
fn liars_that_claim_sickness_and_doubt_the_leader_change_nothing() {
    let mut run = Run::new(0);
    run.sim.attack(&[ServerId(2), ServerId(3)], Attack::FeignSickness);
    run.load(ms(5000));
    assert!(run.needless().1 <= 20 && run.leaders.is_empty());
    // Nor do they hide a leader that is really sick, or get its place.
    run.freeze(HOME, 80, 160);
    run.load(ms(8000));
    assert!(run.leaders.len() == 1 && !run.sim.is_liar(run.leaders[0]), "{:?}", run.leaders);
}

#[test]
fn a_member_that_sends_its_readers_away_for_nothing_costs_them_one_round_trip() {
    let mut run = Run::of(0, Shape { secondaries: vec![SiteId(1); 2], ..Shape::tidewater("boston") });
    run.sim.attack(&[HOME], Attack::FeignSickness);
    run.reads = vec![Recency::NEVER_BACKWARD, Recency::Fresh];
    run.load(ms(3000));
    let since = run.sim.now();
    run.load(ms(5000));
    run.sim.run_for(ms(1000));
    assert!(read_p99(&run.sim, since, Recency::NEVER_BACKWARD) <= 40);
    assert!(read_p99(&run.sim, since, Recency::Fresh) <= 200);
    assert_eq!(run.sim.check(), Ok(()));
}

/// Miami is the accomplice, so all of Boston's saves go by Seattle, whose share is then full.
#[test]
fn two_slow_leaders_cost_the_nearest_honest_site_no_more_than_the_home() {
    const SEATTLE: usize = 3;
    let mut sim = Sim::new(0, Shape { users_a_site: 5, ..Shape::tidewater("boston") }, Detail::Nothing);
    sim.set_network_faults(NetworkFaults { jitter: ms(2), ..NetworkFaults::default() });
    sim.run_for(ms(2500));
    for nth in 0..1600 {
        if nth == 200 {
            sim.attack(&[HOME, ServerId(2)], Attack::SlowLeader { delay: None });
        }
        let site = if nth % 16 == 0 { SEATTLE } else { HOME.0 as usize };
        let user = site + sim.shape.sites() * sim.rng.below(5);
        sim.ask(user, Ask::Save(sim.file(&nth.to_string()), vec![1; 5000].into(), Condition::Always));
        sim.run_for(ms(6));
    }
    sim.run_for(ms(3000));
    let ring = &sim.directory.rings[&RING];
    let excess = |call: &Call| {
        let cost = sim.directory.save_time(ring, SiteId(1), sim.site_of_user(call.user), ring.quorum());
        (call.ended.as_ref().unwrap().0.at - call.began.at).saturating_sub(cost)
    };
    let longest = [HOME.0 as usize, SEATTLE].map(|site| {
        let calls = sim.history.calls.iter().filter(|call| call.user % sim.shape.sites() == site);
        calls.map(excess).max().unwrap()
    });
    assert!(longest[1] <= longest[0] && longest[0] <= ms(175), "{longest:?}");
}

/// Each is the nearest witness for the other's ring, and these saves are too large to begin with two.
#[test]
fn a_client_that_one_slow_leader_has_made_wary_is_not_caught_by_its_accomplice() {
    let mut sim = Sim::new(0, Shape { projects: 2, ..Shape::tidewater("boston") }, Detail::Nothing);
    sim.run_for(ms(2500));
    sim.attack(&[HOME, ServerId(2)], Attack::SlowLeader { delay: None });
    let mut save_twice_in = |project: usize| {
        let began = sim.now();
        for name in ["a", "b"] {
            let file = Key::new(sim.projects[project], name);
            sim.ask(HOME.0 as usize, Ask::Save(file, vec![1; 20_000].into(), Condition::Always));
            sim.run_for(ms(1));
        }
        assert!(sim.run_until(ms(5000), |sim| sim.history.calls.iter().all(|it| it.ended.is_some())));
        sim.now() - began
    };
    let waits = [0, 1].map(&mut save_twice_in);
    assert!(waits[0] > ms(400) && waits[1] < ms(400), "{waits:?}");
}

/// She tells each witness that she has sent her save to the leader, or to a past one, and sends the leader nothing.
#[test]
fn a_user_who_lies_to_her_witnesses_changes_no_leader_and_delays_nobody() {
    let mut run = Run::new(0);
    let session = Session::new(key("user", 0), run.sim.directory.cluster, &key("link", 0).public());
    let reply_to = ReplyTo { tag: Tag(u32::MAX.into()), ring: RING, epoch: Epoch(0), mark: None };
    for nonce in 0..600 {
        let op = Op::Delete { condition: Condition::Always };
        let time = START_TIME + run.sim.now();
        let update = session.prepare(time, nonce, run.sim.file("a"), op, Blob::default()).unwrap().update();
        let leader = if nonce % 2 == 0 { HOME } else { ServerId(2) };
        let intent = Intent::Witness { site: SiteId(nonce as u16 % 7), leader };
        let submit = ToConsensus::Submit { reply_to, update, intent, patience_ms: u16::MAX, sent_ms: 0 };
        for member in run.sim.members(RING).into_iter().filter(|member| *member != HOME) {
            run.sim.inject_from_user(0, member, Message::Consensus(submit.clone()));
        }
        if nonce % 3 == 0 {
            run.load(STEP);
        }
    }
    assert!(run.needless().1 <= 20 && run.leaders.is_empty());
}

/// The leader takes the saves of half of the gateways, which is hard work, and of the others only those that are guaranteed.
// Known issue RA2.
#[test]
#[should_panic(expected = "saves were refused")]
fn a_leader_that_works_hard_and_ignores_some_saves_gets_none_refused() {
    let mut sim = Sim::new(0, Shape { users_a_site: 4, ..Shape::tidewater("boston") }, Detail::Nothing);
    (0..sim.auditor()).for_each(|user| sim.act_as_gateway(user));
    sim.run_for(ms(2500));
    sim.lose(|from, to, message| {
        let is_ignored = match message {
            Message::Consensus(ToConsensus::Submit { .. }) => matches!(from, Node::User(user) if user > 14),
            Message::Consensus(ToConsensus::Member { message: ToMember::Have(_), .. }) => true,
            _ => false,
        };
        is_ignored && to == Node::Server(HOME)
    });
    for nth in 0..2000 {
        let user = HOME.0 as usize + sim.shape.sites() * (nth % 4);
        sim.ask(user, Ask::Save(sim.file(&nth.to_string()), vec![1; 4000].into(), Condition::Always));
        sim.run_for(ms(4));
    }
    let calls = sim.history.calls.iter();
    let refused = calls.filter(|call| matches!(call.ended, Some((_, Err(Error::NotSent))))).count();
    assert!(refused == 0, "{refused} saves were refused, and {} leads", sim.leader(RING));
}

#[test]
fn liars_that_claim_health_do_not_make_a_noisy_leader_resign() {
    let mut run = Run::new(0);
    run.sim.attack(&[ServerId(2), ServerId(3)], Attack::FeignHealth);
    run.sim.shape.primaries().into_iter().for_each(|server| run.freeze(server, 100, 900));
    run.load(ms(20_000));
    assert!(run.leaders.is_empty() && !run.sim.rare.contains_key(&RareEvent::Resigned));
}

#[test]
fn a_sick_leader_that_claims_health_gets_the_lead_ever_more_rarely() {
    let mut run = Run::new(0);
    run.sim.attack(&[HOME], Attack::FeignHealth);
    run.freeze(HOME, 1000, 3000);
    run.load(ms(45_000));
    run.needless();
    assert!(run.leaders.iter().filter(|leader| **leader == HOME).count() <= 3, "{:?}", run.leaders);
}

/// The client has no certificate yet, and so takes the home for the leader.
#[test]
fn a_client_that_knows_only_a_past_leader_does_not_wait_for_it() {
    let mut sim = Sim::new(0, Shape::tidewater("boston"), Detail::Nothing);
    sim.run_for(ms(3000));
    sim.cut_power(HOME);
    sim.run_for(ms(3000));
    for user in 0..sim.shape.sites() {
        for nth in 0..6 {
            sim.ask(
                user,
                Ask::Save(sim.file(&format!("{user}-{nth}")), vec![1; 4000].into(), Condition::Always),
            );
        }
    }
    assert!(Run::around(sim).needless().1 <= 60);
}

#[test]
fn an_idle_cluster_sends_ten_heartbeats_a_second_and_no_doubts() {
    let (mut run, sent) = (Run::new(0), Rc::new(Cell::new(0)));
    run.sim.run_for(ms(3000));
    let counted = Rc::clone(&sent);
    run.sim.lose(move |_, _, message| {
        let is_new = matches!(
            message,
            Message::Consensus(
                ToConsensus::Heartbeat(..) | ToConsensus::Member { message: ToMember::Doubt(_), .. }
            )
        );
        counted.set(counted.get() + usize::from(is_new));
        false
    });
    run.sim.run_for(ms(10_000));
    assert_eq!(sent.get(), 7 * 6 * 100);
}
