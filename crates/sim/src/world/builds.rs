//! Which build each server runs: this one, or that of the made-up next level (rule E11).

use keel_proof::{Op, Ruleset, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

use super::Sim;
use crate::Node;
use crate::check::{Verdict, require};

impl Sim {
    pub fn build(&self, server: ServerId) -> Ruleset {
        self.hosts[server.0 as usize].build
    }

    /// Kills the server, whose next start is with a build of this level.
    pub fn install(&mut self, server: ServerId, build: Ruleset) {
        self.kill(server);
        self.trace_fault(format_args!("s{server} gets the build of level {build}"));
        for index in self.all_hosts_of(server) {
            self.hosts[index].build = build;
        }
    }

    /// One program stands for both builds, so this checks what the earlier could not have decoded.
    pub(super) fn check_decodable(&self, from: Node, to: ServerId, message: &Message) -> Verdict {
        let is_honest = matches!(from, Node::Server(server) if !self.is_liar(server));
        let is_unknown = is_honest && self.build(to) < Ruleset::MADE_UP && is_made_up(message);
        require(!is_unknown, "a server is sent only what its build knows", || {
            format!("{from} sent s{to} {message:?}")
        })
    }
}

fn is_made_up(message: &Message) -> bool {
    matches!(message, Message::Consensus(ToConsensus::Member { message: ToMember::MadeUp, .. }))
        || message.users_entries().iter().any(|entry| entry.signed.request.op == Op::MadeUp)
}
