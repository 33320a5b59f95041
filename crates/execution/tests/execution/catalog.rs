use keel_proof::catalog::{Project, Record};
use keel_proof::*;

use crate::ring::*;

const DELETE: Op = Op::Delete { condition: Condition::Always };
const STRANGER: u32 = 40;

fn owned_by(owner: u32, name: &str) -> Project {
    Project::new(RingId(1), name, SiteId(0), 1, public(owner), 0)
}

fn create_project(catalog: &mut Ring, author: u32, project: Project) -> Outcome {
    let record = Record::Project(project);
    catalog.run(author, record.key(), create(&record))
}

fn administrators(keys: &[u32], threshold: u8) -> Record {
    Record::Administrators(Administrators { keys: keys.iter().copied().map(public).collect(), threshold })
}

#[test]
fn an_order_needs_the_threshold_and_applies_once_and_only_in_the_catalog() {
    let (mut catalog, records) = (Ring::catalog(), [(0, user(STRANGER, false))]);
    let [first, second, _] = ADMINISTRATORS;
    for signers in [&[first][..], &[first, first], &[first, OWNER]] {
        assert_eq!(catalog.order(signers, &records), DENIED);
    }
    assert_eq!(catalog.order(&[first, second], &records), DONE);
    assert_eq!(catalog.order(&[first, second], &records), OUTDATED);
    assert_eq!(Ring::with_project().publish(&records), INVALID);
}

#[test]
fn one_unsound_record_stops_the_whole_order() {
    let (mut catalog, good) = (Ring::catalog(), user(STRANGER, false));
    let weak = PublicKey([0; 32]);
    let unsound = [
        good.clone(),
        Record::User(catalog::User { key: weak, name: String::new(), revoked: false }),
        Record::Site(Site {
            id: SiteId(9),
            name: "x".repeat(limits::METADATA_BYTES),
            round_trips_ms: Vec::new(),
        }),
        Record::Ring(RingPlan { members: plan(2).members[1..].to_vec(), ..plan(2) }),
        Record::Ring(plan(1)),
        Record::Ring(plan(1 << 32)),
    ];
    for record in unsound {
        assert_eq!(catalog.publish(&[(0, good.clone()), (0, record)]), INVALID);
    }
    assert_eq!(catalog.publish(&[(0, good), (0, Record::Ring(plan(2)))]), DONE);
    assert_eq!(catalog.publish(&[(1, Record::Ring(plan(2)))]), INVALID);
}

#[test]
fn a_change_of_administrators_needs_the_old_and_the_new() {
    let (mut catalog, change) = (Ring::catalog(), [(1, administrators(&[60, 61], 2))]);
    assert_eq!(catalog.order(&[20, 21, 60], &change), DENIED);
    assert_eq!(catalog.order(&[20, 60, 61], &change), DENIED);
    assert_eq!(catalog.order(&[20, 21, 60], &[(1, administrators(&[60], 0))]), INVALID);
    assert_eq!(catalog.order(&[20, 21, 60, 61], &change), DONE);
    assert_eq!(catalog.order(&[20, 21], &[(0, user(STRANGER, false))]), DENIED);
    assert_eq!(catalog.order(&[60, 61], &[(0, user(STRANGER, false))]), DONE);
}

#[test]
fn only_enrolled_users_create_projects_and_only_their_own() {
    let mut catalog = Ring::catalog();
    assert_eq!(create_project(&mut catalog, STRANGER, owned_by(STRANGER, "a")), DENIED);
    assert_eq!(create_project(&mut catalog, GUEST, owned_by(OWNER, "a")), DENIED);
    assert_eq!(create_project(&mut catalog, GUEST, owned_by(GUEST, "a")), saved(1));
    assert_eq!(catalog.publish(&[(1, user(GUEST, true))]), DONE);
    assert_eq!(catalog.publish(&[(2, user(GUEST, false))]), INVALID);
    assert_eq!(create_project(&mut catalog, GUEST, owned_by(GUEST, "b")), DENIED);
}

