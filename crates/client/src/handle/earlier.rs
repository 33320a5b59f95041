//! Reading an earlier state of a project, which is named `PROJECT@SNAPSHOT` or `PROJECT@TIME`.
//!
//! The state belongs to a [`User`], whose every read of that project's files is of that state. So whatever reads through
//! a user can read the past. There each file has one version, and nothing can be changed.

use std::sync::Arc;

use jiff::Timestamp;
use keel_proof::catalog::Project;
use keel_proof::limits::{CLOCK_TOLERANCE, LEAP};
use keel_proof::snapshot::At;
use keel_proof::{Found, Invalid, Key, ProjectId, Query, Time, Version};
use keel_wire::reads::Span;
use tokio::time::{Instant, sleep};

use super::propagation::PAUSE;
use super::{Mode, Pick, READ_PATIENCE, User};
use crate::core::{Done, Operation, Reading};
use crate::{Certified, Error, Recency};

/// A project's name, and what follows its `@`.
pub fn split_name(name: &str) -> (&str, Option<&str>) {
    name.split_once('@').map_or((name, None), |(name, when)| (name, Some(when)))
}

/// The name of this project as it was at that time.
pub fn name_at(name: &str, time: Time) -> String {
    format!("{name}@{:.6}", Timestamp::from_microsecond(time.0 as i64).unwrap_or(Timestamp::MAX))
}

/// Times are shown in whole seconds, so one without a fraction means the end of that second.
pub fn parse_time(text: &str, now: Time) -> Result<Time, Invalid> {
    let micros = text.parse::<Timestamp>().ok().and_then(|stamp| stamp.as_microsecond().try_into().ok());
    let flaw = "after the @ comes a snapshot's name, or a time such as 2027-03-01T09:00:00Z";
    let micros: u64 = micros.ok_or(Invalid::Malformed(flaw))?;
    if Time(micros) > now + CLOCK_TOLERANCE + std::time::Duration::from_secs(1) {
        return Err(Invalid::Malformed("that time is in the future"));
    }
    Ok(Time(if text.contains(['.', ',']) { micros } else { micros + 999_999 }))
}

impl User {
    /// As [`Self::project`], for a name that may have an `@`. It also returns the user who reads that state.
    pub async fn open_project(&self, name: &str, recency: Recency) -> Result<(Self, Project), Error> {
        let project = self.project_in(name, recency).await?;
        Ok((self.reader_of(project.id, name).await?.by_name(&project), project))
    }

    /// The user who reads the state of this project that `name` has after its `@`, or the present if it has none.
    pub async fn reader_of(&self, project: ProjectId, name: &str) -> Result<Self, Error> {
        let at = match split_name(name).1 {
            None => return Ok(self.clone()),
            Some(time) if time.contains(':') => {
                At::Time(parse_time(time, keel_net::now()).map_err(Error::Invalid)?)
            }
            Some(snapshot) => At::Snapshot(Box::pin(self.open_snapshot(project, snapshot)).await?),
        };
        Ok(self.reader_at(project, at))
    }

    pub fn reader_at(&self, project: ProjectId, at: At) -> Self {
        Self { mode: Some(Arc::new(Mode::Earlier(project, at))), ..self.clone() }
    }

    /// The earlier state that this user reads, if any.
    pub fn earlier(&self) -> Option<&At> {
        if let Mode::Earlier(_, at) = self.mode.as_deref()? { Some(at) } else { None }
    }

    pub(super) fn in_the_present(&self) -> Self {
        Self { mode: None, ..self.clone() }
    }

    /// The file's latest version, under a fresh header. It fails unless the ring then still has the state that this user
    /// reads, which a header of any age may have shown her.
    pub async fn fresh_evidence(&self, key: &Key) -> Result<Certified<Option<Version>>, Error> {
        let fresh = self.in_the_present().stat(key, Pick::Latest, Recency::Fresh).await?;
        if self.earlier().is_some() {
            // That read has raised this user's floor.
            self.stat(key, Pick::Latest, Recency::NEVER_BACKWARD).await?;
        }
        Ok(fresh)
    }

