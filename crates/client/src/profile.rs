//! A user's state directory: the cluster that the user pinned, the user's key and site, and what the user has seen.
//!
//! Any number of commands may share a profile. Each merges in what it has learnt under a lock, and replaces the
//! file whole, so a crash leaves either the old file or the new.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Command, EpochChain, EpochChange, Height, Lineage, Time, Unreadable, Verifier, View};
use keel_proof::{
    Committee, Directory, DirectoryFile, Document, Epoch, Founding, Hash, RingId, SecretKey, SiteId,
};

use crate::core::{Ancestor, Floor};
use crate::handle::{NumberedRecords, Rechecked, Records};
use crate::private::trust::Trust;
use crate::profile_lock::{self, Writer};
use crate::{Client, Error, User};

/// The environment variable that names the state directory.
pub const HOME_VARIABLE: &str = "KEEL_HOME";

const FOUNDING: &str = "founding.keel";
const KEY: &str = "user.key";
const SITE: &str = "site";
const MEMORY: &str = "memory";
const TRUST: &str = "private-projects";

#[derive(Clone)]
pub struct Profile {
    folder: PathBuf,
    directory: Arc<Directory>,
    key: SecretKey,
    site: SiteId,
}

/// The `memory` file: the user's floors, and what has been verified about rings and the catalog.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Memory<F = Floor> {
    floors: BTreeMap<RingId, F>,
    /// Each ring's epoch changes, with the epoch that they lead to.
    epoch_changes: BTreeMap<RingId, (Epoch, Vec<EpochChange>)>,
    records: Records,
    rechecked: Rechecked,
    confirmation_due: Time,
}

impl Document for Memory {
    const KIND: &'static str = "memory";
    const FORMAT: u32 = 5;
}

/// The `memory` file in format 4, whose floors name no committees.
type MemoryWithoutAncestry = Memory<(Epoch, Height, View, Option<Lineage>)>;

impl Document for MemoryWithoutAncestry {
    const KIND: &'static str = <Memory>::KIND;
    const FORMAT: u32 = 4;
}

impl From<MemoryWithoutAncestry> for Memory {
    /// A floor takes its ancestry from the epoch changes that the profile had followed in its ring.
    fn from(earlier: MemoryWithoutAncestry) -> Self {
        let Memory { floors, epoch_changes, records, rechecked, confirmation_due } = earlier;
        let floor = |(ring, (epoch, height, view, lineage))| {
            let followed = epoch_changes.get(&ring).map_or(&[][..], |(_, changes)| changes);
            let floor = Floor { epoch, height, view, lineage, ..Floor::default() };
            let named = floor.with_ancestry(|epoch| ancestor(ring, followed, epoch));
            // The profile keeps a chain that a recovery has dropped until it follows a longer one.
            let is_of_that_chain = named.ancestor(epoch).is_some()
                && lineage
                    .is_none_or(|it| named.ancestor(it.since).is_none_or(|began| began.name == it.name));
            (ring, if is_of_that_chain { named } else { floor })
        };
        let floors = floors.into_iter().map(floor).collect();
        Self { floors, epoch_changes, records, rechecked, confirmation_due }
    }
}

/// The committee with which these epoch changes began this epoch, on their way to `ring`.
fn ancestor(ring: RingId, epoch_changes: &[EpochChange], epoch: Epoch) -> Option<Ancestor> {
    let at = epoch_changes.iter().position(|it| it.ends().is_ok_and(|ended| ended.next() == epoch))?;
    let ring = epoch_changes.get(at + 1).map_or(Ok(ring), EpochChange::ring).ok()?;
    let first = match &epoch_changes[at] {
        EpochChange::Handover { successors, .. } => successors.first()?,
        EpochChange::Recovery(order) => match order.command() {
            Command::Recover { next, .. } => next,
            _ => return None,
        },
    };
    let child_ring = epoch_changes[at].child_ring();
    [first].into_iter().chain(&child_ring).find(|committee| committee.ring == ring).map(Ancestor::of)
}

/// The `memory` file in format 3, which is still read, so that its floors are not lost.
#[derive(BorshSerialize, BorshDeserialize)]
struct EarlierMemory {
    floors: BTreeMap<RingId, (Epoch, Height, View)>,
    epoch_changes: BTreeMap<RingId, (Epoch, Vec<EpochChange>)>,
    records: NumberedRecords,
    confirmation_due: Time,
}

