//! Writes a history as it happens, on a thread of its own.
//!
//! An update also goes to a second file when it begins, and that file is removed at a clean end. If the
//! lab dies, [`super::saved::mend`] finds there the updates that were open, which others may have read.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::sync::oneshot;

use super::progress::Progress;
use crate::formats::history::Record;

/// The writer looks for lines this often. It is never woken, which would cost the labs a system call.
const PAUSE: Duration = Duration::from_millis(20);
const SYNC_GAP: Duration = Duration::from_secs(1);
const BUFFER_BYTES: usize = 1 << 20;

/// The second file's extension.
pub(super) const BEGUN: &str = "begun";

pub(super) struct Recorder {
    pen: Pen,
    done: oneshot::Receiver<Result<()>>,
}

#[derive(Clone)]
pub(super) struct Pen(mpsc::Sender<Entry>);

enum Entry {
    Begun(Record<'static>),
    Ended(Record<'static>),
}

struct Writer {
    history: BufWriter<File>,
    begun: Option<(PathBuf, BufWriter<File>)>,
    /// Held back until the beginnings that came before them are written.
    ended: Vec<Record<'static>>,
    progress: Progress,
}

impl Recorder {
    pub fn start(path: &Path, keep_begun: bool) -> Result<Self> {
        let create = |path: &Path| {
            let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
            anyhow::Ok(BufWriter::with_capacity(BUFFER_BYTES, file))
        };
        let begun = keep_begun.then(|| path.with_extension(BEGUN));
        let begun = begun.map(|path| create(&path).map(|file| (path, file))).transpose()?;
        let writer =
            Writer { history: create(path)?, begun, ended: Vec::new(), progress: Progress::default() };
        let ((pen, entries), (finished, done)) = (mpsc::channel(), oneshot::channel());
        let write = move || drop(finished.send(writer.write(&entries).context("cannot write the history")));
        thread::Builder::new().name("history".into()).spawn(write)?;
        Ok(Self { pen: Pen(pen), done })
    }

    pub fn pen(&self) -> Pen {
        self.pen.clone()
    }

    /// Returns when every pen is dropped and every line is on disk.
    pub async fn finish(self) -> Result<()> {
        drop(self.pen);
        self.done.await?
    }
}

/// If the writer has failed, [`Recorder::finish`] says so.
impl Pen {
    pub fn begun(&self, record: &Record<'static>) {
        let _ = self.0.send(Entry::Begun(record.clone()));
    }

    pub fn ended(&self, record: Record<'static>) {
        let _ = self.0.send(Entry::Ended(record));
    }
}

impl Writer {
    fn write(mut self, entries: &mpsc::Receiver<Entry>) -> io::Result<()> {
        let mut synced = Instant::now();
        loop {
            let more = self.take(entries)?;
            let sync = !more || synced.elapsed() > SYNC_GAP;
            if let Some((_, begun)) = &mut self.begun {
                flush(begun, sync)?;
            }
            for record in self.ended.drain(..) {
                self.progress.count(&record);
                record.write_line(&mut self.history)?;
            }
            flush(&mut self.history, sync)?;
            if !more {
                return self.begun.map_or(Ok(()), |(path, _)| fs::remove_file(path));
            }
            if sync {
                synced = Instant::now();
            }
            self.progress.tell_if_due();
            thread::sleep(PAUSE);
        }
    }

    /// False once no more can come.
    fn take(&mut self, entries: &mpsc::Receiver<Entry>) -> io::Result<bool> {
        loop {
            match (entries.try_recv(), &mut self.begun) {
                (Ok(Entry::Ended(record)), _) => self.ended.push(record),
                (Ok(Entry::Begun(record)), Some((_, begun))) => record.write_line(begun)?,
                (Ok(Entry::Begun(_)), None) => {}
                (Err(error), _) => return Ok(error == TryRecvError::Empty),
            }
        }
    }
}

fn flush(file: &mut BufWriter<File>, sync: bool) -> io::Result<()> {
    file.flush()?;
    if sync { file.get_ref().sync_data() } else { Ok(()) }
}
