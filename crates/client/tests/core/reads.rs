use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_client::core::{Done, Operation};
use keel_client::{Class, Error, Recency};
use keel_proof::catalog::Record;
use keel_proof::content::Slice;
use keel_proof::*;
use keel_wire::reads::{Read, Span, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::ring::{HOME, Moment, Ring, START, owner, secret};
use crate::stage::Stage;

pub const PLAIN: Recency = Recency::Within(Duration::from_secs(5));

/// A ring in which "a" was saved as "one" and then as "two", and its owner at the home site.
fn two_versions() -> (Ring, Moment, Moment, Stage) {
    let mut ring = Ring::new();
    let (one, two) = (ring.save("a", b"one"), ring.save("a", b"two"));
    let stage = Stage::new(&ring, HOME, owner());
    (ring, one, two, stage)
}

pub fn honest(moment: &Moment, read: &Read, bytes: &[u8]) -> Reply {
    let slice = Some(Slice::cut(&bytes.to_vec().into(), 0..u64::MAX));
    Reply::Answer {
        answer: moment.answer_about(&read.query, &read.floor.marks),
        freshness: read.nonce.map(|nonce| moment.freshness(nonce)),
        slice,
    }
}

fn denial(moment: &Moment, read: &Read) -> Reply {
    let answer = Answer { proof: Proof::default(), ..moment.answer(&read.query) };
    Reply::Denied { answer, freshness: read.nonce.map(|nonce| moment.freshness(nonce)) }
}

fn latest(ring: &Ring, recency: Recency) -> Operation {
    let span = Some(Span { start: 0, end: u64::MAX });
    Operation::Read { query: Query::Latest(ring.key("a")), span, recency }
}

impl Stage {
    pub fn read(&mut self, ring: &Ring, recency: Recency) -> (ServerId, Read) {
        self.start(latest(ring, recency));
        self.asked()
    }

    /// The one read that was sent since the last call.
    pub fn asked(&mut self) -> (ServerId, Read) {
        match self.sent().as_slice() {
            [(server, Message::Reads(ToReads::Read(read)))] => (*server, (**read).clone()),
            other => panic!("expected one read, not {other:?}"),
        }
    }

    fn read_from(&mut self, moment: &Moment, ring: &Ring, bytes: &[u8]) -> ServerId {
        let (server, read) = self.read(ring, PLAIN);
        self.reply(server, honest(moment, &read, bytes));
        assert_eq!(self.bytes(), bytes);
        server
    }

    fn bytes(&mut self) -> Vec<u8> {
        match self.result() {
            Some(Ok(Done::Read(reading))) => reading.value.bytes.unwrap().to_vec(),
            other => panic!("expected bytes, not {other:?}"),
        }
    }

    /// Sends a false reply, and checks that it does not end the read, that its sender is marked as a liar, and that
    /// the read goes on to another server.
    fn catches(&mut self, server: ServerId, reply: Reply) -> (ServerId, Read) {
        self.reply(server, reply);
        assert!(self.result().is_none());
        assert!(self.liars().contains(&server));
        self.asked()
    }
}

#[test]
fn a_read_goes_to_the_sites_follower_and_tells_its_age() {
    let (ring, _, two, mut stage) = two_versions();
    stage.pass_time(Duration::from_secs(2));
    let (server, read) = stage.read(&ring, PLAIN);
    assert_eq!([server], ring.directory.placement(HOME).followers(read.ring));
    stage.reply(server, honest(&two, &read, b"two"));
    let Some(Ok(Done::Read(reading))) = stage.result() else { panic!("no answer") };
    assert_eq!((reading.age, &*reading.certificate), (Duration::from_secs(2), &two.certificate));
    assert_eq!(stage.core.deadline(), None);
}

#[test]
fn every_forgery_is_caught_and_its_sender_shunned() {
    type Forgery = fn(&mut Answer, &mut Option<Slice>, Answer);
    let forgeries: [Forgery; 6] = [
        |_, slice, _| *slice = Some(Slice(b"owt".to_vec().into())),
        |answer, _, _| answer.proof = Proof::default(),
        |answer, _, old| answer.proof = old.proof,
        |answer, _, _| drop(Arc::make_mut(&mut answer.certificate.0).votes.pop()),
        |answer, _, _| Arc::make_mut(&mut answer.certificate.0).header.epoch = Epoch(7),
        |answer, _, old| {
            Arc::make_mut(&mut answer.certificate.0).header.root = old.certificate.header.root;
            answer.proof = old.proof;
        },
    ];
    for forge in forgeries {
        let (ring, one, two, mut stage) = two_versions();
        let (liar, read) = stage.read(&ring, PLAIN);
        let Reply::Answer { mut answer, mut slice, .. } = honest(&two, &read, b"two") else { unreachable!() };
        forge(&mut answer, &mut slice, one.answer(&read.query));
        let (next, read) = stage.catches(liar, Reply::Answer { answer, freshness: None, slice });
        stage.reply(next, honest(&two, &read, b"two"));
        assert_eq!(stage.bytes(), b"two");
        assert_ne!(stage.read(&ring, PLAIN).0, liar);
    }
}

#[test]
fn a_server_has_only_a_few_replies_checked_and_none_unless_it_was_asked() {
    let (ring, _, two, mut stage) = two_versions();
    let (asked, read) = stage.read(&ring, PLAIN);
    for liar in [asked, ServerId(51)] {
        (0..100).for_each(|_| stage.reply(liar, honest(&two, &read, b"bad")));
    }
    assert_eq!(Vec::from_iter(stage.core.cluster_view().lies()), [(asked, 8)]);
}

/// An abridged answer, with or without the moment's certificate.
fn abridged(moment: &Moment, read: &Read, has_certificate: bool, bytes: &[u8]) -> Reply {
    Reply::Abridged {
        certificate: has_certificate.then(|| moment.certificate.clone()),
        proof: moment.proof_without(&read.query, &read.held.nodes),
        slice: Some(Slice(bytes.to_vec().into())),
    }
}

#[test]
fn a_second_read_needs_nothing_that_the_first_brought_and_still_has_whole_evidence() {
    let (ring, _, two, mut stage) = two_versions();
    stage.read_from(&two, &ring, b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    assert_eq!(read.held.header, Some((Epoch(0), two.certificate.header.height)));
    assert_eq!(two.proof_without(&read.query, &read.held.nodes), Proof::default());
    stage.reply(server, abridged(&two, &read, false, b"two"));
    let Some(Ok(Done::Read(reading))) = stage.result() else { panic!("no answer") };
    assert_eq!(reading.certificate_and_proof(), (two.certificate.clone(), two.answer(&read.query).proof));
}

#[test]
fn cached_nodes_cannot_stand_in_for_newer_ones() {
    let (mut ring, _, two, mut stage) = two_versions();
    stage.read_from(&two, &ring, b"two");
    let three = ring.save("a", b"three");
    let (liar, _) = stage.read(&ring, PLAIN);
    let (certificate, slice) = (Some(three.certificate.clone()), Some(Slice(b"two".to_vec().into())));
    let (next, read) = stage.catches(liar, Reply::Abridged { certificate, proof: Proof::default(), slice });
    stage.reply(next, abridged(&three, &read, true, b"three"));
    assert_eq!(stage.bytes(), b"three");
}

#[test]
fn a_cached_header_does_not_answer_a_fresh_read_or_one_that_it_is_too_old_for() {
    for recency in [Recency::Fresh, PLAIN] {
        let (ring, _, two, mut stage) = two_versions();
        stage.read_from(&two, &ring, b"two");
        stage.pass_time(Duration::from_secs(6));
        let (server, read) = stage.read(&ring, recency);
        stage.catches(server, abridged(&two, &read, recency == Recency::Fresh, b"two"));
    }
}

#[test]
fn a_read_never_goes_backward() {
    let (ring, one, two, mut stage) = two_versions();
    stage.read_from(&two, &ring, b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    assert_eq!(read.floor.height, two.certificate.header.height);
    stage.catches(server, honest(&one, &read, b"one"));
}

#[test]
fn a_header_older_than_the_reader_allows_is_refused() {
    let (ring, _, two, mut stage) = two_versions();
    stage.pass_time(Duration::from_secs(6));
    let (server, read) = stage.read(&ring, PLAIN);
    stage.catches(server, honest(&two, &read, b"two"));
}

#[test]
fn a_fresh_read_needs_attestations_of_its_own_nonce_that_its_header_reaches() {
    let (ring, one, two, mut stage) = two_versions();
    let earlier_nonce = stage.read(&ring, Recency::Fresh).1.nonce.unwrap();
    let (mut server, read) = stage.read(&ring, Recency::Fresh);
    for freshness in [None, Some(one.freshness(earlier_nonce)), Some(two.freshness(read.nonce.unwrap()))] {
        let slice = Some(Slice(b"one".to_vec().into()));
        server = stage.catches(server, Reply::Answer { answer: one.answer(&read.query), freshness, slice }).0;
    }
    stage.reply(server, honest(&two, &read, b"two"));
    assert_eq!(stage.bytes(), b"two");
}

#[test]
fn retired_members_cannot_answer_once_the_handover_is_known() {
    let (mut ring, _, _, mut stage) = two_versions();
    let mut thieves = ring.fork();
    stage.read_from(&ring.hand_over(), &ring, b"two");
    let forged = (0..5).map(|_| thieves.save("a", b"bad")).last().unwrap();
    for recency in [Recency::Fresh, PLAIN] {
        // Another user of the same client has no floor, and is protected all the same.
        stage.session = Stage::new(&ring, HOME, owner()).session;
        let (server, read) = stage.read(&ring, recency);
        assert_eq!(read.epoch, Epoch(1));
        stage.reply(server, honest(&forged, &read, b"bad"));
        assert!(stage.result().is_none());
    }
}

#[test]
fn q9_no_secondaries_and_no_f_members_can_deny_a_read() {
    for recency in [PLAIN, Recency::Fresh] {
        let (ring, _, two, mut stage) = two_versions();
        let (_, read) = stage.read(&ring, recency);
        let members = Vec::from_iter(two.committee.servers());
        let secondaries = ring.directory.servers.keys().filter(|server| !members.contains(server));
        let (liars, honest_members) = members.split_at(two.committee.faults());
        for server in secondaries.chain(liars).chain(liars) {
            stage.reply(*server, denial(&two, &read));
            assert!(stage.result().is_none(), "{server:?} was believed");
        }
        stage.reply(honest_members[0], honest(&two, &read, b"two"));
        assert!(stage.result().unwrap().is_ok());
    }
}

#[test]
fn q9_a_stranger_is_denied_once_f_plus_one_members_agree_and_they_are_asked_together() {
    let (ring, _, two, _) = two_versions();
    let mut stage = Stage::new(&ring, HOME, secret("user", 1));
    let (secondary, read) = stage.read(&ring, PLAIN);
    stage.reply(secondary, denial(&two, &read));
    let asked = stage.sent();
    assert_eq!(asked.len(), two.committee.faults() + 1);
    for (member, _) in asked {
        assert!(stage.result().is_none());
        stage.reply(member, denial(&two, &read));
    }
    assert!(matches!(stage.result(), Some(Err(Error::Denied))));
    assert_eq!(stage.read(&ring, PLAIN).0, secondary, "a true denial was held against its sender");
}

#[test]
fn q9_a_secondary_that_denies_falsely_is_avoided() {
    let (ring, _, two, mut stage) = two_versions();
    let liar = stage.read(&ring, PLAIN).0;
    for _ in 0..10 {
        let (server, read) = stage.read(&ring, PLAIN);
        if server != liar {
            return;
        }
        stage.reply(liar, denial(&two, &read));
        let member = stage.sent()[0].0;
        stage.reply(member, honest(&two, &read, b"two"));
        assert!(stage.result().unwrap().is_ok());
    }
    panic!("every read begins at the liar");
}

#[test]
fn q9_the_denial_of_a_fresh_read_must_be_fresh() {
    let (mut ring, _, before, _) = two_versions();
    let guest = secret("user", 1);
    let mut stage = Stage::new(&ring, HOME, guest.clone());
    let replay = denial(&before, &stage.read(&ring, Recency::Fresh).1);
    ring.apply(&owner(), "", Op::Share { grants: vec![(guest.public(), Some(Right::Read))] });
    let (server, _) = stage.read(&ring, Recency::Fresh);
    stage.catches(server, replay);
}

#[test]
fn q11_no_secondaries_and_no_f_members_can_hide_a_project() {
    let (ring, _, two, mut stage) = two_versions();
    let (from, hers) = (ring.key(""), (ProjectId(77), Some("hers".to_owned())));
    stage.start(Operation::Read {
        query: Query::OwnProjects(from.clone()),
        span: None,
        recency: Recency::Fresh,
    });
    let sent = stage.sent();
    assert_eq!(sent.len(), two.committee.faults() + 1, "enough members are asked at once");
    let Message::Reads(ToReads::Read(read)) = &sent[0].1 else { panic!("{sent:?} has no read") };
    let word = |projects, next| Reply::OwnProjects {
        answer: Answer { proof: Proof::default(), ..two.answer(&Query::Latest(ring.key("a"))) },
        freshness: read.nonce.map(|nonce| two.freshness(nonce)),
        own: state::OwnProjects { projects, next },
    };
    let members = Vec::from_iter(two.committee.servers());
    let secondaries = ring.directory.servers.keys().filter(|server| !members.contains(server));
    let (liars, honest_members) = members.split_at(two.committee.faults());
    for server in secondaries.chain(liars).chain(liars) {
        stage.reply(*server, word(Vec::new(), None));
        assert!(stage.result().is_none(), "{server:?} was believed");
    }
    let next = ProjectId(from.project.0 + 1);
    stage.reply(honest_members[0], word(vec![hers.clone()], Some(next)));
    let Some(Ok(Done::Read(reading))) = stage.result() else { panic!("f+1 members have spoken") };
    assert_eq!(reading.found, Found::OwnProjects { projects: vec![hers], next: Key::new(next, "") });
}

#[test]
fn a_silent_server_is_hedged_then_avoided_then_probed() {
    let (ring, _, two, mut stage) = two_versions();
    let silent = stage.read(&ring, PLAIN).0;
    let mut hedged = 0;
    while stage.read(&ring, PLAIN).0 == silent {
        stage.wait();
        let (next, read) = stage.asked();
        stage.reply(next, honest(&two, &read, b"two"));
        assert_eq!(stage.bytes(), b"two");
        hedged += 1;
        assert!(hedged < 10, "it is never avoided");
    }
    assert_ne!(stage.read_from(&two, &ring, b"two"), silent);
    stage.pass_time(Duration::from_secs(1));
    stage.start(latest(&ring, PLAIN));
    let [(probed, Message::Reads(ToReads::Read(read))), _] = &stage.sent()[..] else {
        panic!("the probe of a mute server must not keep its reader waiting")
    };
    assert_eq!(*probed, silent);
    stage.reply(silent, honest(&two, read, b"two"));
    assert_eq!(stage.bytes(), b"two");
    assert_eq!(stage.read_from(&two, &ring, b"two"), silent);
    assert_eq!(stage.liars(), []);
}

#[test]
fn a_late_server_keeps_its_place_while_the_others_are_late_too() {
    let (ring, _, two, mut stage) = two_versions();
    let first = stage.read(&ring, PLAIN).0;
    for _ in 0..7 {
        assert_eq!(stage.read(&ring, PLAIN).0, first);
        stage.wait();
        let (next, read) = stage.asked();
        stage.pass_time(Duration::from_millis(500));
        stage.reply(next, honest(&two, &read, b"two"));
        assert_eq!(stage.bytes(), b"two");
        stage.reply(first, honest(&two, &read, b"two"));
    }
}

/// After `answered` reads were answered, sends 1,000 reads to one server, which answers none. Counts how many are
/// sent to another server within `millis`.
fn hedges_within(millis: u64, answered: usize, talking: bool) -> usize {
    let (ring, _, two, mut stage) = two_versions();
    (0..answered).for_each(|_| _ = stage.read_from(&two, &ring, b"two"));
    let read = Operation::Read { query: Query::Latest(ring.key("a")), span: None, recency: PLAIN };
    (0..1000).for_each(|_| stage.start_another(read.clone()));
    let first = stage.sent()[0].0;
    stage.tag = Tag(0);
    for _ in 0..millis / 10 {
        if talking {
            stage.reply(first, Reply::Declined(Declined::NoContent));
        }
        stage.pass_time(Duration::from_millis(10));
    }
    let tag =
        |(_, message)| if let Message::Reads(ToReads::Read(read)) = message { Some(read.tag) } else { None };
    stage.sent().into_iter().filter_map(tag).collect::<BTreeSet<_>>().len()
}

#[test]
fn only_answers_earn_early_hedges_whether_the_server_is_busy_or_silent() {
    for talking in [true, false] {
        assert_eq!([0, 15, 48].map(|answered| hedges_within(140, answered, talking)), [0, 0, 3]);
    }
}

#[test]
fn a_busy_server_costs_few_hedges_but_cannot_keep_a_read_for_long() {
    assert!((1..100).contains(&hedges_within(1000, 0, true)));
    assert_eq!(hedges_within(1200, 0, true), 1000);
}

#[test]
fn a_silent_server_is_left_by_every_read_whatever_the_budget() {
    assert_eq!(hedges_within(200, 0, false), 1000);
}

/// Every `keel` command is a new client, which has no hedge token.
#[test]
fn a_new_clients_only_read_leaves_a_server_within_200_ms_whatever_else_it_says() {
    let (ring, _, _, mut stage) = two_versions();
    let first = stage.read(&ring, PLAIN).0;
    stage.tag = Tag(0);
    for _ in 0..19 {
        stage.reply(first, Reply::Declined(Declined::NoContent));
        stage.pass_time(Duration::from_millis(10));
    }
    assert_ne!(stage.asked().0, first);
}

/// Counts the requests of one read that nobody answers. Its nth request is refused at once if `refuses(n)`.
fn requests_of_a_failed_read(stage: &mut Stage, ring: &Ring, refuses: impl Fn(usize) -> bool) -> usize {
    let mut requests = 0;
    stage.start(latest(ring, PLAIN));
    while stage.result().is_none() {
        let reads =
            stage.sent().into_iter().filter(|(_, sent)| matches!(sent, Message::Reads(ToReads::Read(_))));
        let asked = Vec::from_iter(reads.map(|(server, _)| server));
        if asked.is_empty() {
            stage.wait();
        }
        for server in asked {
            if refuses(requests) {
                stage.reply(server, Reply::Declined(Declined::Busy));
            }
            requests += 1;
        }
    }
    requests
}

#[test]
fn a_read_sends_a_bounded_number_of_requests_whatever_is_late_or_refused() {
    for (one_in, most) in [(usize::MAX, 9), (1, 22), (2, 22), (3, 22)] {
        let (ring, _, two, mut stage) = two_versions();
        (0..300).for_each(|_| _ = stage.read_from(&two, &ring, b"two"));
        for _ in 0..4 {
            let requests = requests_of_a_failed_read(&mut stage, &ring, |nth| (nth + 1) % one_in == 0);
            assert!(requests <= most, "{requests} requests when one in {one_in} is refused");
        }
    }
}

/// In an overload some servers are busy and the rest are late.
#[test]
fn one_busy_server_costs_a_slow_read_one_more_request() {
    let (ring, _, two, mut stage) = two_versions();
    (0..300).for_each(|_| _ = stage.read_from(&two, &ring, b"two"));
    let requests = [(); 4].map(|()| requests_of_a_failed_read(&mut stage, &ring, |nth| nth == 0));
    assert!(requests.iter().all(|count| *count <= 10), "{requests:?}");
}

#[test]
fn once_all_servers_are_slow_later_reads_wait_longer_until_one_is_answered_promptly() {
    let (ring, _, two, mut stage) = two_versions();
    assert_eq!(requests_of_a_failed_read(&mut stage, &ring, |_| false), 6);
    assert!(requests_of_a_failed_read(&mut stage, &ring, |_| false) <= 4);

    for wait_ms in [2000, 150] {
        stage.start(latest(&ring, Recency::NEVER_BACKWARD));
        let Some((server, Message::Reads(ToReads::Read(read)))) = stage.sent().pop() else {
            panic!("no read")
        };
        let wait = stage.core.deadline().unwrap().since(stage.now.instant);
        assert!((wait_ms..wait_ms + 200).contains(&wait.as_millis()), "{wait:?}");
        stage.reply(server, honest(&two, &read, b"two"));
    }
}

#[test]
fn slow_answers_make_a_later_read_wait_no_longer_than_they_took() {
    for took in [700, 1500].map(Duration::from_millis) {
        let (ring, _, two, mut stage) = two_versions();
        for _ in 0..2 {
            let (server, read) = stage.read(&ring, Recency::NEVER_BACKWARD);
            (0..100).for_each(|_| stage.pass_time(took / 100));
            stage.reply(server, honest(&two, &read, b"two"));
        }
        stage.start(latest(&ring, Recency::NEVER_BACKWARD));
        assert!(stage.wait() <= took);
    }
}

#[test]
fn a_broken_link_is_left_at_once_and_a_late_answer_still_counts() {
    let (ring, _, two, mut stage) = two_versions();
    let (first, _) = stage.read(&ring, PLAIN);
    stage.link(first, false);
    let (second, read) = stage.asked();
    stage.wait();
    stage.reply(second, honest(&two, &read, b"two"));
    assert_eq!(stage.bytes(), b"two");
    assert_eq!(stage.read(&ring, PLAIN).0, second);
}

#[test]
fn the_member_stands_in_for_a_lost_follower_only_until_a_spare_can() {
    let (ring, _, two, mut stage) = two_versions();
    let (follower, read) = stage.read(&ring, PLAIN);
    let spare = ring.directory.placement(HOME).ranked(read.ring)[1];
    stage.link(follower, false);
    let member = stage.read_from(&two, &ring, b"two");
    assert_eq!(ring.directory.servers[&member].role, Role::Primary);

    stage.pass_time(Duration::from_secs(2));
    for _ in 0..10 {
        assert_eq!(stage.read(&ring, PLAIN).0, spare);
        stage.reply(spare, Reply::Declined(Declined::Behind(None)));
        assert_eq!(stage.asked().0, member);
    }
    stage.link(follower, true);
    assert_eq!(stage.read(&ring, PLAIN).0, follower);
}

#[test]
fn a_site_of_liars_is_read_around_and_a_world_of_liars_fails_verification() {
    let (ring, _, two, mut stage) = two_versions();
    let (mut server, read) = stage.read(&ring, PLAIN);
    while ring.directory.servers[&server].site == HOME {
        server = stage.catches(server, honest(&two, &read, b"bad")).0;
    }
    assert_eq!(ring.directory.servers[&server].site, SiteId(1));
    assert_eq!(stage.wait_for_the_end().class(), Class::Unverified);
}

#[test]
fn a_failed_read_says_who_did_what() {
    let (ring, _, _, mut stage) = two_versions();
    stage.link(ServerId(0), false);
    let (server, _) = stage.read(&ring, PLAIN);
    stage.reply(server, Reply::Declined(Declined::Behind(Some(START - Duration::from_secs(9)))));
    let error = stage.wait_for_the_end();
    assert_eq!(error.class(), Class::Unavailable);
    for words in ["server0 at site0 is unreachable", "at site0 holds only what is 9.0 s old", "timed out"] {
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[test]
fn a_recall_proves_never_only_between_expiry_and_pruning() {
    let (mut ring, _, _, mut stage) = two_versions();
    let request = RequestKey { expires: START + Duration::from_secs(60), id: RequestId::default() };
    for (seconds, never) in [(60, false), (61, true), (400, false)] {
        let moment = ring.certify(START + Duration::from_secs(seconds), None);
        stage.start(Operation::Recall { key: ring.key("a"), request });
        let (server, read) = stage.asked();
        stage.reply(server, honest(&moment, &read, b""));
        match stage.result() {
            Some(Err(Error::Expired)) => assert!(never),
            Some(Err(Error::Unknown { .. })) => assert!(!never),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_recovery_by_unknown_administrators_is_believed_on_their_confirmation_alone() {
    let (mut ring, _, _, mut stage) = two_versions();
    let (successor, mut directory) = (secret("admin", 9), (*ring.directory).clone());
    let record = Record::Administrators(Administrators { keys: [successor.public()].into(), threshold: 1 });
    let rotation = Order::new(directory.cluster, Command::Publish(vec![(VersionNumber(1), record)]));
    let rotation = rotation.signed_by(&secret("admin", 0)).signed_by(&successor);
    directory.amend(Record::Rotation { generation: 1, order: encode(&rotation).into() });
    let (last, appointment) = (ring.certify(START, None).certificate.header.clone(), directory.appointment());
    let next = ring.epoch_chain.committee().successor(View(0));
    let next = Committee { appointment, ..next.recovering_from(last.hash()) };
    let order =
        directory.order(START, Command::Recover { last: last.into(), next: next.into(), position: None });
    let summary = directory.founding.founding_summary();
    let recovery = ProvenOrder::new(summary, vec![rotation], order.signed_by(&successor));
    ring.epoch_chain.extend(&Verifier::default(), &[EpochChange::Recovery(recovery.into())]).unwrap();
    let later = ring.certify(START, None);

    stage.read_from(&later, &ring, b"two");
}

#[test]
fn a_recovery_that_dropped_what_the_user_saw_is_reported_every_time() {
    let (mut ring, _, two, mut stage) = two_versions();
    let mut unharmed = Stage::new(&ring, HOME, owner());
    unharmed.read_from(&two, &ring, b"two");
    let mut recovered = ring.fork();
    stage.read_from(&ring.save("a", b"lost"), &ring, b"lost");
    recovered.recover();
    let later = (0..3).map(|_| recovered.certify(START, None)).last().unwrap();
    for _ in 0..2 {
        let (server, read) = stage.read(&ring, PLAIN);
        stage.reply(server, honest(&later, &read, b"two"));
        assert!(matches!(stage.result(), Some(Err(Error::Rewound { .. }))));
    }
    unharmed.read_from(&later, &ring, b"two");
}

#[test]
fn users_spread_over_the_sites_secondaries_while_one_says_that_it_is_crowded() {
    let (ring, _, two, mut stage) = two_versions();
    let asked_by_many = |stage: &mut Stage| {
        let ask = |user| {
            stage.session = Stage::new(&ring, HOME, secret("reader", user)).session;
            let (server, read) = stage.read(&ring, Recency::NEVER_BACKWARD);
            stage.reply(server, honest(&two, &read, b"two"));
            (server, read.ring)
        };
        Vec::from_iter(BTreeSet::from_iter((0..16).map(ask)))
    };
    let [(first, id)] = asked_by_many(&mut stage)[..] else { panic!("the reads are spread already") };
    stage.reply(ServerId(first.0 + 10), Reply::Crowded(id));
    assert_eq!(asked_by_many(&mut stage).len(), 1, "only a secondary that is in use has a say");
    stage.reply(first, Reply::Crowded(id));
    assert_eq!(asked_by_many(&mut stage).len(), 2);
    let [once, again] = [(); 2].map(|()| stage.read_from(&two, &ring, b"two"));
    assert_eq!(once, again, "a user keeps to one secondary");
    stage.pass_time(Duration::from_secs(30));
    assert_eq!(asked_by_many(&mut stage), [(first, id)]);
}

#[test]
fn a_cached_node_does_not_keep_the_rest_of_its_reply_in_memory() {
    let (ring, _, two, mut stage) = two_versions();
    let (server, read) = stage.read(&ring, PLAIN);
    let reply: Reply = borsh::from_slice(&encode(&honest(&two, &read, b"two"))).unwrap();
    let Reply::Answer { answer, .. } = &reply else { unreachable!() };
    let part_of_the_buffer = answer.proof.0[0].clone();
    stage.reply(server, reply);
    assert!(matches!(stage.result(), Some(Ok(_))));
    assert!(part_of_the_buffer.0.is_unique());
}

#[test]
fn one_liar_among_silent_servers_is_an_outage() {
    let (ring, _, two, mut stage) = two_versions();
    let (server, read) = stage.read(&ring, PLAIN);
    stage.catches(server, honest(&two, &read, b"bad"));
    let error = stage.wait_for_the_end();
    assert_eq!(error.class(), Class::Unavailable, "an outage was called a failed verification: {error}");
}

#[test]
fn one_liar_more_than_the_ring_tolerates_fails_verification() {
    let (ring, _, two, mut stage) = two_versions();
    let (mut server, read) = stage.read(&ring, PLAIN);
    for _ in 0..2 {
        server = stage.catches(server, honest(&two, &read, b"bad")).0;
    }
    assert_eq!(stage.wait_for_the_end().class(), Class::Unverified);
}

#[test]
fn fresh_reads_go_to_the_sites_member_unless_it_is_crowded() {
    let (ring, _, two, mut stage) = two_versions();
    let fresh_read = |stage: &mut Stage| {
        let (server, read) = stage.read(&ring, Recency::Fresh);
        stage.reply(server, honest(&two, &read, b"two"));
        server
    };
    assert_eq!(fresh_read(&mut stage), ServerId(0));
    stage.reply(ServerId(0), Reply::Crowded(ring.epoch_chain.ring()));
    assert_eq!(fresh_read(&mut stage), ring.directory.placement(HOME).ranked(ring.epoch_chain.ring())[0]);
    stage.pass_time(Duration::from_secs(2));
    assert_eq!(fresh_read(&mut stage), ServerId(0));
}

#[test]
fn a_late_fresh_read_goes_to_the_sites_secondary_only_if_its_member_has_not_connected() {
    for (is_connected, role) in [(true, Role::Primary), (false, Role::Secondary)] {
        let (ring, _, _, mut stage) = two_versions();
        stage.core.cluster_view().set_connected(ServerId(0), is_connected);
        assert_eq!(stage.read(&ring, Recency::Fresh).0, ServerId(0));
        stage.wait();
        let next = &ring.directory.servers[&stage.asked().0];
        assert_eq!((next.role, next.site == HOME), (role, !is_connected));
    }
}

#[test]
fn a_user_whose_floor_is_not_pushed_yet_reads_at_the_member_but_does_not_stay() {
    let (mut ring, _, two, mut stage) = two_versions();
    let (member, read) = stage.read(&ring, Recency::Fresh);
    stage.reply(member, honest(&two, &read, b"two"));
    let at_member = [(); 4].map(|()| {
        stage.pass_time(Duration::from_millis(25));
        let newer = ring.save("a", b"newer");
        stage.read_from(&newer, &ring, b"newer") == member
    });
    assert_eq!(at_member, [true, false, false, false]);
}

#[test]
fn fresh_reads_that_a_cut_off_site_cannot_answer_do_not_keep_plain_reads_from_it() {
    for pause_ms in [0, 100, 5000] {
        let (ring, _, two, mut stage) = two_versions();
        // Each read begins at a local server that has not been found silent yet, and is given up before it goes abroad.
        stage.timeout = Duration::from_millis(100);
        for _ in 0..3 {
            stage.start(latest(&ring, Recency::Fresh));
            stage.wait_for_the_end();
            stage.pass_time(Duration::from_millis(300));
        }
        stage.pass_time(Duration::from_millis(pause_ms));
        stage.timeout = crate::stage::PATIENCE;
        let began = stage.now.instant;
        stage.start(latest(&ring, Recency::NEVER_BACKWARD));
        let (server, message) = loop {
            match stage.sent().into_iter().find(|(to, _)| ring.directory.servers[to].site == HOME) {
                Some(sent) => break sent,
                None => drop(stage.wait()),
            }
        };
        let Message::Reads(ToReads::Read(read)) = message else { panic!("no read") };
        stage.reply(server, honest(&two, &read, b"two"));
        assert!(matches!(stage.result(), Some(Ok(_))));
        let took = stage.now.instant.since(began);
        assert!(took < Duration::from_millis(200), "{took:?} is more than one hedge");
    }
}

#[test]
fn a_read_of_the_newest_state_remembers_only_the_answer_that_it_gives() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let dropped = ring.fork().save("a", b"two");
    ring.recover();
    let kept = ring.certify(START, None);
    stage.read(&ring, Recency::Newest);
    stage.pass_time(Duration::from_millis(1500));
    for ((server, message), (moment, bytes)) in
        stage.sent().into_iter().zip([(&dropped, b"two"), (&kept, b"one")])
    {
        let Message::Reads(ToReads::Read(read)) = message else { panic!("{message:?}") };
        stage.reply(server, honest(moment, &read, bytes));
    }
    stage.pass_time(Duration::from_millis(1500));
    assert!(matches!(stage.result(), Some(Ok(_))));
    let floors = stage.session.floors();
    assert_eq!(Vec::from_iter(floors.iter().map(|floor| floor.era)), [kept.certificate.header.era]);
}
