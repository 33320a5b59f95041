//! The catalog's own rules. The administrators publish any record. An enrolled user creates and deletes
//! the records of their own projects. Nothing else writes here.

use std::collections::BTreeSet;

use keel_proof::catalog::{Record, administrators_key, ring_key, user_key};
use keel_proof::content::Content;
use keel_proof::limits::METADATA_BYTES;
use keel_proof::map::MissingNode;
use keel_proof::state::{Changes, State};
use keel_proof::{Administrators, Command, Condition, Directory, Key, Op, Order, ProjectId, PublicKey};
use keel_proof::{Refusal, Request, RequestId, RingId, RingPlan, Time, Version, VersionNumber, encode};

use crate::execution::{Execution, Step, require};
use crate::files::number_of;

/// The catalog's first state, in which the founding administrators are version 1 of their record.
pub(crate) fn found(empty: &State, directory: &Directory) -> Result<State, MissingNode> {
    let (founding, mut state) = (&directory.founding, empty.change());
    let record = Record::Administrators(founding.administrators.clone());
    put(&mut state, &record, PublicKey([0; 32]), RequestId(directory.cluster.0), founding.time)?;
    state.finish()
}

fn put(
    state: &mut Changes,
    record: &Record,
    author: PublicKey,
    request: RequestId,
    time: Time,
) -> Result<(), MissingNode> {
    let (key, content, metadata) = (record.key(), Some(Content::of_chunk(&[])), record.to_metadata());
    let previous = state.latest(&key)?;
    let version =
        Version { number: number_of(previous.as_ref()).next(), author, request, time, content, metadata };
    state.add_version(&key, previous.as_ref(), &version)
}

impl Execution {
    pub(crate) fn authorize_in_catalog(&self, Request { author, key, op, .. }: &Request) -> Step {
        let enrolled = matches!(self.record(&user_key(author))?, Some(Record::User(user)) if !user.revoked);
        require(enrolled, Refusal::Denied)?;
        let own = |record: &Record| matches!(record, Record::Project(project) if project.owner == *author);
        let Op::Save { condition, content, metadata } = op else {
            return require(self.record(key)?.as_ref().is_none_or(own), Refusal::Denied);
        };
        let record = Record::from_metadata(metadata).filter(own).ok_or(Refusal::Denied)?;
        require(*condition == Condition::Absent && record.key() == *key, Refusal::Denied)?;
        require(*content == Content::of_chunk(&[]) && *metadata == record.to_metadata(), Refusal::Invalid)?;
        self.check_record(&record)
    }

    /// Publishes all of an order's records, or none.
    pub(crate) fn obey(&mut self, id: RequestId, request: &Request, order: &Order) -> Step {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        let Some(Record::Administrators(administrators)) = self.record(&administrators_key())? else {
            return Err(Refusal::Denied.into());
        };
        let Command::Publish(records) = self.command_of(&administrators, order)? else {
            return Err(Refusal::Invalid.into());
        };
        let keys: BTreeSet<Key> = records.iter().map(|(_, record)| record.key()).collect();
        require(keys.len() == records.len(), Refusal::Invalid)?;
        for (replaces, record) in records {
            self.check_publication(order, *replaces, record)?;
        }
        for (_, record) in records {
            put(&mut self.state, record, request.author, id, self.time)?;
        }
        Ok(())
    }

    fn command_of<'a>(&self, administrators: &Administrators, order: &'a Order) -> Step<&'a Command> {
        let verified = self.rules.verifier.order(self.rules.committee.cluster, administrators, order);
        Ok(verified.map_err(|_| Refusal::Denied)?.into_inner())
    }

    fn check_publication(&self, order: &Order, replaces: VersionNumber, record: &Record) -> Step {
        // Numbers never restart, so an order applies once, in whatever request it is wrapped.
        require(number_of(self.state.latest(&record.key())?.as_ref()) == replaces, Refusal::Outdated)?;
        self.check_record(record)?;
        if let Record::Administrators(successors) = record {
            // Or a mistyped key could lock everyone out for good.
            self.command_of(successors, order)?;
        }
        Ok(())
    }

    fn check_record(&self, record: &Record) -> Step {
        let sound = match record {
            Record::Administrators(Administrators { keys, threshold }) => {
                (1..=keys.len()).contains(&usize::from(*threshold)) && !keys.iter().any(PublicKey::is_weak)
            }
            Record::Site(_) => true,
            Record::Server(server) => !server.identity.is_weak(),
            // A ring's founders are the root of its lineage, so they are never replaced.
            Record::Ring(plan) => self.is_sound(plan) && !self.has_ring(plan.ring)?,
            // The rings never forget a revocation, so the catalog does not either.
            Record::User(user) => {
                let revoked = matches!(self.record(&record.key())?, Some(Record::User(old)) if old.revoked);
                !user.key.is_weak() && (user.revoked || !revoked)
            }
            Record::Project(project) => {
                project.check().is_ok() && !project.owner.is_weak() && self.has_ring(project.id.born_in())?
            }
        };
        require(sound && encode(&record.to_metadata()).len() <= METADATA_BYTES, Refusal::Invalid)
    }

    fn is_sound(&self, plan: &RingPlan) -> bool {
        let committee = plan.committee(self.rules.committee.cluster);
        // A project's id has room for only so large a ring number.
        committee.range.end.project.born_in() > plan.ring
            && committee.check_shape().is_ok()
            && !plan.members.iter().any(|member| member.identity.is_weak())
    }

    fn has_ring(&self, ring: RingId) -> Step<bool> {
        let founded = self.rules.directory.founding.rings.iter().any(|plan| plan.ring == ring);
        Ok(founded || self.record(&ring_key(ring))?.is_some())
    }

    fn record(&self, key: &Key) -> Step<Option<Record>> {
        Ok(self.state.latest(key)?.and_then(|version| Record::from_metadata(&version.metadata)))
    }
}
