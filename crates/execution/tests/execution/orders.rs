//! An order applies at most once, to the state that it was planned on, under the administrators who signed it, and
//! for a limited time.

use std::time::Duration;

use keel_proof::balance::{Limits, Policy};
use keel_proof::catalog::{Invitation, Nomination, Record};
use keel_proof::group::{Group, Membership};
use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::*;

use crate::ring::*;

const SPARE: u32 = 9;
const SECOND: Duration = Duration::from_secs(1);

/// The catalog and one ring, with one clock.
struct Cluster {
    catalog: Ring,
    ring: Ring,
}

fn server(n: u32) -> Server {
    let (id, site, identity) = (ServerId(n), SiteId(n.min(3) as u16), public(IDENTITY + n));
    Server { id, name: n.to_string(), site, role: Role::Primary, address: String::new(), identity }
}

fn lab(managers: &[u32]) -> Record {
    let managers = managers.iter().copied().map(public).collect();
    Record::Group(Group { name: "lab".into(), managers, invitations: 0 })
}

/// The signers of every order in these tests stay in office.
fn administrators(third: u32) -> Record {
    Record::Administrators(Administrators { keys: [20, 21, third].map(public).into(), threshold: 2 })
}

fn publishing(replaces: u64, record: Record) -> Command {
    Command::Publish(vec![(VersionNumber(replaces), record)])
}

fn signed(order: Order) -> Order {
    order.signed_by(&key(20)).signed_by(&key(21))
}

impl Cluster {
    fn new() -> Self {
        let mut catalog = Ring::catalog();
        assert_eq!(catalog.publish(&[0, 1, 2, 3, 8, SPARE].map(|n| (0, Record::Server(server(n))))), DONE);
        assert_eq!(catalog.publish(&[(0, lab(&[]))]), DONE);
        Self { catalog, ring: Ring::with_project() }
    }

    fn wait(&mut self, time: Duration) {
        self.catalog.wait(time);
        self.ring.wait(time);
    }

    fn rotations(&self) -> Vec<Order> {
        self.catalog.directory().rotations.into_values().collect()
    }

    fn sign(&mut self, command: Command) -> Order {
        self.wait(SECOND);
        signed(self.catalog.directory().order(self.catalog.time, command))
    }

    fn expires(&self) -> Time {
        self.ring.time + ORDER_LIFETIME
    }

    fn replacing(&self, record: Record) -> Command {
        let latest = self.catalog.tip.state.latest(&record.key()).unwrap();
        publishing(latest.map_or(0, |version| version.number.0), record)
    }

    fn move_to(&self, joiner: u32) -> Command {
        let (committee, expires) = (&self.ring.rules.committee, self.expires());
        let to = [0, 1, 2, joiner].map(|n| NextMember::from(&server(n))).into();
        let (seating, from) = (committee.seating(), committee.servers().collect());
        Command::ChangeMembers(MemberChange { ring: committee.ring, seating, from, to, expires })
    }

    fn set_owner(&self, owner: u32) -> Command {
        Command::SetOwner(SetOwner {
            project: project(),
            owner: public(owner),
            expires: self.expires(),
            submitter: public(GUEST),
        })
    }

    fn set_cap(&self, bytes: u64) -> Command {
        let shares = vec![(self.ring.rules.committee.range.clone(), bytes)];
        Command::SetCap(SetCap { project: project(), bytes: Some(bytes), shares, expires: self.expires() })
    }

    /// The project stays in the lower half.
    fn split(&self) -> Command {
        let Committee { ring, range, .. } = Committee::clone(&self.ring.rules.committee);
        let at = Some(Key::new(ProjectId(range.end.project.0 - 1), ""));
        Command::Split(Split { ring, range, at, by_name: false, expires: self.expires() })
    }

    fn proven(&self, rotations: &[Order], order: &Order) -> Box<ProvenOrder> {
        let founding_summary = self.ring.rules.directory.founding.founding_summary();
        Box::new(ProvenOrder::new(founding_summary, rotations.to_vec(), order.clone()))
    }

    /// Submits the order in a new request, as anyone who has seen it could.
    fn submit_after(&mut self, rotations: &[Order], order: &Order) -> Outcome {
        let proven_order = self.proven(rotations, order);
        let (author, op) = match &order.command {
            Command::Publish(_) => {
                let anywhere = Key::new(ProjectId::CATALOG, "");
                return self.catalog.run(GUEST, anywhere, Op::Order(order.clone().into()));
            }
            Command::ChangeMembers(member_change) => {
                let (joiner, epoch) = (member_change.to[3].server.0, self.ring.rules.committee.epoch);
                let voting = offer(50 + joiner, IDENTITY + joiner);
                (IDENTITY + joiner, Op::Join { proven_order, epoch, voting })
            }
            Command::Split(_) => (IDENTITY, Op::Split(proven_order)),
            Command::SetOwner(_) => (GUEST, Op::SetOwner(proven_order)),
            Command::SetCap(_) => (GUEST, Op::SetCap(proven_order)),
            _ => panic!("no block holds {order:?}"),
        };
        self.ring.run(author, file(""), op)
    }

