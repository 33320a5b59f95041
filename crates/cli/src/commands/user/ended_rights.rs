//! Taking away again the rights that this profile has taken away or lowered, and that a recovery has given back.

use std::fs;

use anyhow::Result;
use keel_client::{EndedRight, Error, PlaceOfRight, Recency, User};
use keel_proof::group::Membership;
use keel_proof::{Key, Op, Outcome, ProjectId, Refusal};

use super::exit::is_unavailable;
use super::show::printable;
use super::user_ctx::UserCtx;
use crate::commands::files;

/// One that fails holds up no other, and a project or group that is unavailable is waited for only once.
pub async fn end_again(user_ctx: &UserCtx) -> Result<()> {
    let (folder, mut result) = (EndedRight::folder_in(user_ctx.profile.folder()), Ok(()));
    let mut unavailable = Vec::new();
    for file in folder.try_exists()?.then(|| fs::read_dir(&folder)).transpose()?.into_iter().flatten() {
        let path = file?.path();
        let attempt = async {
            let ended: EndedRight = files::read(&path)?;
            if unavailable.contains(&ended.place) {
                return Ok(());
            }
            let repeated = repeat(&ended, &user_ctx.user).await;
            unavailable.extend(repeated.as_ref().is_err_and(is_unavailable).then_some(ended.place));
            repeated
        };
        if path.extension().is_some_and(|it| it == "keel") {
            result = result.and(attempt.await);
        }
    }
    result
}

/// For a change that this profile can no longer make.
async fn pass_on(ended: &EndedRight, user: &User, has: &str) {
    let who = &user.identities([ended.member]).await[&ended.member];
    let (place, keeper) = match ended.place {
        PlaceOfRight::Group(group) => (user.identities([group]).await[&group].to_string(), "a manager"),
        PlaceOfRight::Project(id) => {
            let known = user.client().known_projects().into_iter().find(|it| it.id == id);
            (known.map_or("a project".into(), |it| format!("keel://{}", printable(&it.name))), "an owner")
        }
    };
    eprintln!(
        "{who} {has} a right in {place} that you took away, and you cannot take it away again; tell {keeper}"
    );
}

async fn repeat(ended: &EndedRight, user: &User) -> Result<()> {
    let (project, op, is_back) = match ended.place {
        PlaceOfRight::Group(group) => {
            let op = Op::SetMember(Membership { group, user: ended.member, is_member: false });
            (ProjectId::CATALOG, op, user.is_member(group, ended.member).await? == Some(true))
        }
        PlaceOfRight::Project(project) => {
            let is_back = match user.members(project, Recency::Fresh).await {
                Err(Error::Denied) if ended.right.is_none() && ended.member != user.key() => {
                    pass_on(ended, user, "may have").await;
                    false
                }
                // She is no owner now, and must say what she knows before an owner confirms the members.
                Err(Error::Refused(Refusal::Unconfirmed)) if ended.member != user.key() => {
                    pass_on(ended, user, "may have").await;
                    false
                }
                Err(Error::NotFound(_) | Error::Denied | Error::Refused(Refusal::Unconfirmed)) => false,
                rings => rings?.iter().any(|rights| rights.get(&ended.member).copied() > ended.right),
            };
            (project, Op::Share { grants: vec![(ended.member, ended.right)] }, is_back)
        }
    };
    if !is_back {
        return Ok(());
    }
    let outcome = user.submit(&user.prepare(Key::new(project, ""), op.guarded(ended.at))?).await?;
    match outcome.value {
        Outcome::Refused(Refusal::Overtaken) => return Ok(()),
        Outcome::Refused(Refusal::Denied | Refusal::Invalid) => {
            pass_on(ended, user, "has").await;
            return Ok(());
        }
        _ => outcome.saved()?,
    };
    match ended.place {
        PlaceOfRight::Group(_) => keel::raw::require_all_rings(user.spread_news().await?)?,
        PlaceOfRight::Project(_) => user.await_rings(project).await?,
    }
    let who = &user.identities([ended.member]).await[&ended.member];
    eprintln!("a recovery had given {who} back a right that you took away; it is taken away again");
    Ok(())
}
