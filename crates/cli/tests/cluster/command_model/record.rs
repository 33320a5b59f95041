//! The record of a run, which the checker judges.
//!
//! Every saved text has a unique size, so a size in any command's output identifies a text.

use std::collections::BTreeMap;

use serde_json::Value;

pub const PROJECT: &str = "work";
/// The rings split between these folders, and in the middle of some.
pub const FOLDERS: [&str; 3] = ["a", "b", "z"];
/// One set of files, the bundle, moves among these folders, which stay in one ring. Nothing else writes there.
pub const BUNDLE_FOLDERS: [&str; 3] = ["p/0", "p/1", "p/2"];
pub const NAMES: [&str; 3] = ["0", "1", "2"];

pub struct Record {
    pub events: Vec<Event>,
    /// Each file's versions at the end, from number 1 on.
    pub histories: BTreeMap<String, Vec<Version>>,
}

#[derive(Clone, Debug)]
pub struct Version {
    /// `None` for a delete.
    pub size: Option<u64>,
    pub author: String,
}

/// One run of the binary.
#[derive(Clone, Debug, Default)]
pub struct Event {
    pub profile: String,
    pub user: String,
    pub line: String,
    pub ask: Ask,
    /// Ticks of one counter, taken before the process starts and after it has ended.
    pub start: u64,
    pub end: u64,
    /// `None` if the process was killed.
    pub code: Option<i32>,
    /// What `--json` printed. A download has a line for each file that arrived instead.
    pub lines: Vec<Value>,
    pub errors: String,
}

/// What a command line means.
#[derive(Clone, Debug, Default)]
pub enum Ask {
    /// The model has no opinion.
    #[default]
    Nothing,
    /// `cp` or `sync` into Keel: paths, sizes and conditions.
    Save(Vec<(String, u64, Condition)>),
    Delete(Vec<String>, Condition),
    /// Sources and destinations.
    Move(Vec<(String, String)>, Condition),
    Copy(String, String),
    Restore(Vec<String>, Option<u64>),
    /// The output has a line for each of these files that exists.
    Read(Vec<String>),
    ReadBundle,
    ReadVersion(String, u64),
    Log(String),
    Total(Vec<String>),
    /// Whether a file has the text of this size.
    Verify(String, u64),
    /// What became of the only attempt to save the text of this size.
    Outcome(String, u64),
    /// A setting, or the guest's right, and its new value.
    Set(&'static str, Value),
    SetOwner,
    ShowSettings,
    /// With the guest's key.
    ShowMembers(String),
    /// A command of the guest's, which any of these rights allows.
    AsGuest(&'static [&'static str], Box<Ask>),
    RemoveProject(String),
    /// Succeeds only if the project stays: a save that nobody deletes, or a read after such a save.
    UseProject(String),
}

#[derive(Clone, Debug)]
pub enum Condition {
    Always,
    Absent,
    Live,
    Version(u64),
    /// A sync replaces only the texts that it has seen.
    AbsentOrOneOf(Vec<u64>),
}

pub fn url(path: &str) -> String {
    format!("keel://{PROJECT}/{path}")
}

pub fn paths_in(folder: &str) -> Vec<String> {
    NAMES.iter().map(|name| format!("{folder}/{name}")).collect()
}

pub fn all_paths() -> Vec<String> {
    FOLDERS.into_iter().chain(BUNDLE_FOLDERS).flat_map(paths_in).collect()
}

pub fn text(size: u64) -> Vec<u8> {
    format!("{size} ").bytes().cycle().take(size as usize).collect()
}

impl Event {
    /// Whether an update may have applied, or may apply later, without the command saying so.
    pub fn is_unknown(&self) -> bool {
        matches!(self.code, None | Some(5))
    }

    pub fn line_of(&self, path: &str) -> Option<&Value> {
        self.lines.iter().find(|line| line["url"] == url(path))
    }
}

impl Record {
    /// How often each command ended in each way.
    pub fn summary(&self) -> String {
        let mut counts = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for Event { line, code, .. } in &self.events {
            let words = if line.starts_with("project") || line.starts_with("admin") { 2 } else { 1 };
            let command = Vec::from_iter(line.split(' ').take(words)).join(" ");
            *counts
                .entry(command)
                .or_default()
                .entry(code.map_or("killed".into(), |it| it.to_string()))
                .or_default() += 1;
        }
        let versions: usize = self.histories.values().map(Vec::len).sum();
        format!("{} commands made {versions} versions: {counts:?}", self.events.len())
    }

    /// The history of a file, and the commands that concern that file, setting or project.
    pub fn excerpt(&self, subject: &str) -> String {
        let versions = self.histories.get(subject).into_iter().flatten().zip(1..);
        let versions = versions.map(|(it, number)| format!("v{number} {:?} by {:.8}\n", it.size, it.author));
        let events = self.events.iter().filter(|event| format!("{:?}", event.ask).contains(subject));
        versions.chain(events.map(|event| format!("{event}\n"))).collect()
    }
}

impl std::fmt::Display for Event {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { start, end, profile, line, code, errors, .. } = self;
        let brief = |it: &Value| match it["url"].as_str() {
            Some(url) => format!("{url} v{} {} B", it["version"], it["size"]),
            None => it.to_string(),
        };
        let lines = Vec::from_iter(self.lines.iter().take(9).map(brief));
        write!(f, "{start}..{end} {profile}: keel {line} -> {code:?} {lines:?} {}", errors.trim())
    }
}
