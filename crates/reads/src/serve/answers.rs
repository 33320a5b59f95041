//! The answers to reads that wait for room on a primary's [`Uplink`].
//!
//! Accounts share the rate by the size of their answers, sponsors first and then each sponsor's users. As in a mailbox,
//! a [`Backlog`] says which of a user's answers is next, and drops those that their readers have given up on.
//! The content that secondaries pull for their readers waits here too, since it is most of what reads cost a primary.
//! Refusals and advice are small, and do not wait here.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::{Action, Backlog, GroupFairQueue, Instant, Link, Next, Notice, Peer, RareEvent, Uplink};
use keel_proof::{PublicKey, RingId, ServerId};
use keel_wire::reads::{ToMirror, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

/// The groups of accounts that have answers waiting divide this between them. It holds one client's widest window.
const QUEUE_BYTES: u64 = 96 << 20;

/// A group keeps what it has queued when further groups make the shares smaller, so the shares alone do not limit the sum.
const MOST_BYTES: u64 = 2 * QUEUE_BYTES;

/// A secondary pulls for all the sponsors of its site, so its share is this many times a sponsor's. With less, readers
/// would do better at the primary, and would stay there.
const SECONDARYS_SHARES: u64 = 4;

/// A secondary at our own site has far more. Pulls from elsewhere are mostly second tries, and if those made our own
/// secondary's pulls late, it would try elsewhere too, and every link would stay full.
const OWN_SECONDARYS_SHARES: u64 = 64;

/// How long a pulled chunk is worth keeping. The secondary has asked another member by then.
const PULL_PATIENCE: Duration = Duration::from_secs(1);

/// A reader who has had answers waiting for this long wants more than her share of the link, and is told that we are crowded.
const CROWDED_AFTER: Duration = Duration::from_millis(100);

/// Whom an answer is for.
#[derive(Clone, Copy)]
pub struct Recipient {
    pub link: Link,
    pub tag: Tag,
    pub account: Account,
    /// How long the answer is worth keeping. `None` for a chunk, whose reader slows down by itself.
    pub patience: Option<Duration>,
}

#[derive(Default)]
pub struct Answers {
    uplink: Uplink,
    /// One turn for each answer that waits.
    turns: GroupFairQueue<Account, Flow, ()>,
    /// Each with the time at which it began. No backlog is empty.
    backlogs: BTreeMap<Flow, (Instant, Backlog<Answer>)>,
    /// The bytes that wait, for each [group](Account::group) that has any.
    group_bytes: BTreeMap<Account, GroupBytes>,
    total_bytes: u64,
}

/// The answers that wait in one backlog.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Flow {
    account: Account,
    /// The key of a stranger's connection. Real users are strangers too when they read an outcome or are denied.
    stranger: Option<PublicKey>,
    /// Chunks wait apart, so that a user's download does not hold up that user's other reads.
    is_download: bool,
}

#[derive(Clone, Copy, Default)]
struct GroupBytes {
    all: u64,
    in_reserve: u64,
}

/// The room in which an answer waits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Share,
    /// A further quarter of the group's share, for the flows that have nothing waiting. With it, one user cannot shut
    /// out the other users of the same sponsor.
    Reserve,
}

struct Answer {
    ring: RingId,
    to: Peer,
    message: Message,
    bytes: u64,
    /// Its bytes count for this many times less in the turns.
    shares: u64,
    room: Room,
}

impl Answers {
    pub fn new(uplink: Uplink) -> Self {
        Self { uplink, ..Self::default() }
    }

    /// Sends the reply now if the pacer allows, and otherwise queues the reply or declines the read.
    pub fn send(&mut self, now: Instant, ring: RingId, to: Recipient, reply: Reply, out: &mut Vec<Action>) {
        let (Recipient { link, tag, account, patience }, message) = (to, Message::Reply(to.tag, reply));
        let stranger = (account == Account::Strangers).then_some(link.key);
        let flow = Flow { account, stranger, is_download: patience.is_none() };
        if !self.pace(now, flow, Answer::new(ring, Peer::Client(link), message), patience, out) {
            out.push(Action::Send(Peer::Client(link), Message::Reply(tag, Reply::Declined(Declined::Busy))));
        }
    }

    /// The same, for chunks that a secondary has pulled. If there is no room, the secondary's timer takes it elsewhere.
    pub fn send_pulled(
        &mut self,
        now: Instant,
        ring: RingId,
        to: ServerId,
        is_at_our_site: bool,
        chunks: ToMirror,
        out: &mut Vec<Action>,
    ) {
        let flow = Flow { account: Account::Server(to), stranger: None, is_download: false };
        let message = Message::Reads(ToReads::Mirror { ring, message: chunks });
        let shares = if is_at_our_site { OWN_SECONDARYS_SHARES } else { SECONDARYS_SHARES };
        let answer = Answer { shares, ..Answer::new(ring, Peer::Server(to), message) };
        if self.uplink.spare().take_if_free(now, answer.bytes) {
            return out.push(Action::Send(answer.to, answer.message));
        }
        self.pace(now, flow, answer, Some(PULL_PATIENCE), out);
    }

