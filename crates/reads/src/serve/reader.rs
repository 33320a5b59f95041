//! A read that is waiting for its answer.

use keel_machine::Link;
use keel_wire::reads::Read;
use keel_wire::reply::Declined;

use crate::ctx::Ctx;

/// A read whose delegation has been verified.
pub struct Reader {
    pub link: Link,
    pub read: Box<Read>,
}

impl Reader {
    pub fn decline(self, ctx: &mut Ctx, why: Declined) {
        ctx.decline(self.link, self.read.tag, why);
    }
}
