//! The record of what users asked and what they were told. Most checkers look at nothing else.

use std::ops::Range;
use std::time::Duration;

use keel_client::core::{Recency, SignedUpdate};
use keel_client::{Certified, Error};
use keel_proof::{Blob, Condition, Found, Key, Op, Outcome, ProjectId, Query, RequestId, VersionNumber};

/// An operation that a user invokes.
#[derive(Clone, Debug)]
pub enum Ask {
    Save(Key, Blob, Condition),
    Delete(Key, Condition),
    /// Any other update, such as a change of rights or an administrators' order.
    Administer(Key, Op),
    /// A save, or with no bytes a delete, that is staged in this publication.
    Stage(Key, Option<Blob>, RequestId),
    /// Submits an earlier call's signed request again.
    Retry(CallId),
    /// Queries the outcome of an earlier call's request, without submitting the request again.
    Recall(CallId),
    /// Reads a range of bytes of the given version, or else of the latest.
    Read {
        key: Key,
        version: Option<VersionNumber>,
        range: Range<u64>,
        recency: Recency,
    },
    History(Key, Recency),
    List(ProjectId, Recency),
    /// Any other query, with the bytes of a file of one chunk. The checkers leave its answer to the test.
    Query(Query, Recency),
}

/// The verified answer to a successful call.
#[derive(Clone, Debug)]
pub enum Told {
    Outcome(Certified<Outcome>),
    /// The answer to a query, with the requested bytes if a file was read.
    Found(Certified<Found>, Blob),
}

/// An index into [`History::calls`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub usize);

/// A point in simulated time. `order` breaks ties, so all moments are totally ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub at: Duration,
    order: u64,
}

/// One operation of one user, from its start to its result.
#[derive(Debug)]
pub struct Call {
    pub user: usize,
    pub ask: Ask,
    /// The signed request, if this call is the first attempt of an update.
    pub signed: Option<SignedUpdate>,
    pub began: Moment,
    pub ended: Option<(Moment, Result<Told, Error>)>,
}

#[derive(Default)]
pub struct History {
    pub calls: Vec<Call>,
    /// The calls that set a project's retention limits.
    configurations: Vec<CallId>,
    moments: u64,
}

impl Ask {
    /// A read of the whole latest version.
    pub fn read(key: Key, recency: Recency) -> Self {
        Self::Read { key, version: None, range: 0..u64::MAX, recency }
    }

    /// The recency that a read, a history or a listing demands. `None` for any other operation.
    pub fn recency(&self) -> Option<Recency> {
        match self {
            Self::Read { recency, .. }
            | Self::History(_, recency)
            | Self::List(_, recency)
            | Self::Query(_, recency) => Some(*recency),
            _ => None,
        }
    }
}

impl Call {
    pub fn told(&self) -> Option<&Told> {
        self.ended.as_ref()?.1.as_ref().ok()
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match self.told()? {
            Told::Outcome(outcome) => Some(outcome.value),
            Told::Found(..) => None,
        }
    }
}

impl History {
    pub fn call(&self, id: CallId) -> &Call {
        &self.calls[id.0]
    }

    /// For a retry or a recall, the call that first signed the request. For any other call, the call itself.
    pub fn original<'a>(&'a self, call: &'a Call) -> &'a Call {
        match call.ask {
            Ask::Retry(earlier) | Ask::Recall(earlier) => self.original(self.call(earlier)),
            _ => call,
        }
    }

    pub(crate) fn configurations(&self) -> impl Iterator<Item = &Call> {
        self.configurations.iter().map(|id| self.call(*id))
    }

    pub(crate) fn begin(
        &mut self,
        at: Duration,
        user: usize,
        ask: Ask,
        signed: Option<SignedUpdate>,
    ) -> CallId {
        let began = self.moment(at);
        let id = CallId(self.calls.len());
        if matches!(ask, Ask::Administer(_, Op::Configure(_))) {
            self.configurations.push(id);
        }
        self.calls.push(Call { user, ask, signed, began, ended: None });
        id
    }

    pub(crate) fn end(&mut self, at: Duration, id: CallId, result: Result<Told, Error>) {
        self.calls[id.0].ended = Some((self.moment(at), result));
    }

    fn moment(&mut self, at: Duration) -> Moment {
        self.moments += 1;
        Moment { at, order: self.moments }
    }
}
