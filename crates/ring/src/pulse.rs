//! Pulses: one message tells a fellow member how we stand in every ring that we share with it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Peer};
use keel_proof::{Epoch, Hash, ServerId};
use keel_wire::Message;
use keel_wire::ring::{Progress, ToMember, ToRing};

use crate::seats::Seats;
use crate::step::Step;

pub(crate) const SPACING: Duration = Duration::from_millis(100);

pub(crate) fn send(step: &mut Step, seats: &Seats) {
    let mut pulses = BTreeMap::<ServerId, Vec<Progress>>::new();
    for seat in seats.iter().filter(|seat| seat.is_member()) {
        let progress = seat.progress(step);
        seat.audience(step.instant()).for_each(|server| pulses.entry(server).or_default().push(progress));
    }
    for (server, rings) in pulses {
        let pulse = ToRing::Pulse(rings, step.delay.echo_for(step.instant(), server));
        step.out.push(Action::Send(Peer::Server(server), Message::Ring(pulse)));
    }
}

/// A pulse for a ring that we do not know of is how a wiped server finds its later seats.
pub(crate) fn hear(step: &mut Step, seats: &mut Seats, from: ServerId, rings: Vec<Progress>) {
    let mut unknown = None;
    for progress in rings {
        match seats.open(step, progress.ring) {
            Some(seat) => seat.on_pulse(step, from, progress),
            None => unknown = Some(progress.ring),
        }
    }
    // The directory does not say how an offshoot came to be, but its members do.
    if let Some(ring) = unknown.filter(|ring| *ring != ring.founded()) {
        let message = ToMember::Inquire { nonce: Hash::default() };
        let inquiry = ToRing::Member { ring, epoch: Epoch(0), message };
        step.out.push(Action::Send(Peer::Server(from), Message::Ring(inquiry)));
    }
}
