//! What the parts of a server share from their start.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::{Directory, Hash, SecretKey, ServerId, Verifier};

use crate::{Disk, Uplink};

/// What each part of a server is given at its start.
#[derive(Clone)]
pub struct Context {
    pub me: ServerId,
    pub identity: SecretKey,
    pub directory: Arc<Directory>,
    pub verifier: Verifier,
    pub disk: Arc<dyn Disk>,
    pub uplink: Uplink,
    /// Secret, and different at every start. Keys, nonces and jitter are drawn from it.
    pub entropy: Hash,
    /// The time that a signature and a sync take, as configured by the operator. A leader's deadlines allow for
    /// both.
    pub sign_time: Duration,
    pub sync_time: Duration,
}
