//! A user's state directory: the cluster that the user pinned, the user's key and site, and what the user has seen.
//!
//! Any number of commands may share a profile, on any file system that can rename a file. None takes a lock: see [`shelf`].

mod format_5;
mod memory;
mod secrets;
pub(crate) mod shelf;

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use keel_proof::device::Device;
use keel_proof::{Directory, DirectoryFile, Document, Epoch, Founding, Hash, RingId, SecretKey, SiteId};
use keel_proof::{Unreadable, Verifier};

use crate::core::Floors;
use crate::handle::Records;
use crate::private::trust::Trust;
use crate::{Client, Error, User};
use format_5::Earlier;
use memory::{Memory, Stored};
use shelf::Shelf;

/// The environment variable that names the state directory.
pub const HOME_VARIABLE: &str = "KEEL_HOME";

const FOUNDING: &str = "founding.keel";
const KEY: &str = "user.key";
/// The profile has this if its key was added to a person.
const DEVICE: &str = "device.keel";
const SITE: &str = "site";
/// The folder of all that changes as the profile is used.
const SEEN: &str = "seen";
/// The copies of [`FOUNDING`] in that folder. Two processes may replace that file at once, and then the older may stay.
const DIRECTORY: &str = "directory";

#[derive(Clone)]
pub struct Profile {
    folder: PathBuf,
    directory: Arc<Directory>,
    key: SecretKey,
    device: Option<Box<Device>>,
    site: SiteId,
}

impl Profile {
    /// The format in which a profile keeps what it has seen.
    pub const FORMAT: u32 = memory::FORMAT;

