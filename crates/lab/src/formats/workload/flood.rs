//! The `[flood]` table: one attacker who sends every server as much as it will take, up to a rate.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Flood {
    pub by: Flooder,
    /// The kinds of flood. The measured run is divided equally among them, in order.
    pub send: Vec<FloodKind>,
    /// Send only this, for the whole run.
    pub only: Option<FloodKind>,
    /// The rate to each server.
    pub megabytes_s: f64,
    /// How many connections an attacking client opens to each server. An attacking server opens one.
    pub connections: usize,
    /// How many further keys an attacking user makes owners of its projects. Its connections use them in turn.
    pub guests: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flooder {
    /// A client that the cluster does not know, with a new key for each connection.
    Stranger,
    /// An enrolled user who owns a project at every site.
    User,
    /// An attacker with the identity key of the first server that a `kill` fault stops, who sends in that server's
    /// name.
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