    fn submit(&mut self, order: &Order) -> Outcome {
        self.submit_after(&self.rotations(), order)
    }

    #[track_caller]
    fn apply(&mut self, command: Command) -> Order {
        let (order, before) = (self.sign(command), self.effects());
        assert_eq!(self.submit(&order), DONE, "{order:?}");
        assert_ne!(self.effects(), before, "{order:?}");
        order
    }

    /// Tells both rings of the last change of administrators.
    fn appoint(&mut self) {
        let appoint = Op::Appoint(self.rotations());
        assert_eq!(self.catalog.run(GUEST, Key::new(ProjectId::CATALOG, ""), appoint.clone()), DONE);
        for op in [Op::FollowCatalog(self.catalog.epoch_changes.clone()), appoint] {
            assert_eq!(self.ring.run(GUEST, file(""), op), DONE);
        }
    }

    /// All that an order can change.
    fn effects(&self) -> String {
        let Self { catalog, ring } = self;
        let versions = records(catalog).map(|record| catalog.tip.state.latest(&record.key()).unwrap());
        let versions = (versions, catalog.directory().departed);
        let rights = [GUEST, 40].map(|user| ring.tip.state.right(project().id, &public(user)).unwrap());
        let cap = ring.ledger().cap;
        format!("{:?}", (versions, rights, cap, &ring.rules.committee))
    }

    /// Submits the order with each list of changes of administrators that there has ever been.
    #[track_caller]
    fn assert_void(&mut self, order: &Order) {
        let (rotations, before) = (self.rotations(), self.effects());
        for shown in 0..=rotations.len() {
            self.submit_after(&rotations[..shown], order);
            assert_eq!(self.effects(), before, "{order:?}");
        }
    }
}

/// One record of each kind that an order can publish.
fn records(catalog: &Ring) -> [Record; 11] {
    let (ticket, name) = (public(41), "name".to_owned());
    let catalog = Committee::clone(&catalog.rules.committee);
    [
        Record::Site(Site { id: SiteId(7), name: name.clone(), round_trips_ms: Vec::new() }),
        Record::Server(Server { address: "elsewhere:1".into(), ..server(SPARE) }),
        Record::Departure(server(8)),
        Record::Ring(RingPlan { appointment: catalog.appointment, ..plan(2) }),
        user(40, false),
        Record::Project(project()),
        Record::Invitation(Box::new(Invitation {
            ticket,
            name,
            expires: Time(u64::MAX),
            inviter: None,
            appointment: catalog.appointment,
        })),
        lab(&[GUEST]),
        Record::Membership(Membership { group: Group::key_of("lab"), user: public(GUEST), is_member: true }),
        Record::Policy(
            Policy { catalog, paused: false, limits: Limits::default(), except: [].into() }.into(),
        ),
        administrators(23),
    ]
}

/// One command of each kind that a block can hold, for the cluster as it is.
fn commands(cluster: &Cluster) -> Vec<Command> {
    let publications = records(&cluster.catalog).map(|record| cluster.replacing(record));
    [cluster.set_owner(GUEST), cluster.set_cap(1000), cluster.move_to(SPARE), cluster.split()]
        .into_iter()
        .chain(publications)
        .collect()
}

/// Each order is undone, so that the cluster looks again as it did when that order was signed.
#[test]
fn no_order_applies_again_at_any_later_state() {
    let (mut cluster, mut orders) = (Cluster::new(), Vec::new());
    let mut step = |cluster: &mut Cluster, command: Command| {
        orders.push(cluster.apply(command));
        if cluster.catalog.directory().appointment() != cluster.ring.rules.committee.appointment {
            orders.iter().for_each(|order| cluster.assert_void(order));
            cluster.appoint();
        }
        orders.iter().for_each(|order| cluster.assert_void(order));
    };
    for kind in 0..commands(&cluster).len() {
        let command = commands(&cluster).remove(kind);
        step(&mut cluster, command.clone());
        let undo = match command {
            Command::SetOwner(_) => {
                let share = Op::Share { grants: vec![(public(GUEST), None)] };
                assert_eq!(cluster.ring.run(OWNER, file(""), share), DONE);
                cluster.set_owner(40)
            }
            Command::SetCap(_) => cluster.set_cap(2000),
            Command::ChangeMembers(_) => cluster.move_to(3),
            Command::Publish(records) => cluster.replacing(match &records[0].1 {
                Record::Server(_) => Record::Server(server(SPARE)),
                Record::Group(_) => lab(&[]),
                Record::Membership(it) => Record::Membership(Membership { is_member: false, ..*it }),
                Record::Administrators(_) => administrators(22),
                _ => continue,
            }),
            _ => continue,
        };
        step(&mut cluster, undo);
    }
}

