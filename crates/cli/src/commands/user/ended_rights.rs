//! The rights that this profile has taken away. A recovery may drop such a change from every ring, so the profile keeps a
//! note of each, and `keel accept-loss` makes it again.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Error, Recency, User};
use keel_proof::group::Membership;
use keel_proof::guard::Moment;
use keel_proof::{Document, Hash, Header, Key, Op, Outcome, ProjectId, PublicKey, Refusal};

use super::group::require_all_rings;
use super::user_ctx::UserCtx;
use crate::commands::files;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Place {
    Group(PublicKey),
    /// Not a private one, whose keyring has its removals.
    Project(ProjectId),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Ended {
    place: Place,
    member: PublicKey,
    /// Whatever has been decided for her after this stands (rule W8).
    at: Moment,
}

impl Document for Ended {
    const KIND: &'static str = "ended-right";
    const FORMAT: u32 = 1;
}

fn folder(user_ctx: &UserCtx) -> PathBuf {
    user_ctx.profile.folder().join("ended-rights")
}

/// `header` must include the change.
pub fn note(user_ctx: &UserCtx, place: Place, member: PublicKey, header: &Header) -> Result<()> {
    let (folder, name) = (folder(user_ctx), Hash::of("keel/ended-right/1", &(place, member)));
    fs::create_dir_all(&folder).with_context(|| format!("cannot write {}", folder.display()))?;
    files::write(
        &folder.join(format!("{name}.keel")),
        &Ended { place, member, at: Moment::of(header) }.to_text(),
    )
}

/// One that fails holds up no other.
pub async fn end_again(user_ctx: &UserCtx) -> Result<()> {
    let (folder, mut result) = (folder(user_ctx), Ok(()));
    for file in folder.try_exists()?.then(|| fs::read_dir(&folder)).transpose()?.into_iter().flatten() {
        let path = file?.path();
        if path.extension().is_some_and(|it| it == "keel") {
            result = result.and(async { files::read::<Ended>(&path)?.repeat(&user_ctx.user).await }.await);
        }
    }
    result
}

impl Ended {
    async fn repeat(&self, user: &User) -> Result<()> {
        let (project, op, is_back) = match self.place {
            Place::Group(group) => {
                let op = Op::SetMember(Membership { group, user: self.member, is_member: false });
                (ProjectId::CATALOG, op, user.is_member(group, self.member).await? == Some(true))
            }
            Place::Project(project) => {
                let is_back = match user.members(project, Recency::Fresh).await {
                    Err(Error::NotFound(_) | Error::Denied) => false,
                    rings => rings?.iter().any(|rights| rights.contains_key(&self.member)),
                };
                (project, Op::Share { grants: vec![(self.member, None)] }, is_back)
            }
        };
        if !is_back {
            return Ok(());
        }
        let outcome = user.submit(&user.prepare(Key::new(project, ""), op.guarded(self.at))?).await?;
        if let Outcome::Refused(Refusal::Overtaken | Refusal::Denied) = outcome.value {
            return Ok(());
        }
        outcome.saved()?;
        match self.place {
            Place::Group(_) => require_all_rings(user.spread_news().await?)?,
            Place::Project(_) => user.await_rings(project).await?,
        }
        let who = &user.identities([self.member]).await[&self.member];
        eprintln!("a recovery had given {who} back a right that you took away; it is taken away again");
        Ok(())
    }
}
