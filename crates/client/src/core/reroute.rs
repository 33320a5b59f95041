//! A task runs in one ring. When a split moves its key to another ring, the operation restarts there.
//!
//! An update keeps its signed request, and the child ring inherits its parent's outcomes, so the update still
//! applies at most once. ⚠ A fresh read gets a new nonce, and asks the child ring's members. The new task has a new
//! tag, since a late reply from the old ring would be mistaken for a lie.

use keel_machine::Now;
use keel_proof::{Invalid, Key, Query, RingId};

use super::{ClusterView, Core, Operation, Output, Pending};
use crate::Error;

impl Operation {
    pub(super) fn ring(&self, cluster_view: &ClusterView) -> Result<RingId, Error> {
        match self {
            Self::Update(signed_update) => cluster_view.ring_of(&signed_update.request().key),
            Self::Read { query, .. } => cluster_view.ring_of(&key_of(query)?),
            Self::Recall { key, .. }
            | Self::PutChunk { key, .. }
            | Self::GetReceipts { key, .. }
            | Self::Fetch { key, .. } => cluster_view.ring_of(key),
        }
    }
}

pub(super) fn key_of(query: &Query) -> Result<Key, Error> {
    query.key().ok_or(Error::Invalid(Invalid::Malformed("an outcome is recalled, not read")))
}

impl Core {
    pub(super) fn reroute(&mut self, now: Now, out: &mut Vec<Output>) {
        if !std::mem::take(&mut self.cluster_view.ranges_changed) {
            return;
        }
        let moved = |pending: &Pending| {
            pending.call.operation.ring(&self.cluster_view).is_ok_and(|ring| ring != pending.ring)
        };
        let tags = Vec::from_iter(self.pending.iter().filter(|(_, it)| moved(it)).map(|(tag, _)| *tag));
        for call in Vec::from_iter(tags.into_iter().filter_map(|tag| self.end(tag))) {
            self.last_tag.0 += 1;
            self.rerouted.insert(call.tag, self.last_tag);
            self.begin(now, self.last_tag, call, out);
        }
    }
}
