//! Histograms of how long clients wait for this server, and how long the server's votes wait for its disk.
//!
//! A request is timed from its arrival to the reply's departure, so its time in this server's queues counts, and the
//! network between client and server does not. A request that this server declines or never answers is not counted.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use keel_machine::{Action, Input, Link, Part, Peer, Ticket};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::ToReads;
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

/// The upper bounds of the buckets, in seconds. They are closest where saves between sites fall.
const BUCKETS: [f64; 18] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1., 2.5, 5., 10., 30.];

/// At most this many requests are timed at once. Further requests go untimed, so a flood costs no memory.
const MOST_OPEN: usize = 16 * 1024;

/// A request that has had no reply for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(10);

pub(super) struct Waits {
    requests: Family<[(&'static str, &'static str); 1], Histogram>,
    open: Mutex<OpenRequests>,
    log_syncs: Histogram,
    /// The syncs that the consensus part has asked for and that are not yet done, oldest first.
    syncing: Mutex<VecDeque<(Ticket, Instant)>>,
}

struct OpenRequests {
    /// Keyed by the connection's number and the client's tag.
    arrivals: HashMap<(u64, Tag), (&'static str, Instant)>,
    swept: Instant,
}

impl Waits {
    pub fn new() -> Self {
        Self {
            requests: Family::new_with_constructor(|| Histogram::new(BUCKETS)),
            open: Mutex::new(OpenRequests { arrivals: HashMap::new(), swept: Instant::now() }),
            log_syncs: Histogram::new(BUCKETS),
            syncing: Mutex::default(),
        }
    }

    pub fn on_message(&self, from: Peer, message: &Message) {
        if let (Peer::Client(link), Some((kind, tag))) = (from, timed_request(message)) {
            self.open.lock().begin(Instant::now(), link, tag, kind);
        }
    }

    pub fn on_action(&self, part: Part, action: &Action) {
        match action {
            Action::Send(Peer::Client(link), Message::Reply(_, reply @ Reply::Outcomes(outcomes))) => {
                outcomes.proofs.iter().for_each(|(tag, _)| self.on_reply(*link, *tag, reply));
            }
            Action::Send(Peer::Client(link), Message::Reply(tag, reply)) => self.on_reply(*link, *tag, reply),
            Action::Sync(ticket) if part == Part::Consensus => {
                self.syncing.lock().push_back((*ticket, Instant::now()))
            }
            _ => {}
        }
    }

    pub fn on_input(&self, part: Part, input: &Input) {
        if let (Part::Consensus, Input::Synced(done)) = (part, input) {
            let mut syncing = self.syncing.lock();
            while let Some((_, asked)) = syncing.pop_front_if(|(ticket, _)| *ticket <= *done) {
                self.log_syncs.observe(asked.elapsed().as_secs_f64());
            }
        }
    }

    fn on_reply(&self, link: Link, tag: Tag, reply: &Reply) {
        // A commit vote may go ahead of a save's answer.
        if matches!(reply, Reply::Vote { .. }) {
            return;
        }
        let Some((kind, arrived)) = self.open.lock().arrivals.remove(&(link.number, tag)) else { return };
        if !matches!(reply, Reply::Declined(_)) {
            self.requests.get_or_create(&[("kind", kind)]).observe(arrived.elapsed().as_secs_f64());
        }
    }

    pub fn register(&self, page: &mut Registry) {
        page.register("request_seconds", "From a client's request to its answer", self.requests.clone());
        page.register("log_sync_seconds", "How long a vote waits for the disk", self.log_syncs.clone());
    }
}

impl OpenRequests {
    fn begin(&mut self, now: Instant, link: Link, tag: Tag, kind: &'static str) {
        if now.duration_since(self.swept) >= SWEEP_EVERY {
            self.swept = now;
            self.arrivals.retain(|_, (_, arrived)| now.duration_since(*arrived) < FORGET_AFTER);
        }
        if self.arrivals.len() < MOST_OPEN {
            self.arrivals.entry((link.number, tag)).or_insert((kind, now));
        }
    }
}

/// The value of the `kind` label, and the tag that the reply will carry.
fn timed_request(message: &Message) -> Option<(&'static str, Tag)> {
    match message {
        Message::Consensus(ToConsensus::Submit { reply_to, .. }) => Some(("save", reply_to.tag)),
        Message::Reads(ToReads::Read(read)) if read.nonce.is_some() => Some(("fresh_read", read.tag)),
        Message::Reads(ToReads::Read(read)) => Some(("read", read.tag)),
        Message::Reads(ToReads::ReadChunk { tag, .. }) => Some(("chunk", *tag)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::PublicKey;

    use super::*;

    #[test]
    fn requests_that_are_never_answered_take_bounded_memory_and_are_forgotten() {
        let (now, link) = (Instant::now(), Link { number: 1, key: PublicKey([0; 32]) });
        let mut open = OpenRequests { arrivals: HashMap::new(), swept: now };
        (0..2 * MOST_OPEN as u64).for_each(|tag| open.begin(now, link, Tag(tag), "read"));
        assert_eq!(open.arrivals.len(), MOST_OPEN);
        open.begin(now + FORGET_AFTER, link, Tag(0), "read");
        assert_eq!(open.arrivals.len(), 1);
    }
}
