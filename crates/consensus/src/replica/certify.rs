//! Rule C3: a certificate makes its header and all its ancestors final. The waiting clients are then answered.
//!
//! If the header is a handover, the [next epoch](super::epoch) begins.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Count, Event, Part, RareEvent, Run, Write};
use keel_proof::{Block, Certificate, EpochChange, Header, Invalid, Phase, QuorumCert, Time, Verified};

use super::Replica;
use crate::ctx::Ctx;
use crate::pbft::{self, Pbft, VerifiedQuorumCert};
use crate::wal::record::ReplicaRecord;

/// A certificate can be fetched again from the other members, so only about one in each such period is logged.
const LOG_SPACING: Duration = Duration::from_millis(100);

impl Replica {
    /// Runs one of PBFT's rules, and then applies the certificates that the rule has found.
    pub(super) fn agree<T>(&mut self, ctx: &mut Ctx, rule: impl FnOnce(&mut Pbft, &mut pbft::Ctx) -> T) -> T {
        let (result, certificates) = self.run_pbft(ctx, rule);
        for (certificate, is_logged) in certificates {
            self.on_certificate(ctx, certificate, is_logged);
        }
        result
    }

    /// Passes a verified quorum certificate to PBFT.
    pub(super) fn on_quorum_cert(&mut self, ctx: &mut Ctx, quorum: &VerifiedQuorumCert) {
        self.agree(ctx, |pbft, ctx| pbft.on_quorum_cert(ctx, quorum));
    }

    /// Verifies a quorum certificate against the committee of its epoch, and passes it to PBFT.
    pub(super) fn on_unverified_quorum_cert(
        &mut self,
        ctx: &mut Ctx,
        quorum: Arc<QuorumCert>,
    ) -> Result<(), Invalid> {
        let (expected, found) = (self.pbft.committee().epoch, quorum.header.epoch);
        let Some(committee) = self.epoch_chain.committee_at(found) else {
            // An honest sender may be in an epoch that a recovery has dropped (rule F6).
            return if found < expected { Ok(()) } else { Err(Invalid::Epoch { expected, found }) };
        };
        let quorum = ctx.context.verifier.quorum(committee, quorum)?;
        self.on_quorum_cert(ctx, &quorum);
        Ok(())
    }

    /// Rule R4: takes a reader's certificate, but only for a candidate, so that no client can make us fetch or wait.
    pub fn on_seen(&mut self, ctx: &mut Ctx, certificate: Certificate) {
        let header = &certificate.header;
        if certificate.phase == Phase::Commit
            && header.height > self.blocks.height()
            && self.blocks.holds(&header.hash())
        {
            _ = self.on_unverified_quorum_cert(ctx, certificate.0);
        }
    }

    /// Enters the newest epoch that these epoch changes prove, and applies the certificate of the handover that
    /// began that epoch.
    pub(super) fn follow(&mut self, ctx: &mut Ctx, epoch_changes: &[EpochChange]) -> Result<(), Invalid> {
        let old = self.pbft.committee().epoch;
        let verdict = self.enter_epoch(ctx, epoch_changes);
        if let Some(EpochChange::Handover { certificate, .. }) = self.epoch_chain.since(old).last() {
            self.on_unverified_quorum_cert(ctx, Arc::clone(&certificate.0))?;
        }
        verdict
    }

    /// Makes a certified header final if we hold it, and otherwise starts to fetch it. A certificate above the
    /// end of its epoch is ignored (rule E1). `logged` says whether the certificate is in the vote log already.
    fn on_certificate(&mut self, ctx: &mut Ctx, certificate: Verified<Certificate>, logged: bool) {
        let Header { epoch, height, .. } = certificate.header;
        if self.epoch_chain.has_lost(epoch, height) {
            return;
        }
        self.set_dropped_state_aside(ctx, epoch);
        if height <= self.blocks.height() {
            return;
        }
        if self.blocks.holds(&certificate.header.hash()) {
            self.finalize(ctx, &certificate, logged);
        } else {
            self.catch_up.aim_for(certificate);
        }
    }

    /// Applies the certificates that arrived before their blocks, and whose blocks we now hold.
    pub(super) fn finalize_known(&mut self, ctx: &mut Ctx) {
        while let Some(certificate) = self.catch_up.take_reached(&self.blocks) {
            self.finalize(ctx, &certificate, false);
        }
        self.finalize_ranges(ctx);
    }

    /// Applies the certificate of each range that has been executed.
    pub(super) fn finalize_ranges(&mut self, ctx: &mut Ctx) {
        while let Some(ranges) = &mut self.catch_up.ranges {
            ranges.on_finalized(ctx.instant(), self.blocks.height());
            let is_held =
                |certificate: &&Verified<Certificate>| self.blocks.holds(&certificate.header.hash());
            let Some(certificate) = ranges.next_certificate().filter(is_held).cloned() else { return };
            ranges.remove_next();
            self.catch_up.on_progress();
            self.on_certificate(ctx, certificate, false);
        }
    }

