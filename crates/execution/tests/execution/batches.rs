use std::time::Duration;

use keel_execution::Error;
use keel_proof::limits::*;
use keel_proof::*;

use crate::ring::*;

const SECOND: Duration = Duration::from_secs(1);

fn write(ring: &mut Ring) -> Entry {
    ring.entry(OWNER, file("a"), save(Condition::Always, b"a"))
}

#[test]
fn a_request_applies_at_most_once_for_all_time() {
    let mut ring = Ring::with_project();
    let entry = write(&mut ring);
    let request = entry.signed.request.request_key();
    let mut draft = ring.draft();
    assert_eq!(draft.push(entry.clone()), Ok(saved(1)));
    assert!(matches!(draft.push(entry.clone()), Err(Error::Invalid(_))));
    ring.commit(draft);

    let repeated = Invalid::Malformed("a request has an outcome already");
    for (since_expiry, why, outcome) in [
        (Duration::ZERO, repeated, Some(saved(1))),
        (OUTCOME_RETENTION, Invalid::Expired, Some(saved(1))),
        (OUTCOME_RETENTION + SECOND, Invalid::Expired, None),
    ] {
        ring.time = request.expires + since_expiry;
        ring.commit(ring.draft());
        assert_eq!(ring.rejection(entry.clone()), why);
        assert_eq!(ring.tip.state.outcome(&request), Ok(outcome));
    }
}

#[test]
fn a_refused_request_stays_refused() {
    let mut ring = Ring::with_project();
    let entry = ring.entry(GUEST, file("a"), save(Condition::Always, b"a"));
    assert_eq!(ring.submit(entry.clone()), DENIED);
    ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
    ring.rejection(entry);
}

#[test]
fn an_idle_ring_keeps_its_root() {
    let mut ring = Ring::with_project();
    let root = ring.tip.header.root;
    ring.wait(SECOND);
    assert_eq!(ring.commit(ring.draft()).header.root, root);
}

#[test]
fn a_request_beyond_any_bound_is_invalid() {
    let mut ring = Ring::with_project();
    let good = write(&mut ring).signed.request;
    let rejection =
        |request: Request| ring.rejection(Entry { signed: request.sign(&key(OWNER)), receipts: Vec::new() });
    assert_eq!(rejection(Request { author: public(GUEST), ..good.clone() }), Invalid::Signature);
    assert_eq!(rejection(Request { cluster: ClusterId::default(), ..good.clone() }), Invalid::Cluster);
    assert_eq!(
        rejection(Request { key: Key::new(ProjectId::first_in(RingId(2)), "a"), ..good.clone() }),
        Invalid::Range
    );
    for malformed in [
        Request { expires: ring.time + REQUEST_LIFETIME + SECOND, ..good.clone() },
        Request { key: file(""), ..good.clone() },
        Request { key: file(&"a".repeat(PATH_BYTES + 1)), ..good.clone() },
        Request { op: Op::Share { grants: vec![(public(GUEST), None); ENTRY_BYTES / 32] }, ..good.clone() },
    ] {
        assert!(matches!(rejection(malformed), Invalid::Malformed(_)));
    }
}

#[test]
fn a_batch_closes_at_its_limits_with_its_content_counted() {
    for size in [0, INLINE_BYTES as usize] {
        let (mut ring, op) = (Ring::with_project(), save(Condition::Always, &vec![0; size]));
        let mut draft = ring.draft();
        while !draft.is_closed() {
            draft.push(ring.entry(OWNER, file("a"), op.clone())).unwrap();
        }
        let (mut block, _) = draft.finish().unwrap();
        let count = block.batch.entries.len();
        assert!(count <= BATCH_ENTRIES && encode(&block).len() + count * size <= BATCH_BYTES);
        assert!(count == BATCH_ENTRIES || (count + 3) * size > BATCH_BYTES);
        assert!(ring.check(&block).is_ok());
        block.batch.entries.push(write(&mut ring));
        assert_eq!(
            ring.check(&block).err(),
            Some(Invalid::Malformed("a batch goes on past a limit or a handover").into())
        );
    }
}

#[test]
fn a_block_must_end_in_exactly_its_header() {
    let mut ring = Ring::with_project();
    let mut draft = ring.draft();
    draft.push(write(&mut ring)).unwrap();
    let bytes = encode(&draft.finish().unwrap().0);
    for at in 0..bytes.len() {
        let mut tampered = bytes.clone();
        tampered[at] ^= 1;
        assert!(!borsh::from_slice(&tampered).is_ok_and(|block| ring.check(&block).is_ok()), "byte {at}");
    }
}

#[test]
fn time_never_goes_backward() {
    let mut ring = Ring::with_project();
    ring.time = ring.time - SECOND;
    let (mut block, _) = ring.draft().finish().unwrap();
    assert_eq!(block.header.time, ring.tip.header.time);
    block.header.time = ring.time;
    assert_eq!(
        ring.check(&block).err(),
        Some(Invalid::Malformed("a header is stamped before its parent").into())
    );
}

#[test]
fn a_damaged_disk_makes_no_block_and_blames_no_proposer() {
    let mut ring = Ring::with_project();
    let (entry, mut draft) = (write(&mut ring), ring.draft());
    draft.push(entry.clone()).unwrap();
    let (block, executed) = draft.finish().unwrap();
    let hashes = |state: &keel_proof::state::State| {
        let mut hashes = std::collections::BTreeSet::new();
        keel_proof::map::each_hash(&*state.map().pin(), state.root(), |hash| _ = hashes.insert(*hash))
            .unwrap();
        hashes
    };
    for replaced in hashes(&ring.tip.state).difference(&hashes(&executed.state)) {
        ring.nodes.remove(replaced);
    }
    assert!(matches!(ring.check(&block), Err(Error::Missing(_))));
    let mut draft = ring.draft();
    assert!(matches!(draft.push(entry), Err(Error::Missing(_))));
    assert!(draft.finish().is_err());
}

#[test]
fn a_batch_holds_few_costly_entries() {
    let mut ring = Ring::with_project();
    let (mut draft, mut entries) = (ring.draft(), 0);
    while !draft.is_closed() {
        let share = Op::Share { grants: vec![(public(GUEST), None); 1900] };
        draft.push(ring.entry(OWNER, file(""), share)).unwrap();
        entries += 1;
    }
    assert!(entries <= 6, "{entries}");
}

#[test]
fn labels_weigh_what_they_cost_and_a_batch_holds_as_many_as_it_always_has() {
    let mut ring = Ring::with_project();
    let metadata = Metadata::from_iter((0..400).map(|label| {
        (format!("{}{:x}", char::from(b'a' + (label / 16) as u8), label % 16), Blob::default())
    }));
    let op = Op::Save { condition: Condition::Always, content: content::Content::of_chunk(b""), metadata };
    let weight = keel_execution::weight(&ring.entry(OWNER, file("a"), op.clone()));
    let (mut draft, mut entries) = (ring.draft(), 0);
    while !draft.is_closed() {
        draft.push(ring.entry(OWNER, file("a"), op.clone())).unwrap();
        entries += 1;
    }
    let limit = BATCH_ENTRIES * keel_execution::ENTRY_WEIGHT + BATCH_BYTES;
    let bytes = encode(&ring.entry(OWNER, file("a"), op)).len();
    assert_eq!(entries, limit.div_ceil(keel_execution::ENTRY_WEIGHT + bytes + 400 * 128));
    assert!(weight >= 25 * keel_execution::ENTRY_WEIGHT);
}
