//! Stands where agreement does: holds every member's key, and certifies whatever it is given.

use std::sync::Arc;

use keel_machine::{Event, Snapshot};
use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::*;
use keel_rules::{Executed, Rules};

pub fn key(purpose: &str, number: u64) -> SecretKey {
    SecretKey::from_seed(Hash::of(purpose, &number).0)
}

pub struct Ring {
    directory: Arc<Directory>,
    pub lineage: Lineage,
    pub last: Executed,
    pub snapshot: Option<Snapshot>,
    pub view: View,
    verifier: Verifier,
}

impl Ring {
    pub fn new(directory: &Arc<Directory>, ring: RingId) -> Self {
        let (lineage, verifier) = (directory.lineage(ring).unwrap(), Verifier::default());
        let rules = Rules {
            directory: directory.clone(),
            committee: lineage.committee().clone(),
            verifier: verifier.clone(),
        };
        let last = rules.genesis(Arc::new(MemoryNodes::default()));
        Self { directory: directory.clone(), lineage, last, snapshot: None, view: View(0), verifier }
    }

    pub fn height(&self) -> Height {
        self.last.head.height
    }

    pub fn members(&self) -> Vec<ServerId> {
        let mut members: Vec<_> = self.lineage.committee().servers().collect();
        members.sort();
        members
    }

    fn seal(&self, server: ServerId, claim: Claim) -> Seal {
        let committee = self.lineage.committee();
        let mut keys = [key("voting", server.0.into()), key("second voting", server.0.into())].into_iter();
        let voting = keys.find(|key| key.public() == committee.member(server).unwrap().voting).unwrap();
        Seal::alone(&voting, &committee.statement(claim))
    }

    fn quorum(&self, claim: Claim) -> impl Iterator<Item = (ServerId, Seal)> {
        let signers = self.members().into_iter().take(self.lineage.committee().quorum());
        signers.map(move |server| (server, self.seal(server, claim)))
    }

    pub fn attest(&self, server: ServerId, nonce: Hash, position: Position) -> Attestation {
        Attestation { server, position, seal: self.seal(server, Claim::Fresh { nonce, position }) }
    }

    pub fn receipts(&self, project: ProjectId, content: Content, expires: Time) -> Vec<Receipt> {
        let epoch = self.lineage.committee().epoch;
        let seals = self.quorum(Claim::Receipt { project, content, expires });
        seals.map(|(server, seal)| Receipt { server, epoch, expires, seal }).collect()
    }

    /// Certifies a block in which every entry is saved.
    pub fn certify(&mut self, time: Time, entries: Vec<Entry>) -> Event {
        let committee = self.lineage.committee().clone();
        let rules = Rules { directory: self.directory.clone(), committee, verifier: self.verifier.clone() };
        let mut draft = rules.draft(&self.last.head, &self.last.state, self.view, time);
        for entry in entries {
            let outcome = draft.push(entry).unwrap();
            assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
        }
        let (block, executed) = draft.finish().unwrap();
        self.last = executed;
        Event::Certified { snapshot: self.sign(), blocks: vec![Arc::new(block)] }
    }

    /// The administrators order a new epoch that builds on this head.
    pub fn recover(&mut self, last: Executed) {
        let next = Committee {
            recovered_from: Some(last.head.hash()),
            ..self.lineage.committee().successor(self.view)
        };
        let command = Command::Recover { last: Box::new(last.head.clone()), next: Box::new(next) };
        let order = Order::new(self.directory.cluster, command).signed_by(&key("administrator", 0));
        let mandate = Mandate::new(self.directory.founding.charter(), Vec::new(), order);
        self.lineage.extend(&self.verifier, &[Succession::Recovery(Box::new(mandate))]).unwrap();
        self.last = last;
    }

    /// Certifies the last head, in the present view.
    pub fn sign(&mut self) -> Snapshot {
        let (head, view) = (self.last.head.clone(), self.view);
        let votes = self.quorum(Claim::Vote(Phase::Commit, head.ballot(view))).collect();
        let signed = Certificate(Arc::new(Quorum { phase: Phase::Commit, view, head, votes }));
        let certificate = self.verifier.certificate(self.lineage.committee(), signed.clone()).unwrap();
        if let Some(handover) = self.last.handover(&signed) {
            self.lineage.extend(&self.verifier, &[handover]).unwrap();
        }
        let snapshot =
            Snapshot { lineage: self.lineage.clone(), certificate, state: self.last.state.clone() };
        self.snapshot.insert(snapshot).clone()
    }
}
