//! What an administrator's command works with: the profile, a connection to the cluster, and the signing keys.

use anyhow::Result;
use keel_admin::{Operator, Remote};
use keel_client::Person;
use keel_proof::{Directory, Order, PublicKey, RingId, ServerId};

use super::keyring::Keyring;
use super::server_names::servers;
use super::signing::{Signing, confirm};
use crate::commands::user::Options;
use crate::commands::user::exit::{note, usage};
use crate::commands::user::show::date;
use crate::commands::user::user_ctx::UserCtx;

pub struct AdminCtx {
    pub user_ctx: UserCtx,
    pub operator: Operator<Remote>,
    pub keyring: Keyring,
    yes: bool,
}

impl AdminCtx {
    pub async fn open(options: &Options, signing: &Signing) -> Result<Self> {
        let user_ctx = UserCtx::open(options)?;
        // This is only a warning, since a recovery must work while the catalog is down.
        let is_silent = user_ctx.user.client().refresh_layout().await.is_err();
        if is_silent {
            note!("keel: the catalog does not answer; going on with the layout that was last read");
        }
        user_ctx.remember()?;
        let keyring = Keyring::open(&user_ctx.profile, user_ctx.user.clone(), &signing.keys)?;
        let operator = Operator::remote(user_ctx.user.clone());
        let mut admin_ctx = Self { operator, user_ctx, keyring, yes: signing.yes };
        if is_silent {
            admin_ctx.take_kept_rotations().await?;
        }
        Ok(admin_ctx)
    }

    /// Rule O5: goes on under the latest administrators of whom any server or any of this command's keys knows.
    pub async fn take_kept_rotations(&mut self) -> Result<()> {
        let rotations = self.operator.latest_rotations(&self.keyring.given()?).await;
        if let Some(latest) = rotations.get(self.directory().rotations.len()..).and_then(<[Order]>::last) {
            note!(
                "keel: going on under the administrators whom a `rotate` of {} appointed",
                date(latest.planned)
            );
            self.take_rotations(&rotations);
        }
        Ok(())
    }

    fn take_rotations(&mut self, rotations: &[Order]) {
        self.user_ctx.user.client().take_rotations(rotations);
        self.renew_operator();
        self.keyring.refresh();
    }

    /// Has the operator go by the directory that the client has now.
    pub fn renew_operator(&mut self) {
        let given_up = std::mem::take(&mut self.operator.given_up);
        self.operator = Operator::remote(self.user_ctx.user.clone());
        self.operator.given_up = given_up;
    }

    /// Goes on with the catalog's present layout.
    pub async fn refresh(&mut self) -> Result<()> {
        self.user_ctx.user.client().refresh_layout().await?;
        self.renew_operator();
        self.user_ctx.remember()
    }

    /// Rule O5: whether this profile cannot read the catalog because that has lost a change of administrators. If the change
    /// has been repeated, this command's orders are given under the repetition.
    pub async fn face_a_lost_rotation(&mut self) -> bool {
        if self.directory().appointment().is_none() {
            return false;
        }
        let (survey, user) = (self.operator.survey().await, &self.user_ctx.user);
        let catalog = &survey.rings[&RingId::CATALOG];
        let shown = catalog.rivals.values().next().unwrap_or(&catalog.epoch_chain);
        // One liar with retired keys can show such a chain.
        if !self.directory().is_contradicted_by(shown) || user.fresh_directory().await.is_ok() {
            return false;
        }
        self.take_rotations(&shown.rotations());
        true
    }

    pub fn directory(&self) -> &Directory {
        self.operator.directory()
    }

    /// Resolves a name or a key in hex, even of someone who has been revoked. A device's key means its person.
    pub async fn person(&self, name: &str) -> Result<Person> {
        if name.starts_with('@') {
            return usage(format!("{name} is a group; name a person"));
        }
        Ok(self.user_ctx.user.person_named(name).await?)
    }

    /// As [`Self::person`], for giving a power. The name must be that of someone who is enrolled.
    pub async fn enrolled(&self, name: &str) -> Result<PublicKey> {
        let person = self.person(name).await?;
        if person.is_revoked() {
            self.user_ctx.user.key_named(name).await?;
        }
        Ok(person.key())
    }

    pub fn servers(&self, names: &[String]) -> Result<Vec<ServerId>> {
        servers(self.directory(), names)
    }

    pub fn confirm(&self, question: &str) -> Result<()> {
        confirm(self.yes, question)
    }
}
