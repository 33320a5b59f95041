//! A core with one user, a clock that moves when told, and a record of what it sends.

use std::time::Duration;

use keel_client::Error;
use keel_client::core::{Core, Done, INTRODUCTION, Operation, Output, Session};
use keel_machine::{Instant, Now};
use keel_proof::{Hash, SecretKey, ServerId, SiteId, Verifier};
use keel_wire::reads::ToReads;
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::ring::{Ring, START, secret};

pub const PATIENCE: Duration = Duration::from_secs(10);

pub struct Stage {
    pub core: Core,
    pub session: Session,
    pub now: Now,
    pub tag: Tag,
    pub timeout: Duration,
    out: Vec<Output>,
}

pub fn is_introduction(message: &Message) -> bool {
    matches!(message, Message::Reads(ToReads::Read(read)) if read.tag == INTRODUCTION)
}

impl Stage {
    pub fn new(ring: &Ring, site: SiteId, user: SecretKey) -> Self {
        Self {
            core: Core::new(ring.directory.clone(), site, Verifier::default(), Hash::default()),
            session: Session::new(user, ring.directory.cluster, &secret("link", 0).public()),
            now: Now { instant: Instant::default(), time: START },
            tag: Tag(0),
            timeout: PATIENCE,
            out: Vec::new(),
        }
    }

    /// Starts an operation, and cancels the previous one if it has not ended.
    pub fn start(&mut self, operation: Operation) {
        self.core.cancel(self.tag);
        self.out.clear();
        self.tag = self.core.start(self.now, &self.session, operation, self.timeout, &mut self.out);
    }

    /// Starts an operation, and leaves the previous one running.
    pub fn start_another(&mut self, operation: Operation) {
        self.tag = self.core.start(self.now, &self.session, operation, self.timeout, &mut self.out);
    }

    pub fn reply(&mut self, from: ServerId, reply: Reply) {
        self.core.receive(self.now, from, self.tag, reply, &mut self.out);
    }

    pub fn answer_introduction(&mut self, from: ServerId, reply: Reply) {
        self.core.receive(self.now, from, INTRODUCTION, reply, &mut self.out);
    }

    pub fn link(&mut self, server: ServerId, up: bool) {
        self.core.link(self.now, server, up, &mut self.out);
    }

    pub fn pass_time(&mut self, time: Duration) {
        self.now = Now { instant: self.now.instant + time, time: self.now.time + time };
        self.core.poll(self.now, &mut self.out);
    }

    /// Lets time pass until the next timer, and returns how long that was.
    pub fn wait(&mut self) -> Duration {
        let time = self.core.deadline().expect("something is pending").since(self.now.instant);
        self.pass_time(time);
        time
    }

    pub fn wait_for_the_end(&mut self) -> Error {
        loop {
            match self.result() {
                Some(result) => return result.unwrap_err(),
                None => drop(self.wait()),
            }
        }
    }

    /// The messages sent since the last call, except introductions.
    pub fn sent(&mut self) -> Vec<(ServerId, Message)> {
        Vec::from_iter(self.sent_in_all().into_iter().filter(|(_, message)| !is_introduction(message)))
    }

    pub fn sent_in_all(&mut self) -> Vec<(ServerId, Message)> {
        let sends = self.out.extract_if(.., |output| matches!(output, Output::Send(..)));
        sends
            .filter_map(
                |output| if let Output::Send(to, message) = output { Some((to, message)) } else { None },
            )
            .collect()
    }

    pub fn result(&mut self) -> Option<Result<Done, Error>> {
        match self.out.extract_if(.., |output| matches!(output, Output::Finished(..))).next()? {
            Output::Finished(_, result) => Some(result),
            _ => None,
        }
    }

    pub fn liars(&mut self) -> Vec<ServerId> {
        self.core.cluster_view().lies().into_keys().collect()
    }
}
