//! A server's only signer. It makes one signature at a time, in the order of the requests.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use keel_machine::{Input, Part};
use keel_proof::{Hash, SecretKey, Verifier};

use crate::Error;
use crate::parts::Parts;

pub(crate) enum Signer {
    /// Signs on the caller's thread, since a signature takes less time than waking another thread would.
    Inline(Verifier),
    Slow(mpsc::Sender<(Part, SecretKey, Hash)>),
}

impl Signer {
    pub fn new(delay: Duration, verifier: Verifier, parts: Arc<Parts>) -> Result<Self, Error> {
        if delay.is_zero() {
            return Ok(Self::Inline(verifier));
        }
        let (sender, asked) = mpsc::channel();
        let sign_all = move || {
            for (part, key, digest) in asked {
                thread::sleep(delay);
                parts.tell(part, Input::Signed(verifier.sign(&key, &digest)));
            }
        };
        thread::Builder::new().name("signer".into()).spawn(sign_all).map_err(Error::Thread)?;
        Ok(Self::Slow(sender))
    }

    /// Returns the signature if it is made at once. Otherwise the part is told of it later.
    pub fn sign(&self, part: Part, key: SecretKey, digest: Hash) -> Option<Input> {
        match self {
            Self::Inline(verifier) => Some(Input::Signed(verifier.sign(&key, &digest))),
            Self::Slow(sender) => {
                sender.send((part, key, digest)).expect("the signer outlives the parts");
                None
            }
        }
    }
}