    /// A folder that has these is a profile.
    pub const FILES: [&str; 2] = [KEY, FOUNDING];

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
        let foreign = || failed()(io::Error::other("it holds a profile of another user or cluster"));
        if fs::exists(folder.join(KEY)).map_err(failed())? && read_key(folder)?.public() != key.public() {
            return Err(foreign());
        }
        let founded = || DirectoryFile::from((*directory.founding).clone()).to_text();
        if !fs::exists(folder.join(FOUNDING)).map_err(failed())? {
            // The last of these files makes it a profile. Of two logins at once, one finds the other's.
            shelf::create(&folder.join(KEY), &seed_of(key)).map_err(failed())?;
            shelf::create(&folder.join(SITE), format!("{site}\n").as_bytes()).map_err(failed())?;
            shelf::create(&folder.join(FOUNDING), founded().as_bytes()).map_err(failed())?;
        }
        let (mut known, copies) = read_directory(folder)?;
        if known.cluster != directory.cluster {
            return Err(foreign());
        }
        shelf::create(&folder.join(KEY), &seed_of(key)).map_err(failed())?;
        if read_key(folder)?.public() != key.public() {
            return Err(foreign());
        }
        let earlier = Earlier::read(folder, &known)?;
        let catalog = Stored::<Memory>::read(folder)?.with(earlier.memory).catalog(&known);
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
        known.take_introductions(directory.introductions());
        shelf::replace(&folder.join(SITE), format!("{site}\n").as_bytes()).map_err(failed())?;
        write_directory(folder, &known, copies).map_err(failed())?;
        Self::open(folder)
    }

    /// The key of the profile in this folder. If there is none, a key is created, and the rest of the profile can
    /// be written later.
    pub fn key_in(folder: &Path) -> Result<SecretKey, Error> {
        let failed = || Error::io(format!("cannot write a key in {}", folder.display()));
        DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(failed())?;
        shelf::create(&folder.join(KEY), &seed_of(&keel_net::random_key())).map_err(failed())?;
        read_key(folder)
    }

    pub fn open(folder: impl AsRef<Path>) -> Result<Self, Error> {
        let folder = folder.as_ref().to_owned();
        if !folder.join(FOUNDING).exists() {
            let advice = format!("run `keel login`, set {HOME_VARIABLE} to one, or try `keel demo`");
            return Err(Error::io(format!("no profile in {}", folder.display()))(io::Error::other(advice)));
        }
        let (directory, _) = read_directory(&folder)?;
        let key = read_key(&folder)?;
        let site = read(&folder, SITE, parse).map(SiteId)?;
        let device = read_device(&folder)?;
        Ok(Self { folder, directory: Arc::new(directory), key, device, site })
    }

    /// Notes that the catalog has added the profile's key to a person.
    pub fn become_device(self, device: Device) -> Result<Self, Error> {
        shelf::replace(&self.folder.join(DEVICE), device.to_text().as_bytes())
            .map_err(cannot_record(&self.folder))?;
        Ok(Self { device: Some(Box::new(device)), ..self })
    }

    /// The record by which the profile's key was added to a person. Her first key has none.
    pub fn device(&self) -> Option<&Device> {
        self.device.as_deref()
    }

    /// The profile's user on this client, with nothing that the profile remembers.
    pub fn user_of(&self, client: &Client) -> User {
        client.user(self.key.clone()).of_person(self.device().map_or(self.key.public(), Device::person))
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
        let earlier = Earlier::read(&self.folder, &self.directory)?;
        let mut memory = Stored::<Memory>::read(&self.folder)?.with(earlier.memory);
        let is_administrator = self.directory.administrators.keys.contains(&self.key().public());
        let link_key = if is_administrator { self.key().clone() } else { keel_net::random_key() };
        let client =
            Client::connecting_as(&link_key, Arc::clone(&self.directory), self.site, Verifier::default());
        // Either the directory's file or the memory may have the newer version of a record.
        for layout in self.directory.layouts().iter().rev() {
            memory.records.merge(Records::of_layout(layout));
        }
        client.learn(memory.records);
        client.keep_rosters_in(self.folder.clone());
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
        let user = self.user_of(&client);
        user.keep_notes_in(&self.folder);
        user.session().merge(earlier.floors.unwrap_or_default());
        user.recall_trust(earlier.trust.unwrap_or_default());
        self.recall(&user).map(|()| user)
    }

    /// Gives the user the floors and the trust that other processes have remembered.
    pub fn recall(&self, user: &User) -> Result<(), Error> {
        user.session().merge(Stored::<Floors>::read(&self.folder)?.value);
        Stored::<Trust>::read(&self.folder).map(|trust| user.recall_trust(trust.value))
    }

    /// While this list stays the same, [`Self::recall`] finds nothing new.
    pub(crate) fn files_to_recall(&self) -> Result<Vec<PathBuf>, Error> {
        let seen = self.folder.join(SEEN);
        shelf::list(&seen, &[Floors::KIND, Trust::KIND]).map_err(cannot_read(&seen))
    }

    /// Fails if the profile's disk is full or read-only. Call it before an update, whose answer must be recorded.
    pub fn require_room(&self) -> Result<(), Error> {
        let written = tempfile::tempfile_in(&*self.folder)
            .and_then(|mut file| io::Write::write_all(&mut file, &[1; 4096]));
        written.map_err(cannot_record(&self.folder))
    }

    /// Makes what the user has seen durable. Call it before showing anyone an answer, so that no later
    /// command can show an older one. It blocks on the disk.
    pub fn remember(&self, user: &User) -> Result<(), Error> {
        let (folder, directory) = (&*self.folder, user.client().directory());
        let earlier = Earlier::read(folder, &self.directory)?;
        let is_converted = earlier.exists();
        Stored::read(folder)?.add(earlier.trust.into_iter().chain([user.trust()]))?;
        let memory = Stored::<Memory>::read(folder)?;
        let news = memory.value.news_of(user);
        let has_news = memory.add(earlier.memory.into_iter().chain([news]))?;
        Stored::read(folder)?.add(earlier.floors.into_iter().chain([user.session().floors()]))?;
        if is_converted {
            Earlier::remove(folder).map_err(cannot_record(folder))?;
        }
        if has_news
            || directory.introductions() != self.directory.introductions()
            || self.directory.departed.keys().any(|id| !directory.departed.contains_key(id))
        {
            // Another command may have written a newer one meanwhile.
            let (mut known, copies) = read_directory(folder)?;
            let is_newer = directory.layouts().last().is_some_and(|layout| known.adopt(Arc::clone(layout)));
            if known.take_introductions(directory.introductions()) || is_newer {
                write_directory(folder, &known, copies).map_err(cannot_record(folder))?;
            }
        }
        Ok(())
    }
}

