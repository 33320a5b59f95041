use crate::Ticket;
use crate::admission::KnownUser;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, ProjectId, PublicKey, RingId, ServerId};
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::ToReads;

use super::*;

fn link(number: u64) -> Link {
    Link { number, key: PublicKey([0; 32]) }
}

fn user(user: u8, number: u64) -> Payer {
    Payer {
        peer: Peer::Client(link(number)),
        account: Account::User(KnownUser::alone(PublicKey([user; 32]))),
        is_limited: false,
    }
}

fn server(id: u32) -> Payer {
    Payer { peer: Peer::Server(ServerId(id)), account: Account::Server(ServerId(id)), is_limited: false }
}

fn heartbeat() -> Message {
    Message::Consensus(ToConsensus::Heartbeat(Vec::new(), Default::default()))
}

/// Posts a message, if there is room for it.
fn post_message(queue: &mut Queue, from: Payer, message: Message, wire_bytes: usize) -> bool {
    let size = Size::new(message.lane(), wire_bytes, message.memory_bytes());
    let has_room = queue.has_room(from, size);
    if has_room {
        queue.push(Instant::default(), from, size, Content::Ready(message.into()));
    }
    has_room
}

fn post(queue: &mut Queue, from: Payer) -> bool {
    post_message(queue, from, heartbeat(), 0)
}

/// One run, a millisecond after the posting, in which each message takes 10 µs, but those of `costly` take 1 ms.
fn take_beside(queue: &mut Queue, costly: Option<Account>) -> Vec<Input> {
    let (mut inputs, mut run) =
        (queue.take_own(), Run::giving_clients(2 * crate::inbound::pace::MOST_FOR_CLIENTS));
    while let Some((payer, message)) = queue.next(Instant(Duration::from_millis(1)), &mut run, |_, _| true) {
        inputs.push(Input::Message(payer.peer, message));
        run.took(Duration::from_micros(if Some(payer.account) == costly { 1000 } else { 10 }));
    }
    inputs
}

fn take(queue: &mut Queue) -> Vec<Input> {
    take_beside(queue, None)
}

fn count_from(run: &[Input], sender: Payer) -> usize {
    run.iter().filter(|input| matches!(input, Input::Message(from, _) if *from == sender.peer)).count()
}

#[test]
fn accounts_share_a_thread_by_time_and_not_by_messages() {
    let (mut queue, liar, member) = (Queue::new(0), server(1), server(2));
    for _ in 0..150 {
        assert!(post(&mut queue, liar) && post(&mut queue, member));
    }
    let run = take_beside(&mut queue, Some(liar.account));
    assert_eq!((count_from(&run, member), count_from(&run, liar)), (150, 3));
}

#[test]
fn votes_that_came_together_are_handed_over_in_order_and_each_is_paid_for() {
    let (mut queue, bundler, member) = (Queue::new(0), server(1), server(2));
    let attest = |n| Message::Consensus(ToConsensus::Attest { ring: RingId(n), nonce: Hash::default() });
    assert!((0..500).all(|n| post_message(&mut queue, bundler, attest(n), 0)));
    assert!((0..500).all(|_| post(&mut queue, member)));
    let run = take(&mut queue);
    assert!(count_from(&run, bundler).abs_diff(count_from(&run, member)) <= 1);
    let bundled = run.iter().filter_map(|input| match input {
        Input::Message(from, message) if *from == bundler.peer => Some(message),
        _ => None,
    });
    assert!(bundled.zip(0..).all(|(message, n)| *message == attest(n)));
}

