//! Taking away again the rights that this profile has taken away or lowered, and that a recovery has given back.

use keel_client::{EndedRight, Error, PlaceOfRight, Recency, User, printable};
use keel_proof::catalog::{Record, user_key};
use keel_proof::group::Membership;
use keel_proof::{Key, Op, ProjectId, Refusal};

use super::{Report, notes_in};
use crate::Result;
use crate::error::About;
use crate::raw::{Handle, require_all_rings};

/// One that fails holds up no other, and a project or group that is unavailable is waited for only once.
pub async fn end_again(handle: &Handle, report: Report<'_>) -> Result<()> {
    let user = &handle.user;
    let (mut notes, mut failures) = notes_in::<EndedRight>(&EndedRight::folder_in(handle.profile.folder()));
    // She needs her own rights for the rest, and may have one through a group.
    notes.sort_by_key(|it| (is_herself(it, user), !matches!(it.place, PlaceOfRight::Project(_)), it.at));
    let mut unavailable = Vec::new();
    for ended in notes {
        if unavailable.contains(&ended.place) {
            continue;
        }
        if let Err(failure) = repeat(&ended, user, report).await {
            if failure.may_pass() {
                unavailable.push(ended.place);
            }
            failures.push(failure);
        }
    }
    super::first_of(failures)
}

fn is_herself(ended: &EndedRight, user: &User) -> bool {
    match ended.place {
        PlaceOfRight::Project(project) => ended.member == user.key_in(project),
        PlaceOfRight::OwnDevices => ended.member == user.key(),
        PlaceOfRight::Group(_) | PlaceOfRight::Cluster => ended.member == user.person(),
    }
}

/// Adds the profile's own device again, if a recovery of the catalog has lost it within its invitation's hour.
pub async fn add_device_again(handle: &Handle, report: Report<'_>) -> Result<()> {
    let Some(device) = handle.profile.device() else { return Ok(()) };
    if handle.user.device(device.key(), Recency::Fresh).await?.is_none() {
        // That would put her into the group again, and her manager may have removed her (rule W30).
        if device.sign_in().is_some()
            && handle.user.record(user_key(&device.person()), Recency::Fresh).await?.is_none()
        {
            report("a recovery has lost this enrolment; she must sign in at her lab's site again".into());
            return Ok(());
        }
        let advice = "add it again, with a new `keel device invite` and `keel login --device`, and then run this again";
        require_all_rings(handle.user.add_device(device).await.about(advice)?)?;
        report("a recovery had lost this device; it is one of yours again".into());
    }
    Ok(())
}

/// For a device or a person that this profile has ended.
async fn end_keys_again(ended: &EndedRight, user: &User, report: Report<'_>) -> Result<()> {
    let key = ended.member;
    let missed = if ended.place == PlaceOfRight::Cluster {
        let record = user.record(user_key(&key), Recency::Fresh).await?;
        if record.is_none() {
            report(format!(
                "a recovery has lost the enrolment of {key:.8}, whom you had ended. If she joins at a lab's site again, she \
                 is in no group; run this again then, to end her"
            ));
        }
        if !matches!(record, Some(Record::User(person)) if !person.revoked) {
            return Ok(());
        }
        user.end_person(&user.person_of(key).await?).await
    } else {
        let is_live = user.devices_of(user.person(), Recency::Fresh).await?.live.contains(&key);
        // If the catalog has lost the device too, it could add itself again.
        if !is_live && (key == user.person() || user.device(key, Recency::Fresh).await?.is_some()) {
            return Ok(());
        }
        user.end_device(key).await
    };
    match missed {
        Err(Error::Refused(Refusal::Denied | Refusal::Invalid) | Error::NotEnrolled) => {
            pass_on(ended, user, "has", report).await
        }
        missed => {
            require_all_rings(missed?)?;
            report(format!("a recovery had lost the end of key {key:.8}; it is ended again"));
        }
    }
    Ok(())
}

/// Whose right it is, where, and who can change it.
async fn describe(ended: &EndedRight, user: &User) -> (String, String, &'static str) {
    let who = user.identities([ended.member]).await[&ended.member].to_string();
    let (place, keeper) = match ended.place {
        PlaceOfRight::Group(group) => (user.identities([group]).await[&group].to_string(), "a manager"),
        PlaceOfRight::OwnDevices | PlaceOfRight::Cluster => ("the cluster".into(), "the administrators"),
        PlaceOfRight::Project(id) => {
            let known = user.client().known_projects().into_iter().find(|it| it.id == id);
            (known.map_or("a project".into(), |it| format!("keel://{}", printable(&it.name))), "an owner")
        }
    };
    (who, place, keeper)
}

/// For a change that this profile can no longer make.
async fn pass_on(ended: &EndedRight, user: &User, has: &str, report: Report<'_>) {
    let (who, place, keeper) = describe(ended, user).await;
    report(format!(
        "{who} {has} a right in {place} beyond what you last left her. Someone may have given it since, or a recovery may \
         have lost your change. You can no longer change it, so tell {keeper}"
    ));
}

pub async fn repeat(ended: &EndedRight, user: &User, report: Report<'_>) -> Result<()> {
    let (project, op, is_back) = match ended.place {
        PlaceOfRight::OwnDevices | PlaceOfRight::Cluster => return end_keys_again(ended, user, report).await,
        PlaceOfRight::Group(group) => {
            let op = Op::SetMember(Membership { group, user: ended.member, is_member: false });
            (ProjectId::CATALOG, op, user.is_member(group, ended.member).await? == Some(true))
        }
        PlaceOfRight::Project(project) => {
            let is_back = match user.lasting_right_of(project, ended.member).await {
                Err(Error::Denied) if ended.right.is_none() && !is_herself(ended, user) => {
                    pass_on(ended, user, "may have", report).await;
                    false
                }
                // She is no owner now, and must say what she knows before an owner confirms the members.
                Err(Error::Refused(Refusal::Unconfirmed)) if !is_herself(ended, user) => {
                    pass_on(ended, user, "may have", report).await;
                    false
                }
                Err(Error::NotFound(_) | Error::Denied | Error::Refused(Refusal::Unconfirmed)) => false,
                right => right? > ended.right,
            };
            (project, Op::Share { grants: vec![(ended.member, ended.right)] }, is_back)
        }
    };
    if !is_back {
        return Ok(());
    }
    let update = user.prepare(Key::new(project, ""), op.guarded(ended.at))?;
    match user.submit(&update).await.and_then(|outcome| outcome.saved()) {
        // Only a person's decision puts anyone into a group.
        Err(Error::Refused(Refusal::Overtaken)) if project == ProjectId::CATALOG => return Ok(()),
        // That may have been a confirmation, or below level 4 another's repetition.
        Err(Error::Refused(Refusal::Overtaken)) => {
            let (who, place, _) = describe(ended, user).await;
            report(format!(
                "{who} has a right in {place} beyond what you last left her. It has been set since, so it stays. If \
                 nobody meant to give it, take it away again"
            ));
            return Ok(());
        }
        Err(Error::Denied | Error::Refused(Refusal::Denied | Refusal::Invalid)) => {
            pass_on(ended, user, "has", report).await;
            return Ok(());
        }
        saved => saved?,
    };
    match ended.place {
        PlaceOfRight::Project(_) => user.await_rings(project).await?,
        _ => require_all_rings(user.spread_news().await?)?,
    }
    let who = &user.identities([ended.member]).await[&ended.member];
    report(format!("a recovery had given {who} back a right that you took away; it is taken away again"));
    Ok(())
}
