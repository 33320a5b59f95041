//! The copies of a keyring in a split project's later rings (rule W4).
//!
//! A recovery of the first ring may lose a key that files in another ring need. So a file is saved only under a key
//! that its own ring has, and readers and owners look there for what the first ring lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::propagation::Watermarks;
use keel_proof::{Key, KeyRange, ProjectId, PublicKey};

use crate::handle::UPDATE_PATIENCE;
use crate::handle::settings::Grant;
use crate::private::keyring::Keyring;
use crate::{AddedKeys, Error, Holder, Recency, User};

/// The ranges of the rings that are known to have this many of a project's keys.
#[derive(Default)]
pub(super) struct Copies {
    generations: u32,
    ranges: Vec<KeyRange>,
}

impl Copies {
    pub fn note(&mut self, generations: u32, range: &KeyRange) {
        if generations > self.generations {
            *self = Self { generations, ranges: Vec::new() };
        }
        if generations == self.generations && !self.ranges.contains(range) {
            self.ranges.push(range.clone());
        }
    }

    fn reach(&self, generations: u32, key: &Key) -> bool {
        generations <= self.generations && self.ranges.iter().any(|range| range.contains(key))
    }
}

impl User {
    /// Waits until this file's ring has every key of the project that the user knows.
    pub(super) async fn await_copy(&self, key: &Key) -> Result<(), Error> {
        let (cached, generations) = (self.cached(key.project), self.known_keyring(key.project).generations());
        if !cached.copies.lock().reach(generations, key) {
            let range = match Box::pin(self.await_ring_of(key, Recency::NEVER_BACKWARD)).await {
                Err(Error::Rewound { .. }) => {
                    Box::pin(self.past_losses().await_ring_of(key, Recency::Fresh)).await
                }
                range => range,
            }?;
            cached.copies.lock().note(generations, &range);
        }
        Ok(())
    }

    /// Waits until this file's ring has applied every change that the user has seen in the first. Returns its range.
    async fn await_ring_of(&self, key: &Key, of_the_first: Recency) -> Result<KeyRange, Error> {
        let first = self.watermarks(&Key::new(key.project, ""), of_the_first).await?;
        let has_all = |reached: &Watermarks| reached.project.number >= first.project.number;
        let mut reached = self.watermarks(key, Recency::NEVER_BACKWARD).await?;
        if !has_all(&reached) {
            reached = self.await_watermarks(key, self.patience.unwrap_or(UPDATE_PATIENCE), has_all).await?;
        }
        let header = &reached.certificate.header;
        if has_all(&reached) { Ok(header.range.clone()) } else { Err(Error::RingLacksChange(header.ring)) }
    }

    /// Who holds the key, once the first ring has again whatever entries this user or a later ring can give back to it.
    pub(in crate::handle) async fn holders_with_lost_entries(
        &self,
        project: ProjectId,
    ) -> Result<BTreeMap<PublicKey, Holder>, Error> {
        let (log, _) = self.keyring_to_change(project, &[]).await?;
        Ok(log.keyring.holders().clone())
    }

    /// Makes these changes under a new key, even if they remove nobody.
    pub(in crate::handle) async fn change_key(
        &self,
        project: ProjectId,
        mut grants: Vec<Grant>,
    ) -> Result<(), Error> {
        // Any removal changes the key, and nobody can hold this one.
        grants.push((PublicKey([0; 32]), None));
        self.change_holders(project, &grants, Some(AddedKeys::Keep)).await?.saved().map(drop)
    }

    /// Extends the remembered keyring by the entries that only later rings have, ring by ring, until it `is_enough`.
    pub(super) async fn read_copies(
        &self,
        project: ProjectId,
        recency: Recency,
        is_enough: impl Fn(&Keyring) -> bool,
    ) -> Result<(), Error> {
        let (mut next, verifier) = (Some(Key::new(project, "")), self.verifier());
        while let Some(key) = next.take().filter(|_| !is_enough(&self.known_keyring(project))) {
            let mut keyring = Arc::unwrap_or_clone(self.known_keyring(project));
            let (mut position, mut has_more) = (keyring.end(), true);
            while has_more {
                let page = self.keyring_page(&key, position, recency).await?;
                for entry in &page.entries {
                    keyring.apply(&verifier, position, entry);
                    position += 1;
                }
                (has_more, next) = (page.has_more, page.next_part(project));
            }
            self.learn_keyring(&keyring.into(), None);
        }
        Ok(())
    }
}
