//! The requests that a sync has sent, and whose results are not in the record yet.
//!
//! If an answer is lost, in an outage or a kill, this shows that the version in Keel is the sync's own work. It is
//! synced before each request is sent. A download notes the versions that it is about to fetch in the same way.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use keel_proof::{Hash, RequestId, Time, encode};

/// How many of one name's requests are remembered. One that is refused again and again must not fill the file.
const MOST_FOR_A_NAME: usize = 32;

/// The file begins with this. Without it, its requests have no times.
const MARK: &[u8] = b"keel sync requests 2\n";

pub struct Sent {
    path: PathBuf,
    /// It stays open, since a network file system sends a file's writes when the file is closed.
    file: Option<Arc<File>>,
    requests: BTreeMap<String, Vec<(RequestId, Time)>>,
    /// Whether the file may hold anything else, such as a torn end.
    is_outdated: bool,
    /// How many notes have been made, and how many of those outlast a power cut.
    noted: u64,
    synced: u64,
    /// Whether a power cut would lose the file's name.
    is_new: bool,
}

/// What must be synced for the notes so far to outlast a power cut.
pub struct Unsynced {
    file: Option<Arc<File>>,
    folder: Option<PathBuf>,
    noted: u64,
}

impl Unsynced {
    /// Returns how many notes are then durable.
    pub fn sync(self) -> io::Result<u64> {
        if let Some(file) = self.file {
            file.sync_data()?;
        }
        if let Some(folder) = self.folder {
            crate::sync_folder(&folder)?;
        }
        Ok(self.noted)
    }
}

/// What is noted for a download of the version that this request made.
pub fn fetch_of(request: RequestId) -> RequestId {
    RequestId(Hash::of("sync download 1", &request))
}

impl Sent {
    pub fn beside(record: &Path) -> io::Result<Self> {
        let path = record.with_extension("sent");
        let bytes = if path.try_exists()? { fs::read(&path)? } else { Vec::new() };
        let mut sent = Self {
            path,
            file: None,
            requests: BTreeMap::new(),
            is_outdated: !bytes.is_empty(),
            noted: 0,
            synced: 0,
            is_new: true,
        };
        let marked = bytes.strip_prefix(MARK);
        let mut rest = marked.unwrap_or(&bytes);
        while let Ok((name, request)) = BorshDeserialize::deserialize(&mut rest)
            && let Ok(time) = if marked.is_some() { Time::deserialize(&mut rest) } else { Ok(Time(0)) }
        {
            sent.insert(name, (request, time));
        }
        Ok(sent)
    }

    pub fn has(&self, name: &str, request: RequestId) -> bool {
        self.requests.get(name).is_some_and(|requests| requests.iter().any(|(id, _)| *id == request))
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.requests.keys()
    }

    /// When the first request for this name was sent, if any was.
    pub fn since(&self, name: &str) -> Option<Time> {
        Some(self.requests.get(name)?.first()?.1)
    }

    /// Returns the note's number. Call [`Self::settle`] first, which mends a torn end.
    pub fn note(&mut self, name: &str, request: RequestId) -> io::Result<u64> {
        let request = (request, keel_net::now());
        let mark = if self.requests.is_empty() { MARK } else { &[] };
        self.insert(name.into(), request);
        self.noted += 1;
        let file = match &mut self.file {
            Some(file) => file,
            closed => closed.insert(File::options().create(true).append(true).open(&self.path)?.into()),
        };
        file.write_all(&[mark, &encode(&(name, request))].concat())
            .inspect_err(|_| self.is_outdated = true)?;
        Ok(self.noted)
    }

    /// `None` if this note is durable. Otherwise pass what came of the sync to [`Self::end_sync`].
    pub fn begin_sync(&mut self, note: u64) -> Option<Unsynced> {
        if note <= self.synced {
            return None;
        }
        let folder = if std::mem::take(&mut self.is_new) { Some(self.path.with_file_name("")) } else { None };
        Some(Unsynced { file: self.file.clone(), folder, noted: self.noted })
    }

    pub fn end_sync(&mut self, synced: io::Result<u64>) -> io::Result<()> {
        self.synced = synced.inspect_err(|_| self.is_new = true)?;
        Ok(())
    }

    /// Forgets the requests for names whose state the record now has.
    pub fn settle<'a>(&mut self, names: impl Iterator<Item = &'a String>) -> io::Result<()> {
        names.for_each(|name| self.is_outdated |= self.requests.remove(name).is_some());
        if self.is_outdated {
            let all =
                self.requests.iter().flat_map(|(name, all)| all.iter().map(move |request| (name, request)));
            let mark = MARK.iter().copied().filter(|_| !self.requests.is_empty());
            let draft = self.path.with_extension("sent-new");
            let mut file = File::create(&draft)?;
            file.write_all(&Vec::from_iter(mark.chain(all.flat_map(|item| encode(&item)))))?;
            file.sync_data()?;
            (self.file, self.is_new) = (None, true);
            fs::rename(draft, &self.path)?;
            self.is_outdated = false;
        }
        Ok(())
    }

    fn insert(&mut self, name: String, request: (RequestId, Time)) {
        let requests = self.requests.entry(name).or_default();
        requests.push(request);
        if requests.len() > MOST_FOR_A_NAME {
            requests.remove(0);
            self.is_outdated = true;
        }
    }
}
