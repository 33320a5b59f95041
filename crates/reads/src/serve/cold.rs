//! A read whose lookup would have waited for the device, and so runs on another thread.

use std::sync::{Arc, Mutex, PoisonError};

use keel_machine::{Lookup, Snapshot};
use keel_proof::{Directory, Epoch, Freshness};

use super::lookup::{LookedUp, look_up};
use super::reader::Reader;

pub struct ColdRead {
    pub reader: Reader,
    pub freshness: Option<Freshness>,
    /// The epoch that the searched state had reached.
    pub epoch: Epoch,
    result: Arc<Mutex<Option<LookedUp>>>,
}

impl ColdRead {
    /// The read, and the work for the other thread.
    pub fn new(
        directory: &Arc<Directory>,
        snapshot: &Snapshot,
        reader: Reader,
        freshness: Option<Freshness>,
    ) -> (Self, Lookup) {
        let (directory, snapshot, read) = (Arc::clone(directory), snapshot.clone(), reader.read.clone());
        let cold_read = Self { reader, freshness, epoch: snapshot.epoch(), result: Arc::default() };
        let result = Arc::clone(&cold_read.result);
        let lookup = Lookup::new(move |disk| {
            let looked_up = look_up(&directory, (&snapshot, None), &read, |chunk| disk.chunk(chunk));
            *result.lock().unwrap_or_else(PoisonError::into_inner) = looked_up.ok();
        });
        (cold_read, lookup)
    }

    /// `None` if the lookup missed a node. A checkpoint of a later state may have freed that node meanwhile.
    pub fn take(&self) -> Option<LookedUp> {
        self.result.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}