#[test]
fn a_move_that_keeps_the_members_voids_the_others_and_only_a_member_submits_it_once() {
    let mut cluster = Cluster::new();
    let (open, before) =
        (cluster.sign(cluster.move_to(SPARE)), Committee::clone(&cluster.ring.rules.committee));
    let withdrawal = cluster.sign(cluster.move_to(3));
    let (proven_order, voting) = (cluster.proven(&[], &withdrawal), offer(50 + SPARE, IDENTITY + SPARE));
    let join = Op::Join { proven_order, epoch: before.epoch, voting };
    assert_eq!(cluster.ring.run(IDENTITY + SPARE, file(""), join), Outcome::Refused(Refusal::Denied));

    assert_eq!(cluster.submit(&withdrawal), DONE);
    assert_eq!(cluster.ring.rules.committee.members, before.members);
    cluster.assert_void(&open);
    cluster.assert_void(&withdrawal);
    cluster.apply(cluster.move_to(SPARE));
}

/// Signs each kind of order and holds it back while `meanwhile` runs.
fn held_back(meanwhile: impl Fn(&mut Cluster)) {
    for kind in 0..commands(&Cluster::new()).len() {
        let mut cluster = Cluster::new();
        let order = cluster.sign(commands(&cluster).remove(kind));
        meanwhile(&mut cluster);
        cluster.assert_void(&order);
    }
}

#[test]
fn no_order_outlasts_its_administrators_even_if_its_signers_stay() {
    held_back(|cluster| {
        cluster.apply(cluster.replacing(administrators(24)));
        cluster.appoint();
    });
}

#[test]
fn no_order_that_is_held_back_applies_after_a_day() {
    held_back(|cluster| cluster.wait(ORDER_LIFETIME + SECOND));
}

impl Cluster {
    fn set_clocks(&mut self, time: Time) {
        assert!(self.catalog.set_clocks(time) && self.ring.set_clocks(time));
    }

    /// A cluster that has been off for a month, and the middle of that month.
    fn after_an_outage() -> (Self, Time) {
        let mut cluster = Self::new();
        let during = cluster.ring.time + ORDER_LIFETIME * 15;
        cluster.set_clocks(during + ORDER_LIFETIME * 15);
        (cluster, during)
    }
}

#[test]
fn no_expired_order_revives_when_the_clocks_fall_back() {
    for kind in 0..commands(&Cluster::new()).len() {
        let (mut cluster, during) = Cluster::after_an_outage();
        let order = cluster.sign(commands(&cluster).remove(kind));
        cluster.wait(ORDER_LIFETIME + SECOND * 2);
        cluster.set_clocks(during);
        cluster.assert_void(&order);
        cluster.apply(commands(&cluster).remove(kind));
    }
}

#[test]
fn an_order_does_not_undo_a_later_one_when_the_clocks_fall_back() {
    let (mut cluster, during) = Cluster::after_an_outage();
    let kept = [cluster.sign(publishing(2, lab(&[GUEST]))), cluster.sign(cluster.set_owner(GUEST))];
    cluster.apply(cluster.replacing(lab(&[OWNER])));
    cluster.apply(cluster.set_owner(40));
    cluster.set_clocks(during);
    kept.iter().for_each(|order| cluster.assert_void(order));
}

#[test]
fn an_order_cannot_be_kept_for_a_version_that_is_yet_to_be_written() {
    let mut cluster = Cluster::new();
    let kept = cluster.sign(publishing(3, lab(&[GUEST])));
    cluster.apply(cluster.replacing(lab(&[GUEST])));
    cluster.apply(cluster.replacing(lab(&[])));
    cluster.assert_void(&kept);
}

#[test]
fn a_change_of_administrators_that_was_kept_for_later_proves_nothing() {
    let mut cluster = Cluster::new();
    let kept = cluster.sign(publishing(2, administrators(22)));
    let retirement = cluster.apply(cluster.replacing(administrators(23)));
    cluster.appoint();
    cluster.assert_void(&kept);
    let Directory { cluster: id, founding, .. } = cluster.catalog.directory();
    assert!(Verifier::default().rotations(id, &founding.administrators, None, &[retirement, kept]).is_err());
}

#[test]
fn a_change_of_administrators_that_was_never_published_orders_no_ring() {
    let mut cluster = Cluster::new();
    let usurper = Record::Administrators(Administrators { keys: [public(22)].into(), threshold: 1 });
    let abandoned = cluster.sign(cluster.replacing(usurper)).signed_by(&key(22));
    for command in commands(&cluster) {
        let order = cluster.catalog.directory().order(cluster.catalog.time, command);
        let order = Order { appointment: Some(abandoned.digest()), ..order }.signed_by(&key(22));
        assert_ne!(cluster.submit_after(std::slice::from_ref(&abandoned), &order), DONE, "{order:?}");
    }
}

