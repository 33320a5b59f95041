//! The catalog's planner, driven for hours by a model of a cluster in which f members of the catalog lie.
//!
//! The model checks every decision against the policy's limits as it is made.

use std::collections::{BTreeMap, BTreeSet};

use keel_execution::balance::{Balancer, Situation};
use keel_proof::balance::*;
use keel_proof::catalog::{Announcement, Record};
use keel_proof::*;

use crate::ring::public;

const SITES: u32 = 8;
const LIMITS: Limits = Limits {
    split_by_name: false,
    period_s: 10,
    ring_updates_per_s: 2000,
    ring_bytes: 1 << 40,
    most_rings: 100,
    at_once: 6,
    rest_s: 300,
    replace_after_s: Some(600),
};

struct Model {
    directory: Directory,
    policy: Policy,
    balancer: Balancer,
    now: Time,
    committees: BTreeMap<RingId, Committee>,
    rates: BTreeMap<RingId, u32>,
    sizes: BTreeMap<RingId, u64>,
    /// The members of the catalog that lie in their reports.
    liars: BTreeSet<ServerId>,
    dead: BTreeSet<ServerId>,
    /// One honest member of the catalog cannot reach these.
    cut_off_from_one: BTreeSet<ServerId>,
    /// These members of the catalog are alive, but their reports do not arrive.
    censored: BTreeSet<ServerId>,
    full: BTreeSet<ServerId>,
    /// What the others have free.
    free_bytes: u64,
    long_histories: BTreeSet<ServerId>,
    /// These never take a seat that they are given.
    unwilling: BTreeSet<ServerId>,
    /// Whether all of a ring's updates go to one file, so that a split shares out none.
    has_hot_file: bool,
    /// In each period, each ring's rate is off by up to this many percent.
    jitter_percent: u32,
    open: BTreeMap<RingId, Decision>,
    decided: Vec<Decision>,
    last_moved: BTreeMap<(RingId, SiteId), Time>,
    draws: u64,
}

impl Model {
    /// The sites are on a line. Server n is at site n % 8, and in group n / 8.
    fn new(groups: u32, seed: u64) -> Self {
        let site = |id: u16| Site {
            id: SiteId(id),
            name: id.to_string(),
            round_trips_ms: (id + 1..SITES as u16).map(|other| (SiteId(other), 10 * (other - id))).collect(),
        };
        let server = |id: u32| Server {
            id: ServerId(id),
            name: id.to_string(),
            site: SiteId((id % SITES) as u16),
            role: Role::Primary,
            address: String::new(),
            identity: public(1000 + id),
        };
        let voting = |id| (ServerId(id), VotingKeys { rings: public(2000 + id), catalog: public(3000 + id) });
        let layout = Layout {
            name: "model".into(),
            time: Time(0),
            administrators: Administrators { keys: [public(0)].into(), threshold: 1 },
            sites: (0..SITES as u16).map(site).collect(),
            servers: (0..SITES * groups).map(server).collect(),
            voting: (0..SITES * groups).map(voting).collect(),
        };
        let directory = Directory::new(layout.found().unwrap()).unwrap();
        let committees = BTreeMap::from_iter(directory.rings.iter().map(|(id, it)| (*id, (**it).clone())));
        let catalog = committees[&RingId::CATALOG].clone();
        Self {
            liars: catalog.servers().skip(seed as usize % 5).take(catalog.faults()).collect(),
            policy: Policy { catalog, paused: false, limits: LIMITS, except: BTreeSet::new() },
            balancer: Balancer::default(),
            now: Time(1 << 50),
            rates: BTreeMap::new(),
            sizes: BTreeMap::new(),
            dead: BTreeSet::new(),
            cut_off_from_one: BTreeSet::new(),
            censored: BTreeSet::new(),
            full: BTreeSet::new(),
            free_bytes: 1 << 50,
            long_histories: BTreeSet::new(),
            unwilling: BTreeSet::new(),
            has_hot_file: false,
            jitter_percent: 0,
            open: BTreeMap::new(),
            decided: Vec::new(),
            last_moved: BTreeMap::new(),
            draws: seed << 32,
            directory,
            committees,
        }
    }

    fn draw(&mut self, below: u32) -> u32 {
        self.draws += 1;
        u32::from_le_bytes(Hash::of("draw", &self.draws).0[..4].try_into().unwrap()) % below
    }

