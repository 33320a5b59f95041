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

use keel::exact::Ruleset;
use parking_lot::Mutex;

use super::change::{Change, Event, Token};
use super::closes::Closes;
use super::notice::Notice;
use super::spool::{Run, Spool};

const NAME: &str = "log";
const BEFORE_FORMAT: &str = "keel mount log ";

/// All formats have the same frames. The first has no event that tells of an order, and the second no [`Event::KeepsMode`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Format(u32);

impl Format {
    const OLDEST: Self = Self(1);
    const NEWEST: Self = Self(3);

    /// Until the cluster's level rises, the release before must be able to take the log up (rule E11).
    fn at(level: Ruleset) -> Self {
        if level >= Ruleset::V4 { Self::NEWEST } else { Self(2) }
    }

    fn header(self) -> Vec<u8> {
        format!("{BEFORE_FORMAT}{}\n", self.0).into_bytes()
    }

    fn has(self, event: &Event) -> bool {
        self >= Self(3) || !matches!(event, Event::KeepsMode)
    }
}

/// The log is rewritten once it has doubled and grown by this much.
const SLACK_BYTES: u64 = if cfg!(test) { 8192 } else { 16 << 20 };

pub struct Log {
    path: PathBuf,
    format: Format,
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
    /// Those of each of `changes`.
    pub closes: Vec<Closes>,
    /// The paths whose latest writes are not on the disk.
    pub cut_short: Vec<String>,
    /// The first close that is not on the disk.
    pub(super) first_lost: Option<(u64, Token)>,
    /// What has become of the changes that came after that.
    pub given_up: Vec<Notice>,
}

impl Recovered {
    pub(super) fn add(&mut self, token: Token, change: Change, closes: Closes) {
        self.changes.push((token, change));
        self.closes.push(closes);
    }
}

impl Log {
    /// Starts the log anew, with these changes, in the format of the cluster's level.
    pub fn open(folder: &Path, recovered: &Recovered, level: Ruleset) -> io::Result<Self> {
        let changes =
            recovered.changes.iter().zip(&recovered.closes).map(|((token, it), closes)| (*token, it, closes));
        Self::create(folder.join(NAME), Format::at(level), changes)
    }

    /// Reads the log of a mount that has stopped, and changes nothing.
    pub fn recover(folder: &Path, spool: &Spool) -> io::Result<Recovered> {
        let (mut recovered, mut lost) = (Recovered::default(), Vec::new());
        for (token, mut events) in read(folder)? {
            events.iter_mut().flat_map(runs_of).for_each(|run| spool.attach(run));
            let count = events.len();
            let Some((logged, logged_closes)) = replay(&events) else { continue };
            let state = last_intact_state(&mut events)?;
            if events.len() < count {
                recovered.cut_short.push(logged.path);
                let kept = state.as_ref().map_or(0, |(change, _)| change.revision);
                let first = logged_closes.unsaved().iter().find(|close| close.revision > kept);
                lost.extend(first.map(|close| (close.number, token)));
            }
            let Some((change, mut closes)) = state else { continue };
            // An earlier state may need bytes that the last does not.
            if closes.has_later_bytes()
                && !broken_runs(closes.events(&change).iter_mut().flat_map(runs_of))?.is_empty()
            {
                lost.extend(closes.first_number().map(|number| (number, token)));
                closes.apply(&Event::Skipped, &change);
            }
            recovered.add(token, change, closes);
        }
        recovered.first_lost = lost.into_iter().min();
        Ok(recovered)
    }

    /// The changes in a log that a mount may be writing.
    pub fn peek(folder: &Path) -> io::Result<Vec<(Token, Change, Closes)>> {
        let all = read(folder)?.into_iter();
        Ok(Vec::from_iter(
            all.filter_map(|(token, events)| replay(&events).map(|(it, closes)| (token, it, closes))),
        ))
    }

    /// A frame that was written in part is overwritten by the next.
    pub fn append(&mut self, events: &[(Token, Event)]) -> io::Result<()> {
        let frame = frame(self.format, events)?;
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
    pub fn rewrite<'a>(
        &mut self,
        changes: impl Iterator<Item = (Token, &'a Change, &'a Closes)>,
    ) -> io::Result<()> {
        self.rewritten_length = self.length;
        Self::create(self.path.clone(), self.format, changes).map(|log| *self = log)
    }

    fn create<'a>(
        path: PathBuf,
        format: Format,
        changes: impl Iterator<Item = (Token, &'a Change, &'a Closes)>,
    ) -> io::Result<Self> {
        let mut bytes = format.header();
        for (token, change, closes) in changes {
            bytes.extend(frame(
                format,
                &Vec::from_iter(closes.events(change).into_iter().map(|event| (token, event))),
            )?);
        }
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        if !cfg!(test) {
            file.sync_data()?;
        }
        fs::rename(draft, &path)?;
        let file = Arc::new(LogFile { file, synced: Mutex::new(Some(0)) });
        Ok(Self { path, format, file, length: bytes.len() as u64, rewritten_length: bytes.len() as u64 })
    }
}

fn frame(format: Format, events: &[(Token, Event)]) -> io::Result<Vec<u8>> {
    let body = borsh::to_vec(&Vec::from_iter(events.iter().filter(|(_, event)| format.has(event))))?;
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
    let format = format_of(&bytes).ok_or_else(damaged)?;
    if !(Format::OLDEST..=Format::NEWEST).contains(&format) {
        let why = format!("which this version of Keel cannot read (it writes format {})", Format::NEWEST.0);
        return Err(io::Error::other(format!("{} is in format {}, {why}", path.display(), format.0)));
    }
    let mut rest = bytes.strip_prefix(&format.header()[..]).ok_or_else(damaged)?;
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

fn format_of(log: &[u8]) -> Option<Format> {
    let line = log.split_inclusive(|byte| *byte == b'\n').next()?;
    str::from_utf8(line).ok()?.strip_prefix(BEFORE_FORMAT)?.strip_suffix('\n')?.parse().ok().map(Format)
}

pub(super) fn replay(events: &[Event]) -> Option<(Change, Closes)> {
    let [Event::Begun(change), later @ ..] = events else { return None };
    let (mut change, mut closes) = (change.clone(), Closes::default());
    for event in later {
        closes.apply(event, &change);
        change.apply(event.clone());
    }
    Some((change, closes))
}

fn runs_of(event: &mut Event) -> Vec<&mut Run> {
    match event {
        Event::Begun(Change { contents, .. }) | Event::Replaced(contents, _) => {
            Vec::from_iter(contents.runs())
        }
        Event::Written { run, .. } => vec![run],
        _ => Vec::new(),
    }
}

fn broken_runs<'a>(runs: impl Iterator<Item = &'a mut Run>) -> io::Result<Vec<Run>> {
    let (mut checked, mut broken) = (BTreeSet::new(), Vec::new());
    for run in runs {
        if checked.insert(run.id()) && !run.is_intact()? {
            broken.push(run.clone());
        }
    }
    Ok(broken)
}

/// Drops events from the end until all the bytes of the change are on the disk.
fn last_intact_state(events: &mut Vec<Event>) -> io::Result<Option<(Change, Closes)>> {
    while let Some((mut change, closes)) = replay(events) {
        let broken = broken_runs(change.contents.runs())?;
        if broken.is_empty() {
            return Ok(Some((change, closes)));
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
