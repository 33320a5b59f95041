//! Writes a history as it happens, on a thread of its own.
//!
//! An update also goes to a second file when it begins, and that file is removed at a clean end. If the
//! lab dies, [`super::saved::mend`] finds there the updates that were open, which others may have read.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::progress::Progress;
use crate::formats::history::Record;

/// The writer looks for lines this often. It is never woken, which would cost the labs a system call.
const PAUSE: Duration = Duration::from_millis(20);
const SYNC_GAP: Duration = Duration::from_secs(1);

/// The second file's extension.
pub(super) const BEGUN: &str = "begun";

pub(super) struct Recorder {
    sheets: mpsc::Sender<Arc<Mutex<Sheet>>>,
    done: oneshot::Receiver<Result<()>>,
}

/// Clones write on one sheet, so each thread should have a pen of its own.
#[derive(Clone)]
pub(super) struct Pen {
    sheet: Arc<Mutex<Sheet>>,
    _keeps_the_writer_going: mpsc::Sender<Arc<Mutex<Sheet>>>,
}

/// Lines are made where their operations ran, so that no memory is allocated on one thread and freed on another.
#[derive(Default)]
struct Sheet {
    begun: Vec<u8>,
    ended: Vec<u8>,
    progress: Progress,
}

struct Writer {
    history: File,
    begun: Option<(PathBuf, File)>,
    sheets: Vec<Arc<Mutex<Sheet>>>,
}

impl Recorder {
    pub fn start(path: &Path, keep_begun: bool) -> Result<Self> {
        let create =
            |path: &Path| File::create(path).with_context(|| format!("cannot write {}", path.display()));
        let begun = keep_begun.then(|| path.with_extension(BEGUN));
        let begun = begun.map(|path| create(&path).map(|file| (path, file))).transpose()?;
        let writer = Writer { history: create(path)?, begun, sheets: Vec::new() };
        let ((sheets, new_sheets), (finished, done)) = (mpsc::channel(), oneshot::channel());
        let write =
            move || drop(finished.send(writer.write(&new_sheets).context("cannot write the history")));
        thread::Builder::new().name("history".into()).spawn(write)?;
        Ok(Self { sheets, done })
    }

    pub fn pen(&self) -> Pen {
        let sheet = Arc::<Mutex<Sheet>>::default();
        let _ = self.sheets.send(Arc::clone(&sheet));
        Pen { sheet, _keeps_the_writer_going: self.sheets.clone() }
    }

    /// Returns when every pen is dropped and every line is on disk.
    pub async fn finish(self) -> Result<()> {
        drop(self.sheets);
        self.done.await?
    }
}

/// If the writer has failed, [`Recorder::finish`] says so.
impl Pen {
    pub fn begun(&self, record: &Record) {
        write(record, &mut self.sheet.lock().begun);
    }

    pub fn ended(&self, record: &Record) {
        let mut sheet = self.sheet.lock();
        sheet.progress.count(record);
        write(record, &mut sheet.ended);
    }
}

fn write(record: &Record, lines: &mut Vec<u8>) {
    record.write_line(lines).expect("writing to memory cannot fail");
}

impl Writer {
    fn write(mut self, new_sheets: &mpsc::Receiver<Arc<Mutex<Sheet>>>) -> io::Result<()> {
        let (mut synced, mut all) = (Instant::now(), Sheet::default());
        loop {
            let more = self.gather(new_sheets, &mut all);
            let sync = !more || synced.elapsed() > SYNC_GAP;
            if let Some((_, begun)) = &mut self.begun {
                append(begun, &all.begun, sync)?;
            }
            append(&mut self.history, &all.ended, sync)?;
            if !more {
                return self.begun.map_or(Ok(()), |(path, _)| fs::remove_file(path));
            }
            if sync {
                synced = Instant::now();
            }
            all.begun.clear();
            all.ended.clear();
            all.progress.tell_if_due();
            thread::sleep(PAUSE);
        }
    }

    /// False once no more can come. Ends are taken first, so no end is ahead of a beginning that it saw.
    fn gather(&mut self, new_sheets: &mpsc::Receiver<Arc<Mutex<Sheet>>>, all: &mut Sheet) -> bool {
        let more = self.adopt(new_sheets);
        for mut sheet in self.sheets.iter().map(|sheet| sheet.lock()) {
            all.ended.append(&mut sheet.ended);
            all.progress.absorb(&mut sheet.progress);
        }
        self.adopt(new_sheets);
        self.sheets.iter().for_each(|sheet| all.begun.append(&mut sheet.lock().begun));
        more
    }

    /// False if every pen is gone.
    fn adopt(&mut self, new_sheets: &mpsc::Receiver<Arc<Mutex<Sheet>>>) -> bool {
        loop {
            match new_sheets.try_recv() {
                Ok(sheet) => self.sheets.push(sheet),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }
}

fn append(file: &mut File, lines: &[u8], sync: bool) -> io::Result<()> {
    file.write_all(lines)?;
    if sync { file.sync_data() } else { Ok(()) }
}
