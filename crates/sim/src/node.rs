//! The nodes of the simulated network.

use std::fmt;

use keel_proof::ServerId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Server(ServerId),
    User(usize),
}

impl Node {
    /// The least node, for ranges of maps.
    pub(crate) const FIRST: Self = Self::Server(ServerId(0));
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => write!(f, "s{server}"),
            Self::User(user) => write!(f, "u{user}"),
        }
    }
}
