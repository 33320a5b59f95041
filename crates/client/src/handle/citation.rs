//! Citing a folder of a snapshot (rule N6).

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::citation::{Citation, CitedFile, blind, id_of};
use keel_proof::snapshot::{At, Cite, Cited};
use keel_proof::{Attested, Found, Hash, Invalid, Key, Listed, Op, Query, Right, Version};

use super::save_proof::until_sound;
use super::{Lister, User};
use crate::{Attributes, Certified, Error, Kind, Recency};

/// How many files are fetched at once, to be hashed.
const AT_ONCE: usize = 16;

impl User {
    /// The citation of a folder of the snapshot that this user reads. `name` is the project's.
    ///
    /// The id is worked out anew each time, which reads every file whose root is not the hash of its bytes. The first
    /// time, this user must be an owner, who has the ring record it.
    pub async fn citation(&self, name: &str, folder: &Key) -> Result<Citation, Error> {
        let Some(At::Snapshot(snapshot)) = self.earlier() else {
            return Err(Error::folder_has_no_certificate());
        };
        let (owner, first) = (self.in_the_present(), Key::new(folder.project, ""));
        let recorded = self.cited(&snapshot.name, folder).await?;
        self.require_confirmed(folder.project, snapshot, recorded.certificate.header.ring).await?;
        let is_recorded = recorded.is_some();
        if !is_recorded && owner.right(folder.project, Recency::Fresh).await? < Some(Right::Own) {
            let why =
                "no owner has cited that folder of the snapshot yet; ask one to export its certificate once";
            return Err(Error::NotFound(why.into()));
        }
        let files = self.cited_files(folder).await?;
        let (count, id) = (files.len() as u64, id_of(files));
        let salt = self.salt_for(folder.project, &(snapshot, &folder.path)).await?;
        let digest = blind(id, salt);
        if !is_recorded {
            let cite = Cite { snapshot: snapshot.clone(), folder: folder.path.clone(), files: count, digest };
            owner.submit(&owner.prepare(first.clone(), Op::Cite(cite.into()))?).await?.saved()?;
        }
        let gather = async || {
            let found = self.cited(&snapshot.name, folder).await?;
            let cited = found.as_ref().ok_or(Error::SnapshotMissing(found.certificate.header.ring))?;
            if (cited.files, cited.digest) != (count, digest) {
                return Err(Error::Miscited(cited.author));
            }
            let project = owner.prove_name(name, cited.taken).await?;
            let (snapshot, folder) = (snapshot.name.clone(), folder.path.clone());
            let attested =
                Attested::Cited { snapshot: snapshot.clone(), folder: folder.clone(), cited: cited.clone() };
            let (request, outcome) = Box::pin(owner.attest(&first, attested)).await?;
            let (founding, ring, answer) = owner.prove_answer(&outcome).await?;
            Ok(Citation {
                founding,
                project,
                ring,
                request: Some(request),
                snapshot,
                folder,
                id,
                salt,
                answer,
            })
        };
        until_sound(gather, |citation| self.verifier().citation(citation).map(drop)).await
    }

    /// What the ring has recorded of a folder of a snapshot, if an owner has cited it.
    pub async fn cited(&self, snapshot: &str, folder: &Key) -> Result<Certified<Option<Cited>>, Error> {
        let Key { project, path: folder } = folder.clone();
        let query = Query::Cited { project, snapshot: snapshot.into(), folder };
        let (reading, provenance) = self.ask(&Key::new(project, ""), query, None, Recency::Fresh).await?;
        let Found::Cited(cited) = reading.found else { unreachable!("a citation was looked up") };
        Ok(provenance.with(cited))
    }

    async fn cited_files(&self, folder: &Key) -> Result<Vec<CitedFile>, Error> {
        if !(folder.path.is_empty() || folder.path.ends_with('/')) {
            return Err(Error::Invalid(Invalid::Malformed("a folder's path ends in a slash")));
        }
        let (mut lister, mut files) = (Lister::new(self, folder.clone(), "", Recency::Fresh), Vec::new());
        while let Some(items) = lister.next().await? {
            let hashes = items.into_iter().filter_map(|item| match item {
                Listed::File { path, version } if crate::is_lease(&path, &version.metadata) => None,
                Listed::File { path, version } => Some(self.cited_file(folder, path, version)),
                Listed::Folder { .. } => None,
            });
            let page: Vec<_> = stream::iter(hashes).buffer_unordered(AT_ONCE).try_collect().await?;
            files.extend(page.into_iter().flatten());
        }
        if files.is_empty() {
            Err(Error::NotFound("the snapshot has no files there".into()))
        } else {
            Ok(files)
        }
    }

    /// `None` for a folder's marker.
    async fn cited_file(
        &self,
        folder: &Key,
        path: String,
        version: Version,
    ) -> Result<Option<CitedFile>, Error> {
        let kind = Attributes::of_version(&path, &version).kind;
        let Some(content) = version.content.filter(|_| kind != Kind::Folder) else { return Ok(None) };
        let hash = if content.depth == 0 && !folder.project.is_private() {
            content.root
        } else {
            Hash(Box::pin(self.digest(&Key::new(folder.project, &path), content)).await?.into())
        };
        Ok(Some(CitedFile { name: path[folder.path.len()..].into(), is_link: kind == Kind::Link, hash }))
    }
}
