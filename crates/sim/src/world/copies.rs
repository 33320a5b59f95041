//! Counts how often the content of each small save is sent, by clients and servers together, before it is final.

use std::collections::BTreeMap;

use keel_proof::{Entry, RequestKey};
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember};
use keel_wire::{Inline, Message};

use crate::check::VoteMonitor;

#[derive(Default)]
pub struct Copies(BTreeMap<RequestKey, u32>);

impl Copies {
    pub fn count(&mut self, message: &Message, vote_monitor: &VoteMonitor) {
        for (entry, _) in contents(message).into_iter().filter(|(_, content)| !content.is_empty()) {
            let request = &entry.signed.request;
            if vote_monitor.ordered_in(request).is_none() {
                *self.0.entry(request.request_key()).or_default() += 1;
            }
        }
    }

    pub fn of(&self, request: RequestKey) -> u32 {
        self.0.get(&request).copied().unwrap_or(0)
    }
}

fn contents(message: &Message) -> Vec<(&Entry, &Inline)> {
    fn of_full_block(full_block: &FullBlock) -> impl Iterator<Item = (&Entry, &Inline)> {
        full_block.block.batch.entries.iter().zip(&full_block.contents)
    }
    match message {
        Message::Consensus(ToConsensus::Submit { update, .. }) => vec![(&update.entry, &update.content)],
        Message::Consensus(ToConsensus::Member { message, .. }) => match message {
            ToMember::Forward { update, .. } => vec![(&update.entry, &update.content)],
            ToMember::Propose { full_block, .. } => of_full_block(full_block).collect(),
            ToMember::Fetched { full_blocks, .. } | ToMember::Range { full_blocks, .. } => {
                full_blocks.iter().flat_map(of_full_block).collect()
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}
