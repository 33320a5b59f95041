use std::time::Duration;

use keel_proof::*;

use crate::ring::*;

fn rekey(epoch: u64, voting: OfferedKey) -> Op {
    Op::Rekey { epoch: Epoch(epoch), voting }
}

#[test]
fn a_new_key_ends_the_epoch_and_only_the_next_epoch_goes_on() {
    let mut ring = Ring::with_project();
    let (old, mut draft) = (ring.rules.clone(), ring.draft());
    assert_eq!(draft.push(ring.entry(IDENTITY + 3, file(""), rekey(0, offer(50, IDENTITY + 3)))), Ok(DONE));
    assert!(draft.is_closed());
    assert!(draft.push(ring.entry(OWNER, file("a"), save(Condition::Always, b"a"))).is_err());
    let handover = ring.commit(draft).header;

    let mut expected = Committee { epoch: Epoch(1), first_view: VIEW, ..(*old.committee).clone() };
    expected.members[3].voting = public(50);
    assert_eq!(handover.handover, Some(Header::digest_of_successors(&[expected])));

    let (mut next, _) = ring.draft().finish().unwrap();
    assert_eq!(
        (next.header.epoch, next.header.height, next.header.parent),
        (Epoch(1), handover.height.next(), handover.hash())
    );
    assert!(ring.check(&next).is_ok());
    next.header.epoch = Epoch(0);
    let extended = old.check(&handover, &ring.tip.state, &next);
    assert_eq!(extended.err(), Some(Invalid::Malformed("nothing extends a handover").into()));
}

#[test]
fn an_epoch_begins_only_at_a_handover() {
    let mut ring = Ring::with_project();
    let (mut block, _) = ring.draft().finish().unwrap();
    block.header.epoch = Epoch(1);
    ring.rules.committee = Committee { epoch: Epoch(1), ..(*ring.rules.committee).clone() }.into();
    assert_eq!(ring.check(&block).err(), Some(Invalid::Epoch { expected: Epoch(1), found: Epoch(0) }.into()));
}

#[test]
fn only_a_members_identity_may_ask_for_this_epoch_and_a_sound_new_key() {
    let mut ring = Ring::with_project();
    // R = the identity and s = 0 verifies under any key of small order.
    let weak =
        OfferedKey { key: PublicKey([0; 32]), proof: Signature(std::array::from_fn(|at| (at == 0).into())) };
    for (author, op, expected) in [
        (OWNER, rekey(0, offer(50, OWNER)), DENIED),
        (3, rekey(0, offer(50, 3)), DENIED),
        (IDENTITY + 3, rekey(1, offer(50, IDENTITY + 3)), OUTDATED),
        (IDENTITY + 3, rekey(0, weak), INVALID),
        (IDENTITY + 3, rekey(0, offer(2, IDENTITY + 3)), INVALID),
        (IDENTITY + 3, rekey(0, offer(3, IDENTITY + 3)), INVALID),
    ] {
        assert_eq!(ring.run(author, file(""), op), expected);
        assert_eq!(ring.tip.header.handover, None);
    }
}

/// A server shows its offer to every member, so a liar has the key and the proof before the ring does.
#[test]
fn a_liar_cannot_claim_the_key_that_another_server_offers() {
    let (mut ring, wanted) = (Ring::with_project(), offer(50, IDENTITY + 3));
    assert_eq!(ring.run(IDENTITY, file(""), rekey(0, wanted)), INVALID);
    assert_eq!(ring.run(IDENTITY + 3, file(""), rekey(0, wanted)), DONE);

    let mut catalog = Ring::new(RingId::CATALOG);
    let start = catalog.rules.committee.range.start.clone();
    assert_eq!(catalog.run(IDENTITY, start.clone(), Op::NextKeys(vec![offer(0, IDENTITY), wanted])), INVALID);
    assert_eq!(catalog.run(IDENTITY + 3, start, Op::NextKeys(vec![offer(3, IDENTITY + 3), wanted])), DONE);
}

/// The administrators' order that gives the ring's last seat to this server.
fn order_to_seat(ring: &Ring, server: u32) -> Box<ProvenOrder> {
    let mut to = ring.rules.committee.next_members();
    to[3] = NextMember { server: ServerId(server), identity: public(IDENTITY + server), ..to[3] };
    order_to_move(ring, to)
}

