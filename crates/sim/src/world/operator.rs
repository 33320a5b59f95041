//! The jobs of `keel admin`, run over the simulated network from the auditor's desk.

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
use keel_proof::{Key, Op, Outcome, ProjectId, ServerId, Time};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use super::{Happening, Sim};
use crate::history::{Ask, CallId};

/// The auditor's own tags stay below this.
pub const FIRST_TAG: Tag = Tag(1 << 62);

const TURN: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);

/// An operator's [`Transport`] into the simulator.
#[derive(Clone, Default)]
pub struct Switchboard(Rc<RefCell<Board>>);

#[derive(Default)]
struct Board {
    now: Time,
    asked: u64,
    outgoing: Vec<(ServerId, Message)>,
    replies: BTreeMap<(ServerId, Tag), (Reply, Time)>,
    /// These three are by the number that each operation was given.
    to_submit: Vec<(u64, Key, Op)>,
    submitted: Vec<(u64, CallId)>,
    outcomes: BTreeMap<u64, Option<Outcome>>,
}

pub struct AtWork {
    board: Switchboard,
    job: Pin<Box<dyn Future<Output = ()>>>,
}

/// Where a job's result will be.
pub struct Job<T>(Rc<RefCell<Option<T>>>);

impl Sim {
    /// Begins a job, which goes on as time passes. One that is still running is interrupted.
    pub fn operate<T: 'static>(
        &mut self,
        job: impl AsyncFnOnce(Operator<Switchboard>) -> T + 'static,
    ) -> Job<T> {
        let (board, result) = (Switchboard::default(), Rc::new(RefCell::new(None)));
        // So that a late reply to an earlier job is not taken for one to this.
        board.0.borrow_mut().asked = self.now().as_micros() as u64;
        let (operator, slot) =
            (Operator::new(Arc::clone(&self.directory), board.clone()), Rc::clone(&result));
        let job = Box::pin(async move { drop(slot.replace(Some(job(operator).await))) });
        if self.operator.replace(AtWork { board, job }).is_none() {
            self.agenda.after(TURN, Happening::Operate);
        }
        Job(result)
    }

    pub fn is_operating(&self) -> bool {
        self.operator.is_some()
    }

    /// `None` if the job has not ended within `limit`.
    pub fn finish<T>(&mut self, Job(result): &Job<T>, limit: Duration) -> Option<T> {
        self.run_until(limit, |_| result.borrow().is_some());
        result.take()
    }

    pub(super) fn run_operator(&mut self) {
        let Some(mut at_work) = self.operator.take() else { return };
        let board = Rc::clone(&at_work.board.0);
        board.borrow_mut().now = self.clock().time;
        if at_work.job.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            return;
        }
        self.operator = Some(at_work);
        self.agenda.after(TURN, Happening::Operate);
        let (board, auditor) = (&mut *board.borrow_mut(), self.auditor());
        for (server, message) in board.outgoing.drain(..) {
            self.send(Peer::Client(self.users[auditor].link), None, Peer::Server(server), message);
        }
        for (number, key, op) in board.to_submit.drain(..) {
            board.submitted.push((number, self.ask(auditor, Ask::Administer(key, op))));
        }
        for (number, call) in
            board.submitted.extract_if(.., |(_, call)| self.history.call(*call).ended.is_some())
        {
            board.outcomes.insert(number, self.history.call(call).outcome());
        }
    }
}

impl AtWork {
    pub fn hear(&self, from: ServerId, tag: Tag, reply: Reply) {
        let board = &mut *self.board.0.borrow_mut();
        board.replies.insert((from, tag), (reply, board.now));
    }
}

impl Switchboard {
    fn begin(&self, key: Key, op: Op) -> u64 {
        let board = &mut *self.0.borrow_mut();
        board.asked += 1;
        board.to_submit.push((board.asked, key, op));
        board.asked
    }

    async fn until<T>(&self, mut ready: impl FnMut(&mut Board) -> Option<T>) -> T {
        poll_fn(|_| ready(&mut self.0.borrow_mut()).map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl Transport for Switchboard {
    fn now(&self) -> Time {
        self.0.borrow().now
    }

    async fn ask(&self, questions: Vec<(ServerId, Question)>) -> Vec<Option<Heard>> {
        let send = |(server, question): (ServerId, Question)| {
            let board = &mut *self.0.borrow_mut();
            board.asked += 1;
            let tag = Tag(FIRST_TAG.0 + board.asked);
            board.outgoing.push((server, question.into_message(tag)));
            (server, tag)
        };
        let (began, calls) = (self.now(), Vec::from_iter(questions.into_iter().map(send)));
        self.until(|board| {
            let over =
                board.now >= began + PATIENCE || calls.iter().all(|call| board.replies.contains_key(call));
            let heard =
                |call| board.replies.remove(call).map(|(reply, at)| Heard { reply, took: at.since(began) });
            over.then(|| calls.iter().map(heard).collect())
        })
        .await
    }

    async fn submit(&self, op: Op) -> Result<(), Error> {
        let number = self.begin(Key::new(ProjectId::CATALOG, ""), op);
        match self.until(|board| board.outcomes.remove(&number)).await {
            Some(Outcome::Saved(_)) => Ok(()),
            _ => Err(Error::Unavailable(Default::default())),
        }
    }

    async fn is_decided(&self, key: Key, op: Op) -> bool {
        let (number, end) = (self.begin(key, op), self.now() + STOPPED_AFTER);
        self.until(|board| board.outcomes.remove(&number).or((board.now >= end).then_some(None)))
            .await
            .is_some()
    }

    async fn pause(&self, time: Duration) {
        let end = self.now() + time;
        self.until(|board| (board.now >= end).then_some(())).await;
    }
}