    /// The first group's ring with f = 2 whose home is this site.
    fn ring_at(&self, home: u16) -> RingId {
        self.directory.rings_for(SiteId(home), 2)[0]
    }

    fn run(&mut self, minutes: u32) {
        self.run_periods(minutes * 60 / LIMITS.period_s);
    }

    fn run_periods(&mut self, periods: u32) {
        for _ in 0..periods {
            self.now = self.now + LIMITS.period();
            self.carry_out();
            let catalog = self.committees[&RingId::CATALOG].clone();
            let reporters = Vec::from_iter(
                catalog.servers().filter(|it| !self.dead.contains(it) && !self.censored.contains(it)),
            );
            let first_honest = reporters.iter().find(|it| !self.liars.contains(it)).copied();
            let reports =
                reporters.iter().map(|it| (self.now, self.report_of(*it, Some(*it) == first_honest)));
            let reports = Vec::from_iter(reports);
            let situation = Situation {
                directory: &self.directory,
                catalog: &catalog,
                policy: &self.policy,
                now: self.now,
            };
            for decision in self.balancer.step(situation, &reports) {
                self.open.remove(&decision.change.ring());
                if decision.status == Status::Open {
                    self.open.insert(decision.change.ring(), decision.clone());
                    self.check(&decision);
                    self.decided.push(decision);
                }
            }
        }
    }

    /// Honest measurements differ by up to a twentieth. In each period the liars tell one of three stories.
    fn report_of(&mut self, member: ServerId, has_broken_link: bool) -> Observation {
        let (noise, story) = (975 + self.draw(50), self.now.0 / 10_000_000 % 3);
        let is_liar = self.liars.contains(&member);
        let measure = |(id, committee): (&RingId, &Committee)| {
            let bytes = self.sizes.get(id).copied().unwrap_or(0);
            let load = match story {
                _ if !is_liar => Load { updates_per_s: self.rate_now(*id) * noise / 1000, bytes },
                0 => Load::default(),
                1 => Load { updates_per_s: u32::MAX, bytes: u64::MAX },
                _ => Load { updates_per_s: 1500 * u32::from(committee.member(member).is_ok()), bytes: 0 },
            };
            (*id, Measurement { epoch: committee.epoch, load })
        };
        let is_silent = |server: &ServerId| match is_liar {
            true => !self.liars.contains(server) && !self.dead.contains(server),
            false => self.dead.contains(server) || has_broken_link && self.cut_off_from_one.contains(server),
        };
        let (silent, heard): (BTreeSet<_>, _) = self.directory.servers.keys().copied().partition(is_silent);
        let free =
            |server| (server, if self.full.contains(&server) && !is_liar { 0 } else { self.free_bytes });
        let rings = self.committees.iter().map(measure).collect();
        let is_long = |server: &ServerId| self.long_histories.contains(server) != is_liar;
        let long_histories = self.directory.servers.keys().copied().filter(is_long).collect();
        Observation { rings, free_bytes: heard.into_iter().map(free).collect(), silent, long_histories }
    }

    fn rate_now(&self, ring: RingId) -> u32 {
        let draw = u32::from(Hash::of("jitter", &(ring, self.now)).0[0]);
        let percent = 100 - self.jitter_percent + draw * 2 * self.jitter_percent / 255;
        self.rates.get(&ring).unwrap_or(&0) * percent / 100
    }

    fn check(&self, decision: &Decision) {
        let is_repair = |it: &Decision| it.reason == Reason::DeadServer;
        let alike = self
            .open
            .values()
            .filter(|it| (it.reason, is_repair(it)) == (decision.reason, is_repair(decision)));
        assert!(alike.count() <= LIMITS.at_once as usize && !self.policy.paused, "{decision:?}");
        let Change::Seat(member_change) = &decision.change else { return };
        let committee = &self.committees[&member_change.ring];
        let sites = BTreeSet::from_iter(member_change.to.iter().map(|next_member| next_member.site));
        assert_eq!((member_change.to.len(), sites.len()), (committee.members.len(), committee.members.len()));
        assert!((1..=committee.faults()).contains(&member_change.leavers().count()), "{decision:?}");
        for leaver in committee.members.iter().filter(|it| member_change.leavers().any(|id| id == it.server))
        {
            assert_eq!(self.dead.contains(&leaver.server), is_repair(decision), "{decision:?}");
            let has_rested = self
                .last_moved
                .get(&(member_change.ring, leaver.site))
                .is_none_or(|at| *at + LIMITS.rest() <= self.now);
            assert!(is_repair(decision) || sites.contains(&leaver.site) && has_rested, "{decision:?}");
        }
        for unfit in [&self.policy.except, &self.full, &self.dead] {
            assert!(member_change.joiners().all(|joiner| !unfit.contains(&joiner.server)), "{decision:?}");
        }
    }

