//! A ring's dissemination tree: how a server chooses its parent, and how it pushes blocks to its children.

mod demand;
mod discovery;
mod feed;
mod parent;

pub use demand::Demand;
pub use feed::Feed;
pub use parent::{Offence, Parent};
