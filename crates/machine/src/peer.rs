//! Who is at the other end of a connection.

use keel_proof::map::MissingNode;
use keel_proof::state::State;
use keel_proof::{ProjectId, PublicKey, ServerId};

/// The other end of a connection, as authenticated by the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// May be this server itself.
    Server(ServerId),
    Client(Link),
}

/// One connection of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    /// Tells this connection from the server's other connections.
    pub number: u64,
    /// The key that the client proved in the handshake. A user's delegation ties this key to the user.
    pub key: PublicKey,
}

/// The numbers of connections never come near this.
const FIRST_COURIER: u64 = 1 << 62;

impl Link {
    /// Stands for the clients whose updates this secondary carries (rule L13).
    pub fn through(courier: ServerId) -> Self {
        Self { number: FIRST_COURIER + u64::from(courier.0), key: PublicKey([0; 32]) }
    }

    pub fn courier(self) -> Option<ServerId> {
        Some(ServerId(self.number.checked_sub(FIRST_COURIER)?.try_into().ok()?))
    }
}

/// An administrator, an enrolled user, or a user with a right in a project.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KnownUser {
    pub key: PublicKey,
    /// The founder of the project in which the user showed a right, and otherwise the user.
    pub sponsor: PublicKey,
}

impl KnownUser {
    /// A user who is known without any project.
    pub fn alone(key: PublicKey) -> Self {
        Self { key, sponsor: key }
    }

    /// A user who has a right in this project.
    pub fn in_project(state: &State, project: ProjectId, key: PublicKey) -> Result<Self, MissingNode> {
        Ok(Self { key, sponsor: state.founder(project)?.unwrap_or(key) })
    }
}
