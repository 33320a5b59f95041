//! Where the site keeps the keys that it holds. Each is a profile in `people/` of the site's own.
//!
//! An account's newest key is in `ACCOUNT`, and each earlier one in `ACCOUNT.KEY`, since an heir may still need it.
//! A profile is used only through its link in `by-key/`, so a request of an ended key cannot write into the next one's.

use std::collections::BTreeSet;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use axum::http::StatusCode;
use keel::raw::{EndedRight, Erasure, Handle, Profile};
use keel_proof::device::Device;
use keel_proof::{Era, Hash, RingId, SecretKey};

use crate::failure::{Failure, Result};

/// The extension of a profile that is being written.
const DRAFT: &str = "new";

/// A key's folder has this file until the site has taken its person out of the group.
const OUTSIDE: &str = "outside-the-group";

/// A key's folder has this file if the site knew of a recovery of the catalog when it made the key.
const ERA: &str = "catalog-era";

/// Whether someone's enrolment leaves her in the site's group.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    AsItIs,
    Outside,
}

/// ⚠ Whoever calls a method for an account must hold that account's lock.
pub struct HeldKeys {
    site: Handle,
    people: PathBuf,
    links: PathBuf,
}

impl HeldKeys {
    pub fn of(site: Handle) -> Self {
        let folder = site.profile.folder();
        Self { people: folder.join("people"), links: folder.join("by-key"), site }
    }

    pub fn accounts(&self) -> Result<BTreeSet<Hash>> {
        Ok(self.folders().map_err(cannot_keep)?.iter().filter_map(|folder| account_in(folder)).collect())
    }

    /// This account's keys, oldest first. They are only to be read.
    pub fn all_of(&self, account: Hash) -> Result<Vec<Profile>> {
        let mut all = Vec::new();
        for folder in self.folders().map_err(cannot_keep)? {
            if account_in(&folder) == Some(account) {
                all.push(Profile::open(folder)?);
            }
        }
        all.sort_by_key(|it| {
            (it.folder().extension().is_none(), it.device().map(|it| it.invitation.expires))
        });
        Ok(all)
    }

    pub fn newest_of(&self, account: Hash) -> Result<Option<Profile>> {
        self.all_of(account)?.pop().map(|profile| self.for_use(&profile)).transpose()
    }

    /// Writes the profile of this account's next key. It has seen all that her last one had, and can repeat its removals.
    pub fn add(
        &self,
        account: Hash,
        key: &SecretKey,
        device: &Device,
        standing: Standing,
    ) -> Result<Profile> {
        let folder = self.people.join(account.to_string());
        let draft = folder.with_extension(DRAFT);
        if draft.exists() {
            fs::remove_dir_all(&draft).map_err(cannot_keep)?;
        }
        let client = self.site.user.client();
        let next = Profile::join(&draft, &client.directory(), key, self.site.profile.site())?;
        let next = next.become_device(device.clone())?;
        let era = client.committee(RingId::CATALOG).era;
        if era > Era(0) {
            let note = draft.join(ERA);
            fs::write(&note, era.0.to_string()).and_then(|()| sync(&note)).map_err(cannot_keep)?;
        }
        if standing == Standing::Outside {
            fs::write(draft.join(OUTSIDE), "").and_then(|()| sync(&draft)).map_err(cannot_keep)?;
        }
        if let Some(last) = self.all_of(account)?.pop() {
            // Its pins stay behind, since a thief may have set them.
            let (earlier, heir) = (last.user_of(client), next.user_of(client));
            last.recall(&earlier)?;
            heir.session().merge(earlier.session().floors());
            next.remember(&heir)?;
            for notes_in in [EndedRight::folder_in, Erasure::folder_in] {
                copy_notes(&notes_in(last.folder()), &notes_in(&draft)).map_err(cannot_keep)?;
            }
            sync(&draft).map_err(cannot_keep)?;
            let aside = folder.with_extension(format!("{:.16}", last.key().public()));
            self.link(&last, &aside).and_then(|_| fs::rename(last.folder(), &aside)).map_err(cannot_keep)?;
        }
        fs::rename(&draft, &folder).and_then(|()| sync(&self.people)).map_err(cannot_keep)?;
        self.for_use(&Profile::open(folder)?)
    }

    /// For the newest key, if the catalog has refused it and nobody has used it.
    pub fn discard(&self, account: Hash, profile: Profile) -> Result<()> {
        fs::remove_file(profile.folder()).map_err(cannot_keep)?;
        fs::remove_dir_all(self.people.join(account.to_string())).map_err(cannot_keep)
    }

    /// What is still to be done about this key's person.
    pub fn standing_due(profile: &Profile) -> Result<Standing> {
        let is_due = profile.folder().join(OUTSIDE).try_exists().map_err(cannot_keep)?;
        Ok(if is_due { Standing::Outside } else { Standing::AsItIs })
    }

    /// No recovery that began this era of the catalog, or an earlier one, can have lost the key.
    pub fn era_of(profile: &Profile) -> Era {
        let note = fs::read_to_string(profile.folder().join(ERA)).ok();
        Era(note.and_then(|era| era.parse().ok()).unwrap_or(0))
    }

    pub fn note_outside(profile: &Profile) -> Result<()> {
        fs::remove_file(profile.folder().join(OUTSIDE))
            .and_then(|()| sync(profile.folder()))
            .map_err(cannot_keep)
    }

    fn folders(&self) -> io::Result<Vec<PathBuf>> {
        if !self.people.try_exists()? {
            return Ok(Vec::new());
        }
        fs::read_dir(&self.people)?.map(|entry| Ok(entry?.path())).collect()
    }

    fn for_use(&self, profile: &Profile) -> Result<Profile> {
        Ok(Profile::open(self.link(profile, profile.folder()).map_err(cannot_keep)?)?)
    }

    /// Points this key's link at a folder of `people/`, in one step, and returns it.
    fn link(&self, profile: &Profile, folder: &Path) -> io::Result<PathBuf> {
        let link = self.links.join(profile.key().public().to_string());
        let target = Path::new("../people").join(folder.file_name().unwrap_or_default());
        if fs::read_link(&link).is_ok_and(|it| it == target) {
            return Ok(link);
        }
        // A backup may have followed the link.
        if link.is_dir() && !link.is_symlink() {
            fs::remove_dir_all(&link)?;
        }
        let draft = link.with_extension(keel_http::new_secret());
        fs::create_dir_all(&self.links)?;
        symlink(target, &draft)?;
        fs::rename(draft, &link).map(|()| link)
    }
}

fn account_in(folder: &Path) -> Option<Hash> {
    if folder.extension().is_some_and(|it| it == DRAFT) {
        return None;
    }
    folder.file_stem()?.to_str()?.parse().ok()
}

/// After a recovery, only a live key can repeat what an ended one has taken away.
fn copy_notes(from: &Path, to: &Path) -> io::Result<()> {
    if !from.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(to)?;
    for note in fs::read_dir(from)? {
        let note = note?;
        let copy = to.join(note.file_name());
        fs::copy(note.path(), &copy)?;
        sync(&copy)?;
    }
    sync(to)
}

fn sync(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

fn cannot_keep(error: io::Error) -> Failure {
    Failure::new(StatusCode::INTERNAL_SERVER_ERROR, format!("the site cannot keep your key: {error}"))
}
