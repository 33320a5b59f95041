//! Running one of PBFT's rules, and carrying out its effects on the log, the signer and the network.
//!
//! The certificates that a rule finds are returned to [`super::certify`], which applies them last because a
//! certificate may end the epoch.

use keel_machine::{Action, Notice, RareEvent};
use keel_proof::{Certificate, Verified, View};

use super::Replica;
use crate::blocks::BlockId;
use crate::ctx::Ctx;
use crate::pbft::{self, Pbft, Recipient};
use crate::wal::record::ReplicaRecord;

impl Replica {
    /// Returns the rule's result, and each certificate that the rule found, with whether the log has that certificate.
    pub(super) fn run_pbft<T>(
        &mut self,
        ctx: &mut Ctx,
        rule: impl FnOnce(&mut Pbft, &mut pbft::Ctx) -> T,
    ) -> (T, Vec<(Verified<Certificate>, bool)>) {
        let mut pbft_ctx = pbft::Ctx {
            blocks: &self.blocks,
            verifier: &ctx.context.verifier,
            time: ctx.now.time,
            in_doubt_before: self.restart.in_doubt_before(),
            certified: self.highest_certified(),
            may_sign: self.may_sign(ctx),
            effects: pbft::Effects::default(),
        };
        let before = self.pbft.held_lock().cloned();
        let result = rule(&mut self.pbft, &mut pbft_ctx);
        // A lock of another term may be on another branch (rule T3).
        if let Some((before, now)) = before.zip(self.pbft.held_lock())
            && before.header.term != now.header.term
        {
            self.earlier_locks.insert(0, before.into_inner());
        }
        let pbft::Effects { records, statements, messages, events, certificates } = pbft_ctx.effects;
        for record in records {
            ctx.log(self.ring(), ReplicaRecord::from(record));
        }
        for statement in statements {
            ctx.batch_signer.after_sync(ctx.now.instant, statement);
        }
        for (recipient, message) in messages {
            match recipient {
                Recipient::Member(member) => self.send(ctx, member, message),
                Recipient::AllMembers => self.broadcast(ctx, message),
            }
        }
        for event in events {
            self.on_pbft_event(ctx, event);
        }
        (result, certificates)
    }

    fn on_pbft_event(&mut self, ctx: &mut Ctx, event: pbft::Event) {
        match event {
            pbft::Event::EnteredView(view) => self.on_entered_view(ctx, view),
            pbft::Event::BeganView { view, base, should_propose } => {
                self.on_began_view(ctx, view, base, should_propose)
            }
            // An error is not held against anyone. The two statements may agree, or may be forged.
            pbft::Event::Suspected(evidence) => _ = self.on_evidence(ctx, *evidence),
            pbft::Event::Rare(what) => ctx.rare(self.ring(), what),
        }
    }

    fn on_entered_view(&mut self, ctx: &mut Ctx, view: View) {
        self.send_ahead(ctx);
        self.tell_of_new_view(ctx);
        if self.pacemaker.on_entered_view(&self.pacemaker_ctx(ctx), view) {
            ctx.rare(self.ring(), RareEvent::DeposedLeader);
        }
        if self.proposer.take().is_some() {
            ctx.context.uplink.on_deposed(ctx.now.instant);
        }
    }

    fn on_began_view(&mut self, ctx: &mut Ctx, view: View, base: BlockId, should_propose: bool) {
        let committee = self.pbft.committee();
        let (epoch, leader) = (committee.epoch, committee.leader(view).server);
        ctx.out.push(Action::Notice(Notice::View { ring: self.ring(), epoch, view, leader }));
        if should_propose {
            self.take_the_lead(ctx, base);
        }
        self.pacemaker.on_began_view();
        self.resubmit_all(ctx);
    }
}
