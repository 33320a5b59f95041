use keel_proof::{
    Administrators, Epoch, Hash, Layout, PublicKey, SecretKey, Server, Site, SiteId, Time, View,
};
use keel_proof::{ClusterId, Condition, Entry, Height, Key, Op, ProjectId, Request, VotingKeys};
use keel_wire::Tag;
use keel_wire::consensus::{Intent, Pulse, ReplyTo, SyncInfo, ToConsensus, ToMember, Update};
use keel_wire::reads::{ToMirror, ToReads};
use keel_wire::reply::{Declined, Reply};

use super::*;
use crate::Part;

const PRIMARY: Peer = Peer::Server(ServerId(0));
const SECONDARY: Peer = Peer::Server(ServerId(5));
const START: Instant = Instant(Duration::from_secs(100));
const SURVEY: Message = Message::Consensus(ToConsensus::GetStatus(Tag(0)));

/// Five primaries, so that every ring of four leaves one out, and a secondary.
fn admission() -> Admission {
    let key = |purpose: &str, id: u32| SecretKey::from_seed(Hash::of("test", &(purpose, id)).0);
    let server = |id: u32| Server {
        id: ServerId(id),
        name: id.to_string(),
        site: SiteId(id as u16 % 5),
        role: if id < 5 { Role::Primary } else { Role::Secondary },
        address: String::new(),
        identity: key("identity", id).public(),
    };
    let layout = Layout {
        name: "test".into(),
        time: Time(0),
        administrators: Administrators { keys: [key("administrator", 0).public()].into(), threshold: 1 },
        sites: (0..5)
            .map(|id| Site { id: SiteId(id), name: id.to_string(), round_trips_ms: vec![] })
            .collect(),
        servers: (0..6).map(server).collect(),
        voting: (0..5).map(|id| (ServerId(id), VotingKeys::make(|kind| key(kind, id)).public())).collect(),
    };
    Admission::new(Arc::new(Directory::new(layout.found().unwrap()).unwrap()))
}

fn link(number: u64) -> Link {
    Link { number, key: PublicKey(Hash::of("test", &number).0) }
}

fn to_member(epoch: u64, message: ToMember) -> Message {
    Message::Consensus(ToConsensus::Member { ring: RingId::CATALOG, epoch: Epoch(epoch), message })
}

fn sync_info() -> Message {
    let (nonce, epoch_changes, certificate, lock, your_votes, your_view_change) = Default::default();
    let sync_info = SyncInfo {
        nonce,
        epoch_changes,
        certificate,
        lock,
        your_votes,
        your_view_change,
        is_in_touch: true,
        reservation: None,
    };
    to_member(0, ToMember::SyncInfo(Box::new(sync_info)))
}

fn heartbeat() -> Message {
    Message::Consensus(ToConsensus::Heartbeat(Vec::new(), Pulse::default()))
}

fn submit(op: Op) -> Message {
    let (author, key) = (SecretKey::from_seed([0; 32]), Key::new(ProjectId::CATALOG, ""));
    let cluster = ClusterId::default();
    let request = Request { cluster, author: author.public(), expires: Time(0), nonce: 0, key, op };
    let entry = Entry { signed: request.sign(&author), receipts: Vec::new() };
    let reply_to = ReplyTo { tag: Tag(0), ring: RingId::CATALOG, epoch: Epoch(0), mark: None };
    Message::Consensus(ToConsensus::Submit {
        reply_to,
        update: Update { entry, content: Default::default() },
        intent: Intent::Order,
        patience_ms: u16::MAX,
        sent_ms: 0,
    })
}

fn caught(peer: Peer) -> Action {
    Action::Notice(Notice::Misbehaved { peer, why: Invalid::Signature })
}

fn recognised(link: Link, user: PublicKey) -> Action {
    Action::Notice(Notice::Recognised { link, user: KnownUser::alone(user) })
}

impl Admission {
    fn judge(&mut self, now: Instant, from: Peer, message: &Message) -> Result<(), Refusal> {
        self.admit(now, (from, self.payer(now, from, message, 100)), message, 100)
    }

