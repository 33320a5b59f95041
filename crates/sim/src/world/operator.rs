//! Runs the jobs of `keel admin` over the simulated network, on the connections of the auditing user.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use keel_admin::{Heard, Operator, Question, STOPPED_AFTER, Transport};
use keel_client::Error;
use keel_machine::Peer;
use keel_proof::{Delegation, Height, Key, Op, Outcome, ServerId, Time};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use super::{Sim, SimEvent};
use crate::history::{Ask, CallId, Told};

/// The operator's first tag. The tags of the auditor's own client stay below it.
pub const FIRST_TAG: Tag = Tag(1 << 62);

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// An operator's [`Transport`] into the simulator.
#[derive(Clone, Default)]
pub struct SimTransport(Rc<RefCell<TransportState>>);

#[derive(Default)]
struct TransportState {
    now: Time,
    asked: u64,
    outgoing: Vec<(ServerId, Message)>,
    replies: BTreeMap<(ServerId, Tag), (Reply, Time)>,
    /// The operations that the job has asked for, those under way, and their outcomes, each under the operation's
    /// number.
    to_submit: Vec<(u64, Key, Op)>,
    submitted: Vec<(u64, CallId)>,
    outcomes: BTreeMap<u64, Option<(Outcome, Height)>>,
    delegation: Option<Delegation>,
}

pub struct RunningJob {
    state: SimTransport,
    job: Pin<Box<dyn Future<Output = ()>>>,
}

/// A handle to the result of an operator's job. See [`Sim::finish`].
pub struct Job<T>(Rc<RefCell<Option<T>>>);

impl Sim {
    /// Begins an operator's job, which advances as time passes. A job that is still running is abandoned.
    pub fn operate<T: 'static>(
        &mut self,
        job: impl AsyncFnOnce(Operator<SimTransport>) -> T + 'static,
    ) -> Job<T> {
        let (state, result) = (SimTransport::default(), Rc::new(RefCell::new(None)));
        // Tags start from the time, so that a late reply to an earlier job is not taken for a reply to this job.
        state.0.borrow_mut().asked = self.now().as_micros() as u64;
        // As the command does, it reads with the administrator's key that it signs with (rule Q13).
        let (administrator, link) = (crate::shape::key("administrator", 0), self.users[self.auditor()].link);
        let delegation = keel_proof::Delegation::new(&administrator, self.directory.cluster, &link.key);
        state.0.borrow_mut().delegation = Some(delegation);
        let (operator, slot) =
            (Operator::new(Arc::clone(&self.directory), state.clone()), Rc::clone(&result));
        let job = Box::pin(async move { drop(slot.replace(Some(job(operator).await))) });
        if self.operator.replace(RunningJob { state, job }).is_none() {
            self.event_queue.after(POLL_INTERVAL, SimEvent::Operate);
        }
        Job(result)
    }

    pub fn is_operating(&self) -> bool {
        self.operator.is_some()
    }

    /// Runs until the job ends, and returns its result. `None` if it has not ended within `limit`.
    pub fn finish<T>(&mut self, Job(result): &Job<T>, limit: Duration) -> Option<T> {
        self.run_until(limit, |_| result.borrow().is_some());
        result.take()
    }

    pub(super) fn run_operator(&mut self) {
        let Some(mut running) = self.operator.take() else { return };
        let state = Rc::clone(&running.state.0);
        state.borrow_mut().now = self.clock().time;
        if running.job.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            return;
        }
        self.operator = Some(running);
        self.event_queue.after(POLL_INTERVAL, SimEvent::Operate);
        let (state, auditor) = (&mut *state.borrow_mut(), self.auditor());
        for (server, message) in state.outgoing.drain(..) {
            self.send(Peer::Client(self.users[auditor].link), None, Peer::Server(server), message);
        }
        for (number, key, op) in state.to_submit.drain(..) {
            state.submitted.push((number, self.ask(auditor, Ask::Administer(key, op))));
        }
        for (number, call) in
            state.submitted.extract_if(.., |(_, call)| self.history.call(*call).ended.is_some())
        {
            let outcome = match self.history.call(call).told() {
                Some(Told::Outcome(outcome)) => Some((outcome.value, outcome.certificate.header.height)),
                _ => None,
            };
            state.outcomes.insert(number, outcome);
        }
    }
}

impl RunningJob {
    pub fn on_reply(&self, from: ServerId, tag: Tag, reply: Reply) {
        let state = &mut *self.state.0.borrow_mut();
        state.replies.insert((from, tag), (reply, state.now));
    }
}

impl SimTransport {
    fn begin(&self, key: Key, op: Op) -> u64 {
        let state = &mut *self.0.borrow_mut();
        state.asked += 1;
        state.to_submit.push((state.asked, key, op));
        state.asked
    }

    async fn until<T>(&self, mut ready: impl FnMut(&mut TransportState) -> Option<T>) -> T {
        poll_fn(|_| ready(&mut self.0.borrow_mut()).map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl Transport for SimTransport {
    fn now(&self) -> Time {
        self.0.borrow().now
    }

    async fn ask(&self, questions: Vec<(ServerId, Question)>) -> Vec<Option<Heard>> {
        let send = |(server, question): (ServerId, Question)| {
            let state = &mut *self.0.borrow_mut();
            state.asked += 1;
            let tag = Tag(FIRST_TAG.0 + state.asked);
            state.outgoing.push((server, question.into_message(tag)));
            (server, tag)
        };
        let (began, calls) = (self.now(), Vec::from_iter(questions.into_iter().map(send)));
        self.until(|state| {
            let over = state.now >= began + REPLY_TIMEOUT
                || calls.iter().all(|call| state.replies.contains_key(call));
            let heard =
                |call| state.replies.remove(call).map(|(reply, at)| Heard { reply, took: at.since(began) });
            over.then(|| calls.iter().map(heard).collect())
        })
        .await
    }

    async fn submit_to(&self, key: Key, op: Op) -> Result<Height, Error> {
        let number = self.begin(key, op);
        match self.until(|state| state.outcomes.remove(&number)).await {
            Some((Outcome::Saved(_), height)) => Ok(height),
            Some((Outcome::Refused(refusal), _)) => Err(Error::Refused(refusal)),
            _ => Err(Error::Unavailable(Default::default())),
        }
    }

    fn delegation(&self) -> Delegation {
        self.0.borrow().delegation.expect("a job has begun")
    }

    async fn is_decided(&self, key: Key, op: Op) -> bool {
        let (number, end) = (self.begin(key, op), self.now() + STOPPED_AFTER);
        self.until(|state| state.outcomes.remove(&number).or((state.now >= end).then_some(None)))
            .await
            .is_some()
    }

    async fn pause(&self, time: Duration) {
        let end = self.now() + time;
        self.until(|state| (state.now >= end).then_some(())).await;
    }
}
