//! `keel admin salvage`

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keel_proof::{Key, KeyRange, ProjectId};
use keel_server::{Counts, Export, Folder, Salvage, SalvagedState, Wanted};

use super::evidence::trusted_directory;
use crate::commands::user::exit::{note, usage};
use crate::commands::user::show::date;

/// Export the files of a stopped server or a backup, as plain files. It needs no network, and changes nothing in the folder.
#[derive(clap::Args)]
pub struct Args {
    /// A server's folder, or its `data`.
    folder: PathBuf,
    /// The new folder that gets the files.
    #[arg(long, value_name = "FOLDER", default_value = "salvaged")]
    to: PathBuf,
    /// Only this project, by its name or its id.
    #[arg(long)]
    project: Option<String>,
    /// Only the older versions of the files whose latest has no bytes.
    #[arg(long)]
    older: bool,
    /// A content folder that is no longer where the server had it. May be repeated.
    #[arg(long, value_name = "FOLDER")]
    content: Vec<PathBuf>,
    /// The cluster's founding.keel [default: your profile's].
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let directory = trusted_directory(args.cluster.as_deref())?;
    let data = data_folder(&args.folder)?;
    create_destination(&args.to, &data)?;
    let found = Salvage::open(&data, &args.content, &args.to, &directory).map_err(anyhow::Error::from);
    let found = found.and_then(|salvage| Ok((wanted_ranges(args, &salvage)?, salvage)));
    let (ranges, salvage) = found.inspect_err(|_| _ = fs::remove_dir(&args.to))?;
    salvage.remains.troubles.iter().for_each(|trouble| note!("keel: {trouble}"));
    for ring in &salvage.stateless {
        note!("keel: no state of ring {ring} in this folder can be proved and read");
    }
    for ring in &salvage.displaced {
        note!("keel: ring {ring} is left out, since a recovery dropped it; see data/set-aside for its saves");
    }
    let gaps = gaps(&salvage, &ranges);
    gaps.iter().for_each(|gap| note!("keel: this folder lacks {gap}"));
    let Counts { latest, older, lacking } =
        export(args, &salvage, &ranges).with_context(|| format!("cannot write to {}", args.to.display()))?;
    say!(
        "Exported {latest} latest versions and {older} older ones to {}. Its versions.tsv lists them.",
        args.to.display()
    );
    ensure!(
        lacking == 0,
        "the latest versions of {lacking} files have no bytes in this folder; try another server's"
    );
    ensure!(!salvage.states.is_empty(), "this folder has no state with a project; try another server's");
    // Whatever cannot be read may have had a later state.
    let is_sound = salvage.remains.troubles.is_empty() && salvage.stateless.is_empty();
    ensure!(
        is_sound && gaps.is_empty() && salvage.states.iter().all(|it| it.is_whole && !it.is_superseded),
        "some files or saves may be missing; try another server's folder"
    );
    Ok(())
}

fn data_folder(folder: &Path) -> Result<PathBuf> {
    for data in [Folder::new(folder).data(), folder.into()] {
        if ["nodes", "log"].iter().any(|part| data.join(part).is_dir()) {
            return Ok(data);
        }
    }
    usage(format!("{} is no server's folder, nor its `data`", folder.display()))
}

/// Only its owner can read it, since it has every project's files.
fn create_destination(to: &Path, data: &Path) -> Result<()> {
    let cannot = || format!("cannot make the new folder {}; name another with --to", to.display());
    let whole = std::path::absolute(to).with_context(cannot)?;
    let parent = whole.parent().unwrap_or(&whole).canonicalize().with_context(cannot)?;
    if parent.starts_with(data.canonicalize()?) {
        return usage("--to must be outside the folder that is salvaged");
    }
    fs::DirBuilder::new().mode(0o700).create(to).with_context(cannot)
}

/// `None` stands for all of each ring.
fn wanted_ranges(args: &Args, salvage: &Salvage) -> Result<Option<Vec<KeyRange>>> {
    let Some(wanted) = &args.project else { return Ok(None) };
    let named =
        salvage.names.iter().filter(|(_, name)| *name == wanted || name.split('~').next() == Some(wanted));
    let mut ids = Vec::from_iter(named.map(|(id, _)| *id));
    if ids.is_empty() {
        ids.extend(wanted.parse().map(ProjectId));
    }
    let ranges = Vec::from_iter(ids.into_iter().map(KeyRange::of));
    if !salvage.states.iter().any(|it| ranges.iter().any(|range| range.overlap(&it.range).is_some())) {
        return usage(format!(
            "this folder has no state of a project {wanted}; try its id, or leave --project out"
        ));
    }
    Ok(Some(ranges))
}