    /// How many of these messages are admitted in ten seconds, if each takes 100 µs to handle, and a new one is
    /// there every 100 µs.
    fn flood(&mut self, from: Instant, sender: impl Fn(u64) -> Peer, message: &Message) -> usize {
        let cost = Duration::from_micros(100);
        let is_admitted = |step: &u32| {
            let (now, peer) = (from + cost * *step, sender((*step).into()));
            let account = self.payer(now, peer, message, 100);
            let is_admitted = self.opens(account) <= now && self.judge(now, peer, message).is_ok();
            self.charge(now, (peer, account), if is_admitted { cost } else { Duration::ZERO });
            is_admitted
        };
        (0..100_000).filter(is_admitted).count()
    }
}

#[test]
fn what_a_role_never_sends_is_an_offence() {
    let follow = ToMirror::Follow {
        held: Some(Height(0)),
        mend: false,
        idle: false,
        wish: keel_wire::reads::Wish::EVERYTHING,
    };
    let follow = |ring| Message::Reads(ToReads::Mirror { ring, message: follow.clone() });
    let client = Peer::Client(link(0));
    for (message, allowed) in [
        (SURVEY, &[client][..]),
        (heartbeat(), &[PRIMARY]),
        (sync_info(), &[PRIMARY]),
        (to_member(0, ToMember::Complain(View(1))), &[PRIMARY]),
        (follow(RingId(1)), &[SECONDARY]),
        (follow(RingId::CATALOG), &[PRIMARY, SECONDARY]),
        (Message::Reply(Tag(0), Reply::Declined(Declined::Busy)), &[]),
    ] {
        for from in [client, SECONDARY, PRIMARY] {
            let is_offence = matches!(admission().judge(START, from, &message), Err(Refusal::Offence(_)));
            assert_eq!(is_offence, !allowed.contains(&from), "{message:?} from {from:?}");
        }
    }
}

#[test]
fn a_message_too_large_for_its_kind_is_an_offence() {
    let refused = admission().admit(START, (PRIMARY, Account::Server(ServerId(0))), &heartbeat(), 1 << 20);
    assert!(matches!(refused, Err(Refusal::Offence(_))));
}

#[test]
fn an_answer_is_taken_only_from_a_server_that_was_lately_asked() {
    let mut admission = admission();
    assert_eq!(admission.judge(START, PRIMARY, &sync_info()), Err(Refusal::Unexpected));
    admission.observe(
        START,
        &Action::Send(PRIMARY, to_member(0, ToMember::GetSyncInfo { nonce: Hash::default() })),
    );
    assert_eq!(admission.judge(START, PRIMARY, &sync_info()), Ok(()));
    assert_eq!(admission.judge(START, Peer::Server(ServerId(1)), &sync_info()), Err(Refusal::Unexpected));
    assert_eq!(admission.judge(START + ANSWER_TIME, PRIMARY, &sync_info()), Err(Refusal::Unexpected));
}

#[test]
fn a_primary_outside_a_ring_is_not_heard_there_but_may_be_an_epoch_ahead() {
    let mut admission = admission();
    let epoch_chain = admission.directory.epoch_chain(RingId::CATALOG).unwrap();
    let outsider = (0..5).map(ServerId).find(|id| epoch_chain.committee().member(*id).is_err()).unwrap();
    admission.observe(
        START,
        &Action::Tell(
            Part::Reads,
            Event::Behind { epoch_chain, damaged: false, from_anyone: false, is_needed: false },
        ),
    );
    let mut complain = |epoch| {
        admission.judge(START, Peer::Server(outsider), &to_member(epoch, ToMember::Complain(View(1))))
    };
    assert_eq!([complain(0), complain(1)], [Err(Refusal::Unexpected), Ok(())]);
}

#[test]
fn a_server_that_is_no_longer_listed_is_not_heard() {
    let mut admission = admission();
    let mut directory = (*admission.directory).clone();
    directory.servers.remove(&ServerId(0));
    admission.observe(START, &Action::Tell(Part::Consensus, Event::Directory(Arc::new(directory))));
    assert_eq!(admission.judge(START, PRIMARY, &heartbeat()), Err(Refusal::Unexpected));
}

