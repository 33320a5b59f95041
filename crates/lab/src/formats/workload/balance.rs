//! The `[balance]` table: a policy for automatic balancing, which the lab signs once the preload is over.

use keel_proof::balance::Limits;
use serde::{Deserialize, Serialize};

/// The keys and their defaults are those of [`Limits`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Balance {
    pub period_s: Option<u32>,
    pub ring_updates_per_s: Option<u32>,
    pub ring_bytes: Option<u64>,
    pub most_rings: Option<u32>,
    pub at_once: Option<u32>,
    pub rest_s: Option<u32>,
    pub replace_after_s: Option<u32>,
    pub split_by_name: Option<bool>,
}

impl Balance {
    pub fn limits(&self) -> Limits {
        let usual = Limits::default();
        Limits {
            period_s: self.period_s.unwrap_or(usual.period_s),
            ring_updates_per_s: self.ring_updates_per_s.unwrap_or(usual.ring_updates_per_s),
            ring_bytes: self.ring_bytes.unwrap_or(usual.ring_bytes),
            most_rings: self.most_rings.unwrap_or(usual.most_rings),
            at_once: self.at_once.unwrap_or(usual.at_once),
            rest_s: self.rest_s.unwrap_or(usual.rest_s),
            replace_after_s: self.replace_after_s.or(usual.replace_after_s),
            split_by_name: self.split_by_name.unwrap_or(usual.split_by_name),
        }
    }
}
