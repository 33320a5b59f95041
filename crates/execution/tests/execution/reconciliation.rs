//! Rules W16 and W17: what a ring and the catalog do between a recovery that may have lost saves and their reopening.

use std::time::Duration;

use keel_proof::catalog::{Project, Record};
use keel_proof::reconciliation::{Reconciled, Reconciliation, Register, Registered, Repair};
use keel_proof::removal::Removal;
use keel_proof::*;

use crate::removal::name;
use crate::ring::*;

const PROVISIONAL: Outcome = Outcome::Refused(Refusal::Provisional);

fn signed(order: Order) -> Order {
    order.signed_by(&key(ADMINISTRATORS[0])).signed_by(&key(ADMINISTRATORS[1]))
}

fn reconciled() -> Record {
    Record::Reconciled(Reconciled::default())
}

impl Ring {
    /// The administrators recover this ring at its last header, with too few survivors to be sure of every save.
    pub(crate) fn recover_lossily(&mut self) {
        let (ended, last) = (self.rules.committee.clone(), self.tip.header.clone());
        let next = Committee { is_provisional: true, ..ended.successor(VIEW).recovering_from(last.hash()) };
        let command = Command::Recover { last: last.into(), next: next.clone().into(), position: None };
        let summary = self.rules.directory.founding.founding_summary();
        let order = ProvenOrder::new(summary, Vec::new(), signed(Order::new(ended.cluster, command)));
        self.epoch_changes.push(EpochChange::Recovery(order.into()));
        self.rules.committee = next.into();
        self.wait(Duration::from_secs(1));
        self.commit(self.draft());
    }

    fn is_provisional(&self) -> bool {
        self.rules.committee.is_provisional
    }

    fn reconcile(&mut self, era: Era, repairs: Vec<Repair>) -> Outcome {
        let order =
            Order::new(self.rules.committee.cluster, Command::Reconcile(Reconciliation { era, repairs }));
        self.run(GUEST, name(), Op::Order(signed(order).into()))
    }

    fn replacing(&self, record: Record) -> Repair {
        let replaces = self.tip.state.latest(&record.key()).unwrap().map(|it| it.number).unwrap_or_default();
        Repair { path: record.key().path, replaces, versions: vec![Some(record)] }
    }

    pub(crate) fn repair(&mut self, record: Record) -> Outcome {
        let outcome = self.reconcile(self.rules.committee.era, vec![self.replacing(record)]);
        self.idle(1);
        outcome
    }

    pub(crate) fn register(&self, part: Register) -> Vec<Registered> {
        let query = Query::Register { key: file(""), part, from: Vec::new() };
        match self.tip.state.prove(&self.tip.header.range, &query).unwrap().0 {
            Found::Register { entries, next: None } => entries,
            other => panic!("{other:?}"),
        }
    }
}

/// The ring as it was with one file, and a later state of it that has frozen the project.
fn ring_and_frozen() -> [Ring; 2] {
    let [ring, mut frozen] = [(); 2].map(|()| {
        let mut ring = Ring::with_project();
        assert_eq!(ring.touch(), saved(1));
        ring
    });
    frozen.run(OWNER, file("a"), Op::Delete { condition: Condition::Always });
    assert_eq!(frozen.freeze(), DONE);
    [ring, frozen]
}

#[test]
fn w16_a_ring_reopens_only_once_it_has_every_removal_that_its_dropped_history_allows() {
    let (mut catalog, [mut ring, frozen]) = (Ring::catalog(), ring_and_frozen());
    ring.recover_lossily();
    assert_eq!(ring.touch(), PROVISIONAL);

    // This page is later than the recovery, and the catalog can still take the dropped freeze.
    assert_eq!(ring.run(GUEST, file(""), catalog.news_after(0)), DONE);
    assert_eq!(ring.rekey(60), DONE);
    assert!(ring.is_provisional());
    assert_eq!(catalog.remove(OWNER, &frozen), DONE);

    catalog.announce(&ring);
    ring.read_all_news_of(&catalog);
    assert!(!ring.is_provisional());
    assert_eq!(ring.touch(), Outcome::Refused(Refusal::NoProject));
    assert!(ring.tip.state.latest(&file("a")).unwrap().unwrap().content.is_some(), "it erased a live file");
}

#[test]
fn w16_an_entry_for_an_earlier_recovery_reopens_no_ring() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    ring.recover_lossily();
    catalog.announce(&ring);
    ring.recover_lossily();
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.touch(), PROVISIONAL);
    catalog.announce(&ring);
    ring.read_all_news_of(&catalog);
    assert!(ring.touch().is_applied());
}

