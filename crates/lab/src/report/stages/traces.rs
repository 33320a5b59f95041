//! Loads the primaries' [traces](crate::formats::trace), and indexes them by request and by block.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rayon::prelude::*;

use crate::formats::trace::{BlockAt, EXTENSION, Line, Round, Step};

/// One primary's trace.
#[derive(Default)]
pub(super) struct Trace {
    pub server: u32,
    pub site: usize,
    /// When each request first came.
    pub submitted: HashMap<u64, i64>,
    /// The last block in which this server proposed each request, and when that block's execution began.
    pub proposed: HashMap<u64, (i64, BlockAt)>,
    /// When this server executed each block that it proposed.
    pub drafted: HashMap<BlockAt, Range<i64>>,
    /// When each message of a round came, and from whom, in order. The server's own are among them.
    pub heard: HashMap<(BlockAt, Round), Vec<(i64, u32)>>,
    /// When each vote was sent, and the `unsynced_at` of [`Step::Voted`].
    pub voted: HashMap<(BlockAt, Round), (i64, Option<i64>)>,
    pub polls: Vec<i64>,
    /// Each ring's jobs: when each was asked for, and when it came back.
    pub jobs: BTreeMap<(u64, i64), i64>,
    pub syncs: Vec<Range<i64>>,
    pub certified: BTreeMap<BlockAt, i64>,
}

pub(super) fn load(folders: &[PathBuf]) -> Result<Vec<Trace>> {
    let logs = folders.iter().filter_map(|folder| folder.join("logs").read_dir().ok()).flatten();
    let mut files = logs.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|end| end == EXTENSION));
    let read = |file: &PathBuf| {
        let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        // A killed server may leave a torn line.
        Ok(Trace::of(text.lines().filter_map(|line| serde_json::from_str(line).ok())))
    };
    files.par_iter().map(read).collect()
}

impl Trace {
    pub fn of(lines: impl IntoIterator<Item = Line>) -> Self {
        let mut trace = Self::default();
        lines.into_iter().for_each(|line| trace.add(line));
        trace
    }

    fn add(&mut self, Line(at, step): Line) {
        match step {
            Step::Started { server, site } => (self.server, self.site) = (server, site),
            Step::Submitted(request) => _ = self.submitted.entry(request).or_insert(at),
            Step::Proposed { block, began, requests } => {
                self.proposed.extend(requests.into_iter().map(|request| (request, (began, block))));
                self.drafted.insert(block, began..at);
                self.hear(at, block, Round::Propose, self.server);
            }
            Step::Heard { block, round, from } => self.hear(at, block, round, from),
            Step::Polled => self.polls.push(at),
            Step::Computed { ring, asked } => _ = self.jobs.insert((ring, asked), at),
            Step::Synced { asked } => self.syncs.push(asked..at),
            Step::Voted { block, round, unsynced_at } => {
                self.voted.entry((block, round)).or_insert((at, unsynced_at));
                self.hear(at, block, round, self.server);
            }
            Step::Certified(block) => _ = self.certified.entry(block).or_insert(at),
        }
    }

    fn hear(&mut self, at: i64, block: BlockAt, round: Round, from: u32) {
        let heard = self.heard.entry((block, round)).or_default();
        if heard.iter().all(|(_, earlier)| *earlier != from) {
            heard.push((at, from));
        }
    }
}
