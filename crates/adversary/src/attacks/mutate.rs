//! Random changes to a message's bytes. A changed message is sent if it still decodes.

use keel_machine::Peer;
use keel_proof::{Blob, encode};
use keel_wire::Message;

use crate::ctx::{Behaviour, Ctx};
use crate::rng::SeededRng;

/// Half of the changes aim at this many leading bytes, which hold the numbers that code acts on. The rest of a message is
/// mostly content.
const LEADING_BYTES: usize = 256;

pub(super) struct Mutate;

impl Behaviour for Mutate {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        let mutant = ctx.rng.one_in(4).then(|| mutated(ctx.rng, &message)).flatten();
        mutant.inspect(|_| ctx.acted()).or(Some(message))
    }
}

fn mutated(rng: &mut SeededRng, message: &Message) -> Option<Message> {
    let mut bytes = encode(message);
    let reach = if rng.one_in(2) { bytes.len().min(LEADING_BYTES) } else { bytes.len() };
    if rng.one_in(4) {
        // A field that holds its largest value may cause an overflow.
        bytes.iter_mut().skip(rng.below(reach)).take(8).for_each(|byte| *byte = u8::MAX);
    } else {
        let mut start = Blob::from(bytes[..reach].to_vec());
        rng.corrupt(&mut start);
        bytes[..reach].copy_from_slice(&start);
    }
    borsh::from_slice(&bytes).ok()
}
