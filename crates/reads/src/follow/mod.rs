//! A ring's tree: how a server chooses its parent, and how it feeds its children.

mod demand;
mod discovery;
mod feed;
mod parent;

pub use demand::Demand;
pub use feed::Feed;
pub use parent::{Offence, Parent};
