//! Saving and deleting many files at once, in a folder that others write in too (rule U5).

use std::sync::Arc;

use keel_proof::bundle::{Bundled, bundle_id};
use keel_proof::publication::Publish;
use keel_proof::{Key, Op};

use super::{Mode, User};
use crate::{Error, SignedUpdate};

pub struct Bundle {
    author: User,
    folder: Key,
    nonce: u64,
}

impl User {
    /// A new bundle of changes in this folder. Nothing is sent. `None` unless one ring holds all of the folder, as far
    /// as this client knows.
    pub fn bundle(&self, folder: &Key) -> Option<Bundle> {
        let fits = self.client.driver().cluster_view(|cluster_view| {
            cluster_view
                .ring_of(folder)
                .is_ok_and(|ring| cluster_view.committee(ring).range.has_all_below(folder))
        });
        if !fits || self.mode.is_some() {
            return None;
        }
        let entropy = keel_net::entropy();
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| entropy.0[index]));
        Some(Bundle { author: self.clone(), folder: folder.clone(), nonce })
    }
}

impl Bundle {
    /// The same user, whose saves and deletes are checked and staged. ⚠ Their outcomes have the numbers that they will get,
    /// and do not say that they were made.
    pub fn stager(&self) -> User {
        let mode = Mode::Bundling { nonce: self.nonce, folder_bytes: self.folder.path.len() as u16 };
        User { mode: Some(Arc::new(mode)), ..self.author.clone() }
    }

    /// The request that makes all the changes, if this many are staged when it arrives. Each new version has its id.
    pub fn prepare(&self, changes: u32) -> Result<SignedUpdate, Error> {
        let publication = bundle_id(&self.author.key(), self.nonce);
        let publish = Publish { publication, changes, era: self.author.client.era_at(&self.folder)? };
        let author = self.author.clone();
        let author = if author.keeps_pairs() { author.with_any_names() } else { author };
        author.prepare(self.folder.clone(), Op::Publish(publish))
    }

    /// Drops what was staged. Otherwise that counts towards the quota for a day.
    pub async fn abandon(&self) -> Result<(), Error> {
        let op = Op::AbandonPublication(bundle_id(&self.author.key(), self.nonce));
        self.author.submit(&self.author.prepare(self.folder.clone(), op)?).await?.saved().map(drop)
    }
}

/// What a bundle's stager sends in place of `op`.
pub(super) fn bundled(nonce: u64, folder_bytes: u16, op: Op) -> Op {
    match op {
        Op::Save { .. } | Op::Delete { .. } | Op::Extending(_) => {
            Op::Bundled(Box::new(Bundled { nonce, folder_bytes, op }))
        }
        other => other,
    }
}