impl Document for EarlierMemory {
    const KIND: &'static str = <Memory>::KIND;
    const FORMAT: u32 = 3;
}

impl From<EarlierMemory> for MemoryWithoutAncestry {
    fn from(EarlierMemory { floors, epoch_changes, records, confirmation_due }: EarlierMemory) -> Self {
        let catalog = epoch_changes.get(&RingId::CATALOG).map_or(&[][..], |(_, changes)| changes);
        let records = Records::of_numbered(records, catalog);
        let floor = |(ring, (epoch, height, view))| (ring, (epoch, height, view, None));
        let floors = floors.into_iter().map(floor).collect();
        Self { floors, epoch_changes, records, rechecked: Rechecked::default(), confirmation_due }
    }
}

impl Profile {
    /// `$KEEL_HOME`, or else `keel` in the XDG state directory.
    pub fn usual_place() -> Result<PathBuf, Error> {
        path_in(HOME_VARIABLE)
            .or_else(|| Some(Self::state_directory()?.join("keel")))
            .ok_or_else(|| Error::io("cannot find your profile")(io::Error::other("set KEEL_HOME")))
    }

    /// The XDG state directory, which is the same for all profiles of an account.
    pub fn state_directory() -> Option<PathBuf> {
        path_in("XDG_STATE_HOME").or_else(|| Some(path_in("HOME")?.join(".local/state")))
    }

    /// Writes a profile. If the folder holds a profile of the same cluster and user, its memory is kept. A profile
    /// of another user or cluster is never replaced.
    pub fn create(
        folder: impl AsRef<Path>,
        founding: &Founding,
        key: &SecretKey,
        site: SiteId,
    ) -> Result<Self, Error> {
        Self::join(folder, &Directory::new(founding.clone()).map_err(Error::Invalid)?, key, site)
    }

    /// As [`Self::create`], for a cluster that may have changed since its founding. The directory adds to what the
    /// profile knows, and takes nothing back.
    pub fn join(
        folder: impl AsRef<Path>,
        directory: &Directory,
        key: &SecretKey,
        site: SiteId,
    ) -> Result<Self, Error> {
        let folder = folder.as_ref();
        let failed = || Error::io(format!("cannot write a profile in {}", folder.display()));
        DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(failed())?;
        profile_lock::change(folder, |writer| Self::write(writer, folder, directory, key, site))?;
        Self::open(folder)
    }

    fn write(
        writer: &Writer,
        folder: &Path,
        directory: &Directory,
        key: &SecretKey,
        site: SiteId,
    ) -> Result<(), Error> {
        let failed = || Error::io(format!("cannot write a profile in {}", folder.display()));
        let has = |name| fs::exists(folder.join(name)).map_err(failed());
        let mut known = if has(FOUNDING)? {
            read_directory(folder)?
        } else {
            Directory::new((*directory.founding).clone()).map_err(Error::Invalid)?
        };
        if known.cluster != directory.cluster || (has(KEY)? && read_key(folder)?.public() != key.public()) {
            return Err(failed()(io::Error::other("it holds a profile of another user or cluster")));
        }
        let catalog = read_memory(folder)?.catalog(&known);
        if let Some(layout) = directory.layouts().last() {
            if layout.catalog().conflicts_with(&catalog) {
                return Err(failed()(io::Error::other(
                    "the file contradicts what this profile knows of the catalog's members; tell the administrators",
                )));
            }
            // The keys of an epoch that has ended may have been stolen since.
            if layout.as_of().0 >= catalog.committee().epoch {
                known.adopt(Arc::clone(layout));
            }
        }
        writer.replace(KEY, &seed_of(key)).map_err(failed())?;
        writer.replace(SITE, format!("{site}\n").as_bytes()).map_err(failed())?;
        writer.replace(FOUNDING, known.directory_file().to_text().as_bytes()).map_err(failed())
    }

    /// The key of the profile in this folder. If there is none, a key is created, and the rest of the profile can
    /// be written later.
    pub fn key_in(folder: &Path) -> Result<SecretKey, Error> {
        let failed = || Error::io(format!("cannot write a key in {}", folder.display()));
        DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(failed())?;
        let make = |writer: &Writer| {
            if fs::exists(folder.join(KEY))? {
                Ok(())
            } else {
                writer.replace(KEY, &seed_of(&keel_net::random_key()))
            }
        };
        profile_lock::change(folder, |writer| make(writer).map_err(failed()))?;
        read_key(folder)
    }

