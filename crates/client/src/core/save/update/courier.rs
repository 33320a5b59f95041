//! Rule L13: at a site with no member, a secondary carries an update while our connections to the members open.

use keel_wire::Message;
use keel_wire::reads::ToReads;
use keel_wire::reply::CarriedVote;

use super::{Proven, Update};
use crate::core::save::tally::Vote;
use crate::core::task::Ctx;

impl Update {
    pub(super) fn send_by_courier(&self, ctx: &mut Ctx) {
        let cluster_view = &*ctx.cluster_view;
        let (site, members) = (cluster_view.site(), &cluster_view.committee(self.ring).members);
        let is_needed = members.iter().all(|member| member.site != site)
            && members.iter().any(|it| cluster_view.must_dial_afar(it) && !cluster_view.is_down(it.server));
        if !is_needed {
            return;
        }
        let courier = cluster_view.directory().placement(site).ranked(self.ring).first().copied();
        if let Some(courier) = courier.filter(|it| cluster_view.is_usable(ctx.now.instant, *it)) {
            let carry = ToReads::Carry { reply_to: self.reply_to(ctx), update: self.signed_update.update() };
            ctx.send(courier, Message::Reads(carry));
        }
    }

    /// Returns the outcome once the carried votes prove it. A false one is held against nobody, since the courier and the
    /// voter could each have made it.
    pub(super) fn count_carried(&mut self, ctx: &mut Ctx, carried: CarriedVote) -> Option<Proven> {
        let CarriedVote { voter, view, header, batch_signature, proof } = carried;
        let (verifier, committee) = (ctx.cluster_view.verifier(), ctx.cluster_view.committee(self.ring));
        let certificate = self
            .carried
            .add(verifier, committee, voter, Vote { view, header, batch_signature, proof })
            .ok()??;
        let verified = ctx.cluster_view.certificate(self.ring, self.known, &certificate).ok()?;
        let mut proofs = self.carried.proofs(&certificate);
        proofs.find_map(|(voter, proof)| self.outcome(verified.clone(), proof.clone(), voter).ok())
    }
}
