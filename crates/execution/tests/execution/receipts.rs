use std::time::Duration;

use keel_proof::content::Content;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::*;

use crate::ring::*;

const LARGE: Content = Content { size: INLINE_BYTES + 1, root: Hash([1; 32]), depth: 0 };

/// Leases that end now.
pub fn receipts(ring: &Ring, project: ProjectId, content: Content, servers: &[u32]) -> Vec<Receipt> {
    let (committee, expires) = (&ring.rules.committee, ring.time);
    let statement = committee.statement(Claim::Receipt { project, content, expires });
    let receipt = |n: &u32| Receipt {
        server: ServerId(*n),
        epoch: committee.epoch,
        expires,
        batch_signature: BatchSignature::alone(&key(*n), &statement),
    };
    servers.iter().map(receipt).collect()
}

fn upload(ring: &mut Ring, servers: &[u32]) -> Entry {
    let op = Op::Save { condition: Condition::Always, content: LARGE, metadata: Metadata::new() };
    Entry { receipts: receipts(ring, project().id, LARGE, servers), ..ring.entry(OWNER, file("a"), op) }
}

#[test]
fn large_content_needs_receipts_from_2f_plus_1_members() {
    let mut ring = Ring::with_project();
    for (servers, why) in [
        (&[][..], Invalid::TooFewSigners { found: 0, needed: 3 }),
        (&[0, 1], Invalid::TooFewSigners { found: 2, needed: 3 }),
        (&[0, 1, 1], Invalid::RepeatedSigner(ServerId(1))),
        (&[0, 1, 4], Invalid::Stranger(ServerId(4))),
    ] {
        let entry = upload(&mut ring, servers);
        assert_eq!(ring.rejection(entry), why);
    }
    let entry = upload(&mut ring, &[0, 2, 3]);
    assert_eq!(ring.submit(entry), saved(1));
}

#[test]
fn a_receipt_is_for_one_content_in_one_project() {
    let mut ring = Ring::with_project();
    let entry = upload(&mut ring, &[]);
    for (project, content) in
        [(ProjectId(1), LARGE), (project().id, Content { root: Hash([2; 32]), ..LARGE })]
    {
        let receipts = receipts(&ring, project, content, &[0, 1, 2]);
        assert_eq!(ring.rejection(Entry { receipts, ..entry.clone() }), Invalid::Signature);
    }
}

#[test]
fn a_lease_ends_by_the_headers_time_and_renewing_it_makes_no_second_request() {
    let mut ring = Ring::with_project();
    let entry = upload(&mut ring, &[0, 1, 2]);
    ring.wait(Duration::from_micros(1));
    assert_eq!(ring.rejection(entry.clone()), Invalid::Expired);
    let renewed =
        |servers| Entry { receipts: receipts(&ring, project().id, LARGE, servers), ..entry.clone() };
    let (first, second) = (renewed(&[0, 1, 2]), renewed(&[1, 2, 3]));
    assert_eq!(ring.submit(first), saved(1));
    assert_eq!(ring.rejection(second), Invalid::Malformed("a request has an outcome already"));
}

#[test]
fn a_receipt_outlives_its_epoch_but_not_its_members_disk() {
    let mut ring = Ring::with_project();
    let (kept, lost) = (upload(&mut ring, &[0, 1, 2]), upload(&mut ring, &[0, 1, 3]));
    assert_eq!(ring.rekey(50), DONE);
    assert_eq!(ring.rejection(lost), Invalid::Signature);
    assert_eq!(ring.submit(kept), saved(1));
}

#[test]
fn a_receipt_from_a_time_that_was_taken_back_is_refused() {
    let mut ring = Ring::with_project();
    let right = ring.time;
    assert!(ring.set_clocks(right + Duration::from_secs(3600)));
    let receipts = receipts(&ring, project().id, LARGE, &[0, 1, 2]);
    assert!(ring.set_clocks(right));
    let entry = upload(&mut ring, &[0, 1, 2]);
    assert_eq!(
        ring.rejection(Entry { receipts, ..entry }),
        Invalid::Malformed("a receipt ends too far in the future")
    );
    let entry = upload(&mut ring, &[0, 1, 2]);
    assert_eq!(ring.submit(entry), saved(1));
}
