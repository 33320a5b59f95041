//! What the administrators may order. An order needs a threshold of their keys.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::Record;
use crate::{ClusterId, Hash, Invalid, PublicKey, SecretKey, Signature, Verified, Verifier, VersionNumber};
use crate::{Committee, Epoch, Head, RingId, ServerId, SiteId, Time};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Administrators {
    pub keys: BTreeSet<PublicKey>,
    pub threshold: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Writes records to the catalog. Each names the version that it replaces, or 0, against replay.
    Publish(Vec<(VersionNumber, Record)>),
    Seat(Seating),
    /// The members are to stop voting in this epoch for good.
    Fence {
        ring: RingId,
        epoch: Epoch,
    },
    /// After a fence: the ring goes on from `last`, with these members.
    Recover {
        last: Box<Head>,
        next: Box<Committee>,
    },
}

/// One server is to take another's seat in a ring, once it has copied the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seating {
    pub ring: RingId,
    pub leaver: ServerId,
    pub joiner: ServerId,
    pub site: SiteId,
    pub identity: PublicKey,
    /// The joiner's index among the members. 0 is the home.
    pub place: u8,
    pub expires: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub cluster: ClusterId,
    pub command: Command,
    pub signatures: Vec<(PublicKey, Signature)>,
}

impl Order {
    pub fn new(cluster: ClusterId, command: Command) -> Self {
        Self { cluster, command, signatures: Vec::new() }
    }

    pub fn digest(&self) -> Hash {
        Hash::of("keel/order/1", &(self.cluster, &self.command))
    }

    pub fn signed_by(mut self, administrator: &SecretKey) -> Self {
        self.signatures.push((administrator.public(), administrator.sign(&self.digest())));
        self
    }
}

impl Verifier {
    pub fn order<'a>(
        &self,
        cluster: ClusterId,
        administrators: &Administrators,
        order: &'a Order,
    ) -> Result<Verified<&'a Command>, Invalid> {
        if order.cluster != cluster {
            return Err(Invalid::Cluster);
        }
        let digest = order.digest();
        let mut signers = BTreeSet::new();
        for (key, signature) in &order.signatures {
            if administrators.keys.contains(key) && signers.insert(key) {
                self.signature(key, &digest, signature)?;
            }
        }
        let (found, needed) = (signers.len(), usize::from(administrators.threshold.max(1)));
        if found < needed {
            Err(Invalid::TooFewSigners { found, needed })
        } else {
            Ok(Verified(&order.command))
        }
    }
}