/// A recovery of this ring from its tip, by the only key of a change of administrators that the catalog has not heard of.
/// The new members have the same keys, so the ring's harness can go on as the usurper's.
pub fn usurpation(ring: &Ring) -> EpochChange {
    recovery_under(ring, publishing(1, Record::Administrators(usurper())))
}

fn usurper() -> Administrators {
    Administrators { keys: [public(22)].into(), threshold: 1 }
}

fn recovery_under(ring: &Ring, change: Command) -> EpochChange {
    let (directory, ended) = (&ring.rules.directory, &ring.rules.committee);
    let change = signed(directory.order(ring.time, change)).signed_by(&key(22));
    let (last, appointment) = (ring.tip.header.clone(), Some(change.digest()));
    let next = Committee { appointment, ..ended.successor(VIEW).recovering_from(last.hash()) };
    let recover = Command::Recover { last: last.into(), next: next.into(), position: None };
    let order = Order { appointment, ..directory.order(ring.time, recover) }.signed_by(&key(22));
    let proven_order = ProvenOrder::new(directory.founding.founding_summary(), vec![change], order);
    EpochChange::Recovery(proven_order.into())
}

fn nomination() -> Record {
    Record::Nomination(Nomination { appointment: None, nominees: usurper() })
}

/// A nomination is all that `keel admin sign` signs before the catalog has published it.
#[test]
fn a_change_of_administrators_that_was_never_published_recovers_no_ring() {
    let ring = Ring::with_project();
    let follow = |recovery| Verifier::default().epoch_change(&ring.rules.committee, &recovery);
    for replaces in [0, 1] {
        let verdict = follow(recovery_under(&ring, publishing(replaces, nomination())));
        assert!(verdict.is_err(), "an abandoned appointment has recovered the ring");
    }
    assert!(follow(usurpation(&ring)).is_ok(), "a confirmed one proves itself");
}

#[test]
fn o4_a_published_nomination_gives_no_power_and_is_open_until_its_signers_have_left_office() {
    let mut cluster = Cluster::new();
    let order = cluster.sign(publishing(0, nomination()));
    assert_eq!(cluster.submit(&order), DONE);
    let (directory, anywhere) = (cluster.catalog.directory(), Key::new(ProjectId::CATALOG, ""));
    assert_eq!((directory.appointment(), directory.open_nominations().count()), (None, 1));
    let theirs = directory.order(cluster.catalog.time, publishing(1, lab(&[GUEST]))).signed_by(&key(22));
    assert_eq!(cluster.submit(&theirs), DENIED);
    let epoch_changes = vec![recovery_under(&cluster.ring, order.command)];
    assert_eq!(
        cluster.catalog.run(GUEST, anywhere, Op::Announce { ring: RingId(1), epoch_changes }),
        INVALID
    );

    let other = Nomination {
        appointment: None,
        nominees: Administrators { keys: [public(24)].into(), threshold: 1 },
    };
    let other = cluster.sign(publishing(0, Record::Nomination(other)));
    assert_eq!((cluster.submit(&other), cluster.catalog.directory().open_nominations().count()), (DONE, 2));
    cluster.apply(cluster.replacing(administrators(23)));
    assert_eq!(cluster.catalog.directory().open_nominations().count(), 0);
    let again = cluster.sign(cluster.replacing(nomination()));
    assert_eq!(cluster.submit(&again), INVALID);
}

#[test]
fn the_catalog_announces_a_recovery_under_confirmed_administrators_and_the_first_rules_wanted_them_published()
{
    for (ruleset, at_first) in [(Ruleset::V0, OUTDATED), (Ruleset::V1, DONE)] {
        let (mut catalog, ring) = (Ring::catalog_under(ruleset), Ring::with_project_under(ruleset));
        let (recovery, anywhere) = (usurpation(&ring), Key::new(ProjectId::CATALOG, ""));
        let announce = Op::Announce { ring: RingId(1), epoch_changes: vec![recovery.clone()] };
        catalog.wait(10 * SECOND);
        assert_eq!(catalog.run(GUEST, anywhere.clone(), announce.clone()), at_first);
        let publish = Op::Order(recovery.recovery_order().unwrap().rotations[0].clone().into());
        assert_eq!([publish, announce].map(|op| catalog.run(GUEST, anywhere.clone(), op)), [DONE; 2]);
    }
}

fn recovered_by_unknown_administrators(ruleset: Ruleset) -> Ring {
    let mut catalog = Ring::catalog_under(ruleset);
    let recovery = usurpation(&catalog);
    let next = Verifier::default().epoch_change(&catalog.rules.committee, &recovery).unwrap().unwrap();
    catalog.rules.committee = next.into_inner().into();
    catalog.epoch_changes.push(recovery);
    catalog.commit(catalog.draft());
    catalog
}

