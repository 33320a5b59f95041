//! `[flood]`: one attacker who sends every server as much as it will take, up to a rate.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Flood {
    pub by: Flooder,
    /// The measured run is divided equally among these, in order.
    pub send: Vec<FloodKind>,
    /// Send only this, for the whole run.
    pub only: Option<FloodKind>,
    /// To each server.
    pub megabytes_s: f64,
    /// A client's, to each server. A server has one for each lane.
    pub connections: usize,
    /// A user makes so many further keys owners of its projects, and its connections use them in turn.
    pub guests: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flooder {
    /// Has a new key for each connection.
    Stranger,
    /// Is enrolled, and owns a project at every site.
    User,
    /// Has the identity key of the first server that a `kill` fault takes, and speaks in its place.
    KilledServer,
}

/// `lab/README.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodKind {
    UnfinishedFrames,
    Handshakes,
    Surveys,
    Awaits,
    Listings,
    Reads,
    FreshReads,
    Saves,
    LargeSaves,
    Labels,
    Shares,
    ForgedEpochs,
    Uploads,
    BadSignatures,
    Attests,
    Follows,
    Fetches,
    Heartbeats,
    Inquiries,
    Forwards,
    Proposals,
    ForgedEvidence,
    ForgedSyncInfos,
}

impl Flood {
    pub fn kinds(&self) -> &[FloodKind] {
        self.only.as_ref().map_or(&self.send, std::slice::from_ref)
    }
}

impl Default for Flood {
    fn default() -> Self {
        let (by, send) = (Flooder::Stranger, Vec::new());
        Self { by, send, only: None, megabytes_s: 20.0, connections: 100, guests: 0 }
    }
}

impl fmt::Display for FloodKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
