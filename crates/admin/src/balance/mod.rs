//! The parts of automatic balancing that run outside the catalog's execution: publishing the policy, observing the
//! cluster, and carrying out the catalog's decisions. `docs/inside/balancing.md` has the design.

mod balancer;
mod news;
mod observer;

use keel_client::{Client, Paging, Recency, User};
use keel_proof::balance::{Decision, Limits, Policy};
use keel_proof::catalog::{DECISIONS, Record};
use keel_proof::{Key, Listed, ProjectId, RingId};

pub use balancer::Balancer;
pub use observer::Observer;

/// A policy with these limits that excepts no server. The client must have read the catalog.
pub fn new_policy(client: &Client, limits: Limits) -> Policy {
    Policy::new((*client.committee(RingId::CATALOG)).clone(), limits)
}

/// The catalog's latest decision about each ring, the oldest first.
pub async fn decisions(user: &User, recency: Recency) -> Result<Vec<Decision>, keel_client::Error> {
    let (prefix, mut from, mut decisions) =
        (Key::new(ProjectId::CATALOG, DECISIONS), Some(String::new()), Vec::new());
    while let Some(start) = from {
        let page = user.list(&prefix, Paging::starting_at(&start), recency).await?.value;
        for item in page.items {
            if let Listed::File { version, .. } = item
                && let Some(Record::Decision(decision)) = Record::from_metadata(&version.metadata)
            {
                decisions.push(*decision);
            }
        }
        from = page.next;
    }
    decisions.sort_by_key(|decision| decision.time);
    Ok(decisions)
}
