//! The library's interface: a [`Client`] for the connections, and a [`User`] for each person who uses them.

mod across;
mod bundle;
mod calls;
mod catalog;
mod citation;
mod closed;
mod confirm_members;
mod confirmation;
mod content;
mod creation;
mod defaults;
mod deletions;
mod devices;
pub(crate) mod earlier;
mod ended_rights;
mod erasures;
mod exposure;
pub(crate) mod feed;
mod first_level;
mod grants;
mod groups;
mod in_order;
mod leases;
mod left_behind;
mod links;
mod lister;
mod losses;
mod moves;
mod names;
mod newest;
mod past;
mod people;
mod person;
mod private;
mod propagation;
mod publication;
mod readable;
mod reads;
mod recall;
mod removal;
mod room;
mod roster;
mod save_proof;
mod settings;
mod snapshots;
mod start;
mod tree;
mod turns;
mod updates;
mod upkeep;
mod vouchers;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use keel_net::Endpoint;
use keel_proof::snapshot::At;
use keel_proof::{
    Committee, Directory, Key, Outcome, ProjectId, PublicKey, Refusal, RequestId, RingId, SecretKey,
    ServerId, SiteId, Verifier,
};
use tokio::sync::Notify;

use crate::Error;
use crate::core::{Core, Done, Operation, Session, Windows};
use crate::driver::{Driver, Unspread, lock};
pub use bundle::Bundle;
pub use calls::Applied;
pub(crate) use catalog::Records;
pub use closed::ClosedProject;
pub use confirm_members::MemberList;
use confirmation::Confirmation;
pub use content::{Draft, Staged, Survivors};
pub use devices::{Addition, LiveDevice};
pub use earlier::{name_at, split_name};
pub use ended_rights::{EndedRight, PlaceOfRight};
pub use erasures::{Erased, Erasure};
pub use feed::{Changed, Feed};
pub use groups::MissedRings;
pub use left_behind::LeftBehind;
pub use links::origin_of;
pub use lister::Lister;
pub use moves::{guards_fit, moves_that_fit};
pub use past::{Change, DeletedFile, DeletedPage, Earlier};
pub use people::{Access, Identity, IdentityKind};
pub use person::{Ending, Person};
use private::PrivateProjects;
pub use private::{AddedKeys, KeyHolders, NewKey};
pub use publication::Publication;
pub use readable::Readable;
pub use reads::{File, Page, Paging, Pick, WHOLE};
pub use snapshots::{ListedSnapshot, TakenSnapshot};

/// How long a call waits for the cluster, unless its user says otherwise.
const READ_PATIENCE: Duration = Duration::from_secs(10);
const UPDATE_PATIENCE: Duration = Duration::from_secs(30);

/// How often links are kept from going idle. It is well within the time after which an idle link closes.
const REWARM: Duration = Duration::from_secs(15);
const LONGEST_WARMING: Duration = Duration::from_secs(3);

/// The connections to one cluster. Clones share everything. The connections close when the last clone and the last
/// user are dropped.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    driver: Arc<Driver>,
    /// The session for the lookups in the catalog that all users share. It reads with the right of the client's first user.
    visitor: Session,
    has_users: AtomicBool,
    visitor_patience: Mutex<Option<Duration>>,
    records: Mutex<Records>,
    /// The name of every project that the catalog has shown, even if the name now belongs to another project.
    names: Mutex<BTreeMap<ProjectId, String>>,
    /// For each name, the record of a project whose ring has shown that it was closed since.
    refuted: Mutex<BTreeMap<String, keel_proof::catalog::Project>>,
    /// Where [rosters](roster) are kept, if the client has a profile.
    roster_folder: OnceLock<PathBuf>,
    enrolled: roster::LastReading,
    confirmation: Confirmation,
    searches: newest::Searches,
    windows: Windows,
    indexes: content::Indexes,
    snapshot_ids: snapshots::SnapshotIds,
    collections: room::Collections,
    next_nonce: AtomicU64,
    kept_warm: AtomicBool,
}

