//! What only private projects have: accepting one, its key's holders, and getting it back.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Error as Cause, Fingerprint, KeyHolders, PrivacyError, Recency};
use keel_proof::{ClusterId, Document, PublicKey, Right, SecretKey, catalog};

use crate::error::About;
use crate::{Error, Keel, Project, Result};

/// A secret with which any enrolled user can become an owner of a private project.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecoveryKey {
    cluster: ClusterId,
    name: String,
    fingerprint: Fingerprint,
    seed: [u8; 32],
}

impl Document for RecoveryKey {
    const KIND: &'static str = "recovery-key";
    const FORMAT: u32 = 1;
}

impl RecoveryKey {
    /// The cluster that has its project.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// The key under which the project lists it.
    pub fn public(&self) -> PublicKey {
        SecretKey::from_seed(self.seed).public()
    }
}

impl Project {
    /// Who holds a private project's key, and the fingerprint that a new member needs for [`Keel::accept`].
    pub async fn key_holders(&self) -> Result<KeyHolders> {
        self.require_private()?;
        Ok(self.keel.remembering(self.keel.user.key_holders_as_of(self.id(), self.keel.recency)).await?)
    }

    /// Everyone who has a right of their own in any of the project's rings.
    pub async fn keys_with_rights(&self) -> Result<BTreeSet<PublicKey>> {
        let rings = self.keel.remembering(self.keel.user.members(self.id(), self.keel.recency)).await?;
        Ok(rings.into_iter().flat_map(|rights| rights.into_keys()).collect())
    }

    /// Makes a recovery key, which works once it [has been added](Self::add_recovery_key). Store it before that.
    pub async fn new_recovery_key(&self) -> Result<RecoveryKey> {
        let fingerprint = self.fresh().key_holders().await?.fingerprint.ok_or_else(not_accepted)?;
        let cluster = self.keel.user.client().directory().cluster;
        Ok(RecoveryKey {
            cluster,
            name: self.name().into(),
            fingerprint,
            seed: keel_net::random_key().seed(),
        })
    }

    /// Gives the project's key to a recovery key. Only an owner may.
    pub async fn add_recovery_key(&self, key: &RecoveryKey) -> Result<()> {
        self.keel
            .updating(async { Ok(self.keel.user.add_recovery_key(self.id(), key.public()).await.map(drop)?) })
            .await
    }

    fn require_private(&self) -> Result<()> {
        if self.is_private() {
            Ok(())
        } else {
            Err(Error::usage(format!("keel://{} is not private", self.name())))
        }
    }
}

impl Keel {
    /// Checks that a private project is the one that its owner shared. With no fingerprint it believes the servers, and if
    /// more than f of them lie now, they may be able to read what the user saves.
    pub async fn accept(&self, name: &str, fingerprint: Option<&Fingerprint>) -> Result<()> {
        let user = &self.0.user;
        let accept = async {
            if let Some(fingerprint) = fingerprint {
                return Ok(user.accept_project(name, fingerprint).await?);
            }
            let project = user.client().project(name).await?;
            if !project.id.is_private() {
                self.project(name).await?.require_private()?;
            }
            Ok(user.accept_project_unchecked(&project).await?)
        };
        self.0.remembering(Box::pin(accept)).await
    }

    /// Lets this name mean another project from now on, even one that is not private.
    pub async fn forget(&self, name: &str) -> Result<()> {
        let forget = async {
            self.0.user.client().look_up_project(name, Recency::Fresh).await?;
            self.0.user.forget_project(name);
            Ok(())
        };
        self.0.remembering(forget).await
    }

    /// Makes the user an owner by the authority of a recovery key. Returns the project's name, and its key's holders.
    pub async fn recover(&self, key: &RecoveryKey) -> Result<(String, KeyHolders)> {
        let user = &self.0.user;
        let id = key.fingerprint.project;
        let recover = async {
            // The project may have been restored under another name since.
            let mut projects = user.visible_projects(Recency::Fresh).await?.into_iter();
            let now =
                projects.find(|it| it.id == id && user.pinned_project(&it.name).is_none_or(|pin| pin == id));
            let name = now.map_or(key.name.clone(), |project| project.name);
            match user.recover_project(&name, &key.fingerprint, SecretKey::from_seed(key.seed)).await {
                Err(error @ (Cause::Denied | Cause::Privacy(PrivacyError::NoKey))) => {
                    Err(error).about("this recovery key has been removed from the project")
                }
                Err(error @ Cause::NameTaken(_)) => Err(error).about(format!(
                    "the project was removed, and its name has been used since. Run `keel project restore {name}~{:x} --as` \
                     with a new name, and then run this again",
                    id.0
                )),
                holders => Ok((name, holders?)),
            }
        };
        self.0.updating(Box::pin(recover)).await
    }

    /// Gets the key of each private project that the user has been made an owner of, and that her former key owned. Returns
    /// each such project's name with its key's holders, and each that could not be tried with the error.
    pub async fn inherit(&self, former: &SecretKey) -> Result<Vec<(String, Result<KeyHolders>)>> {
        let inherit = async {
            let mut results = Vec::new();
            for project in self.0.user.visible_projects(Recency::Fresh).await? {
                if let Some(result) = self.inherit_one(&project, former).await.transpose() {
                    results.push((project.name, result));
                }
            }
            if results.is_empty() {
                let why = "that key owned no private project that you own; ask the administrators to run `keel admin \
                           set-owner` for each";
                return Err(Error::not_found(why.into()));
            }
            Ok(results)
        };
        self.0.updating(Box::pin(inherit)).await
    }

    async fn inherit_one(
        &self,
        project: &catalog::Project,
        former: &SecretKey,
    ) -> Result<Option<KeyHolders>> {
        let user = &self.0.user;
        let is_inherited = project.id.is_private()
            && user.right(project.id, Recency::Fresh).await? == Some(Right::Own)
            && user.inherit_key(project.id, former).await?;
        if !is_inherited {
            return Ok(None);
        }
        user.accept_name(project)?;
        Ok(Some(user.key_holders(project.id).await?))
    }
}

fn not_accepted() -> Error {
    Cause::from(PrivacyError::NotAccepted).into()
}
