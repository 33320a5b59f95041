//! Whose an account is, and the key with which the site acts for her.
//!
//! No such key is irreplaceable, unless it has a private project's. Whoever signs in and has no live one gets a new one. If
//! she was enrolled elsewhere, that takes her invitation.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use keel::raw::{Cause, Profile};
use keel::{DeviceInvite, ErrorKind, Keel};
use keel_proof::charter::{Charter, SignIn, Tie};
use keel_proof::device::{self, Device, LABEL_BYTES};
use keel_proof::{Hash, PublicKey, SecretKey, catalog};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::held_keys::{HeldKeys, Standing};
use super::names::Names;
use super::provider::Visitor;
use crate::account::{Account, Host, Terms};
use crate::bounds::one_of;
use crate::failure::{Failure, Result};
use crate::invitations::Invitations;
use crate::pages::no_such_page;
use crate::routes::routes_of;

/// The requests that an account may have under way before it has joined.
const NEWCOMERS_REQUESTS: usize = 2;

/// Each tells every ring, all as the site's one user. A whole course at once would time out.
const ENROLMENTS_AT_ONCE: usize = 64;

/// While she uses the site, it asks the catalog this often whether her key has ended. The rings refuse that key at once.
const CHECK_PERIOD: Duration = Duration::from_secs(10);

/// Someone for whom the site holds a key. It lives as long as her sessions do.
pub struct Member {
    pub routes: Router,
    /// Ends her requests that are under way.
    pub signed_out: Arc<Notify>,
    keel: Keel,
    profile: Profile,
    checked: Mutex<Instant>,
}

/// How someone who has signed in is to get a key, if the site holds none for her.
pub enum Way {
    /// Only if a site of this lab has enrolled her.
    Return,
    Enrol,
    /// She has a key of her own, with which she has invited the site.
    Invited(Box<DeviceInvite>),
}

/// What someone for whom the site has no live key can do.
pub enum Offer {
    /// She may enrol under this name, or invite the site.
    New(String),
    /// Her account belongs to the person of this name, who must invite the site again.
    Known(String),
}

pub struct Members {
    host: Host,
    charter: Charter,
    terms: Arc<Terms>,
    keys: HeldKeys,
    accounts: Mutex<HashMap<Hash, Arc<Place>>>,
    names: Names,
    enrolments: Semaphore,
}

struct Place {
    /// It is locked while its account's keys are looked at or changed.
    member: tokio::sync::Mutex<Weak<Member>>,
    requests: Arc<Semaphore>,
}

impl Member {
    /// Projects work while the catalog has no quorum, and their rings refuse a key that has ended.
    pub async fn is_live(&self) -> Result<bool> {
        match self.keel.fresh().past_losses().enrolment().await {
            Err(error) if error.kind() == ErrorKind::Unavailable => Ok(true),
            // The catalog has lost this key, or never took it.
            Err(error) if matches!(error.as_raw(), Cause::NotEnrolled) => Ok(false),
            enrolment => Ok(enrolment?.is_some_and(|user| !user.revoked)),
        }
    }

    /// Whether the caller is to ask [`Self::is_live`] now.
    pub fn take_check(&self) -> bool {
        let mut checked = self.checked.lock();
        let is_due = checked.elapsed() > CHECK_PERIOD;
        if is_due {
            *checked = Instant::now();
        }
        is_due
    }
}

impl Members {
    pub fn new(host: Host, charter: Charter, terms: Arc<Terms>) -> Self {
        Self {
            keys: HeldKeys::of(host.handle.clone()),
            host,
            charter,
            terms,
            accounts: Mutex::default(),
            names: Names::default(),
            enrolments: Semaphore::new(ENROLMENTS_AT_ONCE),
        }
    }

    pub fn group(&self) -> &str {
        &self.charter.group
    }

    pub fn accounts(&self) -> Result<Vec<Hash>> {
        Ok(Vec::from_iter(self.keys.accounts()?))
    }

    /// `None` if she must first say how she wants to join. `on_end` is told if her key turns out to have ended.
    pub async fn admit<Told: Future<Output = ()>>(
        &self,
        visitor: &Visitor,
        way: Way,
        on_end: impl FnOnce(Arc<Member>) -> Told,
    ) -> Result<Option<Arc<Member>>> {
        let place = self.place_of(visitor.account);
        let mut place = place.member.lock().await;
        let held = match place.upgrade() {
            None => self.keys.newest_of(visitor.account)?.map(|it| self.open(it)).transpose()?,
            member => member,
        };
        let member = match held {
            Some(member) if member.is_live().await? => member,
            ended => {
                if let Some(ended) = ended {
                    on_end(ended).await;
                }
                // A key may be added though this fails, and the next sign-in must then open that.
                *place = Weak::new();
                let Some(member) = self.give_a_key(visitor, way).await? else { return Ok(None) };
                member
            }
        };
        self.settle_standing(&member.profile).await?;
        *place = Arc::downgrade(&member);
        Ok(Some(member))
    }