    /// Answers a query about files as it would have been answered in the state `at`, had only that been kept.
    pub(super) async fn ask_earlier(
        &self,
        key: &Key,
        query: Query,
        at: &At,
        span: Option<Span>,
        recency: Recency,
    ) -> Result<(Reading, Certified<()>), Error> {
        let earlier = match query.clone() {
            Query::List { prefix, from, delimiter, deleted, limit } => {
                Query::ListEarlier { prefix, from, delimiter, deleted, limit, at: at.clone() }
            }
            _ => Query::Earlier(key.clone(), at.clone()),
        };
        let (mut reading, provenance) = match at {
            At::Snapshot(id) => {
                let answer = self.ask_nearby(key, earlier, span, |found| *found != Found::NoSnapshot).await?;
                // ⚠ The first ring's part too: that ring may have lost an older snapshot of this name.
                let header = &answer.1.certificate.header;
                if answer.0.found != Found::NoSnapshot {
                    self.require_confirmed(key.project, id, header.ring).await?;
                }
                answer
            }
            At::Time(time) => self.ask_after(*time, key, earlier, span, recency).await?,
        };
        match (&mut reading.found, query) {
            (Found::NoSnapshot, _) => {
                self.client.forget_snapshot_ids(key.project);
                return Err(Error::SnapshotMissing(provenance.certificate.header.ring));
            }
            (Found::NotKept(path), _) => return Err(Error::NotKept(path.clone())),
            (Found::Version(version), Query::Version(_, number)) => {
                let is_another = |it: &mut Version| ![it.number, it.original_number()].contains(&number);
                if version.take_if(is_another).is_some() {
                    reading.bytes = None;
                }
            }
            (Found::Version(version), Query::History { before, .. }) => {
                let version = version.take().filter(|it| before.is_none_or(|before| it.number < before));
                reading.found = Found::History(Vec::from_iter(version), Vec::new());
            }
            _ => {}
        }
        Ok((reading, provenance))
    }

    /// Rule N3: a snapshot never changes, so a header of any age will do that has it. Only a fresh one shows that there is none.
    pub(super) async fn ask_nearby(
        &self,
        key: &Key,
        query: Query,
        span: Option<Span>,
        has_it: impl Fn(&Found) -> bool,
    ) -> Result<(Reading, Certified<()>), Error> {
        match self.send(key, query.clone(), span, Recency::NEVER_BACKWARD).await {
            Ok((reading, _)) if !has_it(&reading.found) => {}
            Err(Error::Denied) => {}
            answer => return answer,
        }
        // That server may lag, and another may have it though there is no quorum (rule Q8).
        let newest = Operation::Read { query: query.clone(), span, recency: Recency::Newest };
        match self.run(key, newest, READ_PATIENCE).await {
            Ok(Done::Read(it)) if has_it(&it.value.found) || it.age.is_zero() => Ok(it.split()),
            Ok(_) | Err(Error::Denied) => self.send(key, query, span, Recency::Fresh).await,
            Err(error) => Err(error),
        }
    }

    /// Rule N5: only a header from after a time shows all that was saved up to it.
    async fn ask_after(
        &self,
        time: Time,
        key: &Key,
        query: Query,
        span: Option<Span>,
        mut recency: Recency,
    ) -> Result<(Reading, Certified<()>), Error> {
        let until = Instant::now() + self.patience.unwrap_or(READ_PATIENCE);
        loop {
            let answer = self.send(key, query.clone(), span, recency).await?;
            let stamp = answer.1.certificate.header.time;
            if stamp > keel_net::now() + LEAP || stamp <= time && until <= Instant::now() {
                return Err(Error::ClocksDiffer);
            } else if stamp > time {
                return Ok(answer);
            } else if std::mem::replace(&mut recency, Recency::Fresh) == Recency::Fresh {
                sleep(PAUSE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_in_a_name_is_exact_and_has_its_zone() {
        let (nine, now) = (1_583_053_200_000_000, Time(1_600_000_000_000_000));
        assert_eq!(parse_time(split_name(&name_at("demo", Time(nine))).1.unwrap(), now), Ok(Time(nine)));
        assert_eq!(parse_time("2020-03-01T18:00:00+09:00", now), Ok(Time(nine + 999_999)));
        for bad in ["2020-03-01T09:00:00", "09:00", "1960-01-01T00:00:00Z", "2030-01-01T00:00:00Z", ":"] {
            assert!(parse_time(bad, now).is_err(), "{bad}");
        }
    }
}
