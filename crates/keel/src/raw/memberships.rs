//! When a change of membership is complete.

use keel_client::MissedRings;

use crate::Result;
use crate::error::About;

/// Fails if any ring was missed. A change of membership is complete only when every ring has it.
pub fn require_all_rings(missed: MissedRings) -> Result<()> {
    let rings = Vec::from_iter(missed.iter().map(|(ring, _)| ring.to_string())).join(", ");
    let Some((_, error)) = missed.into_iter().next() else { return Ok(()) };
    Err(error).about(format!(
        "the catalog has the change of membership, but these rings do not: {rings}. They get it by themselves when they are \
         back; to be sure of it, run the same command again"
    ))
}
