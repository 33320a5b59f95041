//! Forgery.

use keel_machine::Peer;
use keel_wire::Message;

use super::mutate::mutated;
use crate::scene::{Scene, Tactic};

#[derive(Default)]
pub(super) struct Lie;

impl Tactic for Lie {
    fn outgoing(&mut self, scene: &mut Scene, _: Peer, message: Message) -> Option<Message> {
        scene.acted();
        mutated(scene.dice, &message)
    }
}
