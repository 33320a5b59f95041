//! Seeded runs of retention, snapshots and S3's versioning, in a plain and a private project, against a model of which
//! versions are kept. One command runs at a time, and each sweep is waited for, so a seed fixes the whole run.

use std::collections::BTreeMap;

use keel_proof::Hash;

use crate::harness::{Cluster, eventually};
use crate::projects::Shell;
use crate::s3::Gateway;

const PATHS: [&str; 2] = ["a", "z"];
const STEPS: usize = 100;

#[derive(Clone, Debug)]
struct Version {
    number: u64,
    /// `None` for a delete marker.
    bytes: Option<String>,
    /// Whether it is past a limit, so that only a snapshot keeps it.
    is_pinned: bool,
    /// The number under which it last became current again.
    restored_as: Option<u64>,
}

#[derive(Default)]
struct File {
    /// Oldest first.
    kept: Vec<Version>,
    last_number: u64,
}

impl File {
    fn current(&self) -> Option<&Version> {
        self.kept.last().filter(|it| !it.is_pinned)
    }
}

struct Run<'a> {
    shell: &'a Shell<'a>,
    gateway: &'a Gateway,
    project: &'a str,
    files: [File; 2],
    snapshots: BTreeMap<String, [Option<Version>; 2]>,
    limit: usize,
    /// How often a pinned version became current, and how often a snapshot stopped an erasure.
    reached: [u32; 2],
}

