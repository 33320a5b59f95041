//! Fresh reads, and reads just after a save, go to the member at the reader's site. That member may be faulty.

use std::time::Duration;

use keel_adversary::Attack;
use keel_client::core::Recency;
use keel_proof::{Condition, ServerId, SiteId};
use keel_sim::{Ask, Detail, Shape, Sim, Told};

use super::{STEP, wait};

/// The reader, and the member at her site, which does not lead.
const READER: usize = 3;
const MEMBER: ServerId = ServerId(3);
const WRITER: usize = 1;

/// How long a client with no token waits for a late server.
const HEDGE: Duration = Duration::from_millis(150);

const ATTACKS: [Attack; 6] = [
    Attack::Silent,
    Attack::Lie,
    Attack::ReplayOld,
    Attack::FalseBusy,
    Attack::Censor,
    Attack::SlowFeed { delay: Duration::from_millis(1500) },
];

fn cluster(seed: u64) -> Sim {
    let mut shape = Shape { memberless: 1, ..Shape::tidewater("hamburg") };
    shape.secondaries = (0..shape.all_sites() as u16).flat_map(|site| [SiteId(site); 2]).collect();
    let mut sim = Sim::new(seed, shape, Detail::Nothing);
    sim.run_for(Duration::from_secs(3));
    sim
}

fn save(sim: &Sim) -> Ask {
    Ask::Save(sim.file("a"), sim.now().as_nanos().to_le_bytes().to_vec().into(), Condition::Always)
}

/// Makes fresh reads of a file that is being saved. Returns each wait with the server that answered, shortest first.
fn fresh_reads(sim: &mut Sim, count: usize) -> Vec<(Duration, ServerId)> {
    let mut calls = Vec::new();
    for _ in 0..count {
        calls.push(sim.ask(READER, Ask::read(sim.file("a"), Recency::Fresh)));
        sim.ask(WRITER, save(sim));
        sim.run_for(STEP);
    }
    let mut reads = Vec::from_iter(calls.into_iter().map(|call| answered(sim.wait(call))));
    reads.sort_unstable();
    reads
}

fn answered(call: &keel_sim::Call) -> (Duration, ServerId) {
    let Some(Told::Found(found, _)) = call.told() else { panic!("{call:?} got no answer") };
    (wait(call), found.server)
}

/// What the network alone costs a fresh read that the reader puts to the member at this site, if her own is silent.
fn fresh_read_at(sim: &Sim, site: SiteId) -> Duration {
    let committee = sim.committee(super::RING);
    let others = committee.members.iter().filter(|it| it.server != MEMBER);
    let mut delays = Vec::from_iter(others.map(|it| sim.directory.delay(site, it.site)));
    delays.sort_unstable();
    2 * (sim.directory.delay(sim.site_of_user(READER), site) + delays[committee.quorum() - 1])
}

fn nearest_other_site(sim: &Sim) -> SiteId {
    let own = sim.site_of_user(READER);
    let others = (0..sim.shape.sites() as u16).map(SiteId).filter(|site| *site != own);
    others.min_by_key(|site| sim.directory.delay(own, *site)).unwrap()
}

#[test]
fn a_faulty_member_at_the_readers_site_costs_a_fresh_read_one_hedge() {
    for (seed, attack) in (0..).zip(ATTACKS) {
        let mut sim = cluster(seed);
        let healthy = fresh_reads(&mut sim, 40);
        assert!(healthy.iter().all(|(_, server)| *server == MEMBER));

        let tally = sim.attack(&[MEMBER], attack).remove(0);
        let (onset, later) = (fresh_reads(&mut sim, 60), fresh_reads(&mut sim, 100));
        assert!(tally.acted() > 0, "{attack:?} never acted");
        assert_eq!(sim.check(), Ok(()));

        let elsewhere = fresh_read_at(&sim, nearest_other_site(&sim));
        let limit = healthy[39].0 + HEDGE + elsewhere;
        let longest = onset[59].0.max(later[99].0);
        println!("{attack:?}: {longest:?} of {limit:?}; median {:?}, then {:?}", healthy[20], later[50]);
        assert!(longest <= limit, "{attack:?}: {longest:?} against {limit:?}");
        // By now most reads begin at the site's secondary, which runs the round itself, and is pushed to from afar.
        assert!(later[50].0 <= elsewhere + Duration::from_millis(20), "{attack:?}: {:?}", later[50]);
    }
}

#[test]
fn a_faulty_member_at_the_readers_site_cannot_keep_a_user_from_her_own_save() {
    for (seed, attack) in (0..).zip(ATTACKS) {
        let mut sim = cluster(seed);
        let read_back = |sim: &mut Sim| {
            sim.call(READER, save(sim));
            answered(sim.call(READER, Ask::read(sim.file("a"), Recency::NEVER_BACKWARD)))
        };
        let (took, server) = read_back(&mut sim);
        assert!(took < Duration::from_millis(10) && server == MEMBER, "{took:?} from {server}");

        sim.attack(&[MEMBER], attack);
        let longest = (0..30).map(|_| read_back(&mut sim).0).max().unwrap();
        assert_eq!(sim.check(), Ok(()));
        let round_trip = 2 * sim.directory.delay(sim.site_of_user(READER), nearest_other_site(&sim));
        println!("{attack:?}: {longest:?}, round trip {round_trip:?}");
        assert!(longest <= HEDGE + round_trip + Duration::from_millis(10), "{attack:?}: {longest:?}");
    }
}