    fn carry_out(&mut self) {
        for (ring, decision) in self.open.clone() {
            let current = self.committees[&ring].clone();
            match decision.change {
                _ if self.draw(2) == 0 => {}
                Change::Split(split) if split.applies_to(&current, self.now) => self.split(&current),
                Change::Seat(member_change)
                    if member_change.applies_to(&current, self.now)
                        && member_change.joiners().all(|it| !self.unwilling.contains(&it.server)) =>
                {
                    self.last_moved
                        .extend(member_change.joiners().map(|joiner| ((ring, joiner.site), self.now)));
                    let members = member_change.to.iter().map(|it| it.voting_with(it.identity)).collect();
                    self.announce(Committee { members, ..current.successor(View(0)) });
                }
                _ => {}
            }
        }
    }

    fn split(&mut self, current: &Committee) {
        let at = Key::new(ProjectId(current.range.start.project.0.midpoint(current.range.end.project.0)), "");
        let ([lower, upper], rate) = (current.halves(&at, View(0)).unwrap(), self.rates[&current.ring]);
        let given = if self.has_hot_file { 0 } else { rate / 2 };
        self.rates.extend([(lower.ring, rate - given), (upper.ring, given)]);
        [lower, upper].into_iter().for_each(|half| self.announce(half));
    }

    fn announce(&mut self, committee: Committee) {
        self.committees.insert(committee.ring, committee.clone());
        if committee.ring != RingId::CATALOG {
            self.directory
                .amend(Record::Announcement(Box::new(Announcement { committee, cuts: Vec::new() })));
        }
    }

    fn updates_at(&self, server: ServerId) -> u32 {
        let rings = self.committees.values().filter(|committee| committee.member(server).is_ok());
        rings.filter_map(|committee| self.rates.get(&committee.ring)).sum()
    }

    /// In updates a second. They count twice for a ring's leader, and an idle seat counts as 20.
    fn work_of_seats(&self, server: ServerId) -> Vec<u32> {
        let work = |it: &Committee| {
            20 + self.rates.get(&it.ring).unwrap_or(&0) * if it.members[0].server == server { 2 } else { 1 }
        };
        self.committees.values().filter(|committee| committee.member(server).is_ok()).map(work).collect()
    }

    /// A ring and a group, if moving it there would close a wide gap, as rule B5 defines that. The margins of a tenth allow
    /// for the noise in the reports.
    fn missed_move(&self) -> Option<(RingId, u32)> {
        let groups = 0..self.directory.servers.len() as u32 / SITES;
        let moves = self.rates.keys().flat_map(|ring| groups.clone().map(move |group| (*ring, group)));
        moves.into_iter().find(|(ring, group)| {
            let committee = &self.committees[ring];
            let work = |server| self.work_of_seats(server).iter().sum::<u32>();
            let high: u32 = committee.servers().map(work).sum();
            let low: u32 = committee.servers().map(|it| work(ServerId(it.0 % SITES + group * SITES))).sum();
            let seats = committee.members.len() as u32;
            let gap = high.checked_sub(low).filter(|gap| *gap * 10 >= (high / 8).max(500 * seats) * 11);
            let moved = 20 * seats + self.rates[ring] * (seats + 1);
            gap.is_some_and(|gap| (gap / 8 * 11 / 10..=gap / 4 * 3 * 9 / 10).contains(&moved))
        })
    }

    fn seats_of(&self, server: ServerId) -> usize {
        self.committees.values().filter(|committee| committee.member(server).is_ok()).count()
    }

    fn offers_to(&self, server: ServerId) -> usize {
        let offers = |it: &&Decision| matches!(&it.change, Change::Seat(it) if it.joiners().any(|it| it.server == server));
        self.decided.iter().filter(offers).count()
    }