#[test]
fn a_peer_that_is_caught_is_throttled_and_later_forgiven() {
    let client = Peer::Client(link(0));
    for (peer, message) in [(PRIMARY, heartbeat()), (client, SURVEY)] {
        let mut admission = admission();
        admission.observe(START, &recognised(link(0), link(1).key));
        admission.judge(START, peer, &message).unwrap();
        (0..100).for_each(|_| admission.observe(START, &caught(peer)));
        assert!((500..1000).contains(&admission.flood(START, |_| peer, &message)));
        assert_eq!(admission.flood(START + ANSWER_TIME, |_| peer, &message), 100_000);
    }
}

#[test]
fn a_server_that_is_blamed_a_few_times_a_second_keeps_its_share() {
    let mut admission = admission();
    for now in (0..1000).map(|tick| START + Duration::from_millis(20 * tick)) {
        admission.observe(now, &caught(PRIMARY));
        assert!(!admission.is_limited(now, admission.account(now, PRIMARY)));
    }
}

/// A server that was paused reads the offences of many seconds at once.
#[test]
fn a_burst_of_offences_is_forgiven_though_a_few_a_second_follow() {
    let mut admission = admission();
    (0..100).for_each(|_| admission.observe(START, &caught(PRIMARY)));
    let seconds = |count| START + Duration::from_secs(count);
    (1..=11).for_each(|second| admission.observe(seconds(second), &caught(PRIMARY)));
    assert!(!admission.is_limited(seconds(11), admission.account(seconds(11), PRIMARY)));
}

#[test]
fn strangers_share_one_allowance_and_leave_newcomers_and_users_theirs() {
    let mut admission = admission();
    assert!(admission.flood(START, |step| Peer::Client(link(step % 50)), &SURVEY) < 21_000);
    assert_eq!(admission.account(START, Peer::Client(link(0))), Account::Strangers);
    assert_eq!(admission.account(START, Peer::Client(link(50))), Account::Newcomers);
    assert!(admission.opens(Account::Newcomers) < admission.opens(Account::Strangers));

    let user = link(99).key;
    admission.observe(START, &recognised(link(0), user));
    let second_connection = Peer::Client(Link { number: 77, ..link(0) });
    assert_eq!(admission.account(START, second_connection), Account::User(KnownUser::alone(user)));
    assert_eq!(admission.flood(START, |_| second_connection, &SURVEY), 100_000);
}

#[test]
fn strangers_pay_for_what_every_member_must_execute_even_on_new_connections() {
    let submit = submit(Op::FollowCatalog(Vec::new()));
    let mut admission = admission();
    assert!(admission.flood(START, |step| Peer::Client(link(step)), &submit) < 1100);
    assert!(admission.opens(Account::Newcomers) <= START);
}

#[test]
fn a_server_cannot_fill_the_signer_with_requests_to_attest() {
    let (mut admission, mut taken) = (admission(), 0);
    let attest = Message::Consensus(ToConsensus::Attest { ring: RingId::CATALOG, nonce: Hash::default() });
    while admission.opens(Account::Server(ServerId(5))) <= START && taken < 100_000 {
        admission.judge(START, SECONDARY, &attest).unwrap();
        taken += 1;
    }
    assert!((1000..10_000).contains(&taken));
}

#[test]
fn a_users_changes_of_rights_are_rate_limited_and_changes_of_files_are_not() {
    let admitted = |op| {
        let mut admission = admission();
        admission.observe(START, &recognised(link(0), link(1).key));
        admission.flood(START, |_| Peer::Client(link(0)), &submit(op))
    };
    assert!(admitted(Op::Share { grants: Vec::new() }) < 11_000);
    assert_eq!(admitted(Op::Delete { condition: Condition::Always }), 100_000);
}

