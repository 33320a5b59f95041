//! The keys that the site holds. Each is a profile in `people/` of the site's own, under its person's account.
//!
//! Nothing there is irreplaceable but the key of a private project: whoever signs in and has no live key gets a new one.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fs, io};

use axum::Router;
use axum::http::StatusCode;
use keel::raw::Profile;
use keel::{DeviceInvite, ErrorKind, Keel};
use keel_proof::charter::{Charter, SignIn};
use keel_proof::device::{self, Device, LABEL_BYTES};
use keel_proof::{Hash, SecretKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::provider::Visitor;
use crate::account::{Account, Host, Terms};
use crate::failure::{Failure, Result};
use crate::pages::no_such_page;
use crate::routes::routes_of;

/// Leaves room for a number, within the 63 characters of a name.
const NAME_LENGTH: usize = 40;

const FORMS_AT_ONCE: usize = 2;

/// Each reads the list of names and tells every ring, all as the site's one user. A whole course at once would time out.
const ENROLMENTS_AT_ONCE: usize = 64;

/// Someone for whom the site holds a key. It lives as long as her sessions do.
pub struct Member {
    pub account: Hash,
    pub routes: Router,
    keel: Keel,
}

/// How someone who has signed in is to get a key, if the site holds none for her.
pub enum Way {
    /// Only if she has been enrolled before.
    Return,
    Enrol,
    /// She has a key of her own, with which she has invited the site.
    Invited(Box<DeviceInvite>),
}

pub struct Members {
    host: Host,
    charter: Charter,
    terms: Arc<Terms>,
    accounts: Mutex<HashMap<Hash, Arc<Place>>>,
    /// The names that have been offered. The catalog does not refuse one that is taken.
    names: Mutex<HashMap<Hash, String>>,
    enrolments: Semaphore,
}

struct Place {
    /// It is locked while its account signs in.
    member: tokio::sync::Mutex<Weak<Member>>,
    forms: Arc<Semaphore>,
}

impl Members {
    pub fn new(host: Host, charter: Charter, terms: Arc<Terms>) -> Self {
        let enrolments = Semaphore::new(ENROLMENTS_AT_ONCE);
        Self { host, charter, terms, accounts: Mutex::default(), names: Mutex::default(), enrolments }
    }

    pub fn group(&self) -> &str {
        &self.charter.group
    }

    /// `None` if she is new, and has not said how she wants to join.
    pub async fn admit(&self, visitor: &Visitor, way: Way) -> Result<Option<Arc<Member>>> {
        let place = self.place_of(visitor);
        let mut place = place.member.lock().await;
        let member = match place.upgrade() {
            None if self.folder_of(visitor).exists() => {
                Some(self.open(visitor, Profile::open(self.folder_of(visitor))?)?)
            }
            member => member,
        };
        let member = match member {
            Some(member) if is_live(&member.keel).await? => Some(member),
            ended => self.give_a_key(visitor, way, ended.as_deref()).await?,
        };
        *place = member.as_ref().map(Arc::downgrade).unwrap_or_default();
        Ok(member)
    }

    /// Held while her form to join is read, which may be large.
    pub fn turn_to_join(&self, visitor: &Visitor) -> Result<OwnedSemaphorePermit> {
        let forms = Arc::clone(&self.place_of(visitor).forms);
        forms
            .try_acquire_owned()
            .map_err(|_| Failure::new(StatusCode::TOO_MANY_REQUESTS, "you are joining already"))
    }

    fn place_of(&self, visitor: &Visitor) -> Arc<Place> {
        let new = || Place { member: Default::default(), forms: Semaphore::new(FORMS_AT_ONCE).into() }.into();
        Arc::clone(self.accounts.lock().entry(visitor.account).or_insert_with(new))
    }

    /// The name that she gets if she enrols.
    pub async fn name_for(&self, visitor: &Visitor) -> Result<String> {
        let stem = plain_name(&visitor.nickname);
        let names = (1..200).map(|number| match number {
            1 => format!("{stem}@{}", self.group()),
            _ => format!("{stem}{number}@{}", self.group()),
        });
        let free = self.site().free_names(names.collect()).await?;
        let mut offered = self.names.lock();
        offered.remove(&visitor.account);
        let name = free.into_iter().find(|name| !offered.values().any(|other| other == name));
        let name =
            name.ok_or_else(|| Failure::new(StatusCode::CONFLICT, "too many people here have your name"))?;
        offered.insert(visitor.account, name.clone());
        Ok(name)
    }

    async fn give_a_key(
        &self,
        visitor: &Visitor,
        way: Way,
        ended: Option<&Member>,
    ) -> Result<Option<Arc<Member>>> {
        let _turn = self.enrolments.acquire().await;
        let key = keel_net::random_key();
        let Some(device) = self.device_for(visitor, way, &key).await? else { return Ok(None) };
        let folder = self.folder_of(visitor);
        if let Some(ended) = ended {
            // An heir may still need that key for a private project.
            fs::rename(&folder, folder.with_extension(format!("{:.16}", ended.keel.key())))
                .map_err(cannot_keep)?;
        }
        // The key is on disk first, so that the catalog never has one that a crash has lost.
        let profile = self.write_profile(&folder, &key, &device)?;
        match self.site().add_device(&device).await {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::Denied | ErrorKind::Quota | ErrorKind::Invalid | ErrorKind::Conflict
                ) =>
            {
                fs::remove_dir_all(&folder).map_err(cannot_keep)?;
                Err(error.into())
            }
            added => Ok(Some(added.map_err(Failure::from).and_then(|()| self.open(visitor, profile))?)),
        }
    }

    async fn device_for(&self, visitor: &Visitor, way: Way, key: &SecretKey) -> Result<Option<Device>> {
        let address = self.terms.address.split_once("://").map_or("", |(_, host)| host);
        let label = address[..address.floor_char_boundary(LABEL_BYTES)].to_owned();
        let name = match (self.site().enrolment_of(self.charter.person(visitor.account)).await?, way) {
            (Some(user), _) if user.revoked => {
                let why = format!("{} has been ended by its lab or the administrators, for good", user.name);
                return Err(Failure::new(StatusCode::FORBIDDEN, why));
            }
            (Some(user), _) => user.name,
            (None, Way::Return) => return Ok(None),
            (None, Way::Enrol) => self.name_for(visitor).await?,
            (None, Way::Invited(invite)) => {
                let host = Some(device::Host::Invited(self.charter.site));
                let ticket = SecretKey::from_seed(invite.ticket);
                return Ok(Some(Device::hosted(invite.welcome.invitation, &ticket, key, label, host)));
            }
        };
        let sign_in = SignIn { charter: self.charter.clone(), account: visitor.account, name };
        Ok(Some(self.site().signed_in(sign_in, key, label)))
    }

    fn write_profile(&self, folder: &Path, key: &SecretKey, device: &Device) -> Result<Profile> {
        let draft = folder.with_extension("new");
        if draft.exists() {
            fs::remove_dir_all(&draft).map_err(cannot_keep)?;
        }
        let site = self.site();
        Profile::join(&draft, &site.directory(), key, site.site())?.become_device(device.clone())?;
        fs::rename(&draft, folder).map_err(cannot_keep)?;
        fs::File::open(folder.with_file_name(""))
            .and_then(|people| people.sync_all())
            .map_err(cannot_keep)?;
        Ok(Profile::open(folder)?)
    }

    fn open(&self, visitor: &Visitor, profile: Profile) -> Result<Arc<Member>> {
        let handle = self.host.handle.beside(profile)?.writable()?;
        let account = Arc::new(self.host.account(handle, String::new(), Some(Arc::clone(&self.terms))));
        tokio::spawn(Account::learn_name(Arc::clone(&account)));
        Ok(Arc::new(Member {
            account: visitor.account,
            keel: account.keel.clone(),
            routes: routes_of(account).fallback(no_such_page),
        }))
    }

    fn site(&self) -> Keel {
        self.host.handle.clone().into()
    }

    fn folder_of(&self, visitor: &Visitor) -> PathBuf {
        self.host.handle.profile.folder().join("people").join(visitor.account.to_string())
    }
}

