//! What users asked and what they were told: all that most checkers look at.

use std::ops::Range;
use std::time::Duration;

use keel_client::core::{Recency, SignedUpdate};
use keel_client::{Certified, Error};
use keel_proof::{Blob, Condition, Found, Key, Op, Outcome, ProjectId, VersionNumber};

#[derive(Clone, Debug)]
pub enum Ask {
    Save(Key, Blob, Condition),
    Delete(Key, Condition),
    /// Any update that is not of a file.
    Administer(Key, Op),
    /// Submits an earlier call's signed request again.
    Retry(CallId),
    /// Asks what became of an earlier call's request.
    Recall(CallId),
    /// The latest version, unless one is named.
    Read {
        key: Key,
        version: Option<VersionNumber>,
        range: Range<u64>,
        recency: Recency,
    },
    History(Key, Recency),
    List(ProjectId, Recency),
}

#[derive(Clone, Debug)]
pub enum Told {
    Outcome(Certified<Outcome>),
    /// With the bytes of the range, if a file was read.
    Found(Certified<Found>, Blob),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub usize);

/// Ordered exactly, even within one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub at: Duration,
    order: u64,
}

#[derive(Debug)]
pub struct Call {
    pub user: usize,
    pub ask: Ask,
    /// For the first call of an update.
    pub signed: Option<SignedUpdate>,
    pub began: Moment,
    pub ended: Option<(Moment, Result<Told, Error>)>,
}

#[derive(Default)]
pub struct History {
    pub calls: Vec<Call>,
    /// Those that set a project's limits.
    configurations: Vec<CallId>,
    moments: u64,
}

impl Ask {
    /// All of the latest version.
    pub fn read(key: Key, recency: Recency) -> Self {
        Self::Read { key, version: None, range: 0..u64::MAX, recency }
    }

    /// `None` unless it is a read of some kind.
    pub fn recency(&self) -> Option<Recency> {
        match self {
            Self::Read { recency, .. } | Self::History(_, recency) | Self::List(_, recency) => Some(*recency),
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

    /// The call that signed the request which this one is about, or else this one.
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
        self.configurations.extend(matches!(ask, Ask::Administer(_, Op::Configure(_))).then_some(id));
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
