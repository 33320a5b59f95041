//! What a profile has seen: the user's floors, what has been verified about rings and the catalog, and what is known of
//! private projects. Each has its own [`Shelf`], so an answer rewrites only the floors.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{
    Committee, Directory, Document, Epoch, EpochChain, EpochChange, Era, RingId, Time, Verifier,
};

use super::shelf::Shelf;
use super::{SEEN, cannot_read, cannot_record, unreadable};
use crate::core::Floors;
use crate::handle::Records;
use crate::private::trust::Trust;
use crate::{Error, User};

/// The format of a profile's floors and memory.
pub const FORMAT: u32 = 7;

/// Something of which any two copies can be merged.
pub(super) trait Part: Document + Clone + Default + PartialEq {
    fn merge_in(&mut self, later: Self);
}

/// What has been verified about rings and the catalog.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Memory {
    /// Each ring's epoch changes, with the era and the epoch that they lead to.
    pub epoch_changes: BTreeMap<RingId, ((Era, Epoch), Vec<EpochChange>)>,
    pub records: Records,
    pub confirmation_due: Time,
}

/// One part, as the profile had it when it was read.
pub(super) struct Stored<'a, T> {
    folder: &'a Path,
    shelf: Shelf,
    pub value: T,
}

impl<'a, T: Part> Stored<'a, T> {
    /// Damage is an error, since starting afresh would silently let reads go backward.
    pub fn read(folder: &'a Path) -> Result<Self, Error> {
        let seen = folder.join(SEEN);
        let shelf = Shelf::read(&seen, T::KIND).map_err(cannot_read(&seen))?;
        let mut value: Option<T> = None;
        for (path, bytes) in &shelf.files {
            let later = T::from_text(bytes).map_err(|why| unreadable(path, T::KIND, why))?;
            match &mut value {
                Some(value) => value.merge_in(later),
                None => value = Some(later),
            }
        }
        Ok(Self { folder, shelf, value: value.unwrap_or_default() })
    }

    /// Returns once the profile durably has this news. It writes only if that changes anything, and says whether it did.
    pub fn add(self, news: impl IntoIterator<Item = T>) -> Result<bool, Error> {
        let mut merged = self.value.clone();
        news.into_iter().for_each(|news| merged.merge_in(news));
        let is_new = merged != self.value;
        let written = if is_new {
            self.shelf.supersede(merged.to_text().as_bytes(), T::default().to_text().as_bytes())
        } else {
            self.shelf.sync()
        };
        written.map(|()| is_new).map_err(cannot_record(self.folder))
    }

    /// The value, with what a file of an earlier format had.
    pub fn with(mut self, earlier: Option<T>) -> T {
        earlier.into_iter().for_each(|earlier| self.value.merge_in(earlier));
        self.value
    }
}

impl Document for Floors {
    const KIND: &'static str = "floors";
    const FORMAT: u32 = FORMAT;
    const OLDEST_FORMAT: u32 = 6;
}

impl Part for Floors {
    fn merge_in(&mut self, later: Self) {
        self.merge(later);
    }
}

impl Part for Trust {
    fn merge_in(&mut self, later: Self) {
        self.merge(&later);
    }
}

impl Document for Memory {
    const KIND: &'static str = "memory";
    const FORMAT: u32 = FORMAT;
    const OLDEST_FORMAT: u32 = 6;
}

impl Part for Memory {
    fn merge_in(&mut self, later: Self) {
        for (ring, chain) in later.epoch_changes {
            if self.epoch_changes.get(&ring).is_none_or(|(known, _)| chain.0 > *known) {
                self.epoch_changes.insert(ring, chain);
            }
        }
        self.records.merge(later.records);
        self.confirmation_due = later.confirmation_due;
    }
}

impl Memory {
    /// What the user's client knows, less the epoch changes that this memory has already.
    pub fn news_of(&self, user: &User) -> Self {
        let client = user.client();
        let epoch_changes = client.driver().cluster_view(|cluster_view| {
            let news = |epoch_chain: &EpochChain| {
                let Committee { ring, era, epoch, .. } = **epoch_chain.committee();
                let known = self.epoch_changes.get(&ring).map(|(known, _)| *known).unwrap_or_default();
                ((era, epoch) > known).then(|| (ring, ((era, epoch), epoch_chain.since(Epoch(0)).to_vec())))
            };
            cluster_view.epoch_chains().filter_map(news).collect()
        });
        Self { epoch_changes, records: client.records(), confirmation_due: client.confirmation_due() }
    }

    /// The catalog's epoch chain, as far as this memory or the profile's directory knows it.
    pub fn catalog(&self, directory: &Directory) -> EpochChain {
        let founded = || directory.epoch_chain(RingId::CATALOG).expect("a directory has a catalog");
        let mut catalog = directory.layouts().last().map_or_else(founded, |layout| layout.catalog().clone());
        if let Some((_, epoch_changes)) = self.epoch_changes.get(&RingId::CATALOG) {
            _ = catalog.extend(&Verifier::default(), epoch_changes);
        }
        catalog
    }
}