#[test]
fn a_message_that_is_being_checked_holds_up_only_its_own_line() {
    let (mut queue, leader, member) = (Queue::new(0), server(1), server(2));
    let (share, size) = (Arc::new(heartbeat()), Size::new(heartbeat().lane(), 0, 0));
    queue.push(Instant::default(), leader, size, Content::Checking(Arc::clone(&share)));
    assert!(post(&mut queue, leader) && post(&mut queue, member));
    assert!(matches!(take(&mut queue)[..], [Input::Message(from, _)] if from == member.peer));
    assert!(!queue.has_work());
    drop(share);
    assert!(queue.has_work());
    assert_eq!(count_from(&take(&mut queue), leader), 2);
}

#[test]
fn sponsors_who_keep_the_memory_full_keep_no_modest_user_out() {
    let mut queue = Queue::new(0);
    for flooder in 1..20 {
        while post(&mut queue, user(flooder, flooder.into()))
            && queue.classes[1].pools[0].used < 2 * FRAME_BYTES
        {}
    }
    assert!(!post(&mut queue, user(8, 8)) && post(&mut queue, user(0, 0)));
}

#[test]
fn more_connections_give_a_user_no_more_turns() {
    let (mut queue, modest) = (Queue::new(0), user(2, 0));
    assert!((1..1000).all(|number| post(&mut queue, user(1, number))));
    assert!((0..100).all(|_| post(&mut queue, modest)));
    assert_eq!(count_from(&take(&mut queue), modest), CLIENT_MESSAGES / 2);
}

#[test]
fn more_keys_give_a_sponsor_no_more_turns_and_not_all_the_memory() {
    let (mut queue, modest) = (Queue::new(0), user(2, 0));
    for number in 1..20_000 {
        let guest = KnownUser { key: PublicKey(Hash::of("guest", &number).0), sponsor: PublicKey([1; 32]) };
        post(&mut queue, Payer { account: Account::User(guest), ..user(1, number) });
    }
    assert!((0..100).all(|_| post(&mut queue, modest)));
    assert_eq!(count_from(&take(&mut queue), modest), CLIENT_MESSAGES / 2);
}

/// At the peak a primary gets about 16 messages of servers in a millisecond, and 5 of clients.
#[test]
fn a_long_pass_takes_in_all_that_arrived_during_the_last() {
    let mut pace = crate::inbound::pace::Pace::new(crate::Part::Consensus);
    let (mut queue, pass_ms) = (Queue::new(0), 50);
    pace.on_own_work(Duration::from_millis(pass_ms * 6 / 10));
    assert!((0..16 * pass_ms).all(|nth| post(&mut queue, server(nth as u32 % 7))));
    assert!((0..5 * pass_ms).all(|nth| post(&mut queue, user(nth as u8 % 40, nth % 40))));
    let mut run = Run::giving_clients(2 * pace.for_clients());
    while queue.next(Instant::default(), &mut run, |_, _| true).is_some() {
        run.took(Duration::from_micros(10));
    }
    assert!(!queue.has_work());
}

#[test]
fn a_flood_delays_only_its_sender() {
    let mut queue = Queue::new(0);
    let (flooder, modest, member) = (user(1, 1), user(2, 2), server(3));
    while post(&mut queue, flooder) {}
    assert!(post(&mut queue, modest) && post(&mut queue, member));
    queue.tell(Input::Synced(Ticket(1)));

    let run = take(&mut queue);
    assert_eq!(run.len(), 2 + CLIENT_MESSAGES);
    assert!(matches!(run[0], Input::Synced(_)));
    assert!(matches!(run[1], Input::Message(from, _) if from == member.peer));
    assert!(matches!(run[3], Input::Message(from, _) if from == modest.peer));
}

#[test]
fn content_that_waits_leaves_room_for_the_messages_that_steer_it() {
    let mut queue = Queue::new(0);
    let mut post = |message, wire_bytes| {
        let chunk = ChunkId { project: ProjectId(0), hash: Hash::default() };
        let message = Message::Chunks(ToChunks::Member { ring: RingId(0), chunk, message });
        post_message(&mut queue, server(0), message, wire_bytes)
    };
    for _ in 0..100 {
        post(Transfer::Here(Blob::default()), (1 << 20) - MESSAGE_OVERHEAD_BYTES);
    }
    assert!(post(Transfer::Lack, 0));
}

