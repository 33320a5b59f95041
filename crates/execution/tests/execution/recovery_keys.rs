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

/// OP38b.
#[test]
fn w25_the_upgrade_lowers_earlier_recovery_keys_in_each_ring_and_no_owner() {
    const PROMOTED: u32 = 42;
    let (owner, recovery) = (1u8, 2u8);
    let mut first = Ring::with_project_under(Ruleset::V3);
    let mut entries = vec![(OWNER, owner), (RECOVERY_KEY, recovery), (PROMOTED, recovery)];
    // They take more than one block.
    entries.extend([(OWNER, owner); 200]);
    entries.push((PROMOTED, owner));
    for (position, (who, role)) in (0..).zip(entries) {
        let (parent, new_key) = ((1u8, Hash::default()), None::<()>);
        let entry =
            encode(&(public(OWNER), parent, new_key, vec![(public(who), role, [0u8; 80])], [0u8; 64]));
        let grants = vec![(public(who), Some(Right::Own))];
        assert_eq!(
            first.run(OWNER, file(""), Op::AppendToKeyring { position, entry: entry.into(), grants }),
            DONE
        );
    }
    assert_eq!(first.split(Some("m")), DONE);
    let mut second = first.child_ring();
    let upgrade = |ring: &mut Ring| {
        ring.idle(1);
        ring.raise_level();
        ring.idle(4);
    };
    let rights = |ring: &Ring| {
        [OWNER, PROMOTED, RECOVERY_KEY]
            .map(|who| ring.tip.state.change().grant(project().id, &public(who)).unwrap())
    };
    let lowered = [Right::Own, Right::Own, Right::Recover].map(Some);

    upgrade(&mut first);
    assert_eq!(rights(&first), lowered);
    assert_eq!(first.run(RECOVERY_KEY, file("a"), save(Condition::Always, b"a")), DENIED);
    let after = second.watermark().number;
    let lowering = first.change_after(after).unwrap();
    assert_eq!([Ruleset::V3, Ruleset::V4].map(|rules| lowering.is_known_under(rules)), [false, true]);
    upgrade(&mut second);
    second.follow_log_of(&first);
    assert_eq!((rights(&second), second.watermark().differs), (lowered, false));
}
