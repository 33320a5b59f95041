//! The step of a pass between its walk and its sweep. It notes the [fallbacks](keel_machine::Fallback) of the files whose
//! content the walk has found missing, forgets those that are no longer needed, and marks the chunks of the rest (rule F10).

use std::collections::BTreeSet;

use keel_machine::{Disk, Fallback, Snapshot, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::Bookmark;
use keel_proof::{Hash, ProjectId};

use crate::by_size::PIECE_VERSIONS;

/// How many fallbacks one read reviews.
const PAGE: usize = 64;

/// What is read next.
#[derive(Clone)]
pub enum Stage {
    /// The ring's versions, from here.
    Finding(Bookmark),
    /// The fallbacks whose ids follow this.
    Reviewing(Option<Hash>),
}

/// What one read has found.
#[derive(Default)]
pub struct Findings {
    pub writes: Vec<Write>,
    pub needed: Vec<ChunkId>,
    /// `None` after the last read.
    pub next: Option<Stage>,
}

impl Stage {
    pub fn first(lacks_content: bool) -> Self {
        if lacks_content { Self::Finding(Bookmark::default()) } else { Self::Reviewing(None) }
    }

    /// Whether a read would find nothing to do.
    pub fn is_idle(&self, disk: &dyn Disk) -> bool {
        matches!(self, Self::Reviewing(after) if disk.fallbacks_after(*after, 1).is_some_and(|it| it.is_empty()))
    }

    /// `unobtained` has the projects with content that no member has given us, if the pass can tell. Returns `None` if
    /// something cannot be read, so that the pass must not sweep.
    pub fn read(
        &self,
        disk: &dyn Disk,
        snapshot: &Snapshot,
        unobtained: Option<&BTreeSet<ProjectId>>,
    ) -> Option<Findings> {
        match self {
            Self::Finding(from) => find(disk, snapshot, from),
            Self::Reviewing(after) => review(disk, snapshot, *after, unobtained),
        }
    }
}

fn find(
    disk: &dyn Disk,
    Snapshot { epoch_chain, state, .. }: &Snapshot,
    from: &Bookmark,
) -> Option<Findings> {
    let (mut versions, rest) = state.versions(&epoch_chain.committee().range, from, PIECE_VERSIONS).ok()?;
    versions.dedup_by(|one, other| one.0 == other.0);
    let mut writes = Vec::new();
    for (key, _) in versions {
        writes.extend(Fallback::of_file(state, disk, &key).ok()?.map(|it| Write::KeepFallback(it.into())));
    }
    let next = rest.map_or(Stage::Reviewing(None), Stage::Finding);
    Some(Findings { writes, needed: Vec::new(), next: Some(next) })
}

fn review(
    disk: &dyn Disk,
    Snapshot { epoch_chain, certificate, state }: &Snapshot,
    after: Option<Hash>,
    unobtained: Option<&BTreeSet<ProjectId>>,
) -> Option<Findings> {
    let range = &epoch_chain.committee().range;
    let page = disk.fallbacks_after(after, PAGE)?;
    let next = page.get(PAGE - 1).map(|last| Stage::Reviewing(Some(last.id())));
    let mut findings = Findings { next, ..Findings::default() };
    for fallback in page {
        // Another ring's fallback is for that ring's passes to judge, unless the server has left that ring.
        let reviewed = if range.contains(&fallback.key) {
            let may_have_lost = unobtained.is_none_or(|it| it.contains(&fallback.key.project));
            fallback.clone().reviewed(state, certificate.header.time, disk, may_have_lost).ok()?
        } else {
            Some(fallback.clone()).filter(|it| it.has_bytes(disk))
        };
        let Some(reviewed) = reviewed else {
            findings.writes.push(Write::DropFallback(fallback.id()));
            continue;
        };
        if range.meets(reviewed.key.project) {
            findings.needed.extend(reviewed.chunks(disk));
        }
        if reviewed != fallback {
            findings.writes.push(Write::KeepFallback(reviewed.into()));
        }
    }
    Some(findings)
}
