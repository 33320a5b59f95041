//! A read that is waiting for its answer.

use std::sync::Arc;

use keel_machine::Link;
use keel_proof::map::Trail;
use keel_wire::reads::Read;

use super::reserve::Place;

/// A read whose delegation has been verified.
pub struct Reader {
    pub link: Link,
    pub read: Box<Read>,
    /// `None` while the read has one of the ordinary places, or needs none.
    pub place: Option<Place>,
    /// How often nodes have been fetched for the read, and the trail that has the last of them on offer.
    pub fetches: u8,
    pub trail: Option<Arc<Trail>>,
}
