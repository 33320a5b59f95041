//! A read that is waiting for its answer.

use keel_machine::Link;
use keel_wire::reads::Read;

use super::reserve::Place;

/// A read whose delegation has been verified.
pub struct Reader {
    pub link: Link,
    pub read: Box<Read>,
    /// `None` while the read has one of the ordinary places, or needs none.
    pub place: Option<Place>,
}
