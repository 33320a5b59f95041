//! A thread that syncs one file while its caller syncs another, so that two syncs take the time of one.

use std::fs::File;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, thread};

use crate::device::Device;

pub struct Syncer {
    files: Sender<Arc<File>>,
    results: Receiver<io::Result<()>>,
}

impl Syncer {
    /// The thread ends when the syncer is dropped.
    pub fn start(device: Device) -> io::Result<Self> {
        let (files, requests) = channel::<Arc<File>>();
        let (answers, results) = channel();
        let serve = move || requests.iter().try_for_each(|file| answers.send(device.sync(&file)));
        thread::Builder::new().name("store-sync".into()).spawn(serve)?;
        Ok(Self { files, results })
    }

    pub fn sync_during(&self, file: Arc<File>, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.files.send(file).map_err(io::Error::other)?;
        let worked = work();
        self.results.recv().map_err(io::Error::other)?.and(worked)
    }
}
