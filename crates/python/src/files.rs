//! Open files and listings.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel::{Attributes, Condition, ErrorKind, Kind, Timestamp, VersionNumber};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PySlice;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::Call;
use crate::own_saves::Turn;
use crate::process::Owned;
use crate::values::{self, NANOS_A_SECOND};

/// How many entries of a listing Python gets at a time.
const PAGE_ENTRIES: usize = 4096;

#[pyclass(frozen, module = "keel._native")]
pub struct Listing(Owned<Arc<Mutex<keel::Listing>>>);

#[pyclass(frozen, module = "keel._native")]
pub struct Reader(Owned<Arc<keel::Reader>>);

/// Bytes that have been read, and not yet copied.
#[pyclass(frozen, module = "keel._native")]
pub struct Parts(Vec<keel::Bytes>);

/// It is empty once it has been committed.
#[pyclass(frozen, module = "keel._native")]
pub struct Writer {
    writer: Owned<Arc<Mutex<Option<keel::Writer>>>>,
    turn: Owned<Arc<Turn>>,
}

impl Listing {
    pub fn new(listing: keel::Listing) -> Self {
        Self(Owned::new(Arc::new(Mutex::new(listing))))
    }
}

#[pymethods]
impl Listing {
    /// The next entries, and whether more may follow.
    fn page(&self) -> Call {
        let listing = Arc::clone(&self.0);
        Call::new(async move {
            let (mut listing, mut page) = (listing.lock().await, Vec::new());
            while let Some(entry) = listing.next().await? {
                page.push(values::entry(entry));
                if page.len() == PAGE_ENTRIES {
                    return Ok((page, true));
                }
            }
            Ok((page, false))
        })
    }
}

impl Reader {
    pub fn new(reader: keel::Reader) -> Self {
        Self(Owned::new(Arc::new(reader)))
    }

    pub fn shared(&self) -> Arc<keel::Reader> {
        Arc::clone(&self.0)
    }
}

#[pymethods]
impl Reader {
    fn entry(&self) -> values::EntryFields {
        values::entry(self.0.entry().clone())
    }

    fn read_at(&self, offset: u64, length: usize) -> Call {
        let reader = self.shared();
        Call::new(async move { reader.read_at(offset, length).await })
    }

    fn read_parts_at(&self, offset: u64, length: usize) -> Call {
        let reader = self.shared();
        Call::new(async move { reader.read_parts_at(offset, length).await.map(Parts) })
    }
}

#[pymethods]
impl Parts {
    /// Returns how many bytes there were. The memoryview must have room for them.
    fn copy_to(&self, view: &Bound<'_, PyAny>) -> PyResult<usize> {
        let (py, mut count) = (view.py(), 0);
        for part in &self.0 {
            let room = view.get_item(PySlice::new(py, count as isize, (count + part.len()) as isize, 1))?;
            PyBuffer::get(&room)?.copy_from_slice(py, part)?;
            count += part.len();
        }
        Ok(count)
    }
}

impl Writer {
    pub fn new(writer: keel::Writer, turn: Turn) -> Self {
        Self { writer: Owned::new(Arc::new(Mutex::new(Some(writer)))), turn: Owned::new(Arc::new(turn)) }
    }

    fn take_with(&self, labels: BTreeMap<String, Vec<u8>>) -> PyResult<keel::Writer> {
        let mut writer = self.lock()?.take().ok_or_else(unusable)?;
        writer.metadata().extend(labels.into_iter().map(|(label, value)| (label, value.into())));
        Ok(writer)
    }

    fn lock(&self) -> PyResult<OwnedMutexGuard<Option<keel::Writer>>> {
        Arc::clone(&self.writer).try_lock_owned().map_err(|_| unusable())
    }
}

#[pymethods]
impl Writer {
    fn write(&self, py: Python<'_>, data: PyBuffer<u8>) -> PyResult<Call> {
        let mut writer = OwnedMutexGuard::try_map(self.lock()?, Option::as_mut).map_err(|_| unusable())?;
        let bytes = data.to_vec(py)?;
        Ok(Call::new(async move { writer.write(&bytes).await }))
    }

    /// `stat` has the permissions, and the modification time in nanoseconds.
    fn commit(&self, labels: BTreeMap<String, Vec<u8>>, stat: Option<(u32, i128)>) -> PyResult<Call> {
        let mut writer = self.take_with(labels)?;
        if let Some((mode, time)) = stat {
            let (seconds, nanos) = (time.div_euclid(NANOS_A_SECOND), time.rem_euclid(NANOS_A_SECOND));
            let modified = Timestamp { seconds: seconds.try_into()?, nanos: nanos as u32 };
            writer.set_attributes(Attributes::new(Kind::File, mode, modified));
        }
        let turn = Arc::clone(&self.turn);
        Ok(Call::new(async move {
            let _shared = turn.beside_others().await;
            let saved = writer.commit().await?;
            turn.note_save(&saved);
            Ok(saved.version.0)
        }))
    }

    /// Reads the number of the file's latest version, unless the writer has a condition.
    fn read_basis(&self) -> PyResult<Option<Call>> {
        let Some(basis) = self.lock()?.as_ref().ok_or_else(unusable)?.basis() else { return Ok(None) };
        Ok(Some(Call::new(async move { Ok(basis.await?.map_or(0, |it| it.number.0)) })))
    }

    /// Commits a dropped file, on its own condition or else on the version that [`Self::read_basis`] found. A conflict
    /// gives `None`, and not an exception, which could not be made while Python exits.
    fn commit_dropped(&self, labels: BTreeMap<String, Vec<u8>>, read: Option<u64>) -> PyResult<Call> {
        let mut writer = self.take_with(labels)?;
        let turn = Arc::clone(&self.turn);
        Ok(Call::new(async move {
            let _alone = turn.alone().await;
            if let Some(read) = read {
                let Some(basis) = turn.basis(read) else { return Ok(None) };
                writer.set_condition(Condition::Version(VersionNumber(basis)));
            }
            match writer.commit().await {
                Ok(saved) => {
                    turn.note_dropped_save(&saved);
                    Ok(Some(saved.version.0))
                }
                Err(error) if error.kind() == ErrorKind::Conflict => Ok(None),
                Err(error) => Err(error),
            }
        }))
    }

    /// The result is `None` if a call that began later has saved the file, or is doing so.
    fn commit_unless_superseded(&self, labels: BTreeMap<String, Vec<u8>>) -> PyResult<Call> {
        let writer = self.take_with(labels)?;
        let turn = Arc::clone(&self.turn);
        Ok(Call::new(async move {
            let _alone = turn.alone().await;
            if turn.is_superseded() {
                return Ok(None);
            }
            let saved = writer.commit().await?;
            turn.note_save(&saved);
            Ok(Some(saved.version.0))
        }))
    }

    fn move_to_the_end(&self) {
        self.turn.move_to_the_end();
    }

    fn is_superseded(&self) -> bool {
        self.turn.is_superseded()
    }
}

fn unusable() -> PyErr {
    PyValueError::new_err("the file is closed, or another call is writing it")
}

#[pyfunction]
pub fn is_secret(path: std::path::PathBuf) -> bool {
    keel_sync::LocalPath::holds_a_secret(&path)
}