/// Projects work while the catalog has no quorum, and their rings refuse a key that has ended.
async fn is_live(keel: &Keel) -> Result<bool> {
    match keel.fresh().enrolment().await {
        Err(error) if error.kind() == ErrorKind::Unavailable => Ok(true),
        enrolment => Ok(enrolment?.is_some_and(|user| !user.revoked)),
    }
}

fn cannot_keep(error: io::Error) -> Failure {
    Failure::new(StatusCode::INTERNAL_SERVER_ERROR, format!("the site cannot keep your key: {error}"))
}

/// The nearest name that a group may give.
fn plain_name(nickname: &str) -> String {
    let own = nickname.split('@').next().unwrap_or_default().to_lowercase();
    let letters = own.nfkd().filter(|letter| !is_combining_mark(*letter));
    let plain = letters
        .map(|it| if it.is_ascii_lowercase() || it.is_ascii_digit() || "._".contains(it) { it } else { '-' });
    let name = String::from_iter(plain.take(NAME_LENGTH));
    match name.trim_matches(['.', '_', '-']) {
        "" => "user".into(),
        name => name.into(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn any_nickname_gives_a_plain_name() {
        let names = ["Zoë.Ng@uni.example", "_de la Cruz ", "李", "a@other-lab"].map(super::plain_name);
        assert_eq!(names, ["zoe.ng", "de-la-cruz", "user", "a"]);
    }
}
