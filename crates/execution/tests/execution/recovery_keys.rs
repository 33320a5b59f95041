//! A recovery key can only make an enrolled user an owner (rule W25).

use keel_proof::catalog::Record;
use keel_proof::removal::History;
use keel_proof::*;

use crate::ring::*;

const RECOVERY_KEY: u32 = 40;
const UNENROLLED: u32 = 41;

fn grant(user: u32, right: Option<Right>) -> Op {
    Op::Share { grants: vec![(public(user), right)] }
}

fn with_a_recovery_key() -> Ring {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), grant(RECOVERY_KEY, Some(Right::Recover))), DONE);
    ring
}

fn recover(catalog: &Ring, owner: u32, record: &Record) -> Op {
    Op::Recover { owner: public(owner), enrolment: catalog.fact(record).into() }
}

#[test]
fn w25_a_recovery_key_reads_nothing_changes_nothing_and_is_no_owner() {
    let mut ring = with_a_recovery_key();
    let (id, recovery_key) = (project().id, public(RECOVERY_KEY));
    assert_eq!(ring.tip.state.right(id, &recovery_key), Ok(None));
    assert_eq!(ring.look_up(Query::Standing(file(""), recovery_key)), Found::Standing(None));
    let entry = Op::AppendToKeyring { position: 0, entry: vec![1].into(), grants: Vec::new() };
    for op in [grant(UNENROLLED, Some(Right::Read)), entry, Op::Freeze(History::Erase)] {
        assert_eq!(ring.run(RECOVERY_KEY, file(""), op), DENIED);
    }
    assert_eq!(ring.run(RECOVERY_KEY, file("a"), save(Condition::Always, b"a")), DENIED);
    assert_eq!(ring.run(OWNER, file(""), grant(OWNER, None)), INVALID);
}

#[test]
fn w25_a_recovery_key_makes_only_an_enrolled_user_an_owner() {
    let (mut ring, mut catalog) = (with_a_recovery_key(), Ring::catalog());
    let (guest, early) = (user(GUEST, false), recover(&catalog, OWNER, &user(OWNER, false)));
    for record in [user(UNENROLLED, false), guest.clone(), Record::Project(project())] {
        assert_eq!(ring.run(RECOVERY_KEY, file(""), recover(&catalog, UNENROLLED, &record)), INVALID);
    }
    assert_eq!(ring.run(GUEST, file(""), recover(&catalog, GUEST, &guest)), DENIED);

    // The key outlives its maker's revocation, and cannot bring her back, even with an old proof.
    assert_eq!(catalog.publish(&[(1, user(OWNER, true))]), DONE);
    assert_eq!(ring.run(RECOVERY_KEY, file(""), recover(&catalog, OWNER, &user(OWNER, true))), INVALID);
    assert_eq!(ring.import(catalog.fact(&user(OWNER, true))), DONE);
    assert_eq!(ring.run(RECOVERY_KEY, file(""), recover(&catalog, GUEST, &guest)), DONE);
    assert_eq!(ring.guests_right(), Some(Right::Own));
    assert_eq!(ring.run(GUEST, file(""), grant(OWNER, None)), DONE);
    assert_eq!(ring.run(RECOVERY_KEY, file(""), early), INVALID);
}

#[test]
fn w25_a_recovery_key_that_is_removed_or_revoked_does_nothing() {
    let mut catalog = Ring::catalog();
    assert_eq!(catalog.publish(&[(0, user(RECOVERY_KEY, true))]), DONE);
    let (mut removed, mut revoked) = (with_a_recovery_key(), with_a_recovery_key());
    assert_eq!(removed.run(OWNER, file(""), grant(RECOVERY_KEY, None)), DONE);
    assert_eq!(revoked.import(catalog.fact(&user(RECOVERY_KEY, true))), DONE);
    for mut ring in [removed, revoked] {
        assert_eq!(ring.run(RECOVERY_KEY, file(""), recover(&catalog, GUEST, &user(GUEST, false))), DENIED);
    }
}

#[test]
fn w25_each_ring_of_a_split_project_gets_the_new_owner() {
    let [catalog, mut lower, mut upper] = crate::removal::split_project();
    assert_eq!(lower.run(OWNER, file(""), grant(RECOVERY_KEY, Some(Right::Recover))), DONE);
    upper.follow_log_of(&lower);
    let op = recover(&catalog, GUEST, &user(GUEST, false));
    assert_eq!(upper.run(RECOVERY_KEY, upper.first_key(), op.clone()), INVALID);
    assert_eq!(lower.run(RECOVERY_KEY, file(""), op), DONE);
    upper.follow_log_of(&lower);
    assert_eq!((upper.guests_right(), upper.watermark().differs), (Some(Right::Own), false));
}
