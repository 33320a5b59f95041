//! What a split needs from the state: a key to split at, a state for each half, and a way to drop the other half's
//! entries.
//!
//! Both halves begin with the whole state, so a split takes no longer for a large ring. No answer depends on entries
//! outside the ring's range, and each half *sheds* those entries a few at a time.

use std::ops::Range;
use std::sync::Arc;

use super::schema::{self, Note, Part, RING, section};
use super::{Changes, State};
use crate::map::{MissingNode, NodeSource};
use crate::records::RecordBytes;
use crate::upload::Upload;
use crate::{Key, KeyRange, Ledger, ProjectId, Ruleset, Version, encode, records};

/// The middle is sought among this many projects at most.
const WEIGHED_PROJECTS: usize = 4096;
/// A project's files are sampled by position, from 0 for the first file up to this for the end.
const POSITIONS: u32 = 1 << 16;
/// Where a project's files are sampled, to guess how many there are.
const SAMPLES: [u32; 4] = [0x2000, 0x6000, 0xa000, 0xe000];
/// A boundary may be this fraction of the project's files away from the middle.
const LEEWAY_ONE_IN: u32 = 16;
/// It may be this fraction of the files away, if it then names fewer folders or falls between two projects.
const WIDE_LEEWAY_ONE_IN: u32 = 4;

/// So many versions are looked at in each half, to find how much of its free room for names it uses. A quarter as many use it all.
const WEIGHED_VERSIONS: usize = 2048;

/// Dropping a whole section of another ring's project counts as this many entries.
const SECTION_STEPS: usize = 8;

/// The part of a project that lies in a range.
struct Weighed {
    project: ProjectId,
    /// The positions of that part's files.
    within: Range<u32>,
    /// Roughly in proportion to the number of those files.
    weight: u128,
}

/// Some or all of one section's entries that lie on one side of a range.
struct Surplus {
    section: Vec<u8>,
    keys: Vec<Vec<u8>>,
    /// The keys' values, if they are latest versions. No batch changes those outside its range.
    latest: Vec<Version>,
    /// Set to the section's project if these are the section's last entries, and the range has no part of that
    /// project.
    spent: Option<ProjectId>,
}

impl State {
    /// The same state for a child ring, whose nodes go to `nodes`.
    pub fn branch(&self, nodes: Arc<dyn NodeSource>) -> Self {
        Self(self.0.branch(nodes), Arc::default())
    }

    /// The bounds of what lies within the range, among the keys of one of a project's sections.
    pub(super) fn bounds(range: &KeyRange, project: ProjectId, section: &[u8]) -> [Option<Vec<u8>>; 2] {
        [&range.start, &range.end]
            .map(|bound| schema::place_of(&bound.path, section).filter(|_| bound.project == project))
    }

    /// The entries that lie outside the range, up to about `steps` of them, which it counts down.
    fn surplus(
        &self,
        range: &KeyRange,
        steps: &mut usize,
        ruleset: Ruleset,
    ) -> Result<Vec<Surplus>, MissingNode> {
        let (mut reader, mut found) = (self.0.reader(), Vec::new());
        let mut from = section(ProjectId(0), Part::Rights).to_vec();
        while let Some((name, mut cursor)) = reader.section_from(&from)?.filter(|_| *steps > 0)
            && let Some(project) = schema::project_of(&name)
        {
            let past_the_enclosed = section(range.end.project, Part::Rights).to_vec();
            from = if range.encloses(project) { past_the_enclosed } else { [&name[..], &[0]].concat() };
            let foreign = !range.meets(project);
            if foreign && ruleset >= Ruleset::V3 {
                found.push(Surplus {
                    section: name,
                    keys: Vec::new(),
                    latest: Vec::new(),
                    spent: Some(project),
                });
                *steps = steps.saturating_sub(SECTION_STEPS);
                continue;
            }
            let [start, end] =
                if foreign { [None, Some(Vec::new())] } else { Self::bounds(range, project, &name) };
            let below = start.map(|start| (Vec::new(), Some(start)));
            let sides_before = found.len();
            for (first, past) in below.into_iter().chain(end.map(|end| (end, None))) {
                let (mut keys, mut latest) = (Vec::new(), Vec::new());
                let mut item = cursor.seek(&mut reader, &first)?;
                while let Some(entry) =
                    item.filter(|item| *steps > 0 && past.as_deref().is_none_or(|past| item.key() < past))
                {
                    keys.push(entry.key().to_vec());
                    if ruleset >= Ruleset::V3 && has_latest_versions(project, &name) {
                        latest.push(entry.decode()?);
                    }
                    *steps -= 1;
                    item = cursor.next(&mut reader)?;
                }
                if foreign || !keys.is_empty() {
                    let spent = (foreign && *steps > 0).then_some(project);
                    found.push(Surplus { section: name.clone(), keys, latest, spent });
                }
            }
            *steps = steps.saturating_sub(usize::from(found.len() > sides_before));
        }
        Ok(found)
    }
}

