//! After a recovery: giving again this profile's orders that protect data, if the catalog and every ring have lost them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use keel_admin::{Amendment, Operator};
use keel_client::{Pick, Recency};
use keel_proof::catalog::{Record, User};
use keel_proof::{Command, RingId};

use super::admin_ctx::AdminCtx;
use super::words;
use crate::commands::user::show::printable;

pub async fn repeat(admin_ctx: &AdminCtx) -> Result<()> {
    let client = admin_ctx.user_ctx.user.client();
    let was_lossy = |order: &Command| matches!(order, Command::Recover { next, .. } if next.is_provisional);
    if !client
        .catalog_epoch_changes()
        .iter()
        .filter_map(|it| it.recovery_order())
        .any(|it| was_lossy(it.command()))
    {
        return Ok(());
    }
    // Until the catalog has read the rings, they may still have those orders.
    if admin_ctx.operator.survey().await.rings[&RingId::CATALOG].committee().is_provisional {
        return Ok(());
    }
    let published = admin_ctx.keyring.given()?.into_iter().flat_map(|order| match order.command {
        Command::Publish(records) => records,
        _ => Vec::new(),
    });
    let last = BTreeMap::from_iter(published.map(|(replaces, record)| (record.key(), (replaces, record))));
    // The profile's own floors may be lost.
    let (user, mut lost) = (client.user(admin_ctx.user_ctx.profile.key().clone()), Vec::new());
    for (key, (replaces, new)) in last {
        if protects(&new) {
            let is_revocation = matches!(new, Record::User(_));
            let found = user.stat(&key, Pick::Latest, Recency::Fresh).await?.value;
            let old = found.as_ref().and_then(|it| Record::from_metadata(&it.metadata));
            // A later order may have changed a setting. None undoes a revocation.
            if old.as_ref().is_none_or(|old| !protects(old))
                && (is_revocation || found.is_none_or(|it| it.number <= replaces))
            {
                lost.push(Amendment { old, new });
            }
        }
    }
    if lost.is_empty() {
        return Ok(());
    }
    say!("The catalog lacks orders that were given from this profile. Once more, it is to:");
    lost.iter().for_each(|it| say!("  {}", printable(&words::record(admin_ctx.directory(), &it.new))));
    let agreed = admin_ctx.confirm("Go ahead?").is_ok();
    ensure!(agreed, "those orders are not in force; run this command again, and answer y or add --yes");
    Operator::remote(user.clone()).amend(&admin_ctx.keyring, lost).await?;
    let missed = user.spread_news().await?;
    ensure!(
        missed.is_empty(),
        "some rings have yet to learn who is revoked; they will, as `keel status` shows"
    );
    Ok(())
}

fn protects(record: &Record) -> bool {
    matches!(record, Record::User(User { revoked: true, .. }) | Record::PrivateByDefault(true))
}