    pub fn open(folder: impl AsRef<Path>) -> Result<Self, Error> {
        let folder = folder.as_ref().to_owned();
        if !folder.join(FOUNDING).exists() {
            let advice = format!("run `keel login`, set {HOME_VARIABLE} to one, or try `keel demo`");
            return Err(Error::io(format!("no profile in {}", folder.display()))(io::Error::other(advice)));
        }
        let directory = read_directory(&folder)?;
        let key = read_key(&folder)?;
        let site = read(&folder, SITE, parse).map(SiteId)?;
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

    /// Connects as the profile's user, with a new client that starts from all that the profile remembers. It needs
    /// a tokio runtime.
    pub fn connect(&self) -> Result<User, Error> {
        let mut memory = self.memory()?;
        let is_administrator = self.directory.administrators.keys.contains(&self.key().public());
        let link_key = if is_administrator { self.key().clone() } else { keel_net::random_key() };
        let client =
            Client::connecting_as(&link_key, Arc::clone(&self.directory), self.site, Verifier::default());
        // Either the directory's file or the memory may have the newer version of a record.
        for layout in self.directory.layouts().iter().rev() {
            memory.records.merge(Records::of_layout(layout));
        }
        client.learn(memory.records);
        client.note_rechecked(memory.rechecked);
        client.put_off_confirmation(memory.confirmation_due);
        // A child ring becomes known only once its parent's epoch changes have been followed.
        let (mut epoch_chains, knows) = (memory.epoch_changes, |ring| {
            client.driver().cluster_view(|cluster_view| cluster_view.knows(ring))
        });
        while let Some((ring, (_, epoch_changes))) =
            epoch_chains.extract_if(.., |ring, _| knows(*ring)).next()
        {
            // An error is ignored, since the catalog may have shown meanwhile that these changes were forged.
            _ = client.follow(ring, &epoch_changes);
        }
        if let Some(layout) = self.directory.layouts().last() {
            _ = client.follow(RingId::CATALOG, layout.catalog().since(Epoch(0)));
        }
        let user = client.user(self.key.clone());
        raise(&user, memory.floors);
        user.recall_trust(self.trust()?);
        Ok(user)
    }

    pub fn recall(&self, user: &User) -> Result<(), Error> {
        raise(user, self.memory()?.floors);
        self.trust().map(|trust| user.recall_trust(trust))
    }

    pub(crate) fn memory_path(&self) -> PathBuf {
        self.folder.join(MEMORY)
    }

    /// Makes what the user has seen durable. Call it before showing anyone an answer, so that no later
    /// command can show an older one. It blocks on the disk.
    pub fn remember(&self, user: &User) -> Result<(), Error> {
        profile_lock::change(&self.folder, |writer| self.merge_in(writer, user))
    }

    fn merge_in(&self, writer: &Writer, user: &User) -> Result<(), Error> {
        let failed = || Error::io(format!("cannot write to the profile in {}", self.folder.display()));
        let before = self.memory()?;
        let mut memory = before.clone();
        memory.absorb(user);
        let trusted_before = self.trust()?;
        let mut trust = trusted_before.clone();
        trust.merge(&user.trust());
        if trust != trusted_before {
            writer.replace(TRUST, trust.to_text().as_bytes()).map_err(failed())?;
        }
        // A gateway watches only the `memory` file for changes, so that file is also replaced when only the trust
        // changed.
        if memory != before || trust != trusted_before || writer.follows_unfinished {
            writer.replace(MEMORY, memory.to_text().as_bytes()).map_err(failed())?;
        }
        let directory = user.client().directory();
        if writer.follows_unfinished
            || memory.records != before.records
            || directory.introductions() != self.directory.introductions()
        {
            // Another command may have written a newer one meanwhile.
            let mut known = read_directory(&self.folder)?;
            let is_newer = directory.layouts().last().is_some_and(|layout| known.adopt(Arc::clone(layout)));
            if known.take_introductions(directory.introductions()) || is_newer {
                writer.replace(FOUNDING, known.directory_file().to_text().as_bytes()).map_err(failed())?;
            }
        }
        Ok(())
    }

    fn memory(&self) -> Result<Memory, Error> {
        read_memory(&self.folder)
    }

    /// Reads what is known of private projects. That has its own file, since a user may be told to remove `memory`.
    fn trust(&self) -> Result<Trust, Error> {
        let exists = fs::exists(self.folder.join(TRUST)).unwrap_or(true);
        if exists { document(&self.folder, TRUST) } else { Ok(Trust::default()) }
    }
}

impl Memory {
    /// The catalog's epoch chain, as far as this memory or the profile's directory knows it.
    fn catalog(&self, directory: &Directory) -> EpochChain {
        let founded = || directory.epoch_chain(RingId::CATALOG).expect("a directory has a catalog");
        let mut catalog = directory.layouts().last().map_or_else(founded, |layout| layout.catalog().clone());
        if let Some((_, epoch_changes)) = self.epoch_changes.get(&RingId::CATALOG) {
            _ = catalog.extend(&Verifier::default(), epoch_changes);
        }
        catalog
    }

