//! Writes an aged project's versions and content into a store.
//!
//! The files go in by stripes. A stripe's files are saved, and the map is hashed. Then some are saved again or deleted,
//! and it is hashed again. The nodes of both maps are stored in the order of their hashes, so the live ones lie
//! scattered among the dead. One thread each makes the versions, edits the map, stores its nodes and stores the content.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use keel_client::ETAG_LABEL;
use keel_machine::{Part, Write};
use keel_proof::content::{ChunkId, Content};
use keel_proof::state::State;
use keel_proof::{Blob, Hash, Header, Height, Key, Ledger, Metadata, ProjectId, PublicKey, RequestId};
use keel_proof::{RingId, StackInfo, Time, Version, VersionNumber, Versioning, records};
use keel_store::Store;
use md5::{Digest, Md5};
use rayon::prelude::*;

use super::files::{DISTINCT, Edition, File, Past, scramble};

const STRIPE: u64 = 1 << 17;

/// Each run of this many files is saved in random order. That leaves the nodes as full as a wholly random order
/// would, and those of one run stay in the processor's cache.
const RUN: u64 = 8192;

/// How many files the ring is taken to have saved in one block.
const BLOCK: u64 = 100;

/// The versions are this old. Members challenge each other only for versions of over ten minutes.
const AGE: Duration = Duration::from_secs(3600);

const NODES_PER_WRITE: usize = 512;

pub struct Project {
    pub id: ProjectId,
    pub author: PublicKey,
    pub versioning: Versioning,
    pub files: u64,
    /// The header that the new versions follow.
    pub base: Header,
}

struct Update {
    key: Key,
    previous: Option<Box<Version>>,
    version: Version,
}

/// One pass over a stripe, run by run, and the project's ledger after it.
struct Pass {
    runs: Vec<Vec<Update>>,
    ledger: Ledger,
}

type Stripe = [Pass; 2];

impl Project {
    /// The height of the header that has all the files.
    pub fn height(&self) -> Height {
        self.born(File(self.files), VersionNumber(2))
    }

    /// Returns the state with all the files. What it needs is queued in the store's reads part and chunks part.
    pub fn write(&self, store: &Store, state: &State) -> Result<State> {
        let ledger = state.ledger(self.id)?;
        let (made, to_edit) = mpsc::sync_channel(1);
        let (edited, to_store) = mpsc::sync_channel(1);
        thread::scope(|threads| {
            threads.spawn(|| self.store_content(store));
            threads.spawn(move || self.make_stripes(ledger, &made));
            threads.spawn(move || store_nodes(store, self.base.ring, &to_store));
            let edited = edited;
            let mut state = state.clone();
            for stripe in to_edit {
                let young = self.apply(&state, &stripe[0])?;
                state = self.apply(&young, &stripe[1])?;
                edited.send(([young, state.clone()], stripe)).ok();
            }
            Ok(state)
        })
    }

    /// The index takes chunks several times as fast in the order of their hashes. That is random among the files.
    fn store_content(&self, store: &Store) {
        let chunks_of = |file: File| file.editions().iter().map(move |edition| (file, *edition));
        let chunks = (0..self.files.min(DISTINCT)).into_par_iter().map(File).flat_map_iter(chunks_of);
        let mut chunks: Vec<_> = chunks
            .map(|(file, edition)| (Content::of_chunk(&file.content(edition)).root, file, edition))
            .collect();
        chunks.par_sort_unstable_by_key(|(hash, ..)| *hash);
        for (hash, file, edition) in chunks {
            store
                .write(Part::Chunks, Write::Chunk(ChunkId { project: self.id, hash }, file.content(edition)));
        }
    }

    fn make_stripes(&self, mut ledger: Ledger, made: &SyncSender<Stripe>) {
        for stripe in pieces(0..self.files, STRIPE) {
            let (first, second): (Vec<_>, Vec<_>) =
                pieces(stripe, RUN).into_par_iter().map(|run| self.make_run(run)).unzip();
            let stripe = [first, second].map(|runs| {
                runs.iter().flatten().for_each(|update| update.count_in(&mut ledger));
                Pass { runs, ledger }
            });
            if made.send(stripe).is_err() {
                return;
            }
        }
    }

