//! One client of the load. It carries out an operation, checks the answer, and records a line of the history.
//!
//! An operation's outcome is `unknown` or `failed` until an answer comes, and its line is written when it is
//! dropped. So an operation that is cut short, by its deadline or because its site is killed, is recorded
//! correctly.

use std::ops::Range;
use std::time::Duration;

use keel_client::{Error, File, Paging, Pick, Recency, SignedUpdate, User, WHOLE};
use keel_proof::{Condition, Hash, Key, Listed, VersionNumber};

use super::content::ContentGenerator;
use super::recorder::RecordWriter;
use crate::clock::{Clock, duration};
use crate::formats::history::{Name, Op, Outcome, Phase, Record, ShortHash};
use crate::plan::{FileId, Plan};

const UPDATE_DEADLINE: Duration = Duration::from_secs(30);
const READ_DEADLINE: Duration = Duration::from_secs(10);

/// Every 5 MB adds a second to a deadline.
const BYTES_PER_US: u64 = 5;

const PAGE_NAMES: u32 = 100;

/// The role of a client. It is part of the client's number in the history, which must be unique in the run.
#[derive(Clone, Copy)]
pub(super) enum ClientKind {
    User,
    Preloader,
    Watcher,
    Auditor,
    /// A user's second client, for the closed-loop streams. It does not know what the user's first client has
    /// seen.
    Copier,
}

pub(super) struct Actor {
    pub plan: &'static Plan,
    pub user: User,
    pub number: i64,
    pub writer: RecordWriter,
    pub site: usize,
}

/// When an operation was due, and the phase and stream that it belongs to.
#[derive(Clone, Copy)]
pub(super) struct OperationContext {
    pub clock: Clock,
    pub phase: Phase,
    pub stream: Option<usize>,
    pub due: i64,
}

/// An operation that is under way. Dropping it writes its line to the history.
pub(super) struct OpenOperation<'a> {
    pub record: Record<'static>,
    actor: &'a Actor,
    clock: Clock,
    file: FileId,
    key: Key,
    patience: Duration,
    end: Option<i64>,
}

impl ClientKind {
    /// A client's number in the history. `restart_count` is the number of earlier histories of this kind on this
    /// machine. In the first history, a user's client has the user's own number.
    pub fn number(self, plan: &Plan, restart_count: usize, index: usize) -> i64 {
        let machine = if matches!(self, Self::Auditor) { plan.setup.me } else { 0 };
        (((restart_count * plan.setup.hosts.len() + machine) * 10 + self as usize) * 100_000_000 + index)
            as i64
    }
}

impl Actor {
    /// Begins to record an operation. `bytes` is how much content it is expected to move, which extends its
    /// deadline.
    pub fn begin(&self, op: Op, file: FileId, bytes: u64, context: OperationContext) -> OpenOperation<'_> {
        let (plan, OperationContext { clock, phase, stream, due }) = (self.plan, context);
        let (project, path) = (&plan.population.projects[file.project as usize], file.path());
        let record = Record {
            phase,
            op,
            stream: stream.map(|stream| stream as i64),
            user: Name::Number(self.number),
            site: plan.site_name(self.site).into(),
            project: project.name.as_str().into(),
            home: plan.site_name(project.home).into(),
            f: plan.setup.workload.faults_tolerated as u8,
            path: path.clone().into(),
            due_us: due,
            start_us: clock.now(),
            outcome: if op.is_update() { Outcome::Unknown } else { Outcome::Failed },
            ..Record::default()
        };
        let deadline = if op.is_update() { UPDATE_DEADLINE } else { READ_DEADLINE };
        let patience = deadline + Duration::from_micros(bytes / BYTES_PER_US);
        OpenOperation {
            record,
            actor: self,
            clock,
            file,
            key: Key::new(project.id, path),
            patience,
            end: None,
        }
    }
}