impl Changes {
    /// Drops about `steps` of the entries that lie outside the range. If there are none, the root does not change.
    /// Returns whether there may be more.
    pub fn shed(
        &mut self,
        range: &KeyRange,
        mut steps: usize,
        ruleset: Ruleset,
    ) -> Result<bool, MissingNode> {
        let surplus = self.before().surplus(range, &mut steps, ruleset)?;
        for Surplus { section, keys, latest, spent } in surplus {
            if let Some(project) = spent {
                self.map.remove_section(&section)?;
                self.map.remove(RING, &encode(&Note::Owners(project)))?;
                self.map.remove(RING, &encode(&Note::Founder(project)))?;
                self.forget_division(project)?;
                self.remove_watermark(project)?;
            } else if let Some(project) = schema::project_of(&section).filter(|it| range.meets(*it)) {
                match ruleset {
                    Ruleset::V0 => self.shed_by_cuts(range, project, &section, &keys)?,
                    _ => self.shed_entries(project, &section, &keys, latest, ruleset)?,
                }
            } else {
                keys.iter().try_for_each(|key| self.map.remove(&section, key))?;
            }
        }
        if steps > 0 {
            [range.start.project, range.end.project].into_iter().try_for_each(|it| self.end_shedding(it))?;
        }
        Ok(steps == 0)
    }

    fn end_shedding(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let mut ledger = self.ledger(project)?;
        let Some(correction) = ledger.correction.as_mut().filter(|it| it.is_shedding) else { return Ok(()) };
        correction.is_shedding = false;
        self.set_ledger(project, &ledger)
    }

