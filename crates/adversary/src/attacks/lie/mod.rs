//! Forges every kind of message that a server sends. About half of the messages are left true, so that peers keep
//! listening.

mod to_clients;
mod to_servers;

use std::time::Duration;

use keel_machine::Peer;
use keel_proof::content::Content;
use keel_proof::{Claim, Hash, Query, Receipt};
use keel_wire::chunks::{Step, ToChunks, Uploader};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Held, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use super::bounded_map::BoundedMap;
use crate::ctx::{Behaviour, Ctx};
use to_clients::Question;

#[derive(Default)]
pub(super) struct Lie {
    asked: BoundedMap<(Peer, Tag), Question>,
}

impl Behaviour for Lie {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, mut message: Message) -> Option<Message> {
        let (tag, query, span) = match &mut message {
            Message::Reads(ToReads::Read(read)) => {
                let question = (read.tag, read.query.clone(), read.span);
                // An answer that is not abridged can be forged in more ways.
                if ctx.rng.one_in(2) {
                    read.held = Held::default();
                }
                if ctx.rng.one_in(8) && ask_something_else(&mut read.query) {
                    ctx.acted();
                    return Some(message);
                }
                question
            }
            Message::Consensus(ToConsensus::Submit { reply_to, update, .. }) => {
                (reply_to.tag, Query::Outcome(update.entry.signed.request.request_key()), None)
            }
            Message::Consensus(
                ToConsensus::Offer { reply_to, request, .. } | ToConsensus::Await { reply_to, request, .. },
            ) => (reply_to.tag, Query::Outcome(*request), None),
            Message::Chunks(ToChunks::Upload(uploader, step)) if ctx.rng.one_in(2) => {
                let Some(reply) = pretend_to_store(ctx, uploader, step) else { return Some(message) };
                ctx.send(from, Message::Reply(uploader.tag, reply));
                return ctx.drop_message();
            }
            _ => return Some(message),
        };
        self.asked.keep((from, tag), Question { query, span });
        Some(message)
    }

    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, message: Message) -> Option<Message> {
        let question =
            if let Message::Reply(tag, _) = &message { self.asked.take(&(to, *tag)) } else { None };
        if ctx.rng.one_in(2) {
            return Some(message);
        }
        let mut forged = message.clone();
        match &mut forged {
            Message::Reply(_, reply) if ctx.rng.one_in(16) => *reply = Reply::Declined(Declined::Busy),
            Message::Reply(_, reply) => to_clients::forge(ctx, question, reply),
            other => to_servers::forge(ctx, other),
        }
        if forged != message {
            ctx.acted();
        }
        Some(forged)
    }
}

/// Changes the query, so that the honest machine proves something true but irrelevant: that another name is
/// absent, the present in place of an earlier state, or a page that begins too late. Returns false for a query that it cannot change.
fn ask_something_else(query: &mut Query) -> bool {
    match query {
        Query::Earlier(key, _) => *query = Query::Latest(key.clone()),
        Query::Latest(key) | Query::Version(key, _) => key.path.insert(0, '~'),
        Query::List { prefix, from, .. } | Query::ListEarlier { prefix, from, .. } => {
            *from = format!("{}~", prefix.path)
        }
        _ => return false,
    }
    true
}

/// Claims to hold chunks that were thrown away, and signs a receipt for those chunks.
fn pretend_to_store(ctx: &Ctx, uploader: &Uploader, step: &Step) -> Option<Reply> {
    let held = match step {
        Step::Offer { hashes, .. } => hashes.clone(),
        Step::Put { bytes, .. } => vec![Hash::of_bytes(bytes)],
        Step::RunErrand { errand, .. } => return empty_receipt(ctx, uploader, errand.content),
        Step::GetReceipt { content, .. } => return empty_receipt(ctx, uploader, *content),
    };
    Some(Reply::HeldChunks { held, lacking: Vec::new() })
}

fn empty_receipt(ctx: &Ctx, uploader: &Uploader, content: Content) -> Option<Reply> {
    let Uploader { ring, project, .. } = *uploader;
    let expires = ctx.now.time + Duration::from_secs(300);
    let batch_signature = ctx.observer.sign(ring, Claim::Receipt { project, content, expires })?;
    let epoch = ctx.observer.committee(ring)?.epoch;
    Some(Reply::Receipt(Receipt { server: ctx.observer.me(), epoch, expires, batch_signature }))
}