    /// A server of the first group that sits in the catalog and does not lie.
    fn honest_member(&self) -> ServerId {
        self.policy.catalog.servers().filter(|it| !self.liars.contains(it)).last().unwrap()
    }
}

#[test]
fn uneven_load_is_evened_out_and_then_nothing_moves() {
    for seed in 0..6 {
        let mut model = Model::new(4, seed);
        for home in 0..SITES as u16 {
            for (group, ring) in model.directory.rings_for(SiteId(home), 2).into_iter().enumerate() {
                let rate = model.draw(if group == 0 { 3000 } else { 600 });
                model.rates.insert(ring, rate);
            }
        }
        assert_ne!(model.missed_move(), None, "seed {seed} is even from the start");
        model.run(30);
        assert_eq!(model.missed_move(), None, "seed {seed}");
        // Site 3 has a seat in every ring with f = 2. A ring's updates count twice for its leader.
        let work = [3, 11, 19, 27].map(ServerId).map(|server| {
            let led = model.committees.values().filter(|committee| committee.members[0].server == server);
            model.updates_at(server)
                + led.filter_map(|committee| model.rates.get(&committee.ring)).sum::<u32>()
        });
        let (busiest, even) = (work.into_iter().max().unwrap(), work.iter().sum::<u32>() / 4);
        // Seats are never swapped, so a gap can stay that is smaller than any seat of the busiest server.
        assert!(busiest <= even + even / 5, "seed {seed}: {busiest} against {even}");
        let decided = model.decided.len();
        model.run(30);
        assert_eq!(model.decided[decided..], [], "seed {seed}");
    }
}

#[test]
fn many_small_rings_are_shared_with_an_idle_server() {
    let mut model = Model::new(2, 0);
    let first_group = model.committees.values().filter(|it| {
        it.ring != RingId::CATALOG && it.members[0].server.0 < SITES && it.members[0].site != SiteId(3)
    });
    model.rates = first_group.map(|committee| (committee.ring, 200)).collect();
    model.run(20);
    let [old, new] = [3, 11].map(|server| model.updates_at(ServerId(server)));
    assert!(old <= new + 600, "{old} against {new}");
}

#[test]
fn load_that_jitters_about_a_steady_mean_moves_few_seats() {
    let mut model = Model::new(2, 0);
    model.rates = model.directory.rings.keys().skip(1).map(|ring| (*ring, 1000)).collect();
    model.jitter_percent = 50;
    model.run(10);
    let decided = model.decided.len();
    model.run(120);
    assert!(model.decided.len() - decided <= 10, "{} after {decided}", model.decided.len() - decided);
}

/// An overloaded ring's saves come in surges. Each decision pauses a ring, or copies one over links that are full.
#[test]
fn an_overload_that_comes_in_surges_takes_at_most_twice_the_decisions_of_a_steady_one() {
    let [steady, surging] = [0, 90].map(|jitter_percent| {
        let mut model = Model { jitter_percent, ..Model::new(4, 0) };
        model.run(5);
        model.rates.insert(model.ring_at(3), 14_000);
        model.run(30);
        model.decided.len()
    });
    assert!(surging <= 2 * steady, "the surges have multiplied the decisions: {surging} against {steady}");
}

#[test]
fn an_overload_that_comes_in_surges_is_still_spread() {
    for seed in 0..6 {
        let mut model = Model { jitter_percent: 90, ..Model::new(4, seed) };
        model.run(5 + seed as u32);
        model.rates.insert(model.ring_at(3), 14_000);
        model.run(30);
        let most = model.directory.servers.keys().map(|server| model.updates_at(*server)).max().unwrap();
        println!("seed {seed}: {most} updates a second, after {} decisions", model.decided.len());
        assert!(most <= 3500 * 3 / 2 && model.decided.len() <= 52);
    }
}

#[test]
fn short_surges_split_no_ring_and_move_no_seat() {
    for (usual, periods) in [(0, 1), (0, 3), (500, 1), (500, 3)] {
        let mut model = Model::new(2, 0);
        model.rates = model.directory.rings.keys().skip(1).map(|ring| (*ring, usual)).collect();
        for _ in 0..4 {
            model.rates.insert(model.ring_at(3), usual);
            model.run(8);
            model.rates.insert(model.ring_at(3), 30_000);
            model.run_periods(periods);
        }
        assert_eq!(model.decided, [], "{periods} periods above {usual}");
    }
}