    /// The updates of the first pass, and those of the second.
    fn make_run(&self, run: Range<u64>) -> (Vec<Update>, Vec<Update>) {
        let mut files = Vec::from_iter(run.map(File));
        files.sort_by_cached_key(|file| scramble(!file.0));
        let (mut first, mut second) = (Vec::with_capacity(files.len() * 11 / 10), Vec::new());
        for file in files {
            let saved = self.update(file, file.path(), None, Some(Edition::FIRST));
            match file.past() {
                Past::SavedOnce => {}
                Past::SavedTwice => {
                    second.push(self.update(file, file.path(), Some(&saved.version), Some(Edition::SECOND)));
                }
                Past::HadScratch => {
                    let scratch = self.update(file, file.scratch_path(), None, Some(Edition::SCRATCH));
                    second.push(self.update(file, file.scratch_path(), Some(&scratch.version), None));
                    first.push(scratch);
                }
            }
            first.push(saved);
        }
        (first, second)
    }

    /// A save, or a delete if it has no edition.
    fn update(
        &self,
        file: File,
        path: String,
        previous: Option<&Version>,
        edition: Option<Edition>,
    ) -> Update {
        let number = VersionNumber(previous.map_or(1, |previous| previous.number.0 + 1));
        let born = self.born(file, number);
        let bytes = edition.map(|edition| file.content(edition));
        let version = Version {
            number,
            author: self.author,
            request: RequestId(Hash::of("keel/lab/aged", &(&path, number))),
            time: Time((self.base.time - AGE).0 + born.0),
            content: bytes.as_ref().map(|bytes| Content::of_chunk(bytes)),
            born,
            metadata: bytes.as_ref().map(labels_of).unwrap_or_default(),
            stack: StackInfo::after(previous, self.versioning),
        };
        Update { key: Key::new(self.id, path), previous: previous.cloned().map(Box::new), version }
    }

    fn born(&self, file: File, number: VersionNumber) -> Height {
        // The members' logs may go a little beyond their checkpoints.
        Height(self.base.height.0 + 10_000 + file.0 / BLOCK + number.0)
    }

    fn apply(&self, state: &State, pass: &Pass) -> Result<State> {
        let mut changes = state.change();
        for Update { key, previous, version } in pass.runs.iter().flatten() {
            changes.replace_latest(key, previous.as_deref(), version)?;
            changes.change_history(key, previous.as_deref(), None)?;
        }
        changes.set_ledger(self.id, &pass.ledger)?;
        Ok(changes.finish()?)
    }
}

impl Update {
    /// As a ring does if it keeps every version. A test compares the two.
    fn count_in(&self, ledger: &mut Ledger) {
        let length = self.key.path.len();
        ledger.replace_latest(self.previous.as_deref(), &self.version);
        ledger.records.count(records::of_latest(length, &self.version));
        match &self.previous {
            None => ledger.records.count(records::of_entry(length)),
            Some(old) => {
                ledger.add_old(old);
                ledger.records.count(records::of_old(length, old) - records::of_latest(length, old));
            }
        }
    }
}

/// The labels that the library gives a save.
fn labels_of(bytes: &Blob) -> Metadata {
    let md5 = u128::from_be_bytes(Md5::digest(&**bytes).into());
    Metadata::from([(ETAG_LABEL.into(), format!("{md5:032x}").into_bytes().into())])
}

/// Each stripe comes along only to be freed here, and not on the thread that edits.
fn store_nodes(store: &Store, ring: RingId, edited: &Receiver<([State; 2], Stripe)>) {
    for (states, _stripe) in edited {
        let mut nodes = Vec::from_iter(states.iter().flat_map(|state| state.map().unflushed()));
        nodes.sort_unstable_by_key(|node| node.hash());
        nodes.dedup_by_key(|node| node.hash());
        for some in nodes.chunks(NODES_PER_WRITE) {
            let some = some.iter().map(|node| (node.hash(), node.bytes().clone())).collect();
            store.write(Part::Reads, Write::Nodes(ring, some));
        }
        nodes.iter().for_each(|node| node.mark_flushed());
    }
}

fn pieces(all: Range<u64>, length: u64) -> Vec<Range<u64>> {
    all.clone().step_by(length as usize).map(|start| start..all.end.min(start + length)).collect()
}
