//! A grant belongs to a name, and not to the files that have it. These find the grants that a change of names affects.

use std::fmt;

use keel_client::{Error as Cause, Identity, Recency, printable};
use keel_proof::grant::{Grant, GrantChange};
use keel_proof::{Key, PublicKey, Refusal, Right};

use crate::entry::folder_prefix;
use crate::error::About;
use crate::{Error, ErrorKind, Project, Result};

/// A link's, a guest's or a group's right on one name.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct SharedName {
    /// Whose it is. Of a link, only the key means anything.
    pub who: Identity,
    /// What it allows, and where.
    pub grant: Grant,
}

/// The grants on a project's names, each with its holder.
pub(crate) type Grants = Vec<(PublicKey, Grant)>;

/// Whether the grant is on this file, or on this folder or anything in it. The project's top is no name.
pub(crate) fn is_on(grant: &Grant, path: &str) -> bool {
    let is_folder = path.is_empty() || path.ends_with('/');
    !grant.folder.is_empty() && if is_folder { grant.folder.starts_with(path) } else { grant.folder == path }
}

impl Project {
    /// As the ring of this path has them. A guest is shown none.
    pub(crate) async fn grants_on_names(&self, path: &str, recency: Recency) -> Result<Grants> {
        if self.is_private() {
            return Ok(Grants::new());
        }
        match Box::pin(self.keel.user.grants_at(&Key::new(self.id(), path), recency)).await {
            Ok(mut grants) => {
                grants.retain(|(_, grant)| !grant.folder.is_empty() || grant.link.is_some());
                Ok(grants)
            }
            Err(Cause::Denied) => Ok(Grants::new()),
            Err(error) => {
                Err(error).about(format!("not saved: cannot tell whether {} is shared", self.address(path)))
            }
        }
    }

    /// Names the holders, and leaves out the links that no longer work.
    pub(crate) async fn shared_names(&self, grants: Grants) -> Result<Vec<SharedName>> {
        let user = &self.keel.user;
        let mut working = Vec::new();
        for (holder, grant) in grants {
            if grant.link.is_none() || user.link_works(&Key::new(self.id(), &grant.folder), holder).await? {
                working.push((holder, grant));
            }
        }
        if working.is_empty() {
            return Ok(Vec::new());
        }
        let people = user.identities(Vec::from_iter(working.iter().map(|(holder, _)| *holder))).await;
        Ok(working
            .into_iter()
            .map(|(holder, grant)| SharedName { who: people[&holder].clone(), grant })
            .collect())
    }

    /// Call it before you rename or delete a folder, or give a folder this name, if you cannot ask as a
    /// [plan](crate::plan) does. It is [denied](ErrorKind::Denied) while someone may read that name, or one in it.
    pub async fn require_unshared(&self, folder: &str) -> Result<()> {
        let folder = folder_prefix(folder);
        let check = async {
            let mut grants = self.grants_on_names(&folder, Recency::NEVER_BACKWARD).await?;
            grants.retain(|(_, grant)| grant.lets_read() && is_on(grant, &folder));
            let shared = self.shared_names(grants).await?;
            let advice = "an owner can end that by `keel unshare` or `keel link rm`, or use `keel mv -r` or `keel rm -r`";
            if shared.is_empty() { Ok(()) } else { Err(is_shared(&shared, advice)) }
        };
        self.keel.remembering(Box::pin(check)).await
    }

    /// Fails unless the user can end these rights.
    pub(crate) async fn require_may_end(&self, shared: &[SharedName]) -> Result<()> {
        let Some(first) = shared.first() else { return Ok(()) };
        let key = Key::new(self.id(), &first.grant.folder);
        match self.keel.user.right_at(&key, Recency::Fresh).await? {
            Some(Right::Own) => Ok(()),
            _ => Err(is_shared(shared, "only an owner can end that, so nothing was changed")),
        }
    }

    pub(crate) async fn end_right(&self, SharedName { who, grant }: &SharedName) -> Result<()> {
        if grant.link.is_some() {
            return self.end_link(who.key).await;
        }
        let change =
            GrantChange { who: who.key, folder: grant.folder.clone(), right: None, until: None, link: None };
        Ok(self.keel.user.grant(self.id(), change).await?.saved().map(drop)?)
    }

    /// Fails if this right on this file or folder would give nothing. Whoever may save can begin a folder.
    pub(crate) async fn require_shareable(&self, path: &str, right: Right) -> Result<()> {
        let project = self.fresh();
        let address = self.address(path);
        if path.is_empty() || self.is_private() {
            return Ok(());
        }
        if !path.ends_with('/') {
            return project.find(path, None).await.map(drop).about(address);
        }
        if let Some(file) = project.obstacles(&[path]).await?.into_values().next() {
            let file = self.address(&file);
            return Err(Error::usage(format!("{file} is a file; share its folder, or make a link to it")));
        }
        match right {
            Right::Read => match project.stat(path).await {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    Err(Error::not_found("there is no such folder, so nothing was shared".into())
                        .about(address))
                }
                found => found.map(drop),
            },
            _ => Ok(()),
        }
    }
}

fn is_shared(shared: &[SharedName], advice: &str) -> Error {
    let words = format!("a right stays with its name, and {}; {advice}", SharedName::list(shared));
    Error::from(Cause::Refused(Refusal::Denied)).saying(words)
}

impl SharedName {
    /// All of these, in one sentence.
    pub fn list(shared: &[Self]) -> String {
        Vec::from_iter(shared.iter().map(Self::to_string)).join(", and ")
    }
}

impl fmt::Display for SharedName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.grant.link {
            Some(_) => write!(f, "the link {:.8}", self.who.key)?,
            None => write!(f, "{}", self.who)?,
        }
        let may = match self.grant.right {
            Right::Add => "add files to",
            Right::Write => "write",
            _ => "read",
        };
        write!(f, " may {may} /{}", printable(&self.grant.folder))
    }
}