impl Run<'_> {
    fn is_in_a_snapshot(&self, file: usize, number: u64) -> bool {
        self.snapshots.values().any(|it| it[file].as_ref().is_some_and(|it| it.number == number))
    }

    /// The version that a snapshot saw restored under this number.
    fn restored_as(&self, file: usize, number: u64) -> Option<u64> {
        let mut held = self.snapshots.values().filter_map(|it| it[file].as_ref());
        held.find(|it| it.restored_as == Some(number)).map(|it| it.number)
    }

    /// The version that is known to have been current just before this one.
    fn before(&self, file: usize, number: u64) -> u64 {
        self.restored_as(file, number - 1).unwrap_or(number - 1)
    }

    fn apply_limit(&mut self, limit: usize) {
        for file in 0..PATHS.len() {
            let mut kept = std::mem::take(&mut self.files[file].kept);
            let history = kept.iter_mut().rev().skip(1).filter(|it| !it.is_pinned);
            history.skip(limit).for_each(|it| it.is_pinned = true);
            kept.retain(|it| !it.is_pinned || self.is_in_a_snapshot(file, it.number));
            self.files[file].kept = kept;
        }
    }

    fn add(&mut self, file: usize, bytes: Option<String>) {
        let File { kept, last_number } = &mut self.files[file];
        *last_number += 1;
        kept.push(Version { number: *last_number, bytes, is_pinned: false, restored_as: None });
        self.apply_limit(self.limit);
    }

    fn erase(&mut self, file: usize, place: usize) {
        let number = self.files[file].kept[place].number;
        let line = format!("DELETE /{}/{}?versionId={number}", self.project, PATHS[file]);
        let is_held = self.is_in_a_snapshot(file, number);
        assert_eq!(self.gateway.status(&line, &[], ""), if is_held { 403 } else { 204 }, "{line}");
        let before = self.before(file, number);
        let File { kept, last_number } = &mut self.files[file];
        if is_held {
            self.reached[1] += 1;
            return;
        }
        kept.remove(place);
        if place == kept.len() {
            *last_number += 1;
            // A pinned version becomes current only if it was listed.
            if let Some(next) = kept.last_mut().filter(|it| !it.is_pinned || it.number == before) {
                self.reached[0] += u32::from(std::mem::take(&mut next.is_pinned));
                next.restored_as = Some(*last_number);
            }
        }
    }

    fn set(&self, options: &str) {
        self.shell.run(&format!("project set {} --yes {options}", self.project));
    }

    fn await_sweep(&mut self, limit: usize) {
        self.apply_limit(limit);
        let old =
            self.files.iter().flat_map(|it| it.kept.iter().rev().skip(1)).filter(|it| !it.is_pinned).count();
        eventually("the project keeps what the model keeps", || {
            self.shell.json(&format!("project show {}", self.project), "old_versions") == [old]
                && (0..PATHS.len()).all(|file| self.logged(file).len() == self.files[file].kept.len())
                && (0..PATHS.len()).all(|file| self.has_swept_restorations(file))
        });
    }

    fn step(&mut self, step: usize) {
        let [kind, file, pick, ..] = Hash::of("kept", &(self.project, step as u64)).0.map(usize::from);
        let (file, project, shell, bytes) = (file % PATHS.len(), self.project, self.shell, step.to_string());
        let (address, count) = (format!("{project}/{}", PATHS[file]), self.files[file].kept.len());
        match kind % 20 {
            0..3 => {
                shell.run(&format!("snapshot create {project} s{step}"));
                let files = self.files.each_ref().map(|it| it.current().cloned());
                self.snapshots.insert(format!("s{step}"), files);
            }
            3..5 if !self.snapshots.is_empty() => {
                let name = self.snapshots.keys().nth(pick % self.snapshots.len()).unwrap().clone();
                shell.run(&format!("snapshot rm {project} {name}"));
                self.snapshots.remove(&name);
                self.await_sweep(self.limit);
            }
            5 => {
                self.limit = pick % 3;
                self.set(&format!("--keep-versions {}", self.limit));
                self.await_sweep(self.limit);
            }
            6 => {
                self.set("--keep-for 1s");
                self.await_sweep(0);
                self.set("--keep-for 30d");
            }
            7..11 if count > 0 => self.erase(file, count - 1),
            11 if count > 0 => self.erase(file, pick % count),
            12 if count > 1 => {
                let Version { number, bytes, .. } = self.files[file].kept[pick % (count - 1)].clone();
                if bytes.is_some() {
                    shell.run(&format!("cp --yes --version {number} keel://{address} copy"));
                    shell.run(&format!("cp --yes copy keel://{address}"));
                    self.add(file, bytes);
                }
            }
            13 | 14 => {
                assert_eq!(self.gateway.status(&format!("DELETE /{address}"), &[], ""), 204);
                self.add(file, None);
            }
            _ => {
                assert_eq!(self.gateway.status(&format!("PUT /{address}"), &[], &bytes), 200);
                self.add(file, Some(bytes));
            }
        }
    }

    /// The numbers that `keel log` shows, in rising order: those of restorations, or all the others.
    fn log(&self, file: usize, restorations: bool) -> Vec<u64> {
        if self.files[file].last_number == 0 {
            return Vec::new();
        }
        let log = self.shell.run(&format!("log --json keel://{}/{}", self.project, PATHS[file]));
        let versions = log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let versions = versions.filter(|it| it["restores"].is_null() != restorations);
        let versions = versions.filter(|it| it["restores"] != 0);
        let mut numbers = Vec::from_iter(versions.filter_map(|it| it["version"].as_u64()));
        numbers.sort();
        numbers
    }

    fn logged(&self, file: usize) -> Vec<u64> {
        self.log(file, false)
    }

    fn has_swept_restorations(&self, file: usize) -> bool {
        let is_kept =
            |number| number == self.files[file].last_number || self.restored_as(file, number).is_some();
        self.log(file, true).into_iter().all(is_kept)
    }

    /// The ids that S3 lists, in rising order.
    fn listed(&self, file: usize) -> Vec<u64> {
        let (status, page) =
            self.gateway.ask(&format!("GET /{}?prefix={}&versions=", self.project, PATHS[file]), &[], "");
        assert_eq!(status, 200);
        let ids = page.split("<VersionId>").skip(1).map(|it| it.split_once('<').unwrap().0.parse().unwrap());
        let mut ids = Vec::from_iter(ids);
        ids.sort();
        ids
    }

    fn check(&self, step: usize) {
        let assert_reads = |target: String, version: Option<&Version>| {
            let (status, body) = self.gateway.ask(&format!("GET /{}{target}", self.project), &[], "");
            assert!([200, 404, 405].contains(&status), "step {step}, {target}: {body}");
            let bytes = version.and_then(|it| it.bytes.clone());
            assert_eq!((status == 200).then_some(body), bytes, "step {step}, {target}");
        };
        for (file, (path, File { kept, .. })) in PATHS.iter().zip(&self.files).enumerate() {
            assert_eq!(self.logged(file), Vec::from_iter(kept.iter().map(|it| it.number)), "step {step}");
            let mut listed = Vec::new();
            for version in kept.iter().rev() {
                if !version.is_pinned
                    || listed.first().is_some_and(|next| self.before(file, *next) == version.number)
                {
                    listed.insert(0, version.number);
                }
            }
            assert_eq!(self.listed(file), listed, "step {step}");
            assert_reads(format!("/{path}"), self.files[file].current());
            kept.iter().for_each(|it| assert_reads(format!("/{path}?versionId={}", it.number), Some(it)));
            for (name, files) in &self.snapshots {
                assert_reads(format!(".AT.{name}/{path}"), files[file].as_ref());
            }
        }
    }
}

/// The project splits between its two files halfway through.
fn run(project: &str, options: &str) {
    let cluster = Cluster::start();
    let shell = &Shell::new(&cluster);
    shell.run(&format!("project create {project} {options}"));
    let gateway = &Gateway::start(shell, "");
    let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(gateway.status(&format!("PUT /{project}?versioning="), &[], enabled), 200);
    let (files, snapshots, reached) = Default::default();
    let mut run = Run { shell, gateway, project, files, snapshots, limit: 0, reached };
    run.set("--keep-versions 0");
    for step in 0..STEPS {
        if step == STEPS / 2 {
            shell.run(&format!("admin split --at {project}/m --yes"));
        }
        run.step(step);
        run.check(step);
    }
    assert!(run.reached.iter().all(|count| *count > 0), "{:?}", run.reached);
}

#[test]
fn a_plain_project_keeps_exactly_the_versions_that_the_model_keeps() {
    run("plain", "--plain");
}

#[test]
fn a_private_project_keeps_exactly_the_versions_that_the_model_keeps() {
    run("private", "--private --no-recovery-key");
}