#[test]
fn a_ring_follows_the_catalogs_recovery_under_confirmed_administrators_and_the_first_rules_wanted_its_members_word()
 {
    for (ruleset, at_first) in [(Ruleset::V0, INVALID), (Ruleset::V1, DONE)] {
        let (catalog, mut ring) =
            (recovered_by_unknown_administrators(ruleset), Ring::with_project_under(ruleset));
        let (follow, news) = (Op::FollowCatalog(catalog.epoch_changes.clone()), catalog.news_after(0));
        assert_eq!([follow, news.clone()].map(|op| ring.run(GUEST, file(""), op)), [at_first; 2]);
        for member in (0..2).filter(|_| ruleset == Ruleset::V0) {
            let vouch = Op::VouchForCatalog(Committee::clone(&catalog.rules.committee).into());
            assert_eq!(ring.run(IDENTITY + member, file(""), vouch), DONE);
        }
        assert_eq!(ring.run(GUEST, file(""), news), DONE);
    }
}

#[test]
fn o4_a_catalog_that_has_lost_its_administrators_records_takes_them_from_their_confirmation() {
    let mut catalog = recovered_by_unknown_administrators(Ruleset::V1);
    let (recovery, anywhere) =
        (catalog.epoch_changes[0].recovery_order().unwrap().clone(), Key::new(ProjectId::CATALOG, ""));
    let unsigned = Order { signatures: Vec::new(), ..recovery.rotations[0].clone() };
    assert_eq!(catalog.run(GUEST, anywhere.clone(), Op::Appoint(vec![unsigned])), DENIED);
    catalog.wait(2 * ORDER_LIFETIME);
    for _ in 0..2 {
        assert_eq!(catalog.run(GUEST, anywhere.clone(), Op::Appoint(recovery.rotations.clone())), DONE);
    }
    let directory = catalog.directory();
    assert_eq!(
        (directory.appointment(), &directory.administrators),
        (recovery.order.appointment, &usurper())
    );
    let order = directory.order(catalog.time, publishing(0, lab(&[]))).signed_by(&key(22));
    assert_eq!(catalog.run(GUEST, anywhere, Op::Order(order.into())), DONE);
}

/// The leader picks which requests share a block.
#[test]
fn an_order_sees_what_the_orders_before_it_in_its_block_have_published() {
    let twin = |n| Record::Server(Server { identity: public(99), ..server(n) });
    let pairs = [
        ((0, twin(10)), (0, twin(11)), INVALID),
        ((1, administrators(23)), (0, Record::Ring(plan(2))), OUTDATED),
    ];
    for (first, second, refusal) in pairs {
        let mut cluster = Cluster::new();
        let orders = [first, second].map(|(replaces, record)| cluster.sign(publishing(replaces, record)));
        let (anywhere, mut draft) = (Key::new(ProjectId::CATALOG, ""), cluster.catalog.draft());
        let entries = orders.map(|it| cluster.catalog.entry(GUEST, anywhere.clone(), Op::Order(it.into())));
        assert_eq!(entries.map(|entry| draft.push(entry).unwrap()), [DONE, refusal]);
        cluster.catalog.commit(draft);
    }
}

/// Each ring takes an appointment in its own time.
#[test]
fn a_projects_later_ring_follows_an_order_whether_it_has_earlier_or_later_administrators() {
    for is_first_ring_ahead in [false, true] {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ring.split(Some("m")), DONE);
        let mut second = cluster.ring.child_ring();
        let rotate = |cluster: &mut Cluster| {
            cluster.apply(cluster.replacing(administrators(23)));
            cluster.appoint();
        };
        if is_first_ring_ahead {
            rotate(&mut cluster);
        }
        let shares = [&cluster.ring, &second].map(|ring| (ring.rules.committee.range.clone(), 500)).into();
        let expires = cluster.expires();
        let cap = Command::SetCap(SetCap { project: project(), bytes: Some(1000), shares, expires });
        for command in [cluster.set_owner(GUEST), cap] {
            let order = cluster.sign(command);
            // A ring that has not retired the signers needs no warning.
            if !is_first_ring_ahead {
                assert_eq!(second.run(GUEST, file("m"), Op::Foretell(cluster.proven(&[], &order))), DONE);
            }
            assert_eq!(cluster.submit(&order), DONE);
        }
        if !is_first_ring_ahead {
            rotate(&mut cluster);
            let follow = Op::FollowCatalog(cluster.catalog.epoch_changes.clone());
            let ops = [follow, Op::Appoint(cluster.rotations())];
            assert_eq!(ops.map(|op| second.run(GUEST, file("m"), op)), [DONE; 2]);
        }
        second.follow_log_of(&cluster.ring);
        assert_eq!(second.guests_right(), Some(Right::Own));
        assert_eq!(second.cap_at("m").bytes, Some(1000));
    }
}

