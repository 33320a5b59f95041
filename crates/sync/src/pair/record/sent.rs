//! The requests that a sync has sent, and whose results are not in the record yet.
//!
//! If an answer is lost, in an outage or a kill, this shows that the version in Keel is the sync's own work. It is
//! synced before each request is sent. A download notes the versions that it is about to fetch in the same way.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use keel_proof::{Hash, RequestId, Time, encode};

/// How many of one name's requests are remembered. One that is refused again and again must not fill the file.
const MOST_FOR_A_NAME: usize = 32;

/// The file begins with this. Without it, its requests have no times.
const MARK: &[u8] = b"keel sync requests 2\n";

pub struct Sent {
    path: PathBuf,
    /// It stays open, since a network file system sends a file's writes when the file is closed.
    file: Option<File>,
    requests: BTreeMap<String, Vec<(RequestId, Time)>>,
    /// Whether the file may hold anything else, such as a torn end.
    is_outdated: bool,
    /// Whether the file has notes that a power cut would lose, and whether it would lose the file's name.
    is_unsynced: bool,
    is_new: bool,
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
            is_unsynced: false,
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

    /// When the first request for this name was sent, if any was.
    pub fn since(&self, name: &str) -> Option<Time> {
        Some(self.requests.get(name)?.first()?.1)
    }

    /// Call [`Self::settle`] first, which mends a torn end.
    pub fn note(&mut self, name: &str, request: RequestId) -> io::Result<()> {
        let request = (request, keel_net::now());
        let mark = if self.requests.is_empty() { MARK } else { &[] };
        self.insert(name.into(), request);
        self.is_unsynced = true;
        let file = match &mut self.file {
            Some(file) => file,
            closed => closed.insert(File::options().create(true).append(true).open(&self.path)?),
        };
        file.write_all(&[mark, &encode(&(name, request))].concat()).inspect_err(|_| self.is_outdated = true)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if let Some(file) = self.file.as_ref().filter(|_| self.is_unsynced) {
            file.sync_data()?;
        }
        if self.is_unsynced && self.is_new {
            crate::sync_folder(&self.path.with_file_name(""))?;
            self.is_new = false;
        }
        self.is_unsynced = false;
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