#[test]
fn a_sponsors_keys_share_one_ration_and_leave_the_sponsor_her_own() {
    let (mut admission, share) = (admission(), submit(Op::Share { grants: Vec::new() }));
    let [sponsor, one, another] = [0, 1, 2].map(|number| {
        let user = KnownUser { key: link(number).key, sponsor: link(0).key };
        admission.observe(START, &Action::Notice(Notice::Recognised { link: link(number), user }));
        admission.payer(START, Peer::Client(link(number)), &share, 100)
    });
    assert!(one == another && one != sponsor);
}

#[test]
fn an_open_connection_keeps_its_user_however_many_other_keys_are_recognised() {
    let (mut admission, honest) = (admission(), Peer::Client(link(0)));
    admission.judge(START, honest, &SURVEY).unwrap();
    (0..40_000).for_each(|number| admission.observe(START, &recognised(link(number), link(number).key)));
    assert_eq!(admission.account(START, honest), Account::User(KnownUser::alone(link(0).key)));
}

#[test]
fn a_crowd_of_users_that_connects_at_once_does_not_wait_for_the_newcomers_allowance() {
    let (mut admission, cost) = (admission(), Duration::from_micros(100));
    for number in 0..12_000 {
        let (now, peer) = (START + cost * number, Peer::Client(link(number.into())));
        assert!(admission.opens(Account::Newcomers) <= now, "{number}");
        admission.judge(now, peer, &SURVEY).unwrap();
        admission.observe(now, &recognised(link(number.into()), link(0).key));
        admission.charge(now, (peer, Account::Newcomers), cost);
    }
}

#[test]
fn a_pause_in_the_middle_of_a_message_is_not_charged_to_its_sender() {
    let (mut admission, pause) = (admission(), Duration::from_secs(3600));
    let (peer, resumed) = (Peer::Client(link(0)), START + pause);
    for account in [Account::Newcomers, Account::Strangers] {
        admission.charge(resumed, (peer, account), pause);
        assert!(admission.opens(account) <= resumed + Duration::from_secs(1));
    }
}

#[test]
fn a_key_has_one_account_however_many_founders_have_given_it_a_right() {
    let (mut admission, key) = (admission(), link(99).key);
    let under = |founder| KnownUser { key, sponsor: link(100 + founder).key };
    let show_right = |admission: &mut Admission, number| {
        admission.opened(link(number));
        admission
            .observe(START, &Action::Notice(Notice::Recognised { link: link(number), user: under(number) }));
        admission.account(START, Peer::Client(link(number)))
    };
    // With no connection open, the user is bound to no sponsor, though each connection's key is remembered.
    for number in 0..4 {
        assert_eq!(show_right(&mut admission, number), Account::User(under(number)));
        admission.gone(link(number));
    }
    for number in 0..4 {
        admission.opened(link(number));
        assert_eq!(admission.account(START, Peer::Client(link(number))), Account::User(under(0)));
        assert_eq!(show_right(&mut admission, 4 + number), Account::User(under(0)));
    }
}

#[test]
fn connections_that_were_opened_before_their_key_was_known_share_the_one_account() {
    let (mut admission, key) = (admission(), link(99).key);
    let under = |founder| KnownUser { key, sponsor: link(100 + founder).key };
    let silent = [0, 1, 2, 3].map(|number| Link { number: 10 + number, ..link(number) });
    silent.into_iter().for_each(|link| admission.opened(link));
    for number in 0..4 {
        admission.opened(link(number));
        admission
            .observe(START, &Action::Notice(Notice::Recognised { link: link(number), user: under(number) }));
        admission.gone(link(number));
    }
    assert_eq!(silent.map(|link| admission.account(START, Peer::Client(link))), [Account::User(under(0)); 4]);
}

fn revoked(key: PublicKey) -> Action {
    Action::Notice(Notice::Revoked(vec![key]))
}

