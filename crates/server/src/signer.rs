//! A server's only signer. It makes one signature at a time, in the order of the requests.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use keel_machine::{Input, Part};
use keel_proof::{Hash, SecretKey, Verifier};

use crate::Error;
use crate::mailbox::Mailboxes;

pub(crate) enum Signer {
    /// Signs on the caller's thread, since a signature takes less time than waking another thread would.
    Inline(Verifier, Arc<Mailboxes>),
    Slow(mpsc::Sender<(Part, SecretKey, Hash)>),
}

impl Signer {
    pub fn new(delay: Duration, verifier: Verifier, mailboxes: Arc<Mailboxes>) -> Result<Self, Error> {
        let inline = Self::Inline(verifier, mailboxes);
        if delay.is_zero() {
            return Ok(inline);
        }
        let (sender, asked) = mpsc::channel();
        let sign_all = move || {
            for (part, key, digest) in asked {
                thread::sleep(delay);
                inline.sign(part, key, digest);
            }
        };
        thread::Builder::new().name("signer".into()).spawn(sign_all).map_err(Error::Thread)?;
        Ok(Self::Slow(sender))
    }

    /// Whether [`Self::sign`] has posted its signature by the time that it returns.
    pub fn is_inline(&self) -> bool {
        matches!(self, Self::Inline(..))
    }

    pub fn sign(&self, part: Part, key: SecretKey, digest: Hash) {
        match self {
            Self::Inline(verifier, mailboxes) => {
                mailboxes.tell(part, Input::Signed(verifier.sign(&key, &digest)))
            }
            Self::Slow(sender) => sender.send((part, key, digest)).expect("the signer outlives the parts"),
        }
    }
}