/// The thief strikes this long after the later ring has taken the new administrators. He signs only then, unless he has
/// foretold an order while in office.
fn take_over_with_retired_keys(delay: Duration, is_foretold: bool) {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ring.split(Some("m")), DONE);
    let mut second = cluster.ring.child_ring();
    let kept = is_foretold.then(|| cluster.sign(cluster.set_owner(GUEST))).map(|it| cluster.proven(&[], &it));
    if let Some(order) = kept.clone() {
        assert_eq!(second.run(GUEST, file("m"), Op::Foretell(order)), DONE);
    }
    let successors = Administrators { keys: [23, 24, 25].map(public).into(), threshold: 2 };
    let rotation = cluster.sign(cluster.replacing(Record::Administrators(successors)));
    assert_eq!(cluster.submit(&rotation.signed_by(&key(23)).signed_by(&key(24))), DONE);
    let appoint = Op::Appoint(cluster.rotations());
    assert_eq!(cluster.catalog.run(GUEST, Key::new(ProjectId::CATALOG, ""), appoint.clone()), DONE);
    let ops = [Op::FollowCatalog(cluster.catalog.epoch_changes.clone()), appoint];
    assert_eq!(ops.map(|op| second.run(GUEST, file("m"), op)), [DONE; 2]);

    // The thief keeps the appointment from the first ring.
    cluster.wait(delay);
    second.wait(delay - SECOND);
    let takeover = kept.map_or_else(|| cluster.ring.takeover_of(project(), &ADMINISTRATORS), Op::SetOwner);
    let Op::SetOwner(order) = takeover.clone() else { unreachable!() };
    second.run(GUEST, file("m"), Op::Foretell(order));
    assert_eq!(cluster.ring.run(GUEST, file(""), takeover), DONE);
    second.follow_log_of(&cluster.ring);
    assert_eq!(second.guests_right(), None, "retired keys have taken the project over");
}

#[test]
fn a_stolen_first_ring_and_long_retired_keys_take_over_no_later_ring() {
    take_over_with_retired_keys(602 * SECOND, false);
    take_over_with_retired_keys(602 * SECOND, true);
}

#[test]
fn a_stolen_first_ring_and_retired_keys_take_over_no_later_ring() {
    take_over_with_retired_keys(SECOND, false);
}

#[test]
fn both_halves_of_a_split_remember_an_order_that_was_foretold() {
    let mut cluster = Cluster::new();
    let order = cluster.sign(cluster.set_owner(GUEST));
    assert_eq!(cluster.ring.run(GUEST, file(""), Op::Foretell(cluster.proven(&[], &order))), DONE);
    assert_eq!(cluster.ring.split(Some("m")), DONE);
    let mut second = cluster.ring.child_ring();
    assert_eq!(cluster.submit(&order), DONE);
    cluster.apply(cluster.replacing(administrators(23)));
    cluster.appoint();
    let ops = [Op::FollowCatalog(cluster.catalog.epoch_changes.clone()), Op::Appoint(cluster.rotations())];
    assert_eq!(ops.map(|op| second.run(GUEST, file("m"), op)), [DONE; 2]);
    second.follow_log_of(&cluster.ring);
    assert_eq!(second.guests_right(), Some(Right::Own));
}

/// The later ring was down for the first run, and takes the new administrators before it reads the first ring's log.
#[test]
fn a_later_ring_that_was_not_foretold_an_order_says_that_it_differs_until_the_order_is_given_again() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ring.split(Some("m")), DONE);
    let mut second = cluster.ring.child_ring();
    let shares = Vec::from([&cluster.ring, &second].map(|ring| (ring.rules.committee.range.clone(), 500)));
    let set_cap = |cluster: &mut Cluster| {
        let (shares, expires) = (shares.clone(), cluster.expires());
        cluster.apply(Command::SetCap(SetCap { project: project(), bytes: Some(1000), shares, expires }));
    };
    cluster.apply(cluster.set_owner(GUEST));
    set_cap(&mut cluster);
    cluster.apply(cluster.replacing(administrators(23)));
    cluster.appoint();
    let ops = [Op::FollowCatalog(cluster.catalog.epoch_changes.clone()), Op::Appoint(cluster.rotations())];
    assert_eq!(ops.map(|op| second.run(GUEST, file("m"), op)), [DONE; 2]);
    let mut follow = |cluster: &Cluster| {
        second.follow_log_of(&cluster.ring);
        (second.guests_right(), second.cap_at("m").bytes, second.watermark().differs)
    };
    assert_eq!(follow(&cluster), (None, None, true));

    let again = cluster.sign(cluster.set_owner(GUEST));
    assert_eq!(cluster.submit(&again), DONE);
    assert_eq!(follow(&cluster), (Some(Right::Own), None, true));
    set_cap(&mut cluster);
    assert_eq!(follow(&cluster), (Some(Right::Own), Some(1000), false));
}

