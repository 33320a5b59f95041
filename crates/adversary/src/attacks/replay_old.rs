//! Everything that this attack sends is genuine, and out of date.
//!
//! - A reader gets the answer that someone got before, or one from the state at the start of the attack.
//! - A server gets earlier messages in place of, or beside, new ones.
//! - A leader is forwarded updates that it has ordered already.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Peer, Snapshot};
use keel_proof::content::{ChunkId, Slice};
use keel_proof::{Answer, Found, Hash, Query, RingId};
use keel_wire::consensus::{ToConsensus, ToMember, Update};
use keel_wire::reads::{Read, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use super::bounded_map::BoundedMap;
use super::delay_queue::DelayQueue;
use super::messages::between_members;
use crate::ctx::{Behaviour, Ctx};

const MESSAGES_KEPT: usize = 32;
/// The age of a replayed answer that the reader's limit on staleness lets through. Only the reader's floor can catch
/// such an answer.
const SUBTLY_OLD: Duration = Duration::from_secs(3);

pub(super) struct ReplayOld {
    first_states: BTreeMap<RingId, Snapshot>,
    /// The reads that the honest machine is answering, each with the hash of its question.
    asked: BoundedMap<(Peer, Tag), Hash>,
    answers: BoundedMap<Hash, (Instant, Reply)>,
    messages: BTreeMap<Peer, Vec<Message>>,
    updates: DelayQueue,
}

impl Default for ReplayOld {
    fn default() -> Self {
        Self {
            first_states: BTreeMap::new(),
            asked: BoundedMap::default(),
            answers: BoundedMap::default(),
            messages: BTreeMap::new(),
            updates: DelayQueue::new(SUBTLY_OLD),
        }
    }
}

impl Behaviour for ReplayOld {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, mut message: Message) -> Option<Message> {
        // Only an answer that is not abridged can be replayed to another reader.
        if let Message::Reads(ToReads::Read(read)) = &mut message {
            read.held = Default::default();
        }
        if let Message::Reads(ToReads::Read(read)) = &message
            && let Some(reply) = self.old_reply(ctx, from, read)
        {
            ctx.send(from, Message::Reply(read.tag, reply));
            return ctx.drop_message();
        }
        if let Some((ring, ToMember::Propose { full_block, .. })) = between_members(&message)
            && let (Some(entry), Some(content)) =
                (full_block.block.batch.entries.first(), full_block.contents.first())
        {
            let again = ToMember::Forward {
                update: Update { entry: entry.clone(), content: content.clone() },
                guaranteed: true,
            };
            let epoch = full_block.block.header.epoch;
            self.updates.hold(
                ctx,
                from,
                Message::Consensus(ToConsensus::Member { ring, epoch, message: again }),
            );
        }
        Some(message)
    }

    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, message: Message) -> Option<Message> {
        if let Message::Reply(tag, reply) = &message {
            if let (Some(question), Reply::Answer { .. }) = (self.asked.take(&(to, *tag)), reply) {
                self.answers.keep(question, (ctx.now.instant, reply.clone()));
            }
            return Some(message);
        }
        let earlier = self.messages.entry(to).or_default();
        if earlier.len() < MESSAGES_KEPT {
            earlier.push(message.clone());
            return Some(message);
        }
        let old = ctx.rng.pick(earlier)?.clone();
        ctx.send(to, old);
        ctx.acted();
        ctx.rng.one_in(2).then_some(message)
    }

    fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        self.updates.release(ctx, everything);
    }

    fn deadline(&self) -> Option<Instant> {
        self.updates.deadline()
    }
}

impl ReplayOld {
    fn old_reply(&mut self, ctx: &mut Ctx, from: Peer, read: &Read) -> Option<Reply> {
        let question = Hash::of("keel/adversary/question", &(&read.query, read.span));
        let young = |(at, _): &&(Instant, Reply)| ctx.now.instant.since(*at) < SUBTLY_OLD;
        let remembered = self.answers.get(&question).filter(young).map(|(_, reply)| reply.clone());
        let reply = remembered.or_else(|| ctx.rng.one_in(2).then(|| self.answer_as_at_first(ctx, read))?);
        if reply.is_none() {
            self.asked.keep((from, read.tag), question);
        }
        reply
    }

    fn answer_as_at_first(&mut self, ctx: &Ctx, read: &Read) -> Option<Reply> {
        let newest = ctx.observer.snapshot(read.ring)?;
        let old = self.first_states.entry(read.ring).or_insert_with(|| newest.clone());
        let (found, proof) = old.state.prove(&old.certificate.header.range, &read.query).ok()?;
        let slice = match (&read.query, found, read.span) {
            (Query::Latest(key) | Query::Version(key, _), Found::Version(Some(version)), Some(span)) => {
                let id = version.content.map(|content| ChunkId { project: key.project, hash: content.root });
                let chunk = id.and_then(|id| ctx.observer.context.disk.chunk(&id));
                chunk.map(|chunk| Slice::cut(&chunk, span.start..span.end))
            }
            _ => None,
        };
        let epoch_changes = old.epoch_chain.since(read.epoch).to_vec();
        let answer = Answer { epoch_changes, certificate: old.certificate.clone().into_inner(), proof };
        Some(Reply::Answer { answer, freshness: None, slice })
    }
}
