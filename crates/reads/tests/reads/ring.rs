//! Takes the place of consensus: it holds every member's key, and certifies whatever it is given.

use std::sync::Arc;

use keel_execution::{Executed, Rules};
use keel_machine::{Event, Snapshot};
use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::*;

pub fn key(purpose: &str, number: u64) -> SecretKey {
    SecretKey::from_seed(Hash::of(purpose, &number).0)
}

pub struct Ring {
    directory: Arc<Directory>,
    pub epoch_chain: EpochChain,
    pub last: Executed,
    pub snapshot: Option<Snapshot>,
    pub view: View,
    verifier: Verifier,
}

impl Ring {
    pub fn new(directory: &Arc<Directory>, ring: RingId) -> Self {
        let (epoch_chain, verifier) = (directory.epoch_chain(ring).unwrap(), Verifier::default());
        let rules = Rules {
            directory: directory.clone(),
            committee: epoch_chain.committee().clone(),
            verifier: verifier.clone(),
        };
        let last = rules.genesis(Arc::new(MemoryNodes::default()));
        Self { directory: directory.clone(), epoch_chain, last, snapshot: None, view: View(0), verifier }
    }

    pub fn height(&self) -> Height {
        self.last.header.height
    }

    pub fn members(&self) -> Vec<ServerId> {
        let mut members: Vec<_> = self.epoch_chain.committee().servers().collect();
        members.sort();
        members
    }

    fn batch_signature(&self, server: ServerId, claim: Claim) -> BatchSignature {
        let committee = self.epoch_chain.committee();
        let mut keys = [key("voting", server.0.into()), key("second voting", server.0.into())].into_iter();
        let voting = keys.find(|key| key.public() == committee.member(server).unwrap().voting).unwrap();
        BatchSignature::alone(&voting, &committee.statement(claim))
    }

    fn quorum(&self, claim: Claim) -> impl Iterator<Item = (ServerId, BatchSignature)> {
        let signers = self.members().into_iter().take(self.epoch_chain.committee().quorum());
        signers.map(move |server| (server, self.batch_signature(server, claim)))
    }

    pub fn attest(&self, server: ServerId, nonce: Hash, position: Position) -> Attestation {
        Attestation {
            server,
            position,
            batch_signature: self.batch_signature(server, Claim::Fresh { nonce, position }),
        }
    }

    pub fn receipts(&self, project: ProjectId, content: Content, expires: Time) -> Vec<Receipt> {
        let epoch = self.epoch_chain.committee().epoch;
        let batch_signatures = self.quorum(Claim::Receipt { project, content, expires });
        batch_signatures
            .map(|(server, batch_signature)| Receipt { server, epoch, expires, batch_signature })
            .collect()
    }

    /// Certifies a block in which every entry is saved.
    pub fn certify(&mut self, time: Time, entries: Vec<Entry>) -> Event {
        let committee = self.epoch_chain.committee().clone();
        let rules = Rules { directory: self.directory.clone(), committee, verifier: self.verifier.clone() };
        let mut draft = rules.draft(&self.last.header, &self.last.state, self.view, time);
        for entry in entries {
            let outcome = draft.push(entry).unwrap();
            assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
        }
        let (block, executed) = draft.finish().unwrap();
        self.last = executed;
        Event::Certified { snapshot: self.sign(), blocks: vec![Arc::new(block)] }
    }

    /// The administrators order a new epoch that builds on this header.
    pub fn recover(&mut self, last: Executed) {
        let next = self.epoch_chain.committee().successor(self.view).recovering_from(last.header.hash());
        let command =
            Command::Recover { last: Box::new(last.header.clone()), next: Box::new(next), position: None };
        let order = Order::new(self.directory.cluster, command).signed_by(&key("administrator", 0));
        let proven_order = ProvenOrder::new(self.directory.founding.founding_summary(), Vec::new(), order);
        self.epoch_chain.extend(&self.verifier, &[EpochChange::Recovery(Box::new(proven_order))]).unwrap();
        self.last = last;
    }

    /// Certifies the last header, in the present view.
    pub fn sign(&mut self) -> Snapshot {
        let (header, view) = (self.last.header.clone(), self.view);
        let votes = self.quorum(Claim::Vote(Phase::Commit, header.vote_target(view))).collect();
        let signed = Certificate(Arc::new(QuorumCert { phase: Phase::Commit, view, header, votes }));
        let certificate = self.verifier.certificate(self.epoch_chain.committee(), signed.clone()).unwrap();
        if let Some(handover) = self.last.handover(&signed) {
            self.epoch_chain.extend(&self.verifier, &[handover]).unwrap();
        }
        let snapshot =
            Snapshot { epoch_chain: self.epoch_chain.clone(), certificate, state: self.last.state.clone() };
        self.snapshot.insert(snapshot).clone()
    }
}