/// The run was another user's. The guest has only seen its order.
#[test]
fn an_order_to_set_an_owner_does_not_outlast_the_run_that_failed_to_deliver_it() {
    let mut cluster = Cluster::new();
    let Command::SetOwner(command) = cluster.set_owner(GUEST) else { unreachable!() };
    let order = cluster.sign(Command::SetOwner(SetOwner { submitter: public(40), ..command }));
    cluster.wait(3600 * SECOND);
    cluster.submit(&order);
    assert_eq!(cluster.ring.guests_right(), None, "the order of the failed run has applied");
    assert_eq!(cluster.ring.run(40, file(""), Op::SetOwner(cluster.proven(&[], &order))), DONE);
}

#[test]
fn a_cap_reaches_a_later_ring_that_split_while_it_was_being_signed() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ring.split(Some("m")), DONE);
    let mut second = cluster.ring.child_ring();
    let shares = [&cluster.ring, &second].map(|ring| (ring.rules.committee.range.clone(), 500)).into();
    let expires = cluster.expires();
    let cap = Command::SetCap(SetCap { project: project(), bytes: Some(1000), shares, expires });
    assert_eq!(second.split(Some("t")), DONE);
    cluster.apply(cap);
    second.follow_log_of(&cluster.ring);
    assert_eq!(second.watermark().number, cluster.ring.watermark().number);
    assert_eq!(second.cap_at("m").bytes, Some(1000), "the ring that split has refused the cap");
    assert_eq!((second.counted().allowance(), second.watermark().differs), (Some(0), false));
}

/// These are the orders of two `add` commands, each of which has checked the addresses before either was submitted.
#[test]
fn orders_that_were_planned_together_change_no_more_addresses_than_the_catalog_can_do_without() {
    let mut cluster = Cluster::new();
    assert!(cluster.catalog.rules.committee.servers().eq([0, 1, 2, 3].map(ServerId)));
    let [first, second] = [1, 2].map(|n| {
        let moved = Record::Server(Server { address: format!("elsewhere:{n}"), ..server(n) });
        cluster.sign(cluster.replacing(moved))
    });
    assert_eq!(cluster.submit(&first), DONE);
    assert_ne!(cluster.submit(&second), DONE, "the catalog's quorum depends on new addresses");
    let planned_anew = cluster.sign(second.command);
    assert_eq!(cluster.submit(&planned_anew), DONE);
}

#[test]
fn a_move_that_another_came_before_is_void_though_the_members_are_back() {
    let mut cluster = Cluster::new();
    let unused = cluster.sign(cluster.move_to(8));
    cluster.apply(cluster.move_to(SPARE));
    cluster.apply(cluster.move_to(3));
    cluster.assert_void(&unused);
}

#[test]
fn a_joiner_takes_the_same_move_again_from_the_next_administrators() {
    let mut cluster = Cluster::new();
    let command = cluster.move_to(SPARE);
    let old = cluster.sign(command.clone());
    cluster.apply(cluster.replacing(administrators(23)));
    cluster.appoint();
    let new = cluster.sign(command);
    assert!(cluster.proven(&cluster.rotations(), &new).supersedes(&cluster.proven(&[], &old)));
    assert_eq!(cluster.submit(&new), DONE);
}

/// Otherwise a member could defeat each order for its own replacement.
#[test]
fn a_members_new_key_does_not_void_a_move() {
    let mut cluster = Cluster::new();
    let order = cluster.sign(cluster.move_to(SPARE));
    assert_eq!([cluster.ring.rekey(70), cluster.submit(&order)], [DONE; 2]);
}

#[test]
fn a_takeover_whose_run_failed_ends_with_the_next() {
    let mut cluster = Cluster::new();
    let failed = cluster.sign(cluster.set_owner(GUEST));
    cluster.apply(cluster.set_owner(40));
    cluster.assert_void(&failed);
}