#[test]
fn a_message_that_waits_is_counted_at_its_decoded_size() {
    let mut queue = Queue::new(0);
    let mut post = |empty_nodes| {
        let nodes = vec![(Hash::default(), Blob::default()); empty_nodes];
        let message = keel_wire::reads::ToMirror::Nodes { root: Hash::default(), nodes };
        let message = Message::Reads(ToReads::Mirror { ring: RingId(0), message });
        let wire_bytes = keel_proof::encode(&message).len();
        post_message(&mut queue, server(0), message, wire_bytes)
    };
    // On the wire this is less than a backlog, and in memory it is more.
    assert!(post(BACKLOG_BYTES / size_of::<(Hash, Blob)>() + 1));
    assert!(!post(0));
}

#[test]
fn only_one_message_that_outgrows_a_groups_part_waits_at_a_time() {
    let mut queue = Queue::new(8 * FRAME_BYTES);
    let post = |queue: &mut Queue, sender, empty_nodes| {
        let nodes = vec![(Hash::default(), Blob::default()); empty_nodes];
        let message = keel_wire::reads::ToMirror::Nodes { root: Hash::default(), nodes };
        let message = Message::Reads(ToReads::Mirror { ring: RingId(0), message });
        post_message(queue, server(sender), message, 0)
    };
    let most = FRAME_BYTES / 36;
    assert_eq!(
        [(0, most), (1, most), (2, 1000)].map(|(from, nodes)| post(&mut queue, from, nodes)),
        [true, false, true]
    );
    while !take(&mut queue).is_empty() {}
    assert!(post(&mut queue, 1, most));
}

#[test]
fn a_read_that_has_outwaited_its_client_is_dropped_and_holds_nothing_up() {
    let mut queue = Queue::new(0);
    // All zeros: a read with no patience.
    let read = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    assert!(post_message(&mut queue, user(1, 1), Message::Reads(ToReads::Read(read)), 0));
    queue.push_gone(link(1));
    let mut run = Run::giving_clients(2 * crate::inbound::pace::MOST_FOR_CLIENTS);
    assert!(queue.next(Instant(Duration::from_millis(1)), &mut run, |_, _| true).is_none());
    assert_eq!(run.dropped_reads, 1);
    assert!(matches!(take(&mut queue)[..], [Input::Gone(_)]));
}

#[test]
fn a_client_is_gone_only_after_its_messages() {
    let mut queue = Queue::new(0);
    post(&mut queue, user(1, 1));
    post(&mut queue, Payer { account: Account::Newcomers, ..user(1, 1) });
    queue.push_gone(link(1));
    assert!(matches!(take(&mut queue)[..], [Input::Message(..), Input::Message(..)]));
    assert!(matches!(take(&mut queue)[..], [Input::Gone(_)]));
    assert!(take(&mut queue).is_empty());
}

#[test]
fn a_line_for_which_the_part_has_no_room_waits_alone_and_its_connection_is_not_read() {
    let (mut queue, flooder, other) = (Queue::new(0), user(1, 1), user(2, 2));
    while post(&mut queue, flooder) {}
    post(&mut queue, other);
    for expected in [1, 0] {
        let mut run = Run::giving_clients(Duration::from_millis(1));
        let has_room = |payer: Payer, _: &Message| payer.peer != flooder.peer;
        let taken = Vec::from_iter(std::iter::from_fn(|| queue.next(Instant::default(), &mut run, has_room)));
        assert!(taken.len() == expected && taken.iter().all(|(payer, _)| payer.peer == other.peer));
        assert!(!queue.has_work() && !post(&mut queue, flooder));
    }
    assert_eq!(count_from(&take(&mut queue), flooder), CLIENT_MESSAGES);
}
