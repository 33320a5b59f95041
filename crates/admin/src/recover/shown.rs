//! What the servers' reports prove: fences, the highest header, and reservations.

use std::sync::Arc;

use keel_proof::{Committee, Epoch, EpochChange, Header, QuorumCert, Reservation, ServerId, Verified};
use keel_wire::admin::Activity;

use crate::RingSurvey;
use crate::survey::Seat;

/// A member's word is not enough, or a liar could have a working ring stopped.
pub(super) fn fenced_members(ring: &RingSurvey, lost: &[ServerId]) -> Vec<ServerId> {
    let is_fenced = |server: &ServerId| {
        !lost.contains(server) && ring.is(*server, Activity::Fenced) && ring.seats[server].shows_fence
    };
    ring.committee().servers().filter(is_fenced).collect()
}

/// The highest header of the newest epoch that any server proves to be certified, or that a server whose lock
/// `counts` holds and proves to be prepared. A member that has lost its log but not its state has only a certificate.
pub(super) fn highest_proven(
    surveys: &[&RingSurvey],
    counts: impl Fn(ServerId) -> bool,
) -> Option<Verified<Arc<QuorumCert>>> {
    let shown = surveys
        .iter()
        .flat_map(|ring| ring.seats.iter().flat_map(|(server, seat)| held_by(ring, seat, counts(*server))));
    let followed = surveys.iter().flat_map(|ring| ring.followed.values().map(|it| it.as_quorum()));
    followed.chain(shown).max_by_key(|quorum| quorum.position())
}

/// Rule F3: whether this server may have voted to commit a header that no sound state includes. Its key shows only that it
/// has its votes. What only the `named` show does not count, since a recovery may pass over that.
pub(super) fn has_lost_state(ring: &RingSurvey, named: &[ServerId], server: ServerId) -> bool {
    let lost = |server: &ServerId| ring.seats.get(server)?.lost;
    let held = ring.seats.iter().filter_map(|(id, seat)| Some((id, held_by(ring, seat, true)?.position())));
    let followed = ring.followed.iter().map(|(id, certificate)| (id, certificate.position()));
    let sound = held.chain(followed).filter(|(id, _)| lost(id).is_none() && !named.contains(id));
    lost(&server) > sound.map(|(_, position)| position).max()
}

/// The header that the newest epoch builds on, if a handover began that epoch.
pub(super) fn handover_of(ring: &RingSurvey) -> Option<&Header> {
    match ring.epoch_chain.since(Epoch(0)).last()? {
        EpochChange::Handover { certificate, .. } => Some(&certificate.header),
        EpochChange::Recovery(_) => None,
    }
}

/// The committee that handed over to the newest epoch, if the servers have only heard of that, and none has come so far.
pub(super) fn lost_predecessor(ring: &RingSurvey) -> Option<&Committee> {
    let handover = handover_of(ring)?;
    let lacks_it = |seat: &Seat| {
        seat.epoch > handover.epoch
            && seat.certificate.as_ref().is_none_or(|it| it.header.height < handover.height)
    };
    let is_lost = ring.seats.values().all(lacks_it) && highest_proven(&[ring], |_| true).is_none();
    ring.epoch_chain.committee_at(handover.epoch).filter(|_| is_lost).map(|it| &**it)
}

/// The highest header of the newest epoch that this server holds.
pub(super) fn held_by(ring: &RingSurvey, seat: &Seat, with_lock: bool) -> Option<Verified<Arc<QuorumCert>>> {
    let lock = seat.held_lock.clone().filter(|_| with_lock);
    [lock, seat.certificate.as_ref().map(|certificate| certificate.as_quorum())]
        .into_iter()
        .flatten()
        .filter(|quorum| quorum.header.epoch == ring.committee().epoch)
        .max_by_key(|quorum| quorum.position())
}

/// The committees that a handover names, as some server reports them. The header has only their hash.
pub(super) fn named_by<'a>(header: &Header, ring: &'a RingSurvey) -> Option<&'a [Committee]> {
    ring.seats.values().map(|seat| &seat.successors[..]).find(|successors| names(header, successors))
}

pub(super) fn names(header: &Header, successors: &[Committee]) -> bool {
    header.handover == (!successors.is_empty()).then(|| Header::digest_of_successors(successors))
}

pub(super) fn reservations(ring: &RingSurvey) -> impl Iterator<Item = &Reservation> {
    ring.seats.values().flat_map(|seat| &seat.reservations)
}

pub(super) fn highest_firm(ring: &RingSurvey) -> Option<&Reservation> {
    reservations(ring).filter(|reservation| reservation.is_firm).max_by_key(|firm| firm.rank())
}
