//! Saving and deleting many files at once, in a folder that others write in too (rule U5).

use std::sync::Arc;

use keel_proof::bundle::{Bundled, NO_FOLDER, bundle_id};
use keel_proof::provided::Guard;
use keel_proof::publication::Publish;
use keel_proof::{Key, Op, Outcome, ProjectId, Ruleset};

use super::{Mode, User};
use crate::{Certified, Error, SignedUpdate};

pub struct Bundle {
    author: User,
    /// What its own requests name: its folder, or else one of its files.
    key: Key,
    /// All its paths, if it has no folder.
    paths: Option<Vec<String>>,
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
        fits.then(|| self.new_bundle(folder.clone(), None)).flatten()
    }

    /// A new bundle for changes of these paths, whose folder may span rings. `None` unless one ring holds them all and takes
    /// such bundles, as far as this client knows.
    pub fn bundle_without_folder(&self, project: ProjectId, paths: Vec<String>) -> Option<Bundle> {
        let first = Key::new(project, paths.first()?);
        let fits = self.client.driver().cluster_view(|cluster_view| {
            cluster_view.ring_of(&first).is_ok_and(|ring| {
                let committee = cluster_view.committee(ring);
                committee.ruleset >= Ruleset::V4
                    && paths.iter().all(|path| committee.range.contains(&Key::new(project, path)))
            })
        });
        fits.then(|| self.new_bundle(first, Some(paths))).flatten()
    }

    fn new_bundle(&self, key: Key, paths: Option<Vec<String>>) -> Option<Bundle> {
        if self.mode.is_some() {
            return None;
        }
        let entropy = keel_net::entropy();
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| entropy.0[index]));
        Some(Bundle { author: self.clone(), key, paths, nonce })
    }
}

impl Bundle {
    /// The same user, whose saves and deletes are checked and staged. ⚠ Their outcomes have the numbers that they will get,
    /// and do not say that they were made.
    pub fn stager(&self) -> User {
        let folder_bytes = if self.paths.is_some() { NO_FOLDER } else { self.key.path.len() as u16 };
        let mode = Mode::Bundling { nonce: self.nonce, folder_bytes };
        User { mode: Some(Arc::new(mode)), ..self.author.clone() }
    }

    /// The request that makes all the changes, if this many are staged when it arrives and the guards hold. Each new version
    /// has its id.
    pub fn prepare(&self, changes: u32, guards: Vec<Guard>) -> Result<SignedUpdate, Error> {
        let publication = bundle_id(&self.author.key(), self.nonce);
        let publish = Publish { publication, changes, era: self.author.client.era_at(&self.key)? };
        let author = self.author.clone();
        let author = if author.keeps_pairs() { author.with_any_names() } else { author };
        author.prepare(self.key.clone(), Op::Publish(publish).provided(guards))
    }

    /// Submits what [`Self::prepare`] gave, and clears the bundle's names in other rings if it must (rule X9).
    pub async fn publish(&self, update: &SignedUpdate) -> Result<Certified<Outcome>, Error> {
        self.author.submit_making(update, self.paths.as_deref().unwrap_or_default()).await
    }

    /// Drops what was staged. Otherwise that counts towards the quota for a day.
    pub async fn abandon(&self) -> Result<(), Error> {
        let op = Op::AbandonPublication(bundle_id(&self.author.key(), self.nonce));
        self.author.submit(&self.author.prepare(self.key.clone(), op)?).await?.saved().map(drop)
    }
}

/// What a bundle's stager sends in place of `op`.
pub(super) fn bundled(nonce: u64, folder_bytes: u16, op: Op) -> Op {
    match op {
        Op::Save { .. } | Op::Delete { .. } | Op::Extending(_) => {
            Op::Bundled(Box::new(Bundled { nonce, folder_bytes, op }))
        }
        Op::Provided(mut provided) => {
            provided.op = bundled(nonce, folder_bytes, provided.op);
            Op::Provided(provided)
        }
        other => other,
    }
}
