//! Writing an object, if its conditions hold, and once however often the SDK sends it.
//!
//! - The ring decides every condition. An ETag is resolved to the latest version, and the update is
//!   conditioned on that version's number.
//! - A write is labelled with a token made from the SDK's id for the call. A retry looks for that token in
//!   the file's history, so it finds its success even through another gateway.
//! - A first attempt with a condition looks too, since its retry may have overtaken it. Each attempt names the
//!   version that it looked back from, so the ring lets only one of them through.
//! - Nothing is answered without a certified outcome.

use std::time::{Duration, UNIX_EPOCH};

use http::HeaderMap;
use keel_client::{Certified, Error, Pick, Prepared, Recency, Staged};
use keel_proof::limits::{CLOCK_TOLERANCE, REQUEST_LIFETIME};
use keel_proof::{Condition, Hash, Key, Op, Outcome, Time, Version, VersionNumber};
use s3s::s3_error;

use super::{Bucket, Conditions, Labels, Timeline, VersionId, Versioning};
use crate::failure::{Failure, Result, fail};

/// How often other writers may slip in between a read and the update that rests on it.
pub(super) const ROUNDS: usize = 16;

/// How soon an update is stamped, as a rule.
const USUAL_SAVE: Duration = Duration::from_millis(200);

pub(super) const TOKEN: &str = "s3.token";

/// How far back a retry looks. SDKs give up much sooner.
const RETRIES_END: Duration = Duration::from_secs(3600);

/// How far an SDK's clock, or ours, may be ahead of the ring's.
const CLOCK_ERROR: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub enum Change {
    Save(Staged),
    /// With `again`, it makes a version even where there is nothing to delete.
    Delete {
        again: bool,
    },
}

/// One of the times that a call is sent.
#[derive(Clone, Copy, Default)]
pub struct Attempt {
    /// The same each time, if the SDK gives us the means.
    token: Option<Hash>,
    is_first: bool,
    /// When it was signed, by the SDK's clock.
    sent: Option<Time>,
    /// What the call acts on did not exist before then, by a ring's clock.
    since: Option<Time>,
}

pub struct Written {
    /// `None` in a bucket that has never been versioned.
    pub id: Option<VersionId>,
    pub time: Time,
}

impl Written {
    fn of(number: VersionNumber, time: Time, timeline: &Timeline) -> Self {
        let state = timeline.at(time);
        Self { id: (state != Versioning::Never).then(|| VersionId::made(number, state)), time }
    }
}

impl Attempt {
    /// `what` tells the write from any other that a careless SDK gives the same id.
    pub fn of(headers: &HeaderMap, what: &str) -> Self {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let is_first =
            text("amz-sdk-request").is_some_and(|it| it.split(';').any(|it| it.trim() == "attempt=1"));
        Self {
            token: text("amz-sdk-invocation-id").map(|id| Hash::of("keel/s3/call/1", &(id, what))),
            is_first,
            sent: text("x-amz-date").and_then(parse_date),
            since: None,
        }
    }

    /// For a call that has an id of its own.
    pub fn named(name: &str, since: Option<Time>) -> Self {
        Self { token: Some(Hash::of("keel/s3/named/1", name)), is_first: false, sent: None, since }
    }

    /// Whether it may be one, and can be known for one.
    pub fn is_retry(self) -> bool {
        self.token.is_some() && !self.is_first
    }

    /// No other attempt of this call made a version before then.
    fn horizon(self) -> Time {
        let now = keel_net::now();
        let sent =
            self.sent.filter(|_| self.is_first).map_or(now - RETRIES_END, |sent| sent.min(now) - CLOCK_ERROR);
        // After a split, the two times may be of two rings, each with its own leader's clock.
        self.since.map_or(sent, |since| sent.max(since - CLOCK_TOLERANCE * 4))
    }
}

/// Of the form `20270101T063000Z`.
fn parse_date(text: &str) -> Option<Time> {
    let [year, month, day_and_hour, minute, rest] =
        [0..4, 4..6, 6..11, 11..13, 13..16].map(|at| text.get(at));
    let date =
        humantime::parse_rfc3339(&format!("{}-{}-{}:{}:{}", year?, month?, day_and_hour?, minute?, rest?));
    Some(Time(0) + date.ok()?.duration_since(UNIX_EPOCH).ok()?)
}

pub(super) fn contended() -> Failure {
    s3_error!(ConditionalRequestConflict, "other writers kept changing the object; try again").into()
}

pub(super) fn done_or_absent(outcome: &Certified<Outcome>) -> Result<()> {
    match outcome.value {
        Outcome::Absent(_) => Ok(()),
        _ => Ok(outcome.saved().map(drop)?),
    }
}