/// One user of a [`Client`]. Clones are cheap, and share floors: no clone reads anything older than another has
/// seen.
#[derive(Clone)]
pub struct User {
    client: Client,
    session: Session,
    /// Whose device this key is, as far as her profile says.
    person: PublicKey,
    patience: Option<Duration>,
    private: Arc<PrivateProjects>,
    start: Option<Arc<start::Start>>,
    mode: Option<Arc<Mode>>,
    /// See [`Self::keeping_a_tree`].
    tree: Option<Arc<tree::Tree>>,
    /// See [`Self::as_holder`].
    holder: Option<keel_proof::lease::Holder>,
    /// See [`Self::by_name`].
    opened: Option<Arc<(ProjectId, Arc<str>)>>,
    /// Set while one transfer downloads bytes and uploads them again.
    is_relaying: bool,
    /// Whether the user has consented to [`exposure`].
    may_expose: Arc<AtomicBool>,
    /// The folder of this user's profile, for [`ended_rights`].
    profile: Arc<OnceLock<PathBuf>>,
}

/// What a user works on, if it is not the present files.
enum Mode {
    /// Reads of this project's files are of that state, and nothing can be changed.
    Earlier(ProjectId, At),
    /// Saves and deletes are staged in this publication. It counts those that have been sent.
    Staging(RequestId, tokio::sync::watch::Sender<u32>),
    /// Or in this bundle.
    Bundling { nonce: u64, folder_bytes: u16 },
}

impl Client {
    /// A client at `site`. Must be called within a tokio runtime. Clients that share a verifier check each
    /// signature once.
    pub fn new(directory: Arc<Directory>, site: SiteId, verifier: Verifier) -> Self {
        Self::connecting_as(&keel_net::random_key(), directory, site, verifier)
    }

    /// As [`Self::new`], with this key in its handshakes. Servers know the key of an administrator or a primary at
    /// once, so that such a client never waits among strangers, even while the catalog is down.
    pub fn connecting_as(
        link_key: &SecretKey,
        directory: Arc<Directory>,
        site: SiteId,
        verifier: Verifier,
    ) -> Self {
        let endpoint = Endpoint::client(directory.cluster, link_key, site);
        let visitor = Session::forgetful(link_key, directory.cluster);
        let layout_outdated = Arc::new(Notify::new());
        let core = Core::new(directory, site, verifier, keel_net::entropy());
        let first_nonce = keel_net::entropy().0[..8].try_into().expect("a hash has eight bytes");
        let shared = Arc::new(Shared {
            driver: Driver::spawn(core, endpoint, Arc::clone(&layout_outdated)),
            visitor,
            has_users: AtomicBool::new(false),
            visitor_patience: Mutex::default(),
            records: Mutex::default(),
            names: Mutex::default(),
            refuted: Mutex::default(),
            roster_folder: OnceLock::new(),
            enrolled: Default::default(),
            confirmation: Confirmation::default(),
            searches: Default::default(),
            windows: Windows::default(),
            indexes: Default::default(),
            snapshot_ids: Default::default(),
            collections: Default::default(),
            next_nonce: AtomicU64::new(u64::from_le_bytes(first_nonce)),
            kept_warm: AtomicBool::new(false),
        });
        tokio::spawn(maintain(Arc::downgrade(&shared), layout_outdated));
        Self(shared)
    }

    pub fn user(&self, key: SecretKey) -> User {
        let session = Session::new(key, self.directory().cluster, &self.endpoint().key());
        if !self.0.has_users.swap(true, Ordering::Relaxed) {
            self.0.visitor.read_catalog_as(session.delegation());
        }
        User {
            client: self.clone(),
            person: session.user(),
            session,
            patience: None,
            private: Arc::default(),
            start: None,
            mode: None,
            tree: None,
            holder: None,
            opened: None,
            is_relaying: false,
            may_expose: Arc::default(),
            profile: Arc::default(),
        }
    }

    /// Connects to the servers of these projects, and of those that this client has used or looked up. From now
    /// on it keeps those links open, and the links of any project that it goes on to use.
    pub async fn warm(&self, projects: &[ProjectId]) {
        self.0.kept_warm.store(true, Ordering::Relaxed);
        let known = Vec::from_iter(lock(&self.0.records).projects().map(|project| project.id));
        let servers = self.driver().cluster_view(|cluster_view| {
            projects.iter().chain(&known).for_each(|project| cluster_view.expect_use_of(*project));
            cluster_view.likely_servers()
        });
        let _ = tokio::time::timeout(LONGEST_WARMING, self.driver().warm(&servers)).await;
        self.confirm_epochs_early().await;
    }

