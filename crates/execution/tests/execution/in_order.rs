//! Rule X6: a change that names an earlier request applies only if that has.

use keel_proof::*;

use crate::ring::*;

const EARLY: Outcome = Outcome::Refused(Refusal::Early);

fn key_of(entry: &Entry) -> Option<RequestKey> {
    Some(entry.signed.request.request_key())
}

#[test]
fn a_run_applies_in_its_order_even_within_one_block() {
    let mut ring = Ring::with_project();
    let out = ring.entry(OWNER, file("out"), save(Condition::Absent, b"rows"));
    let done = ring.entry(OWNER, file("done"), save(Condition::Absent, b"").after(key_of(&out)));
    let delete = Op::Delete { condition: Condition::Always }.after(key_of(&done));
    let delete = ring.entry(OWNER, file("out"), delete);
    let mut draft = ring.draft();
    assert_eq!([out, done, delete].map(|entry| draft.push(entry).unwrap()), [saved(1), saved(1), saved(2)]);
    ring.commit(draft);
}

#[test]
fn a_change_is_refused_if_the_earlier_request_is_missing_refused_or_in_conflict() {
    let mut ring = Ring::with_project();
    let unsent = ring.entry(OWNER, file("out"), save(Condition::Absent, b"rows"));
    let denied = ring.entry(GUEST, file("out"), save(Condition::Absent, b"rows"));
    let overtaken = ring.entry(OWNER, file("out"), save(Condition::Version(VersionNumber(7)), b"rows"));
    assert_eq!(ring.submit(denied.clone()), DENIED);
    assert!(matches!(ring.submit(overtaken.clone()), Outcome::Conflict { .. }));
    for earlier in [unsent, denied, overtaken] {
        let done = ring.entry(OWNER, file("done"), save(Condition::Absent, b"").after(key_of(&earlier)));
        let next = save(Condition::Absent, b"").after(key_of(&done));
        assert_eq!(ring.submit(done), EARLY);
        assert_eq!(ring.run(OWNER, file("next"), next), EARLY);
    }
    assert_eq!(ring.counted().files, 0);
}

#[test]
fn following_a_request_gives_no_right_and_needs_ruleset_3() {
    let mut ring = Ring::with_project();
    let out = ring.entry(OWNER, file("out"), save(Condition::Absent, b"rows"));
    let done = save(Condition::Absent, b"").after(key_of(&out));
    ring.submit(out);
    assert_eq!(ring.run(GUEST, file("done"), done.clone()), DENIED);
    let mut old = Ring::with_project_under(Ruleset::V2);
    let entry = old.entry(OWNER, file("done"), done);
    assert!(matches!(old.rejection(entry), Invalid::Malformed(why) if why.contains("no such operation")));
}
