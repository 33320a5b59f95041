//! What a running server does about levels (rule E11): it stops at one that it does not know.

use std::sync::mpsc;

use keel_proof::Ruleset;

use crate::Error;

pub(crate) struct Levels {
    build: Ruleset,
    stop: mpsc::Sender<Error>,
}

impl Levels {
    pub fn new(build: Ruleset, stop: mpsc::Sender<Error>) -> Self {
        Self { build, stop }
    }

    /// Stops the server unless it knows this level, which a verified epoch chain has reached.
    pub fn require(&self, level: Ruleset) {
        if level > self.build {
            _ = self.stop.send(Error::Behind { cluster: level, build: self.build });
        }
    }
}