    pub fn directory(&self) -> Arc<Directory> {
        self.driver().cluster_view(|cluster_view| Arc::clone(cluster_view.directory()))
    }

    /// The newest known committee of a ring. The ring must be known to this client, as it is once it has answered.
    pub fn committee(&self, ring: RingId) -> Arc<Committee> {
        self.driver().cluster_view(|cluster_view| Arc::clone(cluster_view.ring(ring).epoch_chain.committee()))
    }

    pub fn site(&self) -> SiteId {
        self.driver().cluster_view(|cluster_view| cluster_view.site())
    }

    /// How many lies each server has been caught in.
    pub fn lies(&self) -> BTreeMap<ServerId, u64> {
        self.driver().cluster_view(|cluster_view| cluster_view.lies())
    }

    /// The network endpoint, whose meter counts the bytes sent and received.
    pub fn endpoint(&self) -> &Endpoint {
        self.driver().endpoint()
    }

    pub(crate) fn keep_rosters_in(&self, folder: PathBuf) {
        self.0.roster_folder.get_or_init(|| folder);
    }

    pub(crate) fn driver(&self) -> &Arc<Driver> {
        &self.0.driver
    }
}

/// Keeps links warm and the directory current, for as long as the client lives.
async fn maintain(shared: Weak<Shared>, layout_outdated: Arc<Notify>) {
    loop {
        let outdated = tokio::time::timeout(REWARM, layout_outdated.notified()).await.is_ok();
        let Some(client) = shared.upgrade().map(Client) else { return };
        if outdated {
            // If this fails, the core asks again at the next answer that names an unknown server.
            let _ = client.refresh_layout().await;
        }
        if client.0.kept_warm.load(Ordering::Relaxed) {
            client.warm(&[]).await;
        }
    }
}

impl User {
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn key(&self) -> PublicKey {
        self.session.user()
    }

    /// The same user, whose operations each give up after this long. The default is 30 s for an update
    /// and 10 s for a read.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience: Some(patience), ..self.clone() }
    }

    /// The session holds the floors. Use it to keep them somewhere other than in a [`crate::Profile`].
    pub fn session(&self) -> &Session {
        &self.session
    }

    pub(crate) fn keep_notes_in(&self, profile: &Path) {
        self.profile.get_or_init(|| profile.to_owned());
    }

    fn verifier(&self) -> Verifier {
        self.client.driver().cluster_view(|cluster_view| cluster_view.verifier().clone())
    }

    /// Runs an operation of the core on this key's ring. If no known ring holds the key, the layout is read first.
    async fn run(&self, key: &Key, operation: Operation, usual_patience: Duration) -> Result<Done, Error> {
        self.run_holding(key, operation, usual_patience, None).await
    }

    async fn run_holding(
        &self,
        key: &Key,
        operation: Operation,
        usual_patience: Duration,
        unspread: Option<Unspread>,
    ) -> Result<Done, Error> {
        let driver = self.client.driver();
        if key.project != ProjectId::CATALOG {
            self.check_name(key.project)?;
            self.client.confirm_epochs().await;
        }
        let ring = driver.cluster_view(|cluster_view| {
            cluster_view.expect_use_of(key.project);
            cluster_view.ring_of(key)
        });
        if ring.is_err() {
            self.client.refresh_layout().await?;
        }
        let done =
            driver.run(&self.session, operation, self.patience.unwrap_or(usual_patience), unspread).await;
        match &done {
            Err(Error::Denied) if key.project == ProjectId::CATALOG => return Err(Error::NotEnrolled),
            Err(Error::Denied) => Box::pin(self.client.check_not_removed(key.project)).await?,
            Ok(Done::Updated(outcome)) if outcome.value == Outcome::Refused(Refusal::NoProject) => {
                _ = Box::pin(self.client.check_not_removed(key.project)).await;
            }
            _ => {}
        }
        done
    }
}
