//! Rule W23: a ring confirms one entry of its state to a reader, who puts the outcome in a certificate file.

use keel_proof::{Attested, Refusal, Request, Right};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn attest(&self, request: &Request, attested: &Attested) -> Step {
        self.require_right(request, Right::Read)?;
        let (key, state) = (&request.key, &self.state);
        let is_so = match attested {
            Attested::Version(version) => {
                let number = version.number;
                let kept =
                    [state.latest(key)?, state.old_version(key, number)?, state.pinned_version(key, number)?];
                kept.iter().flatten().any(|kept| kept == version)
            }
            Attested::Cited { snapshot, folder, cited } => {
                state.cited(key.project, snapshot, folder)?.as_ref() == Some(cited)
            }
        };
        require(is_so, Refusal::Outdated)
    }
}
