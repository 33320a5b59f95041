//! Files' names, and the state that the schedule expects each file to have.
//!
//! The schedule never learns the outcome of an operation. It assumes that each update takes effect about when the
//! network allows, and so decides which files exist and which are recent.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, StandardNormal, Zipf};

use super::{Plan, Rng, Setup};
use crate::clock::SECOND;
use crate::formats::workload::Size;

const RECENT_US: i64 = 5 * SECOND;

/// This many of a project's most popular files are never deleted.
const KEPT: usize = 20;

/// The names that `read_missing` asks for, in all projects together.
const MISSING_NAMES: usize = 4096;

/// How often a file is drawn before an unsuitable one is accepted.
const DRAWS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId {
    pub project: u32,
    /// The preloaded files come first, by popularity. The names that are never saved count down from the top.
    pub number: u32,
}

impl FileId {
    /// The file's path. Paths are scattered, so that neither popular nor new files are neighbours in the Merkle
    /// map.
    pub fn path(self) -> String {
        let scattered = self.scattered();
        format!("{:02x}/{:06x}-{}", scattered >> 24, scattered & 0xff_ffff, self.number)
    }

    /// The random number that the file's path starts with.
    pub fn scattered(self) -> u32 {
        Rng::seed_from_u64(self.as_u64()).random()
    }

    /// The inverse of [`Self::path`].
    pub fn named(project: u32, path: &str) -> Option<Self> {
        Some(Self { project, number: path.rsplit_once('-')?.1.parse().ok()? })
    }

    fn as_u64(self) -> u64 {
        u64::from(self.project) << 32 | u64::from(self.number)
    }
}

pub fn preloaded_size(setup: &Setup, file: FileId) -> u64 {
    let workload = &setup.workload;
    let seed = Rng::seed_from_u64(workload.seed).random::<u64>();
    draw_size(workload.preload.size, &mut Rng::seed_from_u64(seed ^ file.as_u64()))
}

pub(super) fn draw_size(size: Size, rng: &mut Rng) -> u64 {
    let normal: f64 = StandardNormal.sample(rng);
    ((size.median as f64 * (size.sigma * normal).exp()).round() as u64).min(size.max)
}

#[derive(Clone, Copy)]
pub(super) struct File {
    /// `None` if the file is deleted, or was never saved.
    pub size: Option<u64>,
    /// The number of versions that have had time to reach every secondary.
    pub settled: u32,
    /// When the file's last update was due.
    pub touched: i64,
}

const UNSAVED: File = File { size: None, settled: 0, touched: i64::MIN };

#[derive(Default)]
struct ProjectFiles {
    files: Vec<File>,
    /// The numbers of the files that can be drawn, the most popular first.
    ranked: Vec<u32>,
    recent: VecDeque<u32>,
}

/// A save, and the time at which it is expected to take effect.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ExpectedSave {
    pub at: i64,
    pub file: FileId,
    pub created: bool,
    /// Whether the save makes a version whatever else happens to the file.
    pub certain: bool,
}

pub(super) struct Files {
    projects: Vec<ProjectFiles>,
    in_flight: BinaryHeap<Reverse<ExpectedSave>>,
    recent: VecDeque<ExpectedSave>,
}

impl Files {
    pub fn preloaded(plan: &Plan) -> Self {
        let project_files = |(project, count): (u32, u32)| {
            let saved = |number| File {
                size: Some(preloaded_size(&plan.setup, FileId { project, number })),
                settled: 1,
                ..UNSAVED
            };
            // An empty project still needs a name to draw.
            let files: Vec<File> = if count == 0 { vec![UNSAVED] } else { (0..count).map(saved).collect() };
            ProjectFiles { ranked: (0..files.len() as u32).collect(), files, ..ProjectFiles::default() }
        };
        let counts = plan.population.projects.iter().map(|project| project.files);
        let projects = (0..).zip(counts).map(project_files).collect();
        Self { projects, in_flight: BinaryHeap::new(), recent: VecDeque::new() }
    }

    pub fn get(&self, file: FileId) -> File {
        self.projects[file.project as usize].files.get(file.number as usize).copied().unwrap_or(UNSAVED)
    }

    pub fn advance(&mut self, now: i64) {
        while let Some(&Reverse(save)) = self.in_flight.peek().filter(|next| next.0.at <= now) {
            self.in_flight.pop();
            let project_files = &mut self.projects[save.file.project as usize];
            if save.created {
                project_files.ranked.push(save.file.number);
            }
            project_files.recent.push_back(save.file.number);
            self.recent.push_back(save);
        }
        while let Some(old) = self.recent.pop_front_if(|save| save.at + RECENT_US <= now) {
            let project_files = &mut self.projects[old.file.project as usize];
            project_files.recent.pop_front();
            project_files.files[old.file.number as usize].settled += u32::from(old.certain);
        }
    }

    pub fn new_name(&mut self, project: u32) -> FileId {
        let files = &mut self.projects[project as usize].files;
        files.push(UNSAVED);
        FileId { project, number: files.len() as u32 - 1 }
    }

    pub fn save(&mut self, due: i64, size: u64, save: ExpectedSave) {
        self.touch(due, save.file, Some(size));
        self.in_flight.push(Reverse(save));
    }

    pub fn touch(&mut self, due: i64, file: FileId, size: Option<u64>) {
        let file = &mut self.projects[file.project as usize].files[file.number as usize];
        (file.size, file.touched) = (size, due);
    }

    pub fn popular(&self, project: u32, zipf: f64, rng: &mut Rng) -> FileId {
        let ranked = &self.projects[project as usize].ranked;
        FileId { project, number: ranked[draw_rank(ranked.len(), zipf, rng)] }
    }

    pub fn deletable(&self, project: u32, zipf: f64, rng: &mut Rng) -> Option<FileId> {
        let ranked = self.projects[project as usize].ranked.get(KEPT..).filter(|rest| !rest.is_empty())?;
        let drawn = (0..DRAWS).map(|_| ranked[draw_rank(ranked.len(), zipf, rng)]);
        let numbers = drawn.chain(ranked.iter().rev().copied());
        numbers.map(|number| FileId { project, number }).find(|file| self.get(*file).size.is_some())
    }

    pub fn missing(&self, project: u32, rng: &mut Rng) -> FileId {
        let names = MISSING_NAMES.div_ceil(self.projects.len()) as u32;
        FileId { project, number: u32::MAX - rng.random_range(0..names) }
    }

    pub fn recent(&self, project: Option<u32>, rng: &mut Rng) -> Option<FileId> {
        let mut any = |count: usize| (count > 0).then(|| rng.random_range(0..count));
        match project {
            None => any(self.recent.len()).map(|index| self.recent[index].file),
            Some(project) => {
                let recent = &self.projects[project as usize].recent;
                any(recent.len()).map(|index| FileId { project, number: recent[index] })
            }
        }
    }

    /// The first file drawn that fits, or the last drawn.
    pub fn preferring(&self, fits: impl Fn(File) -> bool, mut draw: impl FnMut() -> FileId) -> FileId {
        (1..DRAWS).map(|_| draw()).find(|file| fits(self.get(*file))).unwrap_or_else(draw)
    }
}

fn draw_rank(count: usize, zipf: f64, rng: &mut Rng) -> usize {
    if zipf == 0.0 {
        return rng.random_range(0..count);
    }
    let ranks = Zipf::new(count as f64, zipf).expect("the count and the skew are positive");
    (ranks.sample(rng) as usize).clamp(1, count) - 1
}