    /// Sends or queues an answer. Returns whether there was room.
    fn pace(
        &mut self,
        now: Instant,
        flow: Flow,
        answer: Answer,
        patience: Option<Duration>,
        out: &mut Vec<Action>,
    ) -> bool {
        if self.uplink.spare().take_for_answer(now, answer.bytes, self.turns.is_empty()) {
            out.push(Action::Send(answer.to, answer.message));
        } else if let Some(room) = self.room_for(flow) {
            self.push(now, flow, Answer { room, ..answer }, patience);
        } else {
            return false;
        }
        true
    }

    fn room_for(&self, flow: Flow) -> Option<Room> {
        let share = QUEUE_BYTES / self.group_bytes.len().max(1) as u64;
        let bytes = self.group_bytes.get(&flow.account.group()).copied().unwrap_or_default();
        if bytes.all < share && self.total_bytes < MOST_BYTES {
            Some(Room::Share)
        } else if bytes.in_reserve < share / 4 && !self.backlogs.contains_key(&flow) {
            Some(Room::Reserve)
        } else {
            None
        }
    }

    fn push(&mut self, now: Instant, flow: Flow, answer: Answer, patience: Option<Duration>) {
        let bytes = self.group_bytes.entry(flow.account.group()).or_default();
        bytes.all += answer.bytes;
        bytes.in_reserve += answer.bytes_in_reserve();
        self.total_bytes += answer.bytes;
        self.turns.push_costing(
            flow.account.group(),
            flow,
            (),
            answer.bytes.div_ceil(answer.shares) as usize,
        );
        self.backlogs.entry(flow).or_insert_with(|| (now, Backlog::default())).1.push(now, answer, patience);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let spare = (!self.turns.is_empty()).then(|| self.uplink.spare())?;
        Some(spare.opens().min(spare.period_ends()))
    }

    pub fn poll(&mut self, now: Instant, out: &mut Vec<Action>) {
        self.uplink.spare().poll(now, &self.uplink.tcp);
        while self.has_room(now)
            && let Some(next) = self.pop(now, out)
        {
            match next {
                Next::Handle(answer) => {
                    self.uplink.spare().on_sent(now, answer.bytes);
                    out.push(Action::Send(answer.to, answer.message));
                }
                Next::Drop(answer) => {
                    out.push(Action::Notice(Notice::Rare(answer.ring, RareEvent::DroppedStaleAnswer)))
                }
            }
        }
    }

    fn has_room(&self, now: Instant) -> bool {
        self.uplink.spare().opens() <= now
    }

    fn pop(&mut self, now: Instant, out: &mut Vec<Action>) -> Option<Next<Answer>> {
        let (flow, ()) = self.turns.pop()?;
        let (began, backlog) = self.backlogs.get_mut(&flow)?;
        // A download came here only because no secondary could serve it.
        let is_crowded = now.since(*began) >= CROWDED_AFTER && !flow.is_download;
        let next = backlog.pop(now)?;
        if backlog.is_empty() {
            self.backlogs.remove(&flow);
        }
        let (Next::Handle(answer) | Next::Drop(answer)) = &next;
        if is_crowded && let Message::Reply(tag, _) = answer.message {
            out.push(Action::Send(answer.to, Message::Reply(tag, Reply::Crowded(answer.ring))));
        }
        self.total_bytes -= answer.bytes;
        if let Entry::Occupied(mut bytes) = self.group_bytes.entry(flow.account.group()) {
            bytes.get_mut().all -= answer.bytes;
            bytes.get_mut().in_reserve -= answer.bytes_in_reserve();
            if bytes.get().all == 0 {
                bytes.remove();
            }
        }
        Some(next)
    }
}

impl Answer {
    fn new(ring: RingId, to: Peer, message: Message) -> Self {
        let bytes = borsh::object_length(&message).unwrap_or_default() as u64;
        Self { ring, to, message, bytes, shares: 1, room: Room::Share }
    }