    /// Ends what her sessions have begun: her requests, and her invitations that no machine has used.
    pub async fn sign_out(&self, account: Hash) -> Result<()> {
        let place = self.place_of(account);
        let newest = {
            let member = place.member.lock().await;
            if let Some(member) = member.upgrade() {
                member.signed_out.notify_waiters();
            }
            self.keys.newest_of(account)?
        };
        let Some(newest) = newest else { return Ok(()) };
        self.terms.withdraw(newest.key().public());
        Invitations::of(&newest).withdraw(&self.host.handle.beside(newest)?.into()).await
    }

    /// An enrolment puts her into the group. If she is to be outside, she gets no session until she is.
    async fn settle_standing(&self, profile: &Profile) -> Result<()> {
        let (Standing::Outside, Some(device)) = (HeldKeys::standing_due(profile)?, profile.device()) else {
            return Ok(());
        };
        let (group, person) = (self.group(), device.person().to_string());
        self.site().group(group).await?.remove(&person).await?;
        tracing::warn!(
            "a recovery had lost the enrolment of {person}. She is back, outside @{group}, since a manager may have removed \
             her. If none had, run `keel group add {group} {person}`"
        );
        HeldKeys::note_outside(profile)
    }

    /// Held during each request of someone who has not joined.
    pub fn newcomers_turn(&self, visitor: &Visitor) -> Result<OwnedSemaphorePermit> {
        one_of(&self.place_of(visitor.account).requests)
    }

    pub async fn offer(&self, visitor: &Visitor) -> Result<Offer> {
        let place = self.place_of(visitor.account);
        let _unchanged = place.member.lock().await;
        Ok(match self.person_with(visitor.account).await? {
            Some(person) => Offer::Known(person.name),
            None => Offer::New(self.name_for(visitor).await?),
        })
    }

    /// Has the catalog record whose this account is, unless it has. If it may have lost changes, this repeats her removals.
    pub async fn repair(&self, account: Hash, may_have_lost: bool) -> Result<()> {
        let place = self.place_of(account);
        let (newest, held) = {
            let _unchanged = place.member.lock().await;
            (self.keys.newest_of(account)?, self.held_for(account)?)
        };
        let Some(newest) = newest else { return Ok(()) };
        let invitations = Invitations::of(&newest);
        let keel = Keel::from(self.host.handle.beside(newest)?);
        let withdrawn = if may_have_lost { invitations.withdraw_again(&keel).await } else { Ok(()) };
        let repeated = if may_have_lost { repeat_lost_changes(&keel).await } else { Ok(()) };
        let site = self.site();
        if let Some(person) = site.person_with_account(&self.charter, account, &held).await? {
            site.tie_account(&Tie { charter: self.charter.clone(), account, person: person.key }).await?;
        }
        // The caller tries again only after a failure that may pass.
        match repeated {
            Err(error) if error.may_pass() => Err(error.into()),
            repeated => withdrawn.and(repeated.map_err(Failure::from)),
        }
    }

    fn place_of(&self, account: Hash) -> Arc<Place> {
        let new = || {
            Place { member: Default::default(), requests: Semaphore::new(NEWCOMERS_REQUESTS).into() }.into()
        };
        Arc::clone(self.accounts.lock().entry(account).or_insert_with(new))
    }

    /// The keys that the site has made for this account, newest first.
    fn held_for(&self, account: Hash) -> Result<Vec<PublicKey>> {
        Ok(self.keys.all_of(account)?.iter().rev().map(|profile| profile.key().public()).collect())
    }

    /// Whose this account is, if it is anyone's yet. It fails if she has been ended.
    async fn person_with(&self, account: Hash) -> Result<Option<catalog::User>> {
        match self.site().person_with_account(&self.charter, account, &self.held_for(account)?).await? {
            Some(person) if person.revoked => {
                let why =
                    format!("{} has been ended by its lab or the administrators, for good", person.name);
                Err(Failure::new(StatusCode::FORBIDDEN, why))
            }
            person => Ok(person),
        }
    }

    async fn name_for(&self, visitor: &Visitor) -> Result<String> {
        self.names.offer(&self.site(), self.group(), visitor.account, visitor.name.as_deref()).await
    }