#[test]
fn one_hot_ring_spreads_over_every_group_in_minutes() {
    let mut model = Model::new(4, 0);
    model.rates.insert(model.ring_at(3), 14_000);
    model.run(8);
    assert_eq!(model.directory.servers.keys().map(|server| model.updates_at(*server)).max(), Some(3500));
    let hot = model.ring_at(3);
    assert!(model.decided.iter().all(|it| it.change.ring().founded() == hot), "an idle ring has moved");
}

#[test]
fn liars_in_the_catalog_start_no_move_even_with_an_honest_member_that_has_a_broken_link() {
    for seed in 0..5 {
        let mut model = Model::new(2, seed);
        model.rates = model.directory.rings.keys().map(|ring| (*ring, 500)).collect();
        model.rates.remove(&RingId::CATALOG);
        model.cut_off_from_one.insert(model.honest_member());
        model.run(30);
        // Now the liars and that member make up three of the five reports.
        let honest = model.policy.catalog.servers().filter(|it| !model.liars.contains(it));
        model.censored = honest.skip(1).take(2).collect();
        model.run(30);
        assert_eq!(model.decided, []);
    }
}

#[test]
fn a_dead_server_is_replaced_at_its_site_and_not_before_the_delay() {
    let mut model = Model::new(2, 0);
    // Five honest members of the catalog must be left to outvote the liars.
    let victim = ServerId(8 + 3);
    for _ in 0..2 {
        model.dead = [victim].into();
        model.run(9);
        model.dead.clear();
        model.run(1);
    }
    assert_eq!(model.decided, []);
    let seats = model.seats_of(victim) + model.seats_of(ServerId(3));
    model.dead = [victim].into();
    model.run(20);
    assert_eq!((model.seats_of(victim), model.seats_of(ServerId(3))), (0, seats));
}

#[test]
fn the_seats_of_a_destroyed_site_go_to_other_sites_but_not_to_excepted_or_full_servers() {
    let mut model = Model::new(3, 0);
    model.dead = [3, 11, 19].map(ServerId).into();
    model.liars = [model.liars.iter().copied().find(|it| !model.dead.contains(it)).unwrap()].into();
    (model.policy.except, model.full) = ([0, 7].map(ServerId).into(), [8, 15].map(ServerId).into());
    model.run(40);
    assert!(model.dead.iter().all(|server| model.seats_of(*server) == 0));
}

#[test]
fn a_server_that_refuses_its_seats_is_offered_ever_fewer_and_holds_up_no_other() {
    let mut model = Model::new(3, 0);
    let liar = ServerId(8 + 3);
    model.rates = (0..8).map(|home| (model.ring_at(home), 1500)).collect();
    model.unwilling.insert(liar);
    model.run(240);
    assert!(model.offers_to(liar) <= 14, "{}", model.offers_to(liar));
    assert!(model.updates_at(ServerId(3)) <= 7500 && model.updates_at(ServerId(4)) <= 6000);
}

#[test]
fn a_joiner_holds_up_the_repair_of_a_terabyte_for_under_a_day_and_later_joiners_get_longer() {
    let mut model = Model::new(3, 0);
    let ring = model.ring_at(3);
    model.liars.clear();
    model.sizes.insert(ring, 1_000_000_000_000);
    model.dead.insert(model.committees[&ring].members[0].server);
    model.unwilling = model.directory.servers.keys().copied().collect();
    // Only this ring is left, so that no other repair takes its joiners.
    model.committees.retain(|id, _| [RingId::CATALOG, ring].contains(id));
    let hours = [(); 6].map(|()| {
        while model.open.get(&ring).is_none_or(|it| it.reason != Reason::DeadServer) {
            model.run(1);
        }
        let Some(Decision { change: Change::Seat(member_change), time, .. }) = model.open.get(&ring).cloned()
        else {
            panic!("not a move")
        };
        model.now = member_change.expires;
        model.run(1);
        member_change.expires.since(time).as_secs() / 3600
    });
    assert_eq!(hours, [17, 34, 69, 138, 277, 277]);
}