/// Names what is wanted and is in no state. A server has only the rings that it sits in, so this goes by the catalog.
fn gaps(salvage: &Salvage, ranges: &Option<Vec<KeyRange>>) -> Vec<String> {
    let wanted = match ranges {
        Some(ranges) => ranges.clone(),
        None => {
            // The catalog's copy may be older than a project. A ring's first and last may go on in other rings.
            let ends = salvage.states.iter().flat_map(|it| [&it.range.start, &it.range.end]);
            let split = ends.filter(|key| !key.path.is_empty()).map(|key| key.project);
            BTreeSet::from_iter(salvage.listed.iter().copied().chain(split))
                .into_iter()
                .map(KeyRange::of)
                .collect()
        }
    };
    let missing = wanted.into_iter().flat_map(|range| uncovered(salvage, range));
    let mut gaps = Vec::from_iter(missing.map(|gap| part_of_project(salvage, &gap)));
    if ranges.is_none() && !salvage.is_list_complete {
        let rings =
            salvage.all_rings.iter().filter(|(_, range)| !uncovered(salvage, (*range).clone()).is_empty());
        let rings = Vec::from_iter(rings.map(|(ring, _)| ring.to_string())).join(", ");
        if !rings.is_empty() {
            gaps.push(format!(
                "these rings, and a recent catalog that would name all their projects: {rings}"
            ));
        }
    }
    gaps
}

/// The parts of this range that no state in the folder covers. A state does not cover a project that is younger than it.
fn uncovered(salvage: &Salvage, range: KeyRange) -> Vec<KeyRange> {
    let states = salvage.states.iter();
    let covered = states.flat_map(|it| without(it.range.clone(), it.lacks.iter().copied().map(KeyRange::of)));
    without(range, covered.chain(salvage.empty.iter().cloned()))
}

fn without(whole: KeyRange, parts: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    parts.fold(vec![whole], |rest, part| rest.iter().flat_map(|it| outside(it, &part)).collect())
}

fn part_of_project(salvage: &Salvage, gap @ KeyRange { start, end }: &KeyRange) -> String {
    if *gap == KeyRange::of(start.project) {
        return format!("the project {:?}", name_of(salvage, start.project));
    }
    let end = if end.project == start.project { address(salvage, end) } else { "its end".into() };
    format!("the part of a project from {} to {end}", address(salvage, start))
}

/// What is left of `whole` below `part`, and above it.
fn outside(whole: &KeyRange, part: &KeyRange) -> impl Iterator<Item = KeyRange> + use<> {
    let below = KeyRange { start: whole.start.clone(), end: part.start.clone() };
    let above = KeyRange { start: part.end.clone(), end: whole.end.clone() };
    below.overlap(whole).into_iter().chain(above.overlap(whole))
}

fn address(salvage: &Salvage, Key { project, path }: &Key) -> String {
    format!("{:?}", format!("{}/{path}", name_of(salvage, *project)))
}

fn name_of(salvage: &Salvage, project: ProjectId) -> String {
    salvage.names.get(&project).cloned().unwrap_or_else(|| project.to_string())
}

fn export(args: &Args, salvage: &Salvage, ranges: &Option<Vec<KeyRange>>) -> Result<Counts> {
    let wanted = if args.older { Wanted::Older } else { Wanted::All };
    let mut export = Export::begin(&salvage.remains, &args.to, &salvage.names, wanted)?;
    let mut counts = Counts::default();
    for found in &salvage.states {
        let ranges = match ranges {
            Some(ranges) => ranges.iter().filter_map(|it| it.overlap(&found.range)).collect(),
            None => vec![found.range.clone()],
        };
        if !ranges.is_empty() {
            say!("{}", describe(found));
        }
        for range in ranges {
            export.add(&found.state, &range, &mut counts)?;
        }
    }
    export.finish()?;
    Ok(counts)
}

fn describe(found: &SalvagedState) -> String {
    let mut text =
        format!("ring {}: height {}, stamped {}", found.ring, found.header.height, date(found.header.time));
    text += if found.is_certified {
        ", certified."
    } else {
        ", prepared by a quorum. Its last saves may never have been confirmed."
    };
    if !found.is_whole {
        text += " It is DAMAGED, and is exported as far as it can be read.";
    } else if found.is_superseded {
        text += " A later state is damaged, so the saves since are MISSING.";
    }
    text
}
