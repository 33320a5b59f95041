//! The genuine pieces of messages that the forger has seen, and the splicing of them into another message.

use std::any::{Any, type_name};
use std::collections::BTreeMap;

use keel_wire::Message;

use super::piece::{Piece, Visitor};
use crate::{Node, SeededRng};

/// How many different pieces of one type are kept from one sender.
const SAMPLES_KEPT: usize = 16;

/// Samples of genuine pieces, by type name and sender. Each value is a `Vec` of the named type, oldest first.
#[derive(Default)]
pub struct Archive(BTreeMap<(&'static str, Node), Box<dyn Any>>);

struct Collector<'a> {
    archive: &'a mut Archive,
    sender: Node,
    rng: &'a mut SeededRng,
}

struct Splicer<'a> {
    archive: &'a Archive,
    victim: Node,
    /// The chance that each piece is replaced.
    percent: u64,
    rng: &'a mut SeededRng,
}

impl Archive {
    pub fn collect(&mut self, sender: Node, message: &mut Message, rng: &mut SeededRng) {
        message.visit_parts(&mut Collector { archive: self, sender, rng });
    }

    /// Replaces about this percentage of a message's pieces. The message's kind does not change.
    pub fn splice(&self, message: &mut Message, victim: Node, percent: u64, rng: &mut SeededRng) {
        message.visit_parts(&mut Splicer { archive: self, victim, percent, rng });
    }

    /// Draws a sample of type `T`. Half the time it prefers one that the victim itself sent, since a node is most
    /// likely to trust what it has signed.
    fn draw<T: Piece>(&self, victim: Node, rng: &mut SeededRng) -> Option<T> {
        let name = type_name::<T>();
        let of_victim = self.0.get(&(name, victim)).filter(|_| rng.percent(50));
        let samples = of_victim.or_else(|| {
            let all_samples = self.0.range((name, Node::FIRST)..).take_while(|((kept, _), _)| *kept == name);
            rng.shuffled(all_samples.map(|(_, samples)| samples).collect()).pop()
        })?;
        Some(rng.pick(samples.downcast_ref::<Vec<T>>()?))
    }
}

impl Visitor for Collector<'_> {
    /// If the samples are full, one of the later ones makes room, so the earliest stay for the whole run.
    fn visit<T: Piece>(&mut self, piece: &mut T) {
        if !T::NAMES_A_KIND {
            let samples = self.archive.0.entry((type_name::<T>(), self.sender));
            let samples = samples.or_insert_with(|| Box::new(Vec::<T>::new()));
            let samples =
                samples.downcast_mut::<Vec<T>>().expect("samples are of the type that their key names");
            if !samples.contains(piece) {
                if samples.len() == SAMPLES_KEPT {
                    samples.remove(SAMPLES_KEPT / 4 + self.rng.below(SAMPLES_KEPT - SAMPLES_KEPT / 4));
                }
                samples.push(piece.clone());
            }
        }
        piece.visit_parts(self);
    }
}

impl Visitor for Splicer<'_> {
    /// A piece that is chosen is either replaced whole, or rebuilt from samples of its parts.
    fn visit<T: Piece>(&mut self, piece: &mut T) {
        if T::NAMES_A_KIND || !self.rng.percent(self.percent) {
            return piece.visit_parts(self);
        }
        let is_whole = !T::HAS_PARTS || self.rng.percent(25);
        if let Some(genuine) = is_whole.then(|| self.archive.draw(self.victim, self.rng)).flatten() {
            *piece = genuine;
        } else {
            piece.refill(self.rng.below(4));
            let percent = std::mem::replace(&mut self.percent, 100);
            piece.visit_parts(self);
            self.percent = percent;
        }
    }
}
