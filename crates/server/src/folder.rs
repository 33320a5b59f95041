//! A server's folder.
//!
//! ```text
//! server.toml         the operator's choices
//! identity.key        who this server is; it outlives its data
//! identity.key.kept   the changes of administrators and the revocations that it has seen; it only grows
//! founding.keel       which cluster it belongs to, and who is in it; the server keeps this up to date
//! old-clients/        who has lately come with an earlier release
//! data/               the store, with the voting key in its log; if lost, it is refilled from the others
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use keel_admin::KeptFile;
use keel_proof::{Directory, DirectoryFile, Document, Founding, Hash, Order, SecretKey, VotingKeys};

use crate::{Config, Error, settings_text};

const CONFIG: &str = "server.toml";
const IDENTITY: &str = "identity.key";
const FOUNDING: &str = "founding.keel";

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The folder of one of a machine's several primaries, counted from 1.
    pub fn nth(&self, number: u8) -> Self {
        Self(self.0.join(number.to_string()))
    }

    pub fn is_created(&self) -> bool {
        self.0.join(IDENTITY).exists()
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub(crate) fn old_clients(&self) -> PathBuf {
        self.0.join("old-clients")
    }

    /// Makes a new server's folder. A primary is given its first voting keys.
    ///
    /// It refuses a folder that has been created before. An old voting key with an empty log could contradict its
    /// earlier votes.
    pub fn create(&self, identity: &SecretKey, voting: Option<&VotingKeys<SecretKey>>) -> Result<(), Error> {
        if self.is_created() {
            return Err(Error::AlreadyCreated(self.0.clone()));
        }
        fs::create_dir_all(&self.0).map_err(|error| Error::File { path: self.0.clone(), error })?;
        if let Some(voting) = voting {
            keel_store::found(&self.data(), identity.public(), keel_consensus::first_record(voting))?;
        }
        self.write(IDENTITY, format!("{}\n", Hash(identity.seed())).as_bytes())
    }

    /// Writes which cluster the server belongs to, and its configuration.
    pub fn join(&self, founding: &Founding, config: &Config) -> Result<(), Error> {
        self.keep(&founding.clone().into())?;
        self.configure(config)
    }

    /// Writes `server.toml`. Defaults are left out, so that the file shows what was chosen, and an upgrade can
    /// change the rest.
    pub fn configure(&self, config: &Config) -> Result<(), Error> {
        let table = |config| toml::Table::try_from(config).map_err(|why| self.malformed(CONFIG, why));
        let (mut chosen, defaults) = (table(config.clone())?, table(Config::default())?);
        chosen.retain(|key, value| defaults.get(key) != Some(&*value));
        self.write(CONFIG, chosen.to_string().as_bytes())
    }

    /// Stores the current directory, so that after a restart, even with its data lost, the server knows the servers
    /// that were added since the founding.
    pub fn keep(&self, directory_file: &DirectoryFile) -> Result<(), Error> {
        self.write(FOUNDING, directory_file.to_text().as_bytes())
    }

    /// Rule O5.
    pub fn keep_order(&self, order: &Order) -> Result<(), Error> {
        let file = KeptFile::beside(&self.0.join(IDENTITY));
        file.append(order).map_err(|error| Error::File { path: file.path().into(), error })
    }

    pub fn kept_orders(&self) -> Result<Vec<Order>, Error> {
        let file = KeptFile::beside(&self.0.join(IDENTITY));
        file.read().map_err(|error| Error::File { path: file.path().into(), error })
    }

    pub fn config(&self) -> Result<Config, Error> {
        let text = settings_text(&self.read(CONFIG)?).map_err(|why| self.malformed(CONFIG, why))?;
        toml::from_str(&text).map_err(|why| self.malformed(CONFIG, why))
    }

    /// Refuses a `server.toml` with which this folder's server cannot work.
    pub fn check_config(&self) -> Result<(), Error> {
        let config = self.config()?;
        let identity = self.identity()?.public();
        let directory = self.directory()?;
        // One that is not listed is refused for that when it starts.
        let Some(me) = directory.servers.values().find(|it| it.identity == identity) else { return Ok(()) };
        let address = me.address.parse().map_err(|why| self.malformed(FOUNDING, why))?;
        config.check(me.role, &address).map_err(|why| self.malformed(CONFIG, why))
    }

    pub fn identity(&self) -> Result<SecretKey, Error> {
        let seed = String::from_utf8_lossy(&self.read(IDENTITY)?).trim().parse();
        let Hash(seed) = seed.map_err(|_| self.malformed(IDENTITY, "a key is 64 hex digits"))?;
        Ok(SecretKey::from_seed(seed))
    }

    /// The cluster as this server last knew it.
    pub fn directory(&self) -> Result<Directory, Error> {
        let directory_file = DirectoryFile::from_text(&self.read(FOUNDING)?)
            .map_err(|why| self.malformed(FOUNDING, format!("{why}; copy it from another server")))?;
        directory_file.open().map_err(|why| self.malformed(FOUNDING, why))
    }

    fn read(&self, name: &'static str) -> Result<Vec<u8>, Error> {
        let path = self.0.join(name);
        fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NotAFolder { folder: self.0.clone(), missing: name },
            _ => Error::File { path, error },
        })
    }

    /// Writes a file atomically and durably. Only its owner can read it.
    fn write(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.0.join(name);
        let draft = path.with_extension("draft");
        let steps = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.0)?.sync_all()
        };
        steps().map_err(|error| Error::File { path, error })
    }

    fn malformed(&self, name: &str, why: impl ToString) -> Error {
        Error::Malformed { path: self.0.join(name), why: why.to_string() }
    }
}
