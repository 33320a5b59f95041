//! From the network to the mailboxes, with users' signatures checked on the way.
//!
//! The checks decide nothing. They leave their result in the verifier's memory, so that a part, which
//! has only one thread, repeats them for the price of a lookup.

use std::sync::Arc;

use keel_machine::{Link, Part, Peer};
use keel_net::Inbox;
use keel_proof::limits::BATCH_ENTRIES;
use keel_proof::{Entry, Verifier};
use keel_wire::Message;
use keel_wire::ring::{ToMember, ToRing};
use tokio::task::coop::consume_budget;

use crate::mailbox::Mailboxes;

/// A check takes 20 to 50 µs. Charging it as this many of tokio's 128 steps a turn makes a busy
/// connection give way to the others about every half millisecond.
const STEPS_PER_CHECK: usize = 8;

/// Checking more signatures together than this saves little, and holds the thread longer.
const TOGETHER: usize = 16;

pub(crate) struct Intake {
    pub verifier: Verifier,
    pub mailboxes: Arc<Mailboxes>,
}

impl Inbox for Intake {
    async fn deliver(&self, from: Peer, message: Message, bytes: usize) {
        let Some(mailbox) = Part::of(&message).and_then(|part| self.mailboxes.get(part)) else { return };
        for entries in entries(from, &message).chunks(TOGETHER).take(BATCH_ENTRIES / TOGETHER) {
            if self.verifier.foresee(entries).is_err() {
                break;
            }
            for _ in 0..STEPS_PER_CHECK * entries.len() {
                consume_budget().await;
            }
        }
        mailbox.post(from, message, bytes).await;
    }

    fn gone(&self, link: Link) {
        self.mailboxes.iter().for_each(|(_, mailbox)| mailbox.post_gone(link));
    }
}

fn entries(from: Peer, message: &Message) -> &[Entry] {
    match (from, message) {
        (Peer::Client(_), Message::Ring(ToRing::Submit { update, .. }))
        | (
            Peer::Server(_),
            Message::Ring(ToRing::Member { message: ToMember::Forward { update, .. }, .. }),
        ) => std::slice::from_ref(&update.entry),
        (
            Peer::Server(_),
            Message::Ring(ToRing::Member { message: ToMember::Propose { parcel, .. }, .. }),
        ) => &parcel.block.batch.entries,
        _ => &[],
    }
}
