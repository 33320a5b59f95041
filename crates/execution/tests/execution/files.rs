use keel_proof::content::Content;
use keel_proof::*;

use crate::ring::*;

fn share(grants: &[(u32, Option<Right>)]) -> Op {
    Op::Share { grants: grants.iter().map(|(user, right)| (public(*user), *right)).collect() }
}

#[test]
fn conditions_are_judged_against_the_latest_version_and_numbers_never_restart() {
    let at = |number| Condition::Version(VersionNumber(number));
    let conflict = |latest, live| Outcome::Conflict { latest: VersionNumber(latest), live };
    let delete = |condition| Op::Delete { condition };
    let story = [
        (delete(Condition::Always), Outcome::Absent(VersionNumber(0))),
        (save(at(1), b"a"), conflict(0, false)),
        (save(at(0), b"a"), saved(1)),
        (save(Condition::Absent, b"b"), conflict(1, true)),
        (save(at(1), b"b"), saved(2)),
        (delete(at(1)), conflict(2, true)),
        (delete(at(2)), saved(3)),
        (delete(Condition::Always), Outcome::Absent(VersionNumber(3))),
        (save(at(0), b"c"), conflict(3, false)),
        (save(Condition::Absent, b"c"), saved(4)),
        (save(Condition::Always, b"d"), saved(5)),
    ];
    let (mut apart, mut together) = (Ring::with_project(), Ring::with_project());
    let mut draft = together.draft();
    for (op, expected) in story {
        assert_eq!(apart.run(OWNER, file("a"), op.clone()), expected);
        assert_eq!(draft.push(together.entry(OWNER, file("a"), op)), Ok(expected));
    }
    together.commit(draft);
    let history = Query::History { key: file("a"), before: None, limit: 9 };
    let [apart, together] =
        [apart, together].map(|ring| ring.tip.state.prove(&ring.tip.header.range, &history).unwrap().0);
    let (Found::History(apart, _), Found::History(together, _)) = (apart, together) else {
        panic!("no history")
    };
    assert_eq!(Vec::from_iter(apart.iter().map(|version| version.born.0)), [12, 11, 8, 6, 4]);
    let in_one_block = apart.into_iter().map(|version| Version { born: Height(2), ..version });
    assert_eq!(Vec::from_iter(in_one_block), together);
}

#[test]
fn a_version_records_its_request_and_the_headers_time() {
    let mut ring = Ring::with_project();
    let (content, metadata) = (Content::of_chunk(b"a"), Metadata::from([("type".into(), vec![1].into())]));
    let entry = ring.entry(
        OWNER,
        file("a"),
        Op::Save { condition: Condition::Always, content, metadata: metadata.clone() },
    );
    let (number, request) = (VersionNumber(1), entry.signed.request.id());
    ring.submit(entry);
    let version = Version {
        number,
        author: public(OWNER),
        request,
        time: ring.time,
        content: Some(content),
        metadata,
        stack: Default::default(),
        born: ring.tip.header.height,
    };
    assert_eq!(ring.tip.state.latest(&file("a")), Ok(Some(version)));
}

#[test]
fn a_write_needs_the_right_and_a_refusal_is_an_outcome() {
    let mut ring = Ring::with_project();
    let write = save(Condition::Always, b"a");
    for (right, expected) in [(Some(Right::Read), DENIED), (Some(Right::Write), saved(1)), (None, DENIED)] {
        assert_eq!(ring.run(OWNER, file(""), share(&[(GUEST, right)])), DONE);
        assert_eq!(ring.tip.state.right(project().id, &public(GUEST)), Ok(right));
        assert_eq!(ring.run(GUEST, file("a"), write.clone()), expected);
        assert_eq!(ring.run(GUEST, file(""), share(&[(GUEST, Some(Right::Own))])), DENIED);
    }
    assert_eq!(ring.run(GUEST, file("a"), Op::Delete { condition: Condition::Always }), DENIED);
    let nowhere = Key::new(ProjectId::first_in(RingId(1)), "a");
    assert_eq!(ring.run(OWNER, nowhere, write), Outcome::Refused(Refusal::NoProject));
}

#[test]
fn a_project_always_has_an_owner() {
    let (mut ring, own) = (Ring::with_project(), Some(Right::Own));
    assert_eq!(
        ring.run(OWNER, file(""), share(&[(OWNER, own), (GUEST, own), (GUEST, None), (OWNER, None)])),
        INVALID
    );
    assert_eq!(ring.run(OWNER, file(""), share(&[(OWNER, own), (GUEST, own)])), DONE);
    assert_eq!(ring.run(OWNER, file(""), share(&[(OWNER, None)])), DONE);
    assert_eq!(
        ring.run(GUEST, file(""), share(&[(GUEST, Some(Right::Write)), (OWNER, Some(Right::Read))])),
        INVALID
    );
    assert_eq!(ring.tip.state.right(project().id, &public(OWNER)), Ok(None));
}

#[test]
fn no_right_goes_to_a_key_that_anyone_can_sign_for() {
    let grants = vec![(PublicKey([0; 32]), Some(Right::Write))];
    assert_eq!(Ring::with_project().run(OWNER, file(""), Op::Share { grants }), INVALID);
}
