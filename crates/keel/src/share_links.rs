//! Links: each is a new key with one grant, and whoever has its address is that key (rule W29).

use std::fmt;
use std::str::FromStr;

use keel_client::Error as Cause;
use keel_proof::grant::{Grant, GrantChange, Link};
use keel_proof::{ClusterId, Hash, Key, ProjectId, PublicKey, Refusal, Right, SecretKey, Time};

use crate::{Error, ErrorKind, Keel, Project, Result};

/// What comes between a site's address and the project's name.
const MARK: &str = "/link/";

/// What a new link allows.
#[derive(Clone, Copy, Debug)]
pub enum LinkRight {
    /// To read the present files, and none that was replaced or deleted before the link was made.
    Read,
    /// To add this many bytes of new files, and to see none.
    Add(u64),
}

/// A link's secret, and what it is for. It is parsed from, and shown as, the path of its address at any lab's site.
#[derive(Clone)]
pub struct ShareLink {
    name: String,
    secret: [u8; 16],
    /// The start of a hash of the cluster's and the project's ids, so that the link can mean no other.
    place: [u8; 16],
}

/// A link, as its project's members see it. Its secret is kept nowhere.
#[non_exhaustive]
pub struct ListedLink {
    /// It names the link.
    pub key: PublicKey,
    /// What it allows.
    pub grant: Grant,
}

/// A project, as a link's holder sees it.
#[non_exhaustive]
pub struct Visit {
    /// Its calls act as the link's key.
    pub project: Project,
    /// What the link allows now.
    pub grant: Grant,
}

fn place_of(cluster: ClusterId, project: ProjectId) -> [u8; 16] {
    start_of(Hash::of("keel/link-place/1", &(cluster, project)).0)
}

fn start_of(bytes: [u8; 32]) -> [u8; 16] {
    std::array::from_fn(|index| bytes[index])
}

impl ShareLink {
    /// The key that the link stands for.
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(Hash::of("keel/link-key/1", &self.secret).0)
    }

    /// The name that its project had when it was made.
    pub fn project_name(&self) -> &str {
        &self.name
    }

    /// Its address at this site, such as `https://keel.example.org`.
    pub fn url(&self, site: &str) -> String {
        format!("{}{self}", site.trim_end_matches('/'))
    }

    /// The site in a link's address, if it has one.
    pub fn site_in(url: &str) -> Option<&str> {
        url.split_once(MARK).map(|(site, _)| site).filter(|site| !site.is_empty())
    }
}

impl fmt::Display for ShareLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{MARK}{}/{}{}/", self.name, hex::encode(self.secret), hex::encode(self.place))
    }
}

/// Anything before the path, and any file's name after it, is passed over.
impl FromStr for ShareLink {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self> {
        let malformed =
            || Error::usage("that is not a whole link; it has /link/, a name and 64 hex digits".into());
        let (_, path) = url.trim().split_once(MARK).ok_or_else(malformed)?;
        let mut parts = path.split('/');
        let name = parts.next().ok_or_else(malformed)?;
        let mut code = [0; 32];
        hex::decode_to_slice(parts.next().ok_or_else(malformed)?, &mut code).map_err(|_| malformed())?;
        let place = std::array::from_fn(|index| code[16 + index]);
        Ok(Self { name: name.into(), secret: start_of(code), place })
    }
}

impl Project {
    /// As an owner, makes a link to a file, or to a folder whose path is empty or ends in a slash. `until` is rounded down
    /// to a second.
    pub async fn create_link(&self, path: &str, right: LinkRight, until: Time) -> Result<ShareLink> {
        self.to_change("")?;
        let link = ShareLink {
            name: self.name().into(),
            secret: start_of(keel_net::random_key().seed()),
            place: place_of(self.keel.profile.directory().cluster, self.id()),
        };
        let (right, bytes_left) = match right {
            LinkRight::Read => (Right::Read, 0),
            LinkRight::Add(bytes) => (Right::Add, bytes),
        };
        let change = GrantChange {
            who: link.key().public(),
            folder: path.into(),
            right: Some(right),
            until: Some(Time(until.0 - until.0 % 1_000_000)),
            link: Some(Link { bytes_left }),
        };
        let create = async {
            change.check().map_err(Cause::Invalid)?;
            Box::pin(self.require_shareable(path, right)).await?;
            match self.keel.user.grant(self.id(), change).await?.saved() {
                Err(Cause::Refused(Refusal::Outdated)) => Err(Error::invalid("that time has passed")),
                saved => Ok(saved?),
            }
        };
        self.keel.updating(create).await?;
        Ok(link)
    }

    /// The links that work now, oldest first.
    pub async fn share_links(&self) -> Result<Vec<ListedLink>> {
        let links = self.keel.remembering(self.keel.user.links_in_all_rings(self.id())).await?;
        let mut links = Vec::from_iter(links.into_iter().map(|(key, grant)| ListedLink { key, grant }));
        // Each ring counts for itself, and the fullest is shown.
        links.sort_by_key(|it| (it.grant.at, it.key, it.grant.link.map(|link| link.bytes_left)));
        links.dedup_by_key(|it| it.key);
        Ok(links)
    }

    /// As an owner, withdraws a link at every site.
    pub async fn end_link(&self, key: PublicKey) -> Result<()> {
        self.to_change("")?;
        self.keel
            .updating(async { Ok(self.keel.user.unshare(self.id(), key, None).await?.saved()?) })
            .await?;
        Ok(())
    }

    /// The user's grants. A guest, who may not read the whole project, finds her folders here.
    pub async fn own_grants(&self) -> Result<Vec<Grant>> {
        self.own_grants_at("").await
    }

    /// The same, by the ring that holds this path. Each ring counts a drop box's room for itself.
    pub async fn own_grants_at(&self, path: &str) -> Result<Vec<Grant>> {
        let key = if path.is_empty() { Key::new(self.id(), "") } else { self.key(path)? };
        Ok(self.keel.remembering(self.keel.reader.own_grants(&key, self.keel.recency)).await?)
    }
}

impl Keel {
    /// Acts as a link's key, over this user's connections and with none of her rights. Nothing is written to her profile, so
    /// every read is fresh.
    pub async fn visit(&self, link: &ShareLink) -> Result<Visit> {
        let keel = Self(self.0.as_visitor(link.key()));
        let visit = async {
            let project = keel.project(&link.name).await?;
            if link.place != place_of(self.0.profile.directory().cluster, project.id()) {
                return Ok(None);
            }
            let grant = project.own_grants().await?.into_iter().find(|grant| grant.link.is_some());
            Ok::<_, Error>(grant.map(|grant| Visit { project, grant }))
        };
        match visit.await {
            Ok(Some(visit)) => Ok(visit),
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Denied) => Err(error),
            _ => Err(Error::not_found(
                "this link has ended, or was withdrawn; ask whoever sent it for another".into(),
            )),
        }
    }
}