    async fn give_a_key(&self, visitor: &Visitor, way: Way) -> Result<Option<Arc<Member>>> {
        let _turn = self.enrolments.acquire().await;
        let account = visitor.account;
        let site = self.site();
        let key = keel_net::random_key();
        let Some(device) = self.device_for(visitor, way, &key).await? else { return Ok(None) };
        let has_had_a_key = !self.keys.all_of(account)?.is_empty();
        let standing = self.standing_with(account, &device).await?;
        // The key is on disk first, so that the catalog never has one that a crash has lost.
        let profile = self.keys.add(account, &key, &device, standing)?;
        if let Err(error) = site.add_device(&device).await {
            use ErrorKind::{Conflict, Denied, Invalid, Quota};
            if matches!(error.kind(), Denied | Quota | Invalid | Conflict) {
                self.keys.discard(account, profile)?;
            }
            return Err(error.into());
        }
        let member = self.open(profile)?;
        // Her key works without these two, and the site tries them again at its next start.
        let tie = Tie { charter: self.charter.clone(), account, person: device.person() };
        if let Err(error) = site.tie_account(&tie).await {
            tracing::warn!("cannot record whose the account {account} is: {error}");
        }
        if has_had_a_key && let Err(error) = repeat_lost_changes(&member.keel).await {
            tracing::warn!("for the account {account}: {error}");
        }
        Ok(Some(member))
    }

    /// A recovery that has lost her enrolment has also lost her removal, and no manager can repeat that for a stranger.
    async fn standing_with(&self, account: Hash, device: &Device) -> Result<Standing> {
        let (Some(last), Some(_)) = (self.keys.all_of(account)?.pop(), device.sign_in()) else {
            return Ok(Standing::AsItIs);
        };
        if self.person_with(account).await?.is_some() {
            return HeldKeys::standing_due(&last);
        }
        // The catalog may also never have got a key, as when she has closed the page.
        let era = self.site().recoveries().await?.era_of_the_catalog();
        let may_be_lost = self.keys.all_of(account)?.iter().any(|key| HeldKeys::era_of(key) != era);
        Ok(if may_be_lost { Standing::Outside } else { Standing::AsItIs })
    }

    async fn device_for(&self, visitor: &Visitor, way: Way, key: &SecretKey) -> Result<Option<Device>> {
        let address = self.terms.address.split_once("://").map_or("", |(_, host)| host);
        let label = address[..address.floor_char_boundary(LABEL_BYTES)].to_owned();
        let name = match (self.person_with(visitor.account).await?, way) {
            (Some(person), _) if person.key == self.charter.person(visitor.account) => person.name,
            (Some(person), Way::Invited(invite)) if invite.welcome.invitation.person != person.key => {
                let why =
                    format!("your account belongs to {}, and that invitation is someone else's", person.name);
                return Err(Failure::new(StatusCode::FORBIDDEN, why));
            }
            (_, Way::Invited(invite)) => {
                let host = Some(device::Host::Invited(self.charter.site));
                let ticket = SecretKey::from_seed(invite.ticket);
                return Ok(Some(Device::hosted(invite.welcome.invitation, &ticket, key, label, host)));
            }
            (None, Way::Enrol) => self.name_for(visitor).await?,
            (Some(_), Way::Enrol) | (_, Way::Return) => return Ok(None),
        };
        let sign_in = SignIn { charter: self.charter.clone(), account: visitor.account, name };
        Ok(Some(self.site().signed_in(sign_in, key, label)))
    }

    fn open(&self, profile: Profile) -> Result<Arc<Member>> {
        let handle = self.host.handle.beside(profile.clone())?.writable()?;
        let account = Arc::new(self.host.account(handle, String::new(), Some(Arc::clone(&self.terms))));
        tokio::spawn(Account::learn_name(Arc::clone(&account)));
        Ok(Arc::new(Member {
            signed_out: Arc::default(),
            keel: account.keel.clone(),
            profile,
            routes: routes_of(account).fallback(no_such_page),
            checked: Instant::now().into(),
        }))
    }

    /// The site saves no files of its own, so it has nobody to tell of a loss.
    pub fn site(&self) -> Keel {
        Keel::from(self.host.handle.clone()).past_losses()
    }
}

/// She is still told of the loss when she next reads there.
async fn repeat_lost_changes(keel: &Keel) -> keel::Result<()> {
    let person = keel.person();
    keel.past_losses().repeat_lost_changes(&|done| tracing::warn!("for user {person:.8}: {done}")).await
}
