//! After a recovery: giving again the lost revocations and orders on privacy that anyone has kept (rule O5), and this
//! profile's other lost orders that protect data.
//! The invitations that may have been used in the lost history are ended too.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use keel_admin::{Amendment, Operator, Remote, RingSurvey, Survey};
use keel_client::{Pick, Recency};
use keel_proof::catalog::{Record, User};
use keel_proof::group::Group;
use keel_proof::{Command, Key, Order, ProjectId, RingId, VersionNumber};

use super::admin_ctx::AdminCtx;
use super::signing::ask;
use super::words;
use crate::commands::user::show::{date, printable};

const PAGE: u32 = 100;

/// The provisional rings reopen only once they have read the catalog's log, so none of them ever serves a revoked key.
pub async fn repeat_before_reopening(admin_ctx: &AdminCtx) -> Result<()> {
    let operator = without_floors(admin_ctx);
    let survey = operator.survey().await;
    let catalog = &survey.rings[&RingId::CATALOG];
    if catalog.committee().is_provisional && catalog.has_quorum() {
        let mut lost = lost_orders(admin_ctx, &operator, &survey).await?;
        add_unfinished_revocations(admin_ctx, &operator, &survey, &mut lost).await?;
        // An operator who declines is asked again at the end.
        if !lost.is_empty() && is_agreed(admin_ctx, &lost) {
            operator.restore_administrators().await?;
            operator.amend(&admin_ctx.keyring, lost).await?;
        }
    }
    Ok(())
}

pub async fn repeat(admin_ctx: &AdminCtx) -> Result<()> {
    let operator = without_floors(admin_ctx);
    let survey = operator.survey().await;
    let is_retired =
        |ring: &&RingSurvey| operator.directory().has_retired_administrators_of(ring.committee());
    if survey.rings.values().filter(is_retired).any(RingSurvey::has_quorum) {
        // The members pass on any ring that this misses.
        operator.spread_appointment().await?;
        operator.announce_appointment().await?;
    }
    repeat_protections(admin_ctx, &operator, &survey).await?;
    // The catalog takes the new addresses of only f members at once.
    for server in operator.directory().readdressed() {
        let (old, new) = (operator.user().record(server.key(), Recency::Fresh).await?, server);
        operator.amend(&admin_ctx.keyring, vec![Amendment { old, new }]).await?;
    }
    Ok(())
}

async fn repeat_protections(
    admin_ctx: &AdminCtx,
    operator: &Operator<Remote>,
    survey: &Survey,
) -> Result<()> {
    let lost = lost_orders(admin_ctx, operator, survey).await?;
    if lost.is_empty() {
        return Ok(());
    }
    ensure!(
        is_agreed(admin_ctx, &lost),
        "those orders are not in force; run this command again, and answer y or add --yes"
    );
    operator.amend(&admin_ctx.keyring, lost).await?;
    ensure!(
        operator.user().spread_news().await?.is_empty(),
        "some rings have yet to learn who is revoked; they will, as `keel status` shows"
    );
    Ok(())
}

/// Asks about each revocation that may have been finished and then lost, and fails without an answer.
///
/// ⚠ `--yes` is none. One administrator can begin a revocation of anyone, and it can never be undone.
async fn add_unfinished_revocations(
    admin_ctx: &AdminCtx,
    operator: &Operator<Remote>,
    survey: &Survey,
    lost: &mut Vec<Amendment>,
) -> Result<()> {
    let Some(went_back_to) = survey.losses(ProjectId::CATALOG).iter().map(|it| it.start).min() else {
        return Ok(());
    };
    let mut in_doubt = BTreeMap::new();
    for order in admin_ctx.keyring.unfinished_revocations()?.iter().filter(|it| !it.has_expired(went_back_to))
    {
        in_doubt.extend(order.revoked().map(|user| (user.key, (user.clone(), order.planned))));
    }
    for (user, planned) in in_doubt.into_values() {
        let new = Record::User(user);
        let old = operator.user().record(new.key(), Recency::Fresh).await?;
        if is_revoked(old.as_ref()) || lost.iter().any(|it| it.new.key() == new.key()) {
            continue;
        }
        say!(
            "A signer has kept this order of {}, and did not see whether it got all its signatures:",
            date(planned)
        );
        say!("  {}", printable(&words::record(admin_ctx.directory(), &new)));
        let Some(was_given) = ask("Was it given, so that it must be given again?")? else {
            bail!(
                "the rings stay closed, since they might serve a user who was revoked. Ask that order's signers, run this \
                 command again, and answer y or n. --yes is no answer to this"
            );
        };
        if was_given {
            lost.push(Amendment { old, new });
        }
    }
    Ok(())
}

fn is_revoked(record: Option<&Record>) -> bool {
    matches!(record, Some(Record::User(User { revoked: true, .. })))
}

