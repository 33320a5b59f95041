//! The rights that this profile has taken away or lowered. A recovery may drop such a change from every ring, so the
//! profile notes its last decision for each member, and `keel accept-loss` takes away what goes beyond that.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Error, Recency, User};
use keel_proof::group::Membership;
use keel_proof::guard::Moment;
use keel_proof::{Document, Hash, Header, Key, Op, Outcome, ProjectId, PublicKey, Refusal, Right};

use super::group::require_all_rings;
use super::show::printable;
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
    /// What she was left with in a project.
    right: Option<Right>,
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

fn file(user_ctx: &UserCtx, place: Place, member: PublicKey) -> PathBuf {
    folder(user_ctx).join(format!("{}.keel", Hash::of("keel/ended-right/1", &(place, member))))
}

pub fn forget(user_ctx: &UserCtx, place: Place, member: PublicKey) -> Result<()> {
    let file = file(user_ctx, place, member);
    match fs::remove_file(&file) {
        Err(_) if !file.exists() => Ok(()),
        removed => removed.with_context(|| format!("cannot delete {}", file.display())),
    }
}

/// `header` must include the change.
pub fn note(
    user_ctx: &UserCtx,
    place: Place,
    member: PublicKey,
    right: Option<Right>,
    header: &Header,
) -> Result<()> {
    let folder = folder(user_ctx);
    fs::create_dir_all(&folder).with_context(|| format!("cannot write {}", folder.display()))?;
    files::write(
        &file(user_ctx, place, member),
        &Ended { place, member, right, at: Moment::of(header) }.to_text(),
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
    /// For a change that this profile can no longer make.
    async fn pass_on(&self, user: &User, has: &str) {
        let who = &user.identities([self.member]).await[&self.member];
        let (place, keeper) = match self.place {
            Place::Group(group) => (user.identities([group]).await[&group].to_string(), "a manager"),
            Place::Project(id) => {
                let known = user.client().known_projects().into_iter().find(|it| it.id == id);
                (known.map_or("a project".into(), |it| format!("keel://{}", printable(&it.name))), "an owner")
            }
        };
        eprintln!(
            "{who} {has} a right in {place} that you took away, and you cannot take it away again; tell {keeper}"
        );
    }

    async fn repeat(&self, user: &User) -> Result<()> {
        let (project, op, is_back) = match self.place {
            Place::Group(group) => {
                let op = Op::SetMember(Membership { group, user: self.member, is_member: false });
                (ProjectId::CATALOG, op, user.is_member(group, self.member).await? == Some(true))
            }
            Place::Project(project) => {
                let is_back = match user.members(project, Recency::Fresh).await {
                    Err(Error::Denied) if self.right.is_none() && self.member != user.key() => {
                        self.pass_on(user, "may have").await;
                        false
                    }
                    Err(Error::NotFound(_) | Error::Denied) => false,
                    rings => rings?.iter().any(|rights| rights.get(&self.member).copied() > self.right),
                };
                (project, Op::Share { grants: vec![(self.member, self.right)] }, is_back)
            }
        };
        if !is_back {
            return Ok(());
        }
        let outcome = user.submit(&user.prepare(Key::new(project, ""), op.guarded(self.at))?).await?;
        match outcome.value {
            Outcome::Refused(Refusal::Overtaken) => return Ok(()),
            Outcome::Refused(Refusal::Denied | Refusal::Invalid) => {
                self.pass_on(user, "has").await;
                return Ok(());
            }
            _ => outcome.saved()?,
        };
        match self.place {
            Place::Group(_) => require_all_rings(user.spread_news().await?)?,
            Place::Project(_) => user.await_rings(project).await?,
        }
        let who = &user.identities([self.member]).await[&self.member];
        eprintln!("a recovery had given {who} back a right that you took away; it is taken away again");
        Ok(())
    }
}
