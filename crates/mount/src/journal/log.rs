//! The events of a mount's changes, in the order in which they happened.
//!
//! The file has a header and then frames. A frame has a length, a checksum, and events that count all together or not at
//! all. It is written before the program is answered, so it outlives a kill. It is synced before `fsync` returns,
//! since the end of a change that was never sent leaves no trace in Keel. After a power cut each change goes back to the
//! last of its states that the disk has whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::change::{Change, Event, Token};
use super::spool::{Run, Spool};

const NAME: &str = "log";
const HEADER: &[u8] = b"keel mount log 1\n";
const BEFORE_FORMAT: &str = "keel mount log ";

/// The log is rewritten once it has doubled and grown by this much.
const SLACK_BYTES: u64 = if cfg!(test) { 8192 } else { 16 << 20 };

pub struct Log {
    path: PathBuf,
    file: Arc<LogFile>,
    length: u64,
    rewritten_length: u64,
}

struct LogFile {
    file: File,
    /// How much of it outlives a power cut. `None` once a sync has failed, since the kernel reports a loss only once.
    synced: Mutex<Option<u64>>,
}

/// What a log held when it was opened.
#[derive(Default)]
pub struct Recovered {
    pub changes: Vec<(Token, Change)>,
    /// The paths whose latest writes are not on the disk.
    pub cut_short: Vec<String>,
}

impl Log {
    pub fn open(folder: &Path, spool: &Spool) -> io::Result<(Self, Recovered)> {
        let recovered = Self::recover(folder, spool)?;
        let changes = recovered.changes.iter().map(|(token, change)| (*token, change));
        Ok((Self::create(folder.join(NAME), changes)?, recovered))
    }

    /// Reads the log of a mount that has stopped, and changes nothing.
    pub fn recover(folder: &Path, spool: &Spool) -> io::Result<Recovered> {
        let mut recovered = Recovered::default();
        for (token, mut events) in read(folder)? {
            for event in &mut events {
                match event {
                    Event::Begun(change) => change.contents.runs().for_each(|run| spool.attach(run)),
                    Event::Written { run, .. } => spool.attach(run),
                    _ => {}
                }
            }
            let (count, path) = (events.len(), replay(&events).map(|change| change.path));
            recovered.changes.extend(last_intact_state(&mut events)?.map(|change| (token, change)));
            recovered.cut_short.extend(path.filter(|_| events.len() < count));
        }
        Ok(recovered)
    }

    /// The changes in a log that a mount may be writing.
    pub fn peek(folder: &Path) -> io::Result<Vec<Change>> {
        Ok(Vec::from_iter(read(folder)?.values().filter_map(|events| replay(events))))
    }

    /// A frame that was written in part is overwritten by the next.
    pub fn append(&mut self, events: &[(Token, Event)]) -> io::Result<()> {
        let frame = frame(events)?;
        self.file.file.write_all_at(&frame, self.length)?;
        self.length += frame.len() as u64;
        Ok(())
    }

    /// Returns a call that blocks until all that has been appended so far is on the disk. If that fails, only a
    /// [rewrite](Self::rewrite) helps.
    pub fn syncer(&self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (log, path, length) = (self.file.clone(), self.path.clone(), self.length);
        move || {
            let mut synced = log.synced.lock();
            let before = synced.take().ok_or_else(|| io::Error::other("its disk has failed a write"))?;
            if before < length && !cfg!(test) {
                log.file.sync_data()?;
                // An earlier log may still have the name.
                if let Some(folder) = path.parent().filter(|_| before == 0) {
                    File::open(folder)?.sync_all()?;
                }
            }
            *synced = Some(before.max(length));
            Ok(())
        }
    }

    #[cfg(test)]
    pub fn synced_length(&self) -> u64 {
        self.file.synced.lock().unwrap()
    }

    pub fn is_long(&self) -> bool {
        self.length > 2 * self.rewritten_length + SLACK_BYTES
    }

    /// Replaces the log with one that has only these changes.
    pub fn rewrite<'a>(&mut self, changes: impl Iterator<Item = (Token, &'a Change)>) -> io::Result<()> {
        self.rewritten_length = self.length;
        Self::create(self.path.clone(), changes).map(|log| *self = log)
    }

    fn create<'a>(path: PathBuf, changes: impl Iterator<Item = (Token, &'a Change)>) -> io::Result<Self> {
        let mut bytes = HEADER.to_vec();
        for (token, change) in changes {
            bytes.extend(frame(&[(token, Event::Begun(change.clone()))])?);
        }
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        if !cfg!(test) {
            file.sync_data()?;
        }
        fs::rename(draft, &path)?;
        let file = Arc::new(LogFile { file, synced: Mutex::new(Some(0)) });
        Ok(Self { path, file, length: bytes.len() as u64, rewritten_length: bytes.len() as u64 })
    }
}

fn frame(events: &[(Token, Event)]) -> io::Result<Vec<u8>> {
    let body = borsh::to_vec(events)?;
    borsh::to_vec(&(crc_fast::crc64_nvme(&body), body))
}

/// The events of each change that has not ended, up to the first frame that is not whole.
fn read(folder: &Path) -> io::Result<BTreeMap<Token, Vec<Event>>> {
    let (path, mut changes) = (folder.join(NAME), BTreeMap::<Token, Vec<Event>>::new());
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(changes),
        bytes => bytes?,
    };
    let damaged = || io::Error::other(format!("{} is damaged", path.display()));
    let later = |format| {
        let why = "which this version of Keel cannot read (it writes format 1)";
        io::Error::other(format!("{} is in format {format}, {why}", path.display()))
    };
    let mut rest = bytes.strip_prefix(HEADER).ok_or_else(|| format_of(&bytes).map_or_else(damaged, later))?;
    while let Ok((check, body)) = <(u64, Vec<u8>) as borsh::BorshDeserialize>::deserialize(&mut rest)
        && !body.is_empty()
        && crc_fast::crc64_nvme(&body) == check
    {
        for (token, event) in borsh::from_slice::<Vec<(Token, Event)>>(&body).map_err(|_| damaged())? {
            match event {
                Event::Ended => _ = changes.remove(&token),
                event => changes.entry(token).or_default().push(event),
            }
        }
    }
    Ok(changes)
}

fn format_of(log: &[u8]) -> Option<u32> {
    let line = log.split_inclusive(|byte| *byte == b'\n').next()?;
    str::from_utf8(line).ok()?.strip_prefix(BEFORE_FORMAT)?.strip_suffix('\n')?.parse().ok()
}

fn replay(events: &[Event]) -> Option<Change> {
    let [Event::Begun(change), later @ ..] = events else { return None };
    let mut change = change.clone();
    later.iter().for_each(|event| change.apply(event.clone()));
    Some(change)
}

/// Drops events from the end until all the bytes of the change are on the disk.
fn last_intact_state(events: &mut Vec<Event>) -> io::Result<Option<Change>> {
    while let Some(mut change) = replay(events) {
        let (mut checked, mut broken) = (BTreeSet::new(), Vec::<Run>::new());
        for run in change.contents.runs() {
            if checked.insert(run.id()) && !run.is_intact()? {
                broken.push(run.clone());
            }
        }
        if broken.is_empty() {
            return Ok(Some(change));
        }
        let mut kept = 0;
        for (index, event) in events.iter().enumerate() {
            if let Event::Written { run, .. } = event
                && broken.iter().any(|whole| whole.contains(run))
                && !run.is_intact()?
            {
                kept = index;
                break;
            }
        }
        events.truncate(kept);
    }
    Ok(None)
}