#[test]
fn a_revocation_takes_the_account_from_open_connections_and_from_remembered_keys() {
    let (mut admission, her, other) = (admission(), link(50_000).key, link(50_001).key);
    admission.opened(link(0));
    // Enough keys that some are among the earlier ones.
    for number in 0..20_000 {
        admission.observe(START, &recognised(link(number), if number % 2 == 0 { her } else { other }));
    }
    admission.observe(START, &revoked(her));
    let accounts = [0, 2, 19_998, 1].map(|number| admission.account(START, Peer::Client(link(number))));
    assert_eq!(accounts[..3], [Account::Newcomers; 3]);
    assert_eq!(accounts[3], Account::User(KnownUser::alone(other)));
}

#[test]
fn a_revoked_user_is_not_recognised_again_but_one_who_shares_her_connection_is() {
    let (mut admission, her, other) = (admission(), link(1).key, link(2).key);
    let administrator = *admission.directory.administrators.keys.iter().next().unwrap();
    let show = |admission: &mut Admission, number, user| {
        admission.opened(link(number));
        admission.observe(START, &recognised(link(number), user));
        admission.account(START, Peer::Client(link(number)))
    };
    show(&mut admission, 0, her);
    [her, administrator].into_iter().for_each(|key| admission.observe(START, &revoked(key)));
    assert_eq!(show(&mut admission, 0, her), Account::Newcomers, "a ring that is behind gave it back");
    assert_eq!(show(&mut admission, 0, other), Account::User(KnownUser::alone(other)));
    assert_eq!(show(&mut admission, 3, administrator), Account::User(KnownUser::alone(administrator)));
}

#[test]
fn a_revoked_users_connections_pass_at_once_to_another_user_who_has_shared_one() {
    let (mut admission, [her, other, third]) = (admission(), [1, 2, 3].map(|number| link(number).key));
    let [reads, saves, later] = [0, 1, 2].map(|number| Link { number, key: link(0).key });
    let accounts = |admission: &Admission| {
        [reads, saves, later].map(|link| admission.account(START, Peer::Client(link)))
    };
    [reads, saves].into_iter().for_each(|link| admission.opened(link));
    for user in [her, other, her, third] {
        admission.observe(START, &recognised(reads, user));
    }
    admission.observe(START, &revoked(third));
    assert_eq!(accounts(&admission), [Account::User(KnownUser::alone(her)); 3]);
    [other, her].into_iter().for_each(|user| admission.observe(START, &recognised(reads, user)));
    admission.observe(START, &revoked(her));
    assert_eq!(accounts(&admission), [Account::User(KnownUser::alone(other)); 3]);
    admission.observe(START, &revoked(other));
    assert_eq!(accounts(&admission), [Account::Newcomers; 3]);
}

#[test]
fn a_revoked_administrator_loses_her_account_when_she_is_replaced() {
    let mut admission = admission();
    let mut directory = (*admission.directory).clone();
    let her = *directory.administrators.keys.iter().next().unwrap();
    admission.observe(START, &revoked(her));
    admission.opened(link(0));
    admission.observe(START, &recognised(link(0), her));
    directory.administrators.keys = [link(1).key].into();
    admission.observe(START, &Action::Tell(Part::Consensus, Event::Directory(Arc::new(directory))));
    assert_eq!(admission.account(START, Peer::Client(link(0))), Account::Newcomers);
}

#[test]
fn a_client_with_the_key_of_an_administrator_or_a_primary_is_known_for_as_long_as_that_key_is_listed() {
    let mut admission = admission();
    let mut directory = (*admission.directory).clone();
    let [primary, secondary] = [0, 5].map(|id| directory.servers[&ServerId(id)].identity);
    let administrator = *directory.administrators.keys.iter().next().unwrap();
    let is_known = |admission: &mut Admission, key| {
        let link = Link { number: 0, key };
        admission.opened(link);
        admission.account(START, Peer::Client(link)) == Account::User(KnownUser::alone(key))
    };
    assert_eq!(
        [administrator, primary, secondary].map(|key| is_known(&mut admission, key)),
        [true, true, false]
    );
    directory.servers.remove(&ServerId(0));
    admission.observe(START, &Action::Tell(Part::Consensus, Event::Directory(Arc::new(directory))));
    assert!(!is_known(&mut admission, primary));
}