    fn bytes_in_reserve(&self) -> u64 {
        if self.room == Room::Reserve { self.bytes } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use keel_machine::admission::KnownUser;
    use keel_proof::Blob;
    use keel_proof::content::Slice;

    use super::*;

    const CHUNK: usize = 1 << 20;
    const START: Instant = Instant(Duration::ZERO);

    /// Each user has a link of the same number.
    fn reader(user: u8, sponsor: u8) -> Recipient {
        let (key, sponsor) = (PublicKey([user; 32]), PublicKey([sponsor; 32]));
        let (link, account) = (Link { number: user.into(), key }, Account::User(KnownUser { key, sponsor }));
        Recipient { link, tag: Tag(0), account, patience: Some(Duration::from_secs(1)) }
    }

    fn downloader(user: u8, sponsor: u8) -> Recipient {
        Recipient { patience: None, ..reader(user, sponsor) }
    }

    /// Gives the recipient this many answers of this size.
    fn answer(answers: &mut Answers, now: Instant, to: Recipient, count: usize, bytes: usize) -> Vec<Action> {
        let (reply, mut out) = (Reply::Slice(Slice(Blob::from(vec![0; bytes]))), Vec::new());
        (0..count).for_each(|_| answers.send(now, RingId(1), to, reply.clone(), &mut out));
        out
    }

    fn declined(out: &[Action]) -> usize {
        let is_busy =
            |action: &&Action| matches!(action, Action::Send(_, Message::Reply(_, Reply::Declined(_))));
        out.iter().filter(is_busy).count()
    }

    /// Polls at each deadline until nothing waits. Returns the time, the link and the tag of each answer that is sent.
    fn drain(answers: &mut Answers) -> Vec<(Instant, u64, Tag)> {
        let mut sent = Vec::new();
        while let Some(due) = answers.deadline() {
            let mut out = Vec::new();
            answers.poll(due, &mut out);
            sent.extend(out.iter().filter_map(|action| match action {
                Action::Send(Peer::Client(link), Message::Reply(tag, Reply::Slice(_))) => {
                    Some((due, link.number, *tag))
                }
                _ => None,
            }));
        }
        sent
    }

    #[test]
    fn a_flood_is_declined_or_dropped_and_neither_shuts_out_nor_delays_another_user() {
        let mut answers = Answers::default();
        assert_eq!(declined(&answer(&mut answers, START, reader(1, 1), 200, CHUNK)), 200 - 97);
        assert!(answer(&mut answers, START, reader(2, 1), 1, CHUNK).is_empty());
        assert!(answer(&mut answers, START, reader(3, 3), 1, CHUNK).is_empty());
        let served = Vec::from_iter(drain(&mut answers).iter().map(|sent| sent.1));
        assert!(served[..4].contains(&2) && served[..4].contains(&3) && served.len() < 40, "{served:?}");
        assert!(answers.backlogs.is_empty() && answers.group_bytes.is_empty() && answers.total_bytes == 0);
    }

    #[test]
    fn a_flood_does_not_shut_out_its_sponsors_other_users_when_another_sponsor_halves_the_share() {
        let mut answers = Answers::default();
        answer(&mut answers, START, downloader(1, 1), 200, CHUNK);
        answer(&mut answers, START, reader(2, 2), 1, CHUNK);
        let guests = (10..110).flat_map(|guest| answer(&mut answers, START, reader(guest, 1), 1, CHUNK));
        assert_eq!(declined(&Vec::from_iter(guests)), 100 - 12);
    }

    #[test]
    fn floods_under_one_sponsor_after_another_do_not_add_up() {
        let mut answers = Answers::default();
        let floods =
            (1..=50).flat_map(|user| answer(&mut answers, START, downloader(user, user), 100, CHUNK));
        let kept = 50 * 100 - declined(&Vec::from_iter(floods));
        assert!(kept <= 2 * 96 + 50, "{kept} MiB");
    }

    #[test]
    fn a_users_read_does_not_wait_behind_the_same_users_download() {
        let mut answers = Answers::default();
        answer(&mut answers, START, downloader(1, 1), 50, CHUNK);
        answer(&mut answers, START, Recipient { tag: Tag(1), ..reader(1, 1) }, 1, 64 << 10);
        assert_eq!(drain(&mut answers)[0].2, Tag(1));
    }

    /// A read of an update's outcome shows no right, so its reader counts as a stranger.
    #[test]
    fn a_strangers_flood_does_not_shut_out_another_connection_that_shows_no_right() {
        let mut answers = Answers::default();
        let stranger = |key| Recipient { account: Account::Strangers, ..reader(key, key) };
        answer(&mut answers, START, stranger(1), 200, CHUNK);
        assert!(answer(&mut answers, START, stranger(2), 1, 64 << 10).is_empty());
        assert_eq!(drain(&mut answers)[0].1, 2);
    }

    /// At the first rate a chunk takes 84 ms, however fast the link is.
    #[test]
    fn a_few_small_answers_do_not_wait_while_a_chunk_is_paid_for() {
        let mut answers = Answers::default();
        answer(&mut answers, START, downloader(1, 1), 2, CHUNK);
        let sent_at_once = answer(&mut answers, START, reader(2, 2), 100, 5000).len();
        assert!((1..10).contains(&sent_at_once), "{sent_at_once}");
    }

    /// At the least rate a chunk takes 840 ms, and nothing else need wake an idle server in that time.
    #[test]
    fn a_download_on_an_idle_server_speeds_up_within_seconds_once_a_queue_has_gone() {
        let (mut answers, mut now) = <(Answers, Instant)>::default();
        let tcp = answers.uplink.tcp.clone();
        tcp.record_votes(ServerId(0), Duration::from_secs(1));
        for _ in 0..20 {
            answer(&mut answers, now, downloader(1, 1), 1, CHUNK);
            now = now + Duration::from_millis(100);
            answers.poll(now, &mut Vec::new());
        }
        tcp.record_votes(ServerId(0), Duration::ZERO);
        answer(&mut answers, now, downloader(1, 1), 60, CHUNK);
        let took = drain(&mut answers).last().unwrap().0.since(now);
        assert!(took < Duration::from_secs(12), "{took:?}");
    }
}