impl Bucket<'_> {
    pub async fn write(
        &self,
        key: &Key,
        change: Change,
        mut labels: Labels,
        conditions: &Conditions,
        attempt: Attempt,
    ) -> Result<Written> {
        if let Some(token) = attempt.token {
            labels.set(TOKEN, label(token));
        }
        let commit = self.commit(key, &change, &labels, conditions, attempt);
        // Meanwhile, so that the reply's version id seldom costs any time.
        let look_ahead = async {
            let _ = self.timeline_until(keel_net::now() + USUAL_SAVE).await;
            std::future::pending().await
        };
        let (mut made, mut time) =
            tokio::select! { biased; made = commit => made?, never = look_ahead => never };
        let mut timeline = self.timeline_until(time).await?;
        if made.is_none() && timeline.at(time) != Versioning::Never {
            let marker = Change::Delete { again: true };
            (made, time) = self.commit(key, &marker, &labels, conditions, attempt).await?;
            timeline = self.timeline_until(time).await?;
        }
        let Some(number) = made else { return Ok(Written { id: None, time }) };
        // The head that proves an outcome may be later than the one that made it.
        if timeline.has_changed_since(time - REQUEST_LIFETIME) {
            match self.user.stat(key, Pick::Version(number), Recency::NEVER_BACKWARD).await {
                Ok(version) => time = version.value.map_or(time, |version| version.time),
                Err(Error::Gone(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Written::of(number, time, &timeline))
    }

    /// The write that an earlier attempt made, if one did.
    pub async fn written(&self, key: &Key, attempt: Attempt) -> Result<Option<(Written, Version)>> {
        let latest = self.user.stat(key, Pick::Latest, Recency::Fresh).await?.value;
        let Some(version) = self.made_by(key, latest, attempt).await? else { return Ok(None) };
        let timeline = self.timeline_until(version.time).await?;
        Ok(Some((Written::of(version.number, version.time, &timeline), version)))
    }

    /// The version that it made, unless there was nothing to delete, and a time by which it was made.
    async fn commit(
        &self,
        key: &Key,
        change: &Change,
        labels: &Labels,
        conditions: &Conditions,
        attempt: Attempt,
    ) -> Result<(Option<VersionNumber>, Time)> {
        let is_retry = attempt.is_retry();
        let call = attempt.token.map(|token| Hash::of("keel/s3/doubt/1", &(token, key)));
        if let Some((number, time)) = self.settle(call).await? {
            return Ok((Some(number), time));
        }
        let mut guess = if is_retry { None } else { self.guess(key, conditions, attempt).await };
        for _ in 0..ROUNDS {
            let condition = match guess.take() {
                Some(condition) => condition,
                None => {
                    let latest = self.user.stat(key, Pick::Latest, Recency::Fresh).await?.value;
                    if let Some(made) = self.made_by(key, latest.clone(), attempt).await? {
                        return Ok((Some(made.number), made.time));
                    }
                    conditions.admit(latest.as_ref())?;
                    if conditions.is_none() { Condition::Always } else { following(latest.as_ref()) }
                }
            };
            match self.submit(self.sign(key, change, condition, labels)?, call).await? {
                (Outcome::Saved(number), time) => return Ok((Some(number), time)),
                (Outcome::Absent(_), time) => return Ok((None, time)),
                (Outcome::Refused(refusal), _) => return Err(Error::Refused(refusal).into()),
                (Outcome::Conflict { .. }, _) if condition == Condition::Absent => {
                    fail!(PreconditionFailed, "the object exists already");
                }
                (Outcome::Conflict { .. }, _) => {}
            }
        }
        Err(contended())
    }

    /// The version that an earlier attempt made, if that was in doubt. Until it has an outcome, it could
    /// still apply after this one.
    async fn settle(&self, call: Option<Hash>) -> Result<Option<(VersionNumber, Time)>> {
        let Some(earlier) = call.and_then(|call| self.account.in_doubt.get(&call)) else { return Ok(None) };
        match self.submit(earlier, call).await {
            Ok((Outcome::Saved(number), time)) => Ok(Some((number, time))),
            Ok(_) | Err(Error::Expired) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// A condition for the ring that implies these, found without the wait of a fresh read.
    async fn guess(&self, key: &Key, conditions: &Conditions, attempt: Attempt) -> Option<Condition> {
        if conditions.is_none() {
            return Some(Condition::Always);
        }
        if conditions.is_absence() && attempt.token.is_none() {
            return Some(Condition::Absent);
        }
        // A denial that is not fresh may be from before the project was shared.
        let latest = self.user.stat(key, Pick::Latest, Recency::NEVER_BACKWARD).await.ok()?.value;
        conditions.admit(latest.as_ref()).ok()?;
        let condition = following(latest.as_ref());
        self.made_by(key, latest, attempt).await.ok()?.is_none().then_some(condition)
    }

    pub(super) fn sign(
        &self,
        key: &Key,
        change: &Change,
        condition: Condition,
        labels: &Labels,
    ) -> Result<Prepared> {
        let metadata = labels.0.clone();
        Ok(match change.clone() {
            Change::Save(staged) => self.user.prepare_staged(key, staged, condition, metadata),
            Change::Delete { again } => {
                self.user.prepare(key.clone(), Op::Mark { condition, metadata, again })
            }
        }?)
    }

    /// If this fails, or the client hangs up meanwhile, the update stays in doubt for its retry to settle.
    async fn submit(&self, update: Prepared, call: Option<Hash>) -> Result<(Outcome, Time), Error> {
        call.inspect(|call| self.account.in_doubt.insert(*call, update.clone()));
        let outcome = self.user.submit(&update).await?;
        call.inspect(|call| drop(self.account.in_doubt.remove(call)));
        Ok((outcome.value, outcome.certificate.head.time))
    }

    async fn made_by(&self, key: &Key, latest: Option<Version>, attempt: Attempt) -> Result<Option<Version>> {
        let (Some(latest), Some(token)) = (latest, attempt.token.map(label)) else { return Ok(None) };
        let (mut history, oldest) = (self.history(key, latest), attempt.horizon());
        while let Some(version) = history.next().await?.filter(|version| version.time >= oldest) {
            let is_labelled = version.metadata.get(TOKEN).is_some_and(|label| **label == *token.as_bytes());
            if is_labelled && version.author == self.user.key() {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }
}

fn following(latest: Option<&Version>) -> Condition {
    Condition::Version(latest.map_or(VersionNumber(0), |latest| latest.number))
}

fn label(token: Hash) -> String {
    hex::encode(&token.0[..16])
}
