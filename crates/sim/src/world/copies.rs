//! Counts how often the content of each small save is sent, by clients and servers together, before it is final.

use std::collections::BTreeMap;

use keel_proof::{Blob, Entry, RequestKey};
use keel_wire::Message;
use keel_wire::ring::{Parcel, ToMember, ToRing};

use crate::check::Witness;

#[derive(Default)]
pub struct Copies(BTreeMap<RequestKey, u32>);

impl Copies {
    pub fn count(&mut self, message: &Message, witness: &Witness) {
        for (entry, _) in contents(message).into_iter().filter(|(_, content)| !content.is_empty()) {
            let request = &entry.signed.request;
            if witness.ordered_in(request).is_none() {
                *self.0.entry(request.request_key()).or_default() += 1;
            }
        }
    }

    pub fn of(&self, request: RequestKey) -> u32 {
        self.0.get(&request).copied().unwrap_or(0)
    }
}

fn contents(message: &Message) -> Vec<(&Entry, &Blob)> {
    fn of_parcel(parcel: &Parcel) -> impl Iterator<Item = (&Entry, &Blob)> {
        parcel.block.batch.entries.iter().zip(&parcel.contents)
    }
    match message {
        Message::Ring(ToRing::Submit { update, .. }) => vec![(&update.entry, &update.content)],
        Message::Ring(ToRing::Member { message, .. }) => match message {
            ToMember::Forward { update, .. } => vec![(&update.entry, &update.content)],
            ToMember::Propose { parcel, .. } => of_parcel(parcel).collect(),
            ToMember::Fetched { parcels, .. } | ToMember::Range { parcels, .. } => {
                parcels.iter().flat_map(of_parcel).collect()
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}