fn order_to_move(ring: &Ring, to: Vec<NextMember>) -> Box<ProvenOrder> {
    let committee = &ring.rules.committee;
    let member_change = MemberChange {
        seating: committee.seating(),
        ring: committee.ring,
        from: committee.servers().collect(),
        to,
        expires: Time(u64::MAX),
    };
    let order = Order::new(committee.cluster, Command::ChangeMembers(member_change));
    let order = ADMINISTRATORS.into_iter().fold(order, |order, signer| order.signed_by(&key(signer)));
    ProvenOrder::new(ring.rules.directory.founding.founding_summary(), Vec::new(), order).into()
}

#[test]
fn a_joiner_must_hold_the_key_that_it_offers() {
    let mut ring = Ring::with_project();
    let (proven_order, joiner) = (order_to_seat(&ring, 9), IDENTITY + 9);
    let join = |voting| Op::Join { proven_order: proven_order.clone(), epoch: Epoch(0), voting };
    assert_eq!(ring.run(joiner, file(""), join(offer(50, IDENTITY))), INVALID);
    assert_eq!(ring.run(joiner, file(""), join(offer(50, joiner))), DONE);
}

#[test]
fn a_joiners_request_does_not_count_after_the_rings_time_has_fallen_back() {
    let mut ring = Ring::with_project();
    let joiner =
        |n| NextMember { server: ServerId(n), site: SiteId(n as u16), identity: public(IDENTITY + n) };
    let to = ring.rules.committee.next_members().into_iter().chain((100..103).map(joiner)).collect();
    let (proven_order, right) = (order_to_move(&ring, to), ring.time);
    let ask = |ring: &mut Ring, n| {
        let (proven_order, voting) = (proven_order.clone(), offer(n + 100, IDENTITY + n));
        let epoch = ring.rules.committee.epoch;
        assert_eq!(ring.run(IDENTITY + n, file(""), Op::Join { proven_order, epoch, voting }), DONE);
        ring.rules.committee.members.len()
    };
    assert!(ring.set_clocks(right + Duration::from_secs(3600)));
    ask(&mut ring, 100);
    assert!(ring.set_clocks(right + Duration::from_secs(60)));
    assert_eq!([101, 102, 100].map(|n| ask(&mut ring, n)), [4, 4, 7]);
}

#[test]
fn each_server_backs_off_up_to_a_cap_and_is_forgiven_in_time() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.rekey(50), DONE);
    for (voting, seconds) in (51..).zip((1..=19).chain([19]).map(|doublings| 1 << doublings)) {
        ring.wait(Duration::from_secs(seconds - 1));
        assert_eq!(ring.rekey(voting), OUTDATED);
        ring.wait(Duration::from_secs(1));
        assert_eq!(ring.rekey(voting), DONE);
    }
    let epoch = ring.rules.committee.epoch.0;
    assert_eq!(ring.run(IDENTITY, file(""), rekey(epoch, offer(80, IDENTITY))), DONE);

    ring.wait(Duration::from_secs(20 * 7 * 24 * 3600));
    assert_eq!(ring.rekey(81), DONE);
    ring.wait(Duration::from_secs(2));
    assert_eq!(ring.rekey(82), DONE);
}

#[test]
fn a_liar_that_is_never_replaced_cannot_take_a_rings_epoch_chain_past_a_frame() {
    let (mut ring, mut bytes) = (Ring::with_project(), 0);
    for voting in 100..20_000 {
        ring.wait(Duration::from_secs(7 * 24 * 3600));
        ring.rekey(voting);
        bytes += ring.epoch_changes.drain(..).map(|change| encode(&change).len()).sum::<usize>();
        assert!(bytes <= 8 << 20, "the epoch chain has outgrown a frame after {} weeks", voting - 100);
    }
}

/// Under the first rules a recovery takes the very epoch that the handover would have begun.
#[test]
fn f3_a_recovered_ring_builds_on_no_handover_that_it_passed_over() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    assert_eq!(ring.rekey(50), DONE);
    let (block, _) = ring.draft().finish().unwrap();
    assert!(ring.check(&block).is_ok());
    std::sync::Arc::make_mut(&mut ring.rules.committee).recovered_from = Some(ring.tip.header.parent);
    assert!(ring.check(&block).is_err());
}
