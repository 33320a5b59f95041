//! One checker for each promise. The checkers share no logic with the servers or the client.
//!
//! | promise | checker |
//! |---|---|
//! | saved means 2f+1 signatures; nothing is saved without a quorum | `vote_monitor` |
//! | what is saved survives f faults and a site | `durability`, at each save and each deletion, and the audit at the end of a storm |
//! | no version expires early | `expiry` |
//! | one order of versions, and never a fork | `order`, `vote_monitor` |
//! | reads never go backward; a fresh read reflects every save | `recency` |
//! | forged data is never returned | `genuine` |
//! | an update applies at most once, and only if its condition holds | `once` |
//! | no honest member signs conflicting votes | `vote_monitor` |
//! | an honest member with an intact disk keeps its voting key | `keys` |

mod durability;
mod expiry;
mod genuine;
mod keys;
mod observation;
mod once;
mod order;
mod recency;
#[cfg(test)]
mod tests;
mod verdict;
mod vote_monitor;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use keel_proof::{Key, ServerId};

pub use durability::{is_durable, receipt_is_backed_by_disk, saved_chunks};
pub use keys::LoggedKeys;
pub use vote_monitor::VoteMonitor;

use crate::Node;
use crate::history::History;
pub use verdict::{Verdict, Violation, require};

/// The servers that count against f. The checkers excuse each from what its kind of fault explains.
#[derive(Default)]
pub struct Suspects {
    pub liars: BTreeSet<ServerId>,
    /// Servers that may have lost votes without noticing, and so may contradict those votes.
    pub forgetful: BTreeSet<ServerId>,
    /// Servers that may have lost content.
    pub damaged: BTreeSet<ServerId>,
}

/// Runs all the checkers that need only the users' history.
pub fn history(history: &History) -> Verdict {
    let updates = observation::updates(history);
    let observations = observation::all(history);
    let ledger = order::one_order(&observations)?;
    genuine::only_what_was_written(history, &observations, &updates)?;
    expiry::nothing_goes_early(history)?;
    once::at_most_once(history, &ledger, &updates)?;
    let ceilings = recency::ceilings(history, &observations, &ledger, &updates);
    recency::never_backward(&observations, &ceilings)?;
    recency::fresh(&observations, &ceilings)
}

/// The one of those that holds even if saves are lost: no number names two contents. A file that may have lost versions
/// has one order in each era, since a later era counts on from what was kept (rule T2). Any other has one in all.
pub fn numbers(history: &History, is_at_risk: impl Fn(&Key) -> bool) -> Verdict {
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    for seen in observation::all(history) {
        histories.entry(is_at_risk(&seen.key).then(|| seen.number.era())).or_default().push(seen);
    }
    histories.values().try_for_each(|observations| order::one_order(observations).map(drop))
}

impl Suspects {
    pub fn may_sign_anything(&self, server: ServerId) -> bool {
        self.liars.contains(&server) || self.forgetful.contains(&server)
    }

    /// Checks that one honest node does not accuse another. An accused server is avoided, so a false accusation
    /// costs the cluster a good server.
    pub fn check_accusation(&self, by: Node, accused: Node, why: impl fmt::Display) -> Verdict {
        let suspect = |node| matches!(node, Node::Server(server) if self.may_sign_anything(server));
        require(suspect(by) || suspect(accused), "the honest are not accused", || {
            format!("{by} accuses {accused}: {why}")
        })
    }
}