impl OpenOperation<'_> {
    pub fn plain(&self) -> Recency {
        Recency::Within(Duration::from_secs_f64(self.actor.plan.setup.workload.max_stale_s))
    }

    pub async fn save(&mut self, serial: u64, size: u64, if_version: Option<u64>, lost_reply: bool) {
        let generator = ContentGenerator::new(self.actor.plan.setup.workload.seed, self.file, serial, size);
        let bytes = generator.bytes();
        self.note_bytes(&bytes);
        self.record.if_version = if_version;
        // Large content is uploaded before its request is signed, so the request may never get an id.
        self.record.request = Some(format!("unsigned-{serial}").into());
        let condition = if_version.map(VersionNumber).map_or(Condition::Always, Condition::Version);
        let prepared = self.user().prepare_save(&self.key, bytes, condition, generator.metadata()).await;
        self.submit(prepared, lost_reply).await;
    }

    pub async fn delete(&mut self, lost_reply: bool) {
        let delete = keel_proof::Op::Delete { condition: Condition::Always };
        self.submit(self.actor.user.prepare(self.key.clone(), delete), lost_reply).await;
    }

    async fn submit(&mut self, prepared: Result<SignedUpdate, Error>, lost_reply: bool) {
        let Some(prepared) = self.ok_or_record_error(prepared) else { return };
        self.record.request = Some(format!("{:.32}", prepared.request_key().id).into());
        self.actor.writer.begun(&self.record);
        let answer = self.user().submit(&prepared).await;
        let Some(mut outcome) = self.ok_or_record_error(answer).map(|answer| answer.value) else { return };
        if lost_reply {
            self.record.due_us = self.clock.now();
            let answer = self.user().submit(&prepared).await;
            let Some(again) = self.ok_or_record_error(answer).map(|answer| answer.value) else {
                // The checker would take "not saved" to mean that the first attempt did not apply either.
                self.record.error.get_or_insert_default().insert_str(0, "the retry: ");
                return;
            };
            if again != outcome {
                self.record.wrong =
                    Some(format!("the first answer was {outcome:?}, and the retry's {again:?}"));
            }
            outcome = again;
        }
        (self.record.outcome, self.record.version) = match outcome {
            keel_proof::Outcome::Saved(version) => (Outcome::Ok, Some(version.0)),
            keel_proof::Outcome::Conflict { latest, .. } => (Outcome::Conflict, Some(latest.0)),
            keel_proof::Outcome::Absent(version) => (Outcome::Absent, Some(version.0)),
            keel_proof::Outcome::Applied(_) | keel_proof::Outcome::Repeated(_) => {
                unreachable!("the load makes no calls")
            }
            keel_proof::Outcome::Refused(why) => {
                self.record.error = Some(why.to_string());
                (Outcome::Refused, None)
            }
        };
    }

    /// Reads the version `asked` or else the latest, and the `range` or else the whole file.
    pub async fn read(
        &mut self,
        asked: Option<u64>,
        range: Option<Range<u64>>,
        recency: Recency,
    ) -> Option<File> {
        (self.record.asked, self.record.offset) = (asked, range.as_ref().map(|range| range.start));
        let pick = asked.map(VersionNumber).map_or(Pick::Latest, Pick::Version);
        let range = range.unwrap_or(WHOLE);
        let answer = self.user().read(&self.key, pick, range.clone(), recency).await;
        let file = self.ok_or_record_error(answer)?.value;
        (self.record.outcome, self.record.error) = (Outcome::Absent, None);
        self.record.version = Some(file.version.as_ref().map_or(0, |version| version.number.0));
        if let Some(version) = file.version.as_ref().filter(|version| version.content.is_some()) {
            self.record.outcome = Outcome::Ok;
            self.note_bytes(&file.bytes);
            let generator = ContentGenerator::of(self.actor.plan.setup.workload.seed, self.file, version);
            if !generator.is_some_and(|generator| generator.matches(range.start, range.end, &file.bytes)) {
                self.record.wrong = Some("these are not the bytes that were saved".into());
            }
        }
        Some(file)
    }

    /// Lists one page, starting at this file's name. The checker compares the page with the updates.
    pub async fn list(&mut self) {
        let everything = Key::new(self.key.project, "");
        let paging = Paging { limit: PAGE_NAMES, ..Paging::starting_at(&self.key.path) };
        let answer = self.user().list(&everything, paging, self.plain()).await;
        let Some(page) = self.ok_or_record_error(answer).map(|answer| answer.value) else { return };
        let entry = |item| match item {
            Listed::File { path, version } => (path.into(), version.number.0),
            Listed::Folder { path } => (path.into(), 0),
        };
        self.record.listed = Some(page.items.into_iter().map(entry).collect());
        (self.record.outcome, self.record.last_page) = (Outcome::Ok, Some(page.next.is_none()));
    }

    /// Fixes the operation's end time and returns it. Otherwise the end is when the operation is dropped.
    pub fn end(&mut self) -> i64 {
        *self.end.get_or_insert_with(|| self.clock.now())
    }

    /// Gives a read the time for another attempt.
    pub fn extend(&mut self) {
        self.patience += READ_DEADLINE;
    }

    /// The user, with the time that is left until the deadline. That runs from the start of the operation or of
    /// its retry.
    fn user(&self) -> User {
        let waited = duration(self.clock.now() - self.record.start_us.max(self.record.due_us));
        self.actor.user.with_patience(self.patience.saturating_sub(waited))
    }

    fn note_bytes(&mut self, bytes: &[u8]) {
        self.record.size = Some(bytes.len() as u64);
        self.record.hash = Some(ShortHash::of(&Hash::of_bytes(bytes).0));
    }

    fn ok_or_record_error<T>(&mut self, result: Result<T, Error>) -> Option<T> {
        // The history's line names the request already. Leaving it out of the error lets the report count equal
        // errors.
        let describe = |error| match error {
            Error::Unknown { report, .. } => report.to_string(),
            error => error.to_string(),
        };
        result.map_err(|error| self.record.error = Some(describe(error))).ok()
    }
}

impl Drop for OpenOperation<'_> {
    fn drop(&mut self) {
        self.record.end_us = self.end();
        self.actor.writer.ended(&self.record);
    }
}