    fn absorb(&mut self, user: &User) {
        for (ring, floor) in user.session().floors() {
            self.floors.entry(ring).or_default().raise(floor);
        }
        self.records.merge(user.client().records());
        self.rechecked.merge(user.client().rechecked());
        self.confirmation_due = user.client().confirmation_due();
        user.client().driver().cluster_view(|cluster_view| {
            for epoch_chain in cluster_view.epoch_chains() {
                let Committee { ring, epoch, .. } = **epoch_chain.committee();
                if epoch > self.epoch_changes.get(&ring).map_or(Epoch(0), |(known, _)| *known) {
                    self.epoch_changes.insert(ring, (epoch, epoch_chain.since(Epoch(0)).to_vec()));
                }
            }
        });
    }
}

fn raise(user: &User, floors: BTreeMap<RingId, Floor>) {
    floors.into_iter().for_each(|(ring, floor)| user.session().raise(ring, floor));
}

fn read<T>(folder: &Path, name: &str, parse: impl FnOnce(&[u8]) -> Option<T>) -> Result<T, Error> {
    let path = folder.join(name);
    let bytes = fs::read(&path).map_err(Error::io(format!("cannot read {}", path.display())))?;
    parse(&bytes).ok_or_else(|| damaged(folder, name))
}

/// Reads the `memory` file. Damage is an error, since starting afresh would silently let reads go backward.
fn read_memory(folder: &Path) -> Result<Memory, Error> {
    if !folder.join(MEMORY).exists() {
        return Ok(Memory::default());
    }
    let either = |bytes: &[u8]| match <Memory>::from_text(bytes) {
        // One that lists a recovery's cut does not decode. It is not damaged, so it is refused for its format.
        Err(format @ Unreadable::Format { found: EarlierMemory::FORMAT, .. }) => {
            EarlierMemory::from_text(bytes).map(MemoryWithoutAncestry::from).map(Memory::from).or(Err(format))
        }
        Err(Unreadable::Format { found: MemoryWithoutAncestry::FORMAT, .. }) => {
            MemoryWithoutAncestry::from_text(bytes).map(Memory::from)
        }
        read => read,
    };
    read(folder, MEMORY, |bytes| Some(either(bytes)))?.map_err(|why| unreadable(folder, MEMORY, why))
}

fn path_in(variable: &str) -> Option<PathBuf> {
    std::env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from)
}

fn read_directory(folder: &Path) -> Result<Directory, Error> {
    document::<DirectoryFile>(folder, FOUNDING)?.open().map_err(|_| damaged(folder, FOUNDING))
}

fn seed_of(key: &SecretKey) -> Vec<u8> {
    format!("{}\n", Hash(key.seed())).into()
}

fn read_key(folder: &Path) -> Result<SecretKey, Error> {
    read(folder, KEY, parse).map(|Hash(seed)| SecretKey::from_seed(seed))
}

fn parse<T: FromStr>(bytes: &[u8]) -> Option<T> {
    str::from_utf8(bytes).ok()?.trim().parse().ok()
}

fn document<T: Document>(folder: &Path, name: &str) -> Result<T, Error> {
    read(folder, name, |bytes| Some(T::from_text(bytes)))?.map_err(|why| unreadable(folder, name, why))
}

fn unreadable(folder: &Path, name: &str, why: Unreadable) -> Error {
    match why {
        Unreadable::Format { .. } => {
            Error::io(format!("cannot read {}", folder.join(name).display()))(io::Error::other(why))
        }
        _ => damaged(folder, name),
    }
}

fn damaged(folder: &Path, name: &str) -> Error {
    let advice = match name {
        MEMORY => "remove it, and read fresh until each project has been read once",
        TRUST => "remove it, and run `keel project accept` again for each private project",
        _ => "restore it from a copy",
    };
    Error::io(format!("{} is damaged", folder.join(name).display()))(io::Error::other(advice))
}
