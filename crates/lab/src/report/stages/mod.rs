//! Where the excess of small saves goes, in a run with `--stages`.

mod follow;
mod traces;

use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use super::measured::{Measured, is_small, milliseconds};
use crate::formats::history::Operation;
use crate::formats::topology::Topology;
use follow::{Save, Times, follow};

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Stage {
    Late,
    Client,
    Block,
    LeaderExecutes,
    Proposal,
    MemberExecutes,
    BeforeSyncs,
    Syncs,
    Signing,
    Votes,
    Counting,
    Answer,
    Route,
}

#[derive(Serialize)]
pub(super) struct Stages {
    /// The small saves from sites with a member, and how many of them could be followed.
    pub saves: usize,
    pub followed: usize,
    /// These add up to the mean excess.
    pub stages: Vec<Share>,
}

/// A stage's mean time in the middle half of the saves, and in the slowest 1%, by their excess.
#[derive(Serialize)]
pub(super) struct Share {
    pub stage: Stage,
    #[serde(skip)]
    pub words: &'static str,
    pub middle: f64,
    pub slowest: f64,
}

impl Stage {
    const ALL: [(Self, &str); 13] = [
        (Self::Late, "the lab began late"),
        (Self::Client, "the client, and the leader's intake"),
        (Self::Block, "waiting for a block"),
        (Self::LeaderExecutes, "the leader's execution"),
        (Self::Proposal, "the proposal's hop, with users' signatures"),
        (Self::MemberExecutes, "a member's execution"),
        (Self::BeforeSyncs, "checking votes, and waiting to sync"),
        (Self::Syncs, "two syncs"),
        (Self::Signing, "signing"),
        (Self::Votes, "two hops of votes"),
        (Self::Counting, "making the certificate and the proofs"),
        (Self::Answer, "the answer, and the client's check"),
        (Self::Route, "a longer route than the best"),
    ];
}

impl Stages {
    /// `None` if the run left no traces.
    pub fn of(
        measured: &Measured,
        topology: &Topology,
        start_unix_us: i64,
        folders: &[PathBuf],
    ) -> Result<Option<Self>> {
        let traces = traces::load(folders)?;
        if traces.is_empty() {
            return Ok(None);
        }
        let counts = |each: &&&Operation| {
            each.op.is_update() && is_small(each) && measured.floor(each).nearest_member_ms.is_none()
        };
        let saves = Vec::from_iter(measured.operations.iter().filter(counts));
        let times_of = |each: &Operation| {
            let save = Save {
                request: u64::from_str_radix(measured.history.name(each.request?).get(..16)?, 16).ok()?,
                site: topology.site(measured.history.name(each.site))?,
                quorum: 2 * usize::from(each.f) + 1,
                due: start_unix_us + each.due_us,
                start: start_unix_us + each.start_us,
                end: each.outcome.is_answer().then_some(start_unix_us + each.end_us)?,
                path_us: (measured.floor(each).path_ms * 1e3) as i64,
            };
            follow(&save, &traces, topology)
        };
        let mut times: Vec<Times> = saves.par_iter().filter_map(|each| times_of(each)).collect();
        times.sort_by_cached_key(|times| times.iter().sum::<i64>());
        let followed = times.len();
        let groups = [&times[followed / 4..followed - followed / 4], &times[followed * 99 / 100..]];
        let share = |(stage, words)| {
            let [middle, slowest] = groups.map(|group| {
                milliseconds(
                    group.iter().map(|times| times[stage as usize]).sum::<i64>() / group.len().max(1) as i64,
                )
            });
            Share { stage, words, middle, slowest }
        };
        Ok(Some(Self { saves: saves.len(), followed, stages: Stage::ALL.map(share).into() }))
    }
}