/// The profile's own floors may be lost.
fn without_floors(admin_ctx: &AdminCtx) -> Operator<Remote> {
    Operator::remote(admin_ctx.user_ctx.user.without_floors(admin_ctx.user_ctx.profile.key().clone()))
}

fn is_agreed(admin_ctx: &AdminCtx, lost: &[Amendment]) -> bool {
    say!("The catalog has lost orders that were signed, or may have lost the use of invitations. It is to:");
    lost.iter().for_each(|it| say!("  {}", printable(&words::record(admin_ctx.directory(), &it.new))));
    admin_ctx.confirm("Go ahead?").is_ok()
}

async fn lost_orders(
    admin_ctx: &AdminCtx,
    operator: &Operator<Remote>,
    survey: &Survey,
) -> Result<Vec<Amendment>> {
    let (losses, mut lost) = (survey.losses(ProjectId::CATALOG), Vec::new());
    let Some(latest) = losses.iter().map(|it| it.start).max() else { return Ok(lost) };
    let (user, catalog) = (operator.user(), &survey.rings[&RingId::CATALOG].epoch_chain);
    let given = operator.signed_orders(&admin_ctx.keyring.given()?, catalog).await;
    for revoked in
        BTreeMap::from_iter(given.iter().flat_map(Order::revoked).map(|it| (it.key, it))).into_values()
    {
        let new = Record::User(revoked.clone());
        let old = user.record(new.key(), Recency::Fresh).await?;
        if !is_revoked(old.as_ref()) {
            lost.push(Amendment { old, new });
        }
    }
    let mut last = BTreeMap::new();
    for order in given {
        if let Command::Publish(records) = order.command {
            last.extend(records.into_iter().map(|(replaces, it)| (it.key(), (order.planned, replaces, it))));
        }
    }
    for (key, (planned, replaces, given)) in last {
        if !matches!(given, Record::PrivateByDefault(true) | Record::Group(_)) {
            continue;
        }
        let found = user.stat(&key, Pick::Latest, Recency::Fresh).await?.value;
        let old = found.as_ref().and_then(|it| Record::from_metadata(&it.metadata));
        // A later order may have changed a setting.
        let is_latest = found.is_none_or(|it| it.number <= replaces);
        let new = match (&old, given) {
            // A manager makes new versions of a group's record too, so its number does not clear her.
            (Some(Record::Group(_)), Record::Group(given))
                if is_latest || losses.iter().any(|it| it.contains(&planned)) =>
            {
                repeated(&given, &records_since(user, &key, replaces).await?).map(Record::Group)
            }
            (_, Record::Group(_)) => None,
            (_, given) if is_latest => Some(given),
            _ => None,
        };
        lost.extend(new.filter(|new| old.as_ref() != Some(new)).map(|new| Amendment { old, new }));
    }
    for invitation in user.open_invitations(Recency::Fresh).await? {
        // Revoking a user ends her name's invitation by itself.
        let ends_it = |it: &Amendment| matches!(&it.new, Record::User(user) if user.name == invitation.name);
        let old = Record::Invitation(invitation.clone().into());
        let found = user.stat(&old.key(), Pick::Latest, Recency::Fresh).await?.value;
        if found.is_some_and(|it| it.time <= latest) && !lost.iter().any(ends_it) {
            lost.push(Amendment { old: Some(old), new: Record::Invitation(invitation.ended().into()) });
        }
    }
    Ok(lost)
}

/// A group's records, from the latest back to the one that stood at this version.
async fn records_since(user: &keel_client::User, key: &Key, version: VersionNumber) -> Result<Vec<Group>> {
    let (mut groups, mut before) = (Vec::new(), None);
    loop {
        let page = user.history(key, before, PAGE, Recency::Fresh).await?.value;
        let Some(last) = page.last() else { return Ok(groups) };
        before = Some(last.number);
        for it in page {
            if let Some(Record::Group(group)) = Record::from_metadata(&it.metadata) {
                groups.push(group);
            }
            if it.number <= version {
                return Ok(groups);
            } else if it.number.count() == 1 {
                // A later order has made the group.
                return Ok(Vec::new());
            }
        }
    }
}

/// The group without the powers that a lost order took away, unless they have been given since. It gives none, since a later
/// order may be lost too.
fn repeated(given: &Group, since: &[Group]) -> Option<Group> {
    let mut group = since.first()?.clone();
    let was_appointed = |key| since.iter().any(|it| !it.managers.contains(&key));
    group.managers.retain(|key| given.managers.contains(key) || was_appointed(*key));
    if since.windows(2).all(|it| it[0].invitations <= it[1].invitations) {
        group.invitations = group.invitations.min(given.invitations);
    }
    Some(group)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rise_of_the_allowance_overrules_a_lost_order_that_lowered_it() {
        let group = |invitations| Group { name: "lab".into(), managers: [].into(), invitations };
        let after = |latest| repeated(&group(0), &[group(latest), group(50)]).unwrap().invitations;
        assert_eq!([10, 49, 60].map(after), [0, 0, 60]);
    }
}