#[test]
fn w16_a_ring_that_has_lost_a_project_does_not_found_it_again_after_its_removal() {
    let (mut catalog, [_, frozen], mut ring) = (Ring::catalog(), ring_and_frozen(), Ring::new(RingId(1)));
    let claim = catalog.fact(&Record::Project(project()));
    assert_eq!(catalog.remove(OWNER, &frozen), DONE);
    ring.recover_lossily();
    assert_eq!(ring.import(claim.clone()), PROVISIONAL);
    catalog.announce(&ring);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.import(claim), OUTDATED);
}

#[test]
fn w17_a_provisional_catalog_changes_no_name_founds_no_project_and_reopens_no_ring() {
    let (mut catalog, [mut ring, frozen]) = (Ring::catalog(), ring_and_frozen());
    catalog.recover_lossily();
    let other = Record::Project(Project::new(RingId(1), "other", SiteId(0), 1, public(GUEST), 0));
    let outcomes = [
        catalog.run(GUEST, other.key(), create(&other)),
        catalog.remove(OWNER, &frozen),
        catalog.cancel(OWNER, &frozen),
    ];
    assert_eq!(outcomes, [PROVISIONAL; 3]);
    assert_eq!(Ring::new(RingId(1)).import(catalog.fact(&Record::Project(project()))), PROVISIONAL);
    ring.recover_lossily();
    catalog.announce(&ring);
    ring.read_all_news_of(&catalog);
    assert!(ring.is_provisional());

    assert_eq!(catalog.repair(reconciled()), DONE);
    ring.read_all_news_of(&catalog);
    assert!(ring.touch().is_applied() && catalog.run(GUEST, other.key(), create(&other)).is_applied());
}

#[test]
fn w17_an_order_applies_once_in_its_era_and_gives_nobody_a_right() {
    let mut catalog = Ring::catalog();
    catalog.recover_lossily();
    let (era, reopening) = (catalog.rules.committee.era, catalog.replacing(reconciled()));
    let misplaced = Repair { path: "projects/other".into(), ..catalog.replacing(user(40, true)) };
    let deleting = Repair { versions: vec![None], ..catalog.replacing(user(GUEST, true)) };
    let second_holder =
        catalog.replacing(Record::Project(Project::new(RingId(1), "survey", SiteId(0), 1, public(GUEST), 0)));
    for repair in [catalog.replacing(user(40, false)), misplaced, deleting, second_holder] {
        assert_eq!(catalog.reconcile(era, vec![reopening.clone(), repair.clone()]), INVALID, "{repair:?}");
    }
    catalog.recover_lossily();
    assert_eq!(catalog.reconcile(era, vec![reopening.clone()]), OUTDATED);
    assert!(catalog.is_provisional());
    let era = catalog.rules.committee.era;
    assert_eq!([(); 2].map(|()| catalog.reconcile(era, vec![reopening.clone()])), [DONE, OUTDATED]);
}

#[test]
fn w17_a_ring_registers_each_claim_and_removal_and_knows_which_claims_it_lacks() {
    let (mut catalog, mut ring) = (Ring::catalog_under(Ruleset::V0), Ring::with_project_under(Ruleset::V0));
    let lacking = |ring: &Ring| ring.tip.state.unregistered_projects(&ring.tip.header.range).unwrap();
    let entry = |ring: &Ring| match &ring.register(Register::Projects)[..] {
        [Registered::Project(it)] => {
            (it.claim.clone().map(|(_, claim)| claim), it.removal.clone(), it.is_open)
        }
        other => panic!("{other:?}"),
    };
    assert_eq!(ring.run(IDENTITY, file(""), Op::RaiseRules { epoch: Epoch(0), ruleset: Ruleset::V1 }), DONE);
    assert_eq!(lacking(&ring), [project().id]);
    let raise = Op::RaiseRules { epoch: Epoch(0), ruleset: Ruleset::V1 };
    assert_eq!(catalog.run(IDENTITY, name(), raise), DONE);
    catalog.idle(1);
    assert_eq!(ring.import(catalog.fact(&Record::Project(project()))), DONE);
    assert_eq!(
        (lacking(&ring), entry(&ring)),
        (Vec::new(), (Some(project()), Removal::begin(project().id, 0), true))
    );

    catalog.announce(&ring);
    assert_eq!(ring.freeze(), DONE);
    assert!(!entry(&ring).2);
    assert_eq!([catalog.remove(OWNER, &ring), ring.follow(&catalog)], [DONE; 2]);
    let (claim, removal, _) = entry(&ring);
    assert!(claim == Some(project()) && removal.erases(), "the erasure took the entry with it");
}
