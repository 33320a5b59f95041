//! After a recovery, the site repeats its people's lost removals. It does not wait for them to sign in (rule W30).

use std::time::Duration;

use axum::http::StatusCode;
use futures_util::{StreamExt, stream};
use keel_proof::Hash;

use super::members::Members;

/// How often the site looks for a recovery.
const PERIOD: Duration = Duration::from_secs(2);

const ACCOUNTS_AT_ONCE: usize = 16;

/// Goes through all accounts at the start, and whenever a ring has been recovered or the level has risen.
pub async fn keep_repairing(members: &Members) {
    let mut known = None;
    let mut due = Vec::new();
    loop {
        // A site that holds no key opens no connection.
        let accounts = members.accounts().inspect_err(|failure| tracing::warn!("{}", failure.detail));
        if let Some(accounts) = accounts.ok().filter(|accounts| !accounts.is_empty())
            && let Ok(now) = members.site().recoveries().await
        {
            let may_have_lost = now.are_any();
            if known.as_ref() != Some(&now) {
                known = Some(now);
                due = accounts;
            }
            let repairs = stream::iter(due).map(|account| repair(members, account, may_have_lost));
            due = repairs.buffer_unordered(ACCOUNTS_AT_ONCE).filter_map(std::future::ready).collect().await;
        }
        tokio::time::sleep(PERIOD).await;
    }
}

/// Returns the account if it is to be tried again.
async fn repair(members: &Members, account: Hash, may_have_lost: bool) -> Option<Hash> {
    let failure = members.repair(account, may_have_lost).await.err()?;
    tracing::warn!("cannot repeat all changes of the account {account}: {}", failure.detail);
    (failure.status == StatusCode::SERVICE_UNAVAILABLE).then_some(account)
}
