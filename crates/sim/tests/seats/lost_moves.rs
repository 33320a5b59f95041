//! Rule F6: the survivor has missed a move or a split, of which only the certificate is left.

use std::sync::{Arc, Mutex};

use keel_admin::{Authority, Error, Objection};
use keel_client::core::Recency;
use keel_proof::{Command, Committee, Order, Reservation, ServerId, SiteId, View};
use keel_sim::{Detail, Shape, Sim, key};
use keel_wire::admin::Instruction;
use keel_wire::consensus::ToConsensus;
use keel_wire::{Message, Tag};

use crate::leavers::split_at;
use crate::recoveries::{is_commit, recover};
use crate::{JOB, LARGE, RING, proven_order, read, replace, save, secs};

const LEAVER: ServerId = ServerId(0);
const SURVIVOR: ServerId = ServerId(3);

/// The leaver has deleted its copy, and tells the survivor of the move. Returns the lost members too.
fn after_a_missed_move(has_split: bool) -> (Sim, Vec<ServerId>) {
    let shape =
        Shape { secondaries: Vec::new(), spares: [0, 1, 2, 0].map(SiteId).into(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.allow_dropped_histories();
    save(&mut sim, 0, LARGE);
    sim.run_for(secs(25));
    sim.kill(SURVIVOR);
    if has_split {
        split_at(&mut sim, "a");
    }
    let leavers = vec![LEAVER, sim.shape.spare(3)];
    replace(&mut sim, leavers);
    let lost = lose_the_others(&mut sim);
    (sim, lost)
}

fn lose_the_others(sim: &mut Sim) -> Vec<ServerId> {
    assert!(sim.run_until(JOB, |sim| sim.holds_nothing_of(LEAVER, sim.projects[0])));
    let lost = Vec::from_iter(sim.members(RING).into_iter().filter(|it| *it != SURVIVOR));
    lost.iter().for_each(|server| sim.kill(*server));
    sim.start(SURVIVOR);
    sim.run_for(secs(8));
    lost
}

#[test]
fn a_recovery_goes_on_from_before_a_handover_whose_state_nobody_has() {
    for has_split in [false, true] {
        let (mut sim, lost) = after_a_missed_move(has_split);
        let recovered = recover(&mut sim, &lost).unwrap();
        assert!(recovered.iter().any(|it| it.ring == RING && it.is_provisional));
        sim.confirm_epochs(3);
        assert_eq!(read(&mut sim, 3, Recency::Fresh).unwrap().1.len(), LARGE);
    }
}

#[test]
fn a_recovery_from_before_a_handover_keeps_a_save_that_the_survivor_only_voted_for() {
    let shape =
        Shape { secondaries: Vec::new(), spares: [0, 1, 2].map(SiteId).into(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.allow_dropped_histories();
    sim.run_for(secs(25));
    sim.kill(ServerId(2));
    sim.run_for(secs(2));
    sim.lose(|_, _, message| is_commit(message));
    save(&mut sim, 2, 100);
    sim.cut_power(SURVIVOR);
    sim.reconnect();
    sim.start(ServerId(2));
    sim.run_for(secs(5));
    replace(&mut sim, vec![LEAVER]);
    let lost = lose_the_others(&mut sim);
    recover(&mut sim, &lost).unwrap();
    sim.confirm_epochs(3);
    assert_eq!(read(&mut sim, 3, Recency::Fresh).unwrap().1.len(), 100);
}

#[test]
fn a_recovery_drops_no_handover_while_its_leaver_is_unaccounted_for() {
    let (mut sim, lost) = after_a_missed_move(false);
    sim.kill(LEAVER);
    assert!(matches!(recover(&mut sim, &lost), Err(Error::Unaccounted { .. })));
}

#[derive(Clone, Default)]
struct Archive(Arc<Mutex<Vec<Order>>>);

impl Authority for Archive {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error> {
        if matches!(orders[0].command, Command::Recover { .. }) {
            *self.0.lock().unwrap() = orders;
            return Err(Error::Signing("it waits for a signer".into()));
        }
        vec![key("administrator", 0)].sign(orders)
    }
}

#[test]
fn a_signer_must_name_the_leaver_of_a_handover_that_a_recovery_drops() {
    let (mut sim, lost) = after_a_missed_move(false);
    let job = sim.operate(async move |operator| {
        let (archive, directory) = (Archive::default(), operator.directory());
        let plan = operator.plan_recovery(&operator.survey().await, &lost).await.remove(&RING).unwrap();
        operator.recover(&archive, &[plan.unwrap()], |_| {}).await.unwrap_err();
        let order = archive.0.lock().unwrap().remove(0);
        let grounds = operator.grounds(std::slice::from_ref(&order)).await;
        grounds.check(directory, order.planned, &order).unwrap();
        [lost.clone(), [lost, vec![LEAVER]].concat()]
            .map(|it| grounds.check_testimonies(directory, &order, &it))
    });
    let verdicts = sim.finish(&job, JOB).unwrap();
    assert!(matches!(verdicts, [Err(Objection::Unconfirmed(_)), Ok(_)]), "{verdicts:?}");
}

#[test]
fn a_member_that_has_the_handover_takes_no_reservation_from_before_it() {
    let mut sim = crate::cluster(1, [0]);
    let survey = |sim: &mut Sim| {
        let job = sim.operate(async |operator| operator.survey().await);
        sim.finish(&job, JOB).unwrap().rings.remove(&RING).unwrap()
    };
    save(&mut sim, 0, 100);
    let last = survey(&mut sim).certificate().unwrap().header.clone();
    replace(&mut sim, vec![LEAVER]);
    let next = sim.committee(RING).successor(View(0)).recovering_from(last.hash());
    let next = Committee { is_provisional: true, ..next };
    let reservation =
        Reservation { attempt: 0, is_firm: false, next, last, position: None, may_lose_saves: true };
    let proven_order = *proven_order(&sim, Command::Reserve(reservation.into()));
    let instruction = Instruction { ring: RING, proven_order, epoch_changes: Vec::new(), prepared: None };
    sim.inject_from_user(
        1,
        SURVIVOR,
        Message::Consensus(ToConsensus::AdminOrder(Tag(0), instruction.into())),
    );
    sim.run_for(secs(2));
    let seat = &survey(&mut sim).seats[&SURVIVOR];
    assert!(seat.shows_fence && seat.reservations.is_empty());
}
