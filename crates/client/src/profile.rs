//! A user's state directory: the cluster they pinned, their key, their site, and what they have seen.
//!
//! Any number of commands may share one. Each merges what it learnt under a lock, and replaces the file
//! whole, so a crash leaves the old memory or the new.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Directory, Epoch, Founding, Hash, RingId, SecretKey, SiteId, Succession, Verifier, encode};

use crate::core::Floor;
use crate::handle::Records;
use crate::{Client, Error, User};

/// Names the state directory.
pub const HOME_VARIABLE: &str = "KEEL_HOME";

const FOUNDING: &str = "founding.keel";
const KEY: &str = "user.key";
const SITE: &str = "site";
const MEMORY: &str = "memory";
const LOCK: &str = "lock";

#[derive(Clone)]
pub struct Profile {
    folder: PathBuf,
    directory: Arc<Directory>,
    key: SecretKey,
    site: SiteId,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Memory {
    floors: BTreeMap<RingId, Floor>,
    successions: BTreeMap<RingId, Vec<Succession>>,
    records: Records,
}

impl Profile {
    /// `$KEEL_HOME`, or else `keel` in the XDG state directory.
    pub fn usual_place() -> Result<PathBuf, Error> {
        let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
        variable(HOME_VARIABLE)
            .or_else(|| Some(variable("XDG_STATE_HOME")?.join("keel")))
            .or_else(|| Some(variable("HOME")?.join(".local/state/keel")))
            .ok_or_else(|| Error::io("cannot find your profile")(io::Error::other("set KEEL_HOME")))
    }

    /// Writes a profile. Over one of the same cluster and user, it keeps what that has seen. It never
    /// replaces another's key.
    pub fn create(
        folder: impl AsRef<Path>,
        founding: &Founding,
        key: &SecretKey,
        site: SiteId,
    ) -> Result<Self, Error> {
        let folder = folder.as_ref();
        let write = || {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let _lock = lock(folder)?;
            for (name, bytes) in
                [(FOUNDING, encode(founding)), (KEY, format!("{}\n", Hash(key.seed())).into())]
            {
                match fs::read(folder.join(name)) {
                    Ok(held) if held == bytes => {}
                    Ok(_) => return Err(io::Error::other("it holds a profile of another user or cluster")),
                    Err(error) if error.kind() == ErrorKind::NotFound => replace(folder, name, &bytes)?,
                    Err(error) => return Err(error),
                }
            }
            replace(folder, SITE, format!("{site}\n").as_bytes())
        };
        write().map_err(Error::io(format!("cannot write a profile in {}", folder.display())))?;
        Self::open(folder)
    }

    pub fn open(folder: impl AsRef<Path>) -> Result<Self, Error> {
        let folder = folder.as_ref().to_owned();
        if !folder.join(FOUNDING).exists() {
            let advice = format!("set {HOME_VARIABLE} to one, or try `keel demo`");
            return Err(Error::io(format!("no profile in {}", folder.display()))(io::Error::other(advice)));
        }
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
        let directory = read(&folder, FOUNDING, |bytes| Directory::new(borsh::from_slice(bytes).ok()?).ok())?;
        let key = read(&folder, KEY, |bytes| {
            text(bytes).parse().ok().map(|Hash(seed)| SecretKey::from_seed(seed))
        })?;
        let site = read(&folder, SITE, |bytes| text(bytes).parse().ok().map(SiteId))?;
        Ok(Self { folder, directory: Arc::new(directory), key, site })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    pub fn site(&self) -> SiteId {
        self.site
    }

    /// The same user, working from another site.
    pub fn at(self, site: SiteId) -> Self {
        Self { site, ..self }
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// The profile's user, on a new client that knows all that was remembered. It needs a tokio runtime.
    pub fn connect(&self) -> Result<User, Error> {
        let memory = self.memory()?;
        let client = Client::new(Arc::clone(&self.directory), self.site, Verifier::default());
        client.learn(memory.records);
        for (ring, successions) in &memory.successions {
            let followed = client.driver().knowledge(|knowledge| knowledge.follow(*ring, successions));
            followed.map_err(|_| damaged(&self.folder, MEMORY))?;
        }
        let user = client.user(self.key.clone());
        memory.floors.into_iter().for_each(|(ring, floor)| user.session().raise(ring, floor));
        Ok(user)
    }

    /// Makes what the user has seen durable. Call it before showing anyone an answer, so that no later
    /// command can show an older one. It blocks on the disk.
    pub fn remember(&self, user: &User) -> Result<(), Error> {
        let failed = || Error::io(format!("cannot write to the profile in {}", self.folder.display()));
        let _lock = lock(&self.folder).map_err(failed())?;
        let before = self.memory()?;
        let mut memory = before.clone();
        memory.absorb(user);
        if memory != before {
            let bytes = encode(&memory);
            replace(&self.folder, MEMORY, &[&Hash::of_bytes(&bytes).0[..], &bytes].concat())
                .map_err(failed())?;
        }
        Ok(())
    }

    /// A damaged memory is an error: starting afresh would let reads go backward unannounced.
    fn memory(&self) -> Result<Memory, Error> {
        if !self.folder.join(MEMORY).exists() {
            return Ok(Memory::default());
        }
        read(&self.folder, MEMORY, |bytes| {
            let (sum, bytes) = bytes.split_first_chunk()?;
            borsh::from_slice(bytes).ok().filter(|_| Hash::of_bytes(bytes) == Hash(*sum))
        })
    }
}

impl Memory {
    fn absorb(&mut self, user: &User) {
        for (ring, floor) in user.session().floors() {
            self.floors.entry(ring).or_default().raise(floor);
        }
        self.records.merge(user.client().records());
        user.client().driver().knowledge(|knowledge| {
            for lineage in knowledge.lineages() {
                let (ring, successions) = (lineage.committee().ring, lineage.since(Epoch(0)));
                if successions.len() > self.successions.get(&ring).map_or(0, Vec::len) {
                    self.successions.insert(ring, successions.to_vec());
                }
            }
        });
    }
}

fn read<T>(folder: &Path, name: &str, parse: impl FnOnce(&[u8]) -> Option<T>) -> Result<T, Error> {
    let path = folder.join(name);
    let bytes = fs::read(&path).map_err(Error::io(format!("cannot read {}", path.display())))?;
    parse(&bytes).ok_or_else(|| damaged(folder, name))
}

fn damaged(folder: &Path, name: &str) -> Error {
    let advice = match name {
        MEMORY => "remove it, and read fresh until each project has been read once",
        _ => "restore it from a copy",
    };
    Error::io(format!("{} is damaged", folder.join(name).display()))(io::Error::other(advice))
}

/// Held until the file is dropped.
fn lock(folder: &Path) -> io::Result<File> {
    let file = File::create(folder.join(LOCK))?;
    file.lock()?;
    Ok(file)
}

/// The caller holds the lock, so one temporary name is enough.
fn replace(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = folder.join(format!("{name}.new"));
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, folder.join(name))?;
    File::open(folder)?.sync_all()
}