fn read<T>(folder: &Path, name: &str, parse: impl FnOnce(&[u8]) -> Option<T>) -> Result<T, Error> {
    let path = folder.join(name);
    let bytes = fs::read(&path).map_err(cannot_read(&path))?;
    parse(&bytes).ok_or_else(|| unreadable(&path, name, Unreadable::Damaged))
}

fn path_in(variable: &str) -> Option<PathBuf> {
    std::env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from)
}

/// The newest of the profile's directories, and the copies that it includes.
fn read_directory(folder: &Path) -> Result<(Directory, Shelf), Error> {
    let open = |path: &Path, bytes: &[u8]| {
        let file = DirectoryFile::from_text(bytes).map_err(|why| unreadable(path, FOUNDING, why))?;
        file.open().map_err(|_| unreadable(path, FOUNDING, Unreadable::Damaged))
    };
    let (text, seen) = (read(folder, FOUNDING, |bytes| Some(bytes.to_vec()))?, folder.join(SEEN));
    let mut known = open(&folder.join(FOUNDING), &text)?;
    let copies = Shelf::read(&seen, DIRECTORY).map_err(cannot_read(&seen))?;
    for (path, copy) in copies.files.iter().filter(|(_, copy)| !copy.is_empty() && **copy != text) {
        let copy = open(path, copy)?;
        if copy.cluster == known.cluster {
            copy.layouts().iter().for_each(|layout| _ = known.adopt(Arc::clone(layout)));
            known.take_introductions(copy.introductions());
        }
    }
    Ok((known, copies))
}

fn write_directory(folder: &Path, directory: &Directory, copies: Shelf) -> io::Result<()> {
    let text = directory.directory_file().to_text();
    copies.supersede(text.as_bytes(), &[])?;
    shelf::replace(&folder.join(FOUNDING), text.as_bytes())
}

fn seed_of(key: &SecretKey) -> Vec<u8> {
    format!("{}\n", Hash(key.seed())).into()
}

fn read_device(folder: &Path) -> Result<Option<Box<Device>>, Error> {
    let path = folder.join(DEVICE);
    match fs::read(&path) {
        Ok(text) => {
            Ok(Some(Box::new(Device::from_text(&text).map_err(|why| unreadable(&path, DEVICE, why))?)))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(cannot_read(&path)(error)),
    }
}

fn read_key(folder: &Path) -> Result<SecretKey, Error> {
    read(folder, KEY, parse).map(|Hash(seed)| SecretKey::from_seed(seed))
}

fn parse<T: FromStr>(bytes: &[u8]) -> Option<T> {
    str::from_utf8(bytes).ok()?.trim().parse().ok()
}

fn cannot_read(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::io(format!("cannot read {}", path.display()))(cause)
}

fn cannot_record(folder: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| {
        let cause = match cause.kind() {
            kind @ (ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) => io::Error::new(
                kind,
                format!(
                    "{cause}; even a read is recorded there, so that no later read goes backward; \
                     copy the profile to a folder that you can write, and set {HOME_VARIABLE} to the copy"
                ),
            ),
            _ => cause,
        };
        Error::io(format!("cannot write to the profile in {}", folder.display()))(cause)
    }
}

fn unreadable(path: &Path, kind: &str, why: Unreadable) -> Error {
    let advice = match kind {
        _ if matches!(why, Unreadable::Format { .. }) => return cannot_read(path)(io::Error::other(why)),
        Floors::KIND | Memory::KIND => "remove it, and read fresh until each project has been read once",
        Trust::KIND => "remove it, and run `keel project accept` again for each private project",
        _ => "restore it from a copy",
    };
    Error::io(format!("{} is damaged", path.display()))(io::Error::other(advice))
}