// Known issue K37.
#[test]
#[should_panic(expected = "no other joiner was tried")]
fn a_lying_joiner_holds_up_a_repair_for_less_than_an_hour() {
    let mut model = Model::new(3, 0);
    let ring = model.ring_at(3);
    model.liars.clear();
    model.sizes.insert(ring, 1_000_000_000_000);
    model.dead.insert(model.committees[&ring].members[0].server);
    model.unwilling = model.directory.servers.keys().copied().collect();
    model.committees.retain(|id, _| [RingId::CATALOG, ring].contains(id));
    model.run(75);
    let repairs =
        model.decided.iter().filter(|it| it.reason == Reason::DeadServer && it.change.ring() == ring);
    assert!(repairs.count() != 1, "no other joiner was tried");
}

#[test]
fn a_dead_member_that_nobody_can_replace_does_not_hold_up_the_replacement_of_another() {
    let mut model = Model::new(2, 0);
    let ring = model.directory.rings_for(SiteId(3), 2)[1];
    let [first, second] = [0, 1].map(|place| model.committees[&ring].members[place].server);
    let spare = ServerId(second.0 % SITES);
    model.policy.except = model.directory.servers.keys().copied().filter(|it| *it != spare).collect();
    model.committees.retain(|id, _| [RingId::CATALOG, ring].contains(id));
    // One failure makes the ring move one seat at a time.
    (model.dead, model.unwilling) = ([first, second].into(), [spare].into());
    while !model.open.contains_key(&ring) {
        model.run(1);
    }
    model.run(6);
    model.unwilling.clear();
    model.run(240);
    assert!(model.committees[&ring].member(spare).is_ok());
}

#[test]
fn no_ring_splits_if_every_server_that_could_take_a_half_is_excepted() {
    let mut model = Model::new(2, 0);
    model.policy.except = (SITES..2 * SITES).map(ServerId).collect();
    model.rates.insert(model.ring_at(3), 5000);
    model.run(5);
    assert_eq!(model.decided, []);
}

#[test]
fn a_server_that_plays_dead_in_turns_cannot_keep_seats_moving() {
    let mut model = Model::new(2, 0);
    let liar = ServerId(8 + 3);
    model.rates = (0..8).map(|home| (model.ring_at(home), 1500)).collect();
    let mut offers = Vec::new();
    for _ in 0..8 {
        model.dead.clear();
        model.run(12);
        model.dead.insert(liar);
        model.run(15);
        offers.push(model.offers_to(liar));
    }
    assert!(offers[0] > 0 && offers[3] == offers[7], "{offers:?}");
}

#[test]
fn a_server_that_fails_once_a_month_never_waits_long_for_seats() {
    let mut model = Model::new(2, 0);
    let server = ServerId(8 + 3);
    for _ in 0..10 {
        model.now = model.now + std::time::Duration::from_secs(30 * 24 * 3600);
        model.dead.insert(server);
        model.run(12);
        model.dead.clear();
        model.run(1);
    }
    let before = model.offers_to(server);
    model.rates = (0..8).map(|home| (model.ring_at(home), 1500)).collect();
    model.run(30);
    assert!(model.offers_to(server) > before);
}

#[test]
fn one_hot_file_causes_ever_fewer_splits() {
    let mut model = Model::new(2, 0);
    model.rates.insert(model.ring_at(3), 5000);
    model.has_hot_file = true;
    model.run(120);
    assert!((2..=10).contains(&(model.committees.len() - model.directory.rings.len())));
}

#[test]
fn no_ring_splits_beyond_the_most_that_the_policy_allows() {
    let mut model = Model::new(2, 0);
    model.policy.limits.most_rings = model.committees.len() as u32 + 3;
    model.rates = (0..8).map(|home| (model.ring_at(home), 100_000)).collect();
    model.run(20);
    assert_eq!(model.committees.len() as u32, model.policy.limits.most_rings);
}

#[test]
fn only_repairs_add_epochs_to_a_server_whose_history_is_long() {
    let mut model = Model::new(2, 0);
    model.rates.insert(model.ring_at(3), 14_000);
    model.long_histories.insert(ServerId(3));
    model.run(10);
    assert_eq!(model.decided, []);
    model.long_histories = (SITES..2 * SITES).map(ServerId).collect();
    model.run(10);
    assert!(!model.decided.is_empty() && model.decided.iter().all(|it| it.reason == Reason::TooBusy));
    model.long_histories = model.directory.servers.keys().copied().collect();
    model.dead.insert(ServerId(11));
    model.run(20);
    assert_eq!(model.seats_of(ServerId(11)), 0);
}