#[test]
fn a_project_needs_a_sane_name_a_ring_and_an_id_of_its_own() {
    let mut catalog = Ring::catalog();
    let named = ["", "Upper", "a/b", "-a", &"a".repeat(64)].map(|name| owned_by(GUEST, name));
    let placed = [0, 2].map(|ring| Project::new(RingId(ring), "a", SiteId(0), 1, public(GUEST), 0));
    let hijack = Project { id: project().id, ..owned_by(GUEST, "a") };
    for project in named.into_iter().chain(placed).chain([hijack]) {
        assert_eq!(create_project(&mut catalog, GUEST, project), INVALID);
    }
}

#[test]
fn a_name_is_taken_and_no_delete_frees_it() {
    let (mut catalog, record) = (Ring::catalog(), Record::Project(project()));
    let taken = Outcome::Conflict { latest: VersionNumber(1), live: true };
    assert_eq!(create_project(&mut catalog, GUEST, owned_by(GUEST, "survey")), taken);
    assert_eq!(catalog.run(GUEST, record.key(), DELETE), DENIED);
    assert_eq!(catalog.run(OWNER, record.key(), DELETE), DENIED);
}

#[test]
fn a_claim_that_names_a_version_replaces_no_project() {
    let mut catalog = Ring::catalog();
    let mut claim = |name, follows| {
        let (record, condition) =
            (Record::Project(owned_by(GUEST, name)), Condition::Version(VersionNumber(follows)));
        let (content, metadata) = (content::Content::of_chunk(&[]), record.to_metadata());
        catalog.run(GUEST, record.key(), Op::Save { condition, content, metadata })
    };
    assert_eq!(claim("survey", 1), DENIED);
    assert_eq!(claim("survey", 0), Outcome::Conflict { latest: VersionNumber(1), live: true });
    assert_eq!(claim("reef", 0), Outcome::Saved(VersionNumber(1)));
}

#[test]
fn nothing_else_writes_the_catalog() {
    let (mut catalog, own) = (Ring::catalog(), Record::Project(owned_by(GUEST, "survey")));
    let (content, metadata) = (content::Content::of_chunk(&[]), own.to_metadata());
    let attempts = [
        (own.key(), Op::Save { condition: Condition::Always, content, metadata }),
        (user(STRANGER, false).key(), create(&own)),
        (user(STRANGER, false).key(), create(&user(STRANGER, false))),
        (catalog::project_key("a"), save(Condition::Absent, b"")),
        (catalog::administrators_key(), DELETE),
        (user(GUEST, false).key(), DELETE),
        (own.key(), Op::Share { grants: vec![(public(GUEST), Some(Right::Own))] }),
    ];
    for (key, op) in attempts {
        assert_eq!(catalog.run(GUEST, key, op), DENIED);
    }
}

#[test]
fn a_call_cannot_smuggle_a_record_in() {
    let forged = user(STRANGER, false);
    let (content, metadata) = (content::Content::of_chunk(&[]), forged.to_metadata());
    let action = call::Action::Save { condition: Condition::Always, content, metadata, completes: None };
    let call = Op::Call(Box::new(call::Call { token: None, alias: None, action }));
    let mut catalog = Ring::catalog();
    assert_eq!(create_project(&mut catalog, OWNER, owned_by(OWNER, "enrolled")), saved(1));
    assert_eq!(catalog.run(OWNER, forged.key(), call), DENIED);
}

/// Every server executes an order, so work that grows with the cluster would grow with its square.
#[test]
fn enrolling_a_user_does_not_go_through_the_founding_document() {
    let site = Record::Site(Site { id: SiteId(9), name: "x".into(), round_trips_ms: Vec::new() });
    let [enrolling, amending] = [user(STRANGER, false), site].map(|record| {
        let mut catalog = Ring::catalog();
        Work::of(|| assert_eq!(catalog.publish(&[(0, record)]), DONE)).bytes_hashed
    });
    let founding = encode(&*Ring::catalog().rules.directory.founding).len() as u64;
    assert!(enrolling + founding < amending, "{enrolling} + {founding} against {amending}");
}