    /// Whether the project's ledger still counts versions that lie outside the range.
    pub fn has_yet_to_shed(&self, range: &KeyRange, project: ProjectId) -> Result<bool, MissingNode> {
        for name in [Part::Files, Part::History].map(|part| section(project, part)) {
            let [start, end] = State::bounds(range, project, &name);
            let below = start.map(|start| (Vec::new(), start));
            for (first, past) in below.into_iter().chain(end.map(|end| (end, schema::PAST_ALL.into()))) {
                if self.map.last_in_range::<Version>(&name, &first, &past)?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Rule W19: how much less the names of a project count once the range is split at this key of it, since each half has
    /// some free. It uses the state before this batch, and is never too much for that.
    pub fn freed_by_split(&self, range: &KeyRange, at: &Key) -> Result<u64, MissingNode> {
        let (project, mut free) = (at.project, RecordBytes::default());
        for (start, end) in [(range.first_key(project), at.clone()), (at.clone(), range.end.clone())] {
            let (half, mut taken) = (KeyRange { start, end }, RecordBytes::default());
            self.before().each_version(
                &half,
                &Default::default(),
                WEIGHED_VERSIONS,
                |_, version, name, key| {
                    taken.count(records_of(project, name, key, &version));
                },
            )?;
            free.count(taken.0 - taken.counted());
        }
        Ok(free.counted())
    }

    /// Rule W13. The share falls with the bytes, unless a recount has counted them in both halves.
    fn shed_entries(
        &mut self,
        project: ProjectId,
        name: &[u8],
        keys: &[Vec<u8>],
        latest: Vec<Version>,
        ruleset: Ruleset,
    ) -> Result<(), MissingNode> {
        let counted = self.books(project)?.count.map(|count| State::bounds(&count.range, project, name));
        let unshed = self.ledger(project)?;
        let mut ledger = unshed;
        let mut latest = latest.into_iter();
        for key in keys {
            let is_counted_twice = counted.as_ref().is_some_and(|[start, end]| {
                start.as_ref().is_some_and(|start| key < start) || end.as_ref().is_some_and(|end| key >= end)
            });
            let lower_share = |ledger: &mut Ledger, bytes| {
                if !is_counted_twice {
                    ledger.change_share(-i128::from(bytes));
                }
            };
            if ruleset < Ruleset::V3 {
                self.shed_entry(project, name, key, lower_share)?;
            } else if let Some(bytes) = self.uncount_entry(&mut ledger, project, name, key, latest.next())? {
                lower_share(&mut ledger, bytes);
            }
        }
        let Some((first, last)) = keys.first().zip(keys.last()).filter(|_| ruleset >= Ruleset::V3) else {
            return Ok(());
        };
        let past = [&last[..], &[0]].concat();
        self.map.remove_range(name, first, &past)?;
        if has_latest_versions(project, name) {
            self.map.remove_range(&section(project, Part::HistoryLengths), first, &past)?;
        }
        ledger.note_shed_since(&unshed);
        self.set_ledger(project, &ledger)
    }

    /// Removes one entry of a project of which the range still has a part. The project's ledger is lowered, so that it
    /// ends up counting only that part. `lower_share` is told by how many bytes.
    pub(super) fn shed_entry(
        &mut self,
        project: ProjectId,
        name: &[u8],
        key: &[u8],
        lower_share: impl FnOnce(&mut Ledger, u64),
    ) -> Result<(), MissingNode> {
        let mut ledger = self.ledger(project)?;
        if let Some(bytes) = self.uncount_entry(&mut ledger, project, name, key, None)? {
            if has_latest_versions(project, name) {
                self.map.remove(&section(project, Part::HistoryLengths), key)?;
            }
            if schema::versions_of(name).is_some() {
                lower_share(&mut ledger, bytes);
            }
            self.set_ledger(project, &ledger)?;
        }
        self.map.remove(name, key)
    }

    /// Takes an entry out of the ledger, and returns by how many bytes that has fallen. `None` if it counts no such entry.
    /// The `version` is looked up unless it is given.
    fn uncount_entry(
        &mut self,
        ledger: &mut Ledger,
        project: ProjectId,
        name: &[u8],
        key: &[u8],
        mut version: Option<Version>,
    ) -> Result<Option<u64>, MissingNode> {
        let before = ledger.bytes();
        if version.is_none() && schema::versions_of(name).is_some() {
            version = self.map.get(name, key)?;
        }
        if let Some(version) = version {
            self.shed_records(ledger, project, name, key, &version)?;
            if has_latest_versions(project, name) {
                ledger.remove_latest(&version);
            } else if name == section(project, Part::History) {
                ledger.remove_old(&version);
            } else if name == section(project, Part::Pinned) {
                ledger.snapshots.unpin(&version);
            } else if name == section(project, Part::Staged) {
                ledger.live_bytes = ledger.live_bytes.saturating_sub(Ledger::cost(&version));
            } else {
                ledger.remove_upload_record(Ledger::cost(&version));
            }
        } else if name == section(project, Part::Uploads) && self.map.get::<Upload>(name, key)?.is_some() {
            ledger.remove_upload_record(0);
        } else {
            return Ok(None);
        }
        Ok(Some(before.saturating_sub(ledger.bytes())))
    }

    /// Rules W19 and W20, for a version that is being shed. A name of the first rules that has been written since is
    /// uncounted though it never counted, which errs by less than that name takes.
    fn shed_records(
        &mut self,
        ledger: &mut Ledger,
        project: ProjectId,
        name: &[u8],
        key: &[u8],
        version: &Version,
    ) -> Result<(), MissingNode> {
        ledger.records.uncount(records_of(project, name, key, version));
        if [Part::History, Part::Pinned].iter().any(|part| name == section(project, *part))
            && let Some(path) = schema::path_in_history(key)
        {
            self.shed_overlap(ledger, &Key { project, path }, version.number)?;
        }
        Ok(())
    }

    /// A key with about half of the range's files below it. A boundary between two projects is preferred if it is
    /// close enough. It uses the state before this batch, and ignores the files that are yet to be shed. `None` if
    /// there are no files.
    pub fn middle(&self, range: &KeyRange) -> Result<Option<Key>, MissingNode> {
        let projects = self.weigh_projects(range)?;
        let total: u128 = projects.iter().map(|project| project.weight).sum();
        let (mut left, leeway) = (total / 2, total / u128::from(WIDE_LEEWAY_ONE_IN));
        for Weighed { project, within, weight } in projects {
            if left >= weight {
                left -= weight;
            } else if weight - left < left.min(leeway) {
                // This project's end is near, so the boundary is the start of the next one that has files.
                left = 0;
            } else if left <= leeway && Key::new(project, "") > range.start {
                return Ok(Some(Key::new(project, "")));
            } else {
                let position = within.start + (left * within.len() as u128 / weight) as u32;
                return self.boundary_near(project, position, within).map(Some);
            }
        }
        Ok(None)
    }

    /// The start of the project that divides the range's files most evenly. `None` unless two projects have files.
    pub fn middle_between_projects(&self, range: &KeyRange) -> Result<Option<Key>, MissingNode> {
        let mut projects = self.weigh_projects(range)?;
        projects.retain(|project| project.weight > 0);
        let (total, mut below) = (projects.iter().map(|project| project.weight).sum::<u128>(), 0);
        let starts = projects.windows(2).map(|pair| {
            below += pair[0].weight;
            (below.abs_diff(total - below), pair[1].project)
        });
        Ok(starts.min().map(|(_, project)| Key::new(project, "")))
    }

    /// A key near this position among the project's files, chosen from the positions `within`.
    ///
    /// ⚠ Every header names its ring's range, so anyone can learn a boundary. This is the shortest prefix that tells apart
    /// two files on either side, so it gives away only one character more than all the files between them share.
    fn boundary_near(
        &self,
        project: ProjectId,
        position: u32,
        within: Range<u32>,
    ) -> Result<Key, MissingNode> {
        let (first, last) = (within.start, within.end - 1);
        let around = |one_in: u32| {
            let leeway = within.len() as u32 / one_in;
            self.prefix_between(
                project,
                position.saturating_sub(leeway).max(first),
                (position + leeway).min(last),
            )
        };
        let prefixes = [around(LEEWAY_ONE_IN)?, around(WIDE_LEEWAY_ONE_IN)?];
        // A tie goes to the first, which makes the halves more even.
        let prefix = match prefixes.into_iter().flatten().min_by_key(|prefix| prefix.matches('/').count()) {
            Some(prefix) => prefix,
            // Among few files, two nearby samples may be the same file.
            None => self.prefix_between(project, first, last)?.unwrap_or_default(),
        };
        Ok(Key::new(project, prefix))
    }

    /// The shortest prefix of the file at the position `above` that is greater than the file at `below`. `None` if they
    /// are the same file.
    fn prefix_between(
        &self,
        project: ProjectId,
        below: u32,
        above: u32,
    ) -> Result<Option<String>, MissingNode> {
        let (below, above) = (self.sample_file(project, below)?.1, self.sample_file(project, above)?.1);
        let mut prefixes = above.char_indices().map(|(at, char)| &above[..at + char.len_utf8()]);
        Ok(prefixes.find(|prefix| **prefix > *below).map(String::from))
    }

    fn weigh_projects(&self, range: &KeyRange) -> Result<Vec<Weighed>, MissingNode> {
        let (mut reader, mut projects) = (self.before().0.reader(), Vec::new());
        let mut from = Some(range.start.project);
        while let Some(least) = from.filter(|_| projects.len() < WEIGHED_PROJECTS)
            && let Some((name, _)) = reader.section_from(&section(least, Part::Rights))?
            && let Some(project) = schema::project_of(&name).filter(|project| range.meets(*project))
        {
            let within = self.position_of(project, &range.start)?..self.position_of(project, &range.end)?;
            let mut weight = 0;
            for position in SAMPLES {
                weight += u128::from(self.sample_file(project, position)?.0) * within.len() as u128;
            }
            projects.push(Weighed { project, within, weight });
            from = project.0.checked_add(1).map(ProjectId);
        }
        Ok(projects)
    }

    /// The first position among the project's files whose file is not below `bound`.
    fn position_of(&self, project: ProjectId, bound: &Key) -> Result<u32, MissingNode> {
        if bound.project != project {
            return Ok(if bound.project < project { 0 } else { POSITIONS });
        }
        let (mut low, mut high) = (0, POSITIONS);
        while low < high {
            let middle = low.midpoint(high);
            if self.sample_file(project, middle)?.1 < bound.path { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }

    /// A guess at how many files the project has, and the path of the file at this position.
    fn sample_file(&self, project: ProjectId, position: u32) -> Result<(u64, String), MissingNode> {
        let mut reader = self.before().0.reader();
        let mut files = reader.section(&section(project, Part::Files))?;
        let (count, file) = files.sample(&mut reader, position as u16)?;
        Ok((count, file.map_or(Ok(String::new()), |file| Ok(file.text()?.into()))?))
    }
}

fn has_latest_versions(project: ProjectId, name: &[u8]) -> bool {
    name == section(project, Part::Files) || name == section(project, Part::Deleted)
}

/// Rule W19: what the version under this key counts, if the section is one of the project's.
fn records_of(project: ProjectId, name: &[u8], key: &[u8], version: &Version) -> u64 {
    let is_in = |parts: &[Part]| parts.iter().any(|part| name == section(project, *part));
    if is_in(&[Part::Files, Part::Deleted]) && !version.is_of_first_rules() {
        records::of_entry(key.len()) + records::of_latest(key.len(), version)
    } else if is_in(&[Part::Staged]) {
        records::of_staged(super::publications::path_length(key), version)
    } else if is_in(&[Part::History, Part::Pinned]) {
        schema::path_in_history(key).map_or(0, |path| records::of_old(path.len(), version))
    } else {
        0
    }
}
