//! Reading every `history*.jsonl` and `history*.jsonl.gz` of some folders, on all cores.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fmt::Write, iter};

use anyhow::{Context, Result, ensure};
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;

use super::{Name, NameId, Operation};

const BLOCK_BYTES: u64 = 8 << 20;

pub struct History {
    blocks: Vec<Vec<Operation>>,
    names: Vec<String>,
}

/// A run of whole lines from one file, which one thread parses.
struct Block {
    source: String,
    first_line: u32,
    text: Vec<u8>,
}

type Names = Mutex<HashMap<String, NameId>>;

impl History {
    pub fn load(folders: &[PathBuf]) -> Result<Self> {
        let mut files = Vec::new();
        for folder in folders {
            files.extend(files_in(folder).with_context(|| format!("cannot read {}", folder.display()))?);
        }
        ensure!(!files.is_empty(), "found no history*.jsonl or history*.jsonl.gz");
        files.sort();
        files.dedup();
        let blocks = files.iter().flat_map(|file| -> Box<dyn Iterator<Item = _> + Send> {
            match open(file).with_context(|| format!("cannot read {}", file.display())) {
                Ok(reader) => Box::new(blocks(file.display().to_string(), reader)),
                Err(error) => Box::new(iter::once(Err(error))),
            }
        });
        Self::of(blocks)
    }

    pub fn parse(source: &str, lines: &[u8]) -> Result<Self> {
        Self::of(blocks(source.into(), lines))
    }

    fn of(blocks: impl Iterator<Item = Result<Block>> + Send) -> Result<Self> {
        let names = Names::default();
        let blocks = blocks.par_bridge().map(|block| parse(&block?, &names)).collect::<Result<_>>()?;
        let mut names: Vec<_> = names.into_inner().expect("no parser panicked").into_iter().collect();
        names.par_sort_unstable_by_key(|(_, id)| *id);
        Ok(Self { blocks, names: names.into_iter().map(|(name, _)| name).collect() })
    }

    /// Every operation, in no particular order.
    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.blocks.iter().flatten()
    }

    pub fn name(&self, id: NameId) -> &str {
        &self.names[id.0 as usize]
    }

    /// One line of text that gives an operation's file and line, and what it did.
    pub fn describe(&self, operation: &Operation) -> String {
        let Operation { line, phase, op, outcome, start_us, end_us, .. } = operation;
        let [source, user, site, project, path] =
            [operation.source, operation.user, operation.site, operation.project, operation.path]
                .map(|id| self.name(id));
        let mut text = format!(
            "{source}:{line}: {phase} {op} of {project}/{path} by {user} at {site}, {start_us} to {end_us} us: {outcome}"
        );
        let details = operation.details();
        for (label, value) in
            [("version", operation.version), ("if_version", details.if_version), ("asked", details.asked)]
        {
            value.map(|value| write!(text, ", {label} {value}"));
        }
        operation.hash.map(|hash| write!(text, ", hash {hash}"));
        details.error.as_ref().map(|error| write!(text, " ({error})"));
        text
    }
}

fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let is_history = |file: &PathBuf| {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with("history") && (name.ends_with(".jsonl") || name.ends_with(".jsonl.gz"))
    };
    let all =
        folder.canonicalize()?.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(all.into_iter().filter(is_history).collect())
}

fn open(path: &Path) -> io::Result<Box<dyn BufRead + Send>> {
    let file = File::open(path)?;
    Ok(if path.extension().is_some_and(|extension| extension == "gz") {
        Box::new(BufReader::new(MultiGzDecoder::new(file)))
    } else {
        Box::new(BufReader::new(file))
    })
}

fn blocks(source: String, mut reader: impl BufRead) -> impl Iterator<Item = Result<Block>> {
    let (mut next_line, mut failed) = (1, false);
    iter::from_fn(move || {
        if failed {
            return None;
        }
        let mut text = Vec::with_capacity(BLOCK_BYTES as usize + 4096);
        let read = reader.by_ref().take(BLOCK_BYTES).read_to_end(&mut text);
        if let Err(error) = read.and_then(|_| reader.read_until(b'\n', &mut text)) {
            failed = true;
            return Some(Err(error).with_context(|| format!("cannot read {source}")));
        }
        let first_line = next_line;
        next_line += text.iter().filter(|byte| **byte == b'\n').count() as u32;
        (!text.is_empty()).then(|| Ok(Block { source: source.clone(), first_line, text }))
    })
}

/// Parses a block. Its names are numbered locally first, so that the shared table is locked only once for all of
/// them.
fn parse(block: &Block, names: &Names) -> Result<Vec<Operation>> {
    let source = number(&mut names.lock().expect("no parser panicked"), block.source.clone());
    let text = str::from_utf8(&block.text).with_context(|| format!("{} is not UTF-8", block.source))?;
    let mut own: HashMap<Name, NameId> = HashMap::new();
    let mut operations = Vec::new();
    for (line, json) in (block.first_line..).zip(text.lines()).filter(|(_, json)| !json.trim().is_empty()) {
        let record = serde_json::from_str(json).with_context(|| format!("{}:{line}", block.source))?;
        operations.push(Operation::new(record, source, line, &mut |name| number(&mut own, name)));
    }
    let mut own: Vec<_> = own.into_iter().map(|(name, id)| (id, name.to_string())).collect();
    own.sort_unstable_by_key(|(id, _)| *id);
    let mut names = names.lock().expect("no parser panicked");
    let shared: Vec<NameId> = own.into_iter().map(|(_, name)| number(&mut names, name)).collect();
    drop(names);
    operations.iter_mut().for_each(|operation| operation.rename(|id| shared[id.0 as usize]));
    operations.shrink_to_fit();
    Ok(operations)
}

fn number<K: Eq + std::hash::Hash>(table: &mut HashMap<K, NameId>, name: K) -> NameId {
    let next = NameId(table.len() as u32);
    *table.entry(name).or_insert(next)
}