    /// Makes a certified header that we hold final, with its ancestors. Then answers the clients, and tells the
    /// server's other parts.
    fn finalize(&mut self, ctx: &mut Ctx, certificate: &Verified<Certificate>, logged: bool) {
        let before = self.blocks.last().header.time;
        self.set_aside_what_is_passed_by(ctx, &certificate.header);
        let finals = self.blocks.finalize(certificate);
        if finals.is_empty() {
            return ctx.rare(self.ring(), RareEvent::SawForkedCertificate);
        }
        if self.catch_up.is_in_the_past {
            self.blocks.forget_the_past();
        }
        let period = |time: Time| u128::from(time.0) / LOG_SPACING.as_micros();
        if !logged && period(before) != period(certificate.header.time) {
            ctx.log(self.ring(), ReplicaRecord::QuorumCert(Arc::clone(&certificate.0)));
        }
        let blocks = Vec::from_iter(finals.iter().map(|held| Arc::clone(&held.block)));
        let outcomes = finals.iter().map(|held| held.outcomes()).collect();
        let run = Run { blocks: blocks.clone(), certificate: certificate.clone().into_inner(), outcomes };
        ctx.out.push(Action::Write(Write::Run(self.ring(), run)));
        // A follower is sent no votes.
        if self.is_member() {
            self.turnout.on_certificate(ctx.instant(), self.pbft.committee());
        }
        let entries = finals.iter().flat_map(|held| &held.block.batch.entries);
        self.certified_updates.add(ctx.instant(), entries.clone().count());
        let weight = entries.map(keel_execution::weight).sum();
        self.on_final_header_moved(ctx, weight);
        if let Some(handover) = self.blocks.last().handover(certificate) {
            self.enter_epoch(ctx, &[handover])
                .expect("we executed this handover, and verified its certificate");
        }
        self.keep_size_recent(ctx);
        for held in &finals {
            self.pass_state_to_child_ring(ctx, held);
            self.membership.count(held);
            self.count_usage(ctx, &held.block, &held.executed);
            if let Some(committee) = self.epoch_chain.committee_at(held.block.header.epoch) {
                let leader = committee.leader(held.block.batch.view).server;
                ctx.throughput.count(
                    ctx.now.instant,
                    leader,
                    &held.block,
                    &held.executed,
                    committee.members.len() - 1,
                );
            }
        }
        self.settle(ctx, finals.iter().flat_map(|held| &held.executed.outcomes).map(|(request, _)| *request));
        if finals.iter().any(|held| held.is_partial) {
            // Without the blocks, the chunks part finds a gap, and looks for what is missing.
            self.catch_up.has_left_content_out = true;
            self.on_counted(Count::Withdrawn { has_content: false });
            self.publish(ctx, Vec::new());
        } else {
            self.publish(ctx, blocks);
        }
    }

    /// Tells PBFT, the pacemaker and the proposer that the final header has moved, over blocks of this total
    /// weight.
    pub(super) fn on_final_header_moved(&mut self, ctx: &mut Ctx, weight: usize) {
        let height = self.blocks.height();
        self.pbft.on_finalized(height);
        self.earlier_locks.retain(|lock| lock.header.height > height);
        let last = self.blocks.last();
        let interval = keel_machine::idle_block_interval(&last.header, &last.state);
        self.pacemaker.on_finalized(ctx.instant(), last.header.epoch, weight, interval);
        self.certified_weight.add(ctx.instant(), weight);
        self.on_proposals_certified(ctx, height);
    }

    /// Tells the reads and chunks parts of the final state. Until we have caught up after a start (rule R1), and while
    /// it is damaged, the state is only for other members to copy (rule M6). During a replay no content is fetched
    /// for it, since a later block may erase that (rule R7).
    pub fn publish(&self, ctx: &mut Ctx, blocks: Vec<Arc<Block>>) {
        let Some(snapshot) = self.snapshot_to_store() else { return };
        if self.restart.is_done() && !self.catch_up.is_damaged() {
            let held = self.catch_up.is_in_the_past.then(|| Event::Held(snapshot.clone()));
            let event = Event::Certified { snapshot, blocks };
            ctx.out.push(Action::Tell(Part::Reads, event.clone()));
            ctx.out.push(Action::Tell(Part::Chunks, held.unwrap_or(event)));
        } else {
            ctx.out.push(Action::Tell(Part::Reads, Event::Held(snapshot.clone())));
            ctx.out.push(Action::Tell(Part::Chunks, Event::Held(snapshot)));
        }
    }
}