#[test]
fn a_recovery_applies_to_one_epoch_under_its_own_administrators_and_voids_every_move() {
    let (mut cluster, verifier) = (Cluster::new(), Verifier::default());
    let recovery = |cluster: &mut Cluster, appointment| {
        let (last, ended) = (cluster.ring.tip.header.clone(), &cluster.ring.rules.committee);
        let next = Committee { appointment, ..ended.successor(VIEW).recovering_from(last.hash()) };
        cluster.sign(Command::Recover { last: last.into(), next: next.into(), position: None })
    };
    let (founded, early) = (cluster.ring.rules.committee.clone(), recovery(&mut cluster, None));
    let change = EpochChange::Recovery(cluster.proven(&[], &early));
    let recovered = verifier.epoch_change(&founded, &change).unwrap().unwrap().into_inner();
    assert!(verifier.epoch_change(&recovered, &change).unwrap().is_none());
    let Command::ChangeMembers(unused) = cluster.move_to(SPARE) else { unreachable!() };
    assert!(
        unused.is_for(&founded) && !unused.is_for(&recovered) && !unused.is_for(&recovered.successor(VIEW))
    );

    // The ring was down while the administrators changed.
    let appointment = Some(cluster.apply(cluster.replacing(administrators(23))).digest());
    let (sound, retiring_nobody) = (recovery(&mut cluster, appointment), recovery(&mut cluster, None));
    let follows = |order| {
        verifier
            .epoch_change(&founded, &EpochChange::Recovery(cluster.proven(&cluster.rotations(), order)))
            .is_ok()
    };
    assert_eq!([&sound, &retiring_nobody, &early].map(follows), [true, false, false]);
}

/// The catalog's only survivor has missed its last handover, so the recovery ends the same epoch a second time.
#[test]
fn whoever_has_followed_a_handover_that_the_catalog_lost_follows_its_recovery() {
    let (mut cluster, verifier) = (Cluster::new(), Verifier::default());
    let (ended, last) = (cluster.catalog.rules.committee.clone(), cluster.catalog.tip.header.clone());
    let appointment = Some(cluster.apply(cluster.replacing(administrators(23))).digest());
    cluster.appoint();
    let next = Committee { appointment, ..ended.successor(VIEW).recovering_from(last.hash()) };
    let order =
        cluster.sign(Command::Recover { last: last.into(), next: next.clone().into(), position: None });
    let recovery = [EpochChange::Recovery(cluster.proven(&cluster.rotations(), &order))];
    let [mut new, mut informed] = [(); 2].map(|()| EpochChain::new(ended.clone()));
    informed.extend(&verifier, &cluster.catalog.epoch_changes).unwrap();
    [&mut new, &mut informed].into_iter().for_each(|chain| chain.extend(&verifier, &recovery).unwrap());
    assert_eq!(**new.committee(), next);
    assert!(**informed.committee() == next, "the recovery is passed over");
}

#[test]
fn a_new_ring_obeys_the_administrators_who_found_it() {
    let mut cluster = Cluster::new();
    cluster.apply(cluster.replacing(administrators(23)));
    assert_eq!(cluster.catalog.publish(&[(0, Record::Ring(plan(2)))]), INVALID);
}

#[test]
fn only_the_address_of_a_listed_server_changes() {
    let mut catalog = Cluster::new().catalog;
    let changed = [
        Server { identity: public(99), ..server(SPARE) },
        Server { site: SiteId(0), ..server(SPARE) },
        Server { name: "another".into(), ..server(SPARE) },
    ];
    for server in changed {
        assert_eq!(catalog.publish(&[(1, Record::Server(server))]), INVALID);
    }
}

#[test]
fn a_removed_servers_key_is_never_listed_again() {
    let mut catalog = Cluster::new().catalog;
    let disguised = Server { identity: public(99), ..server(SPARE) };
    assert_eq!(catalog.publish(&[(1, Record::Departure(disguised))]), INVALID);
    assert_eq!(catalog.publish(&[(1, Record::Departure(server(SPARE)))]), DONE);
    assert_eq!(catalog.publish(&[(2, Record::Server(server(SPARE)))]), INVALID);
    assert_eq!(
        catalog.publish(&[(0, Record::Server(Server { id: ServerId(10), ..server(SPARE) }))]),
        INVALID
    );
}

#[test]
fn the_catalog_removes_no_server_that_it_knows_to_have_a_seat() {
    let mut cluster = Cluster::new();
    cluster.apply(cluster.move_to(SPARE));
    let announce = Op::Announce { ring: RingId(1), epoch_changes: cluster.ring.epoch_changes.clone() };
    assert_eq!(cluster.catalog.run(GUEST, Key::new(ProjectId::CATALOG, ""), announce), DONE);
    // Server 3 is still a member of the catalog.
    let removals = [3, SPARE, 8].map(|n| cluster.catalog.publish(&[(1, Record::Departure(server(n)))]));
    assert_eq!(removals, [INVALID, INVALID, DONE]);
}

#[test]
fn a_removed_server_takes_no_seat_under_an_order_that_is_still_open() {
    let mut cluster = Cluster::new();
    let open = cluster.sign(cluster.move_to(SPARE));
    cluster.apply(cluster.replacing(Record::Departure(server(SPARE))));
    assert_eq!(cluster.ring.run(GUEST, file(""), cluster.catalog.news_after(0)), DONE);
    assert_eq!(cluster.submit(&open), DENIED);
}
