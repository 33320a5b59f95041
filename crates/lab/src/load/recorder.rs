//! Writes a history as it happens, on a thread of its own.
//!
//! An update is also written to a second file when it begins, and that file is removed at a clean end. If the lab
//! dies, [`super::saved::mend`] uses the file to add the updates that were open, since they may have applied.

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

/// The writing thread polls for lines this often. It is never woken, since that would cost the labs a system call.
const PAUSE: Duration = Duration::from_millis(20);
const SYNC_GAP: Duration = Duration::from_secs(1);

/// The extension of the file of updates that have begun.
pub(super) const BEGUN: &str = "begun";

pub(super) struct Recorder {
    buffers: mpsc::Sender<Arc<Mutex<LineBuffer>>>,
    done: oneshot::Receiver<Result<()>>,
}

/// A handle for recording operations. Clones share one buffer and its lock, so each thread should get its own
/// handle.
#[derive(Clone)]
pub(super) struct RecordWriter {
    buffer: Arc<Mutex<LineBuffer>>,
    _keeps_the_thread_alive: mpsc::Sender<Arc<Mutex<LineBuffer>>>,
}

/// Lines that wait to be written. They are encoded on the thread that ran their operation, so that no memory is
/// allocated on one thread and freed on another.
#[derive(Default)]
struct LineBuffer {
    begun: Vec<u8>,
    ended: Vec<u8>,
    progress: Progress,
}

struct HistoryFiles {
    history: File,
    begun: Option<(PathBuf, File)>,
    buffers: Vec<Arc<Mutex<LineBuffer>>>,
}

impl Recorder {
    pub fn start(path: &Path, keep_begun: bool) -> Result<Self> {
        let create =
            |path: &Path| File::create(path).with_context(|| format!("cannot write {}", path.display()));
        let begun = keep_begun.then(|| path.with_extension(BEGUN));
        let begun = begun.map(|path| create(&path).map(|file| (path, file))).transpose()?;
        let files = HistoryFiles { history: create(path)?, begun, buffers: Vec::new() };
        let ((buffers, new_buffers), (finished, done)) = (mpsc::channel(), oneshot::channel());
        let write =
            move || drop(finished.send(files.write(&new_buffers).context("cannot write the history")));
        thread::Builder::new().name("history".into()).spawn(write)?;
        Ok(Self { buffers, done })
    }

    pub fn writer(&self) -> RecordWriter {
        let buffer = Arc::<Mutex<LineBuffer>>::default();
        let _ = self.buffers.send(Arc::clone(&buffer));
        RecordWriter { buffer, _keeps_the_thread_alive: self.buffers.clone() }
    }

    /// Returns when every [`RecordWriter`] has been dropped and every line is on disk.
    pub async fn finish(self) -> Result<()> {
        drop(self.buffers);
        self.done.await?
    }
}

/// These calls cannot fail. If writing to the file fails, [`Recorder::finish`] returns the error.
impl RecordWriter {
    pub fn begun(&self, record: &Record) {
        write(record, &mut self.buffer.lock().begun);
    }

    pub fn ended(&self, record: &Record) {
        let mut buffer = self.buffer.lock();
        buffer.progress.count(record);
        write(record, &mut buffer.ended);
    }
}

fn write(record: &Record, lines: &mut Vec<u8>) {
    record.write_line(lines).expect("writing to memory cannot fail");
}

impl HistoryFiles {
    fn write(mut self, new_buffers: &mpsc::Receiver<Arc<Mutex<LineBuffer>>>) -> io::Result<()> {
        let (mut synced, mut all) = (Instant::now(), LineBuffer::default());
        loop {
            let more = self.gather(new_buffers, &mut all);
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

    /// Moves all buffered lines into `all`, and returns false once no more can come. Ended operations are taken
    /// first, so that a read is never written before the beginning of the update that it saw.
    fn gather(&mut self, new_buffers: &mpsc::Receiver<Arc<Mutex<LineBuffer>>>, all: &mut LineBuffer) -> bool {
        let more = self.accept_new_buffers(new_buffers);
        for mut buffer in self.buffers.iter().map(|buffer| buffer.lock()) {
            all.ended.append(&mut buffer.ended);
            all.progress.absorb(&mut buffer.progress);
        }
        self.accept_new_buffers(new_buffers);
        self.buffers.iter().for_each(|buffer| all.begun.append(&mut buffer.lock().begun));
        more
    }

    /// Takes in the buffers of new writers. Returns false if every writer has been dropped.
    fn accept_new_buffers(&mut self, new_buffers: &mpsc::Receiver<Arc<Mutex<LineBuffer>>>) -> bool {
        loop {
            match new_buffers.try_recv() {
                Ok(buffer) => self.buffers.push(buffer),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }
}

fn append(file: &mut File, lines: &[u8], sync: bool) -> io::Result<()> {
    file.write_all(lines)?;
    if sync { file.sync_data() } else { Ok(()) }
}