#[test]
fn nothing_is_decided_during_a_pause() {
    let mut model = Model::new(2, 0);
    model.policy.paused = true;
    model.rates.insert(model.ring_at(3), 14_000);
    model.dead.insert(ServerId(11));
    model.run(20);
    assert_eq!(model.decided, []);
    model.policy.paused = false;
    model.run(1);
    assert_ne!(model.decided, []);
}

/// How many groups have a seat in a ring with updates. No ring may have seats in two.
fn groups_in_use(model: &Model) -> usize {
    let mut groups = BTreeSet::new();
    for committee in model.committees.values() {
        let own = BTreeSet::from_iter(committee.servers().map(|server| server.0 / SITES));
        assert_eq!(own.len(), 1, "ring {} is in several groups", committee.ring);
        if model.rates.get(&committee.ring).is_some_and(|rate| *rate > 0) {
            groups.extend(own);
        }
    }
    groups.len()
}

#[test]
fn one_group_fills_before_the_next_and_rings_move_whole() {
    let mut model = Model::new(4, 0);
    for (rate, groups) in [(230, 1), (300, 2), (450, 3), (900, 4)] {
        model.rates = (0..8).map(|home| (model.ring_at(home), rate)).collect();
        model.run(20);
        assert_eq!(groups_in_use(&model), groups, "at {rate} updates a second in each ring");
    }
}

#[test]
fn a_cluster_of_one_group_stays_calm_under_any_load() {
    let mut model = Model::new(1, 0);
    model.rates.insert(model.ring_at(3), 30_000);
    model.sizes.insert(model.ring_at(4), 1 << 45);
    model.run(20);
    assert_eq!(model.decided, []);
}

#[test]
fn a_short_surge_does_nothing_to_a_ring_that_is_already_busy() {
    for surge in [2400, 4000, 4600] {
        let mut model = Model::new(2, 0);
        for _ in 0..4 {
            model.rates.insert(model.ring_at(3), 1400);
            model.run(8);
            model.rates.insert(model.ring_at(3), surge);
            model.run_periods(3);
        }
        assert_eq!(model.decided, [], "a surge to {surge}");
    }
}

#[test]
fn a_load_that_has_lasted_is_believed_at_once() {
    let mut model = Model::new(2, 0);
    model.run(5);
    model.rates.insert(model.ring_at(3), 2500);
    model.run_periods(4);
    assert_eq!(model.decided.first().map(|it| it.reason), Some(Reason::TooBusy));
}

#[test]
fn data_moves_on_to_the_next_group_before_small_disks_fill() {
    let mut model = Model::new(2, 0);
    model.free_bytes = 600 << 30;
    model.sizes = (0..8).map(|home| (model.ring_at(home), 50 << 30)).collect();
    model.run(20);
    let moved = model.sizes.keys().filter(|ring| model.committees[ring].members[0].server.0 >= SITES);
    assert!((3..=4).contains(&moved.count()));
}

#[test]
fn a_decision_about_a_ring_whose_split_a_recovery_has_dropped_is_abandoned() {
    let mut model = Model::new(2, 0);
    let ring = model.ring_at(0);
    let whole = model.committees[&ring].clone();
    let child = ring.child_ring(&whole.range);
    model.rates.insert(ring, 12_000);
    for _ in 0..100 {
        if !model.open.contains_key(&child) {
            model.run_periods(1);
        }
    }
    let open = model.open.remove(&child).expect("the child ring is split or moved in turn");
    model.open.clear();
    let before = model.decided.len();

    model.rates.clear();
    let epoch = Epoch(model.committees[&ring].epoch.0 + 1000);
    model.announce(Committee { era: Era(1), epoch, ..whole });
    let catalog = model.committees[&RingId::CATALOG].clone();
    let living = Vec::from_iter(model.directory.committees(&catalog).into_keys());
    model.committees.retain(|ring, _| living.contains(ring));
    assert!(!model.committees.contains_key(&child));

    let reports = Vec::from_iter(catalog.servers().map(|it| (model.now, model.report_of(it, false))));
    let situation =
        Situation { directory: &model.directory, catalog: &catalog, policy: &model.policy, now: model.now };
    let ended = model.balancer.step(situation, &reports);
    assert!(ended.contains(&Decision { status: Status::Abandoned, ..open }), "{ended:?}");
    model.run(10);
    assert!(model.decided[before..].iter().all(|it| it.change.ring() != child));
}
