//! The operations that only the catalog executes. Its files are records, and these are all who may write them:
//!
//! - The administrators publish records by an order.
//! - An enrolled user creates the records of their own projects. Only a [removal](crate::removal) deletes those.
//! - The holder of an [invitation](crate::invitations) enrols one key.
//! - A person adds and ends her [devices](crate::devices).
//! - Anyone may announce a ring's new epoch, with the proof.
//! - The managers of [groups](crate::groups) change memberships, and invite users.
//! - The catalog's members report what they observe, from which [balancing](crate::balance) decisions follow.

use std::collections::BTreeSet;

use keel_proof::balance::Policy;
use keel_proof::catalog::{Announcement, LAYOUT, Nomination, Project, Record};
use keel_proof::catalog::{
    administrators_key, announcement_key, device_key, group_key, ring_key, token_of_claim,
};
use keel_proof::content::Content;
use keel_proof::group::Group;
use keel_proof::guard::Subject;
use keel_proof::limits::METADATA_BYTES;
use keel_proof::map::MissingNode;
use keel_proof::propagation::News;
use keel_proof::state::{Changes, Note, State};
use keel_proof::{
    Administrators, Command, Condition, Directory, Key, Op, Order, ProjectId, PublicKey, Ruleset,
};
use keel_proof::{EpochChange, Refusal, Request, RequestId, RingId, RingPlan, Time, Version};
use keel_proof::{Server, ServerId, VersionNumber, encode};

use crate::balance::Balancer;
use crate::execution::{Execution, Step, require};
use crate::files::{is_live, number_of};
use crate::write::Write;

/// The catalog's first state, in which the founding administrators are version 1 of their record.
pub(crate) fn genesis_state(empty: &State, directory: &Directory) -> Result<State, MissingNode> {
    let (founding, mut state) = (&directory.founding, empty.change());
    let record = Record::Administrators(founding.administrators.clone());
    put(
        &mut state,
        &record,
        VersionNumber(1),
        PublicKey([0; 32]),
        RequestId(directory.cluster.0),
        founding.time,
    )?;
    state.finish()
}

/// Writes a record as the next version of its file. The record is in the version's metadata, and the content is
/// empty.
fn put(
    state: &mut Changes,
    record: &Record,
    number: VersionNumber,
    author: PublicKey,
    request: RequestId,
    time: Time,
) -> Result<(), MissingNode> {
    let (key, content, metadata) = (record.key(), Some(Content::of_chunk(&[])), record.to_metadata());
    let previous = state.latest(&key)?;
    let version = Version {
        number,
        author,
        request,
        time,
        content,
        born: Default::default(),
        metadata,
        stack: Default::default(),
    };
    state.add_version(&key, previous.as_ref(), &version)
}

impl Execution {
    /// A plain save in the catalog is allowed only to create the record of a project that the enrolled author owns,
    /// to take a turn, or to tie an account to its person.
    pub(crate) fn authorize_in_catalog(&self, request: &Request) -> Step {
        let Request { author, key, op, .. } = request;
        let person = self.person_behind(request)?;
        if *key == keel_proof::catalog::turn_key() {
            return self.authorize_turn(request);
        }
        if self.follows(Ruleset::V4) && key.path.starts_with(keel_proof::charter::TIES) {
            return self.authorize_tie(request);
        }
        let own = |record: &Record| matches!(record, Record::Project(project) if project.owner == project.id.knows_as(person, *author) && project.restored.is_none());
        let Op::Save { condition, content, metadata } = op else { return Err(Refusal::Denied.into()) };
        let record = Record::from_metadata(metadata).filter(own).ok_or(Refusal::Denied)?;
        require(record.key() == *key, Refusal::Denied)?;
        // A claim may name the version that it follows, so that it cannot apply late. It never replaces a project.
        let replaces_nothing = match condition {
            Condition::Always => false,
            Condition::Absent => true,
            Condition::Version(follows) => {
                let latest = self.state.latest(key)?;
                *follows != number_of(latest.as_ref()) || !is_live(latest.as_ref())
            }
        };
        require(replaces_nothing, Refusal::Denied)?;
        let claim = record.to_claim(token_of_claim(metadata));
        require(*content == Content::of_chunk(&[]) && *metadata == claim, Refusal::Invalid)?;
        if let Record::Project(project) = &record {
            self.require_not_kept(key, project.id)?;
        }
        self.check_record(&record)
    }

    /// Executes an order of the administrators. It publishes all of the order's records, or none.
    pub(crate) fn publish_order(&mut self, id: RequestId, request: &Request, order: &Order) -> Step {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        let Some(Record::Administrators(administrators)) = self.record(&administrators_key())? else {
            return Err(Refusal::Denied.into());
        };
        let command = self.command_of(&administrators, order)?;
        require(matches!(command, Command::Publish(_) | Command::Reconcile(_)), Refusal::Invalid)?;
        // The catalog's own committee takes an appointment only later, so the records decide.
        require(order.appointment == Directory::appointment_in(self.published_layout()?), Refusal::Outdated)?;
        let time = self.timeline.latest_since(order.planned, self.time);
        require(!order.has_expired(time), Refusal::Outdated)?;
        let records = match command {
            Command::Publish(records) => records,
            Command::Reconcile(reconciliation) => return self.reconcile(id, request, reconciliation),
            _ => return Err(Refusal::Invalid.into()),
        };
        let keys: BTreeSet<Key> = records.iter().map(|(_, record)| record.key()).collect();
        require(keys.len() == records.len(), Refusal::Invalid)?;
        // Every server executes this, and making a directory takes time for each of them. Most orders only enrol a user.
        let is_of_layout = keys.iter().any(|key| key.path.starts_with(LAYOUT));
        let mut directory = is_of_layout.then(|| self.published_directory()).transpose()?;
        directory.iter().try_for_each(|directory| self.check_addresses(directory, order, time, records))?;
        for (replaces, record) in records {
            self.check_publication(order, time, *replaces, record)?;
            if let Some(directory) = &mut directory {
                require(self.fits_layout(directory, record)?, Refusal::Invalid)?;
                directory.amend(record.clone());
            }
        }
        let rotation = records.iter().find(|(_, record)| matches!(record, Record::Administrators(_)));
        let rotation = rotation.map(|(replaces, _)| Record::Rotation {
            generation: replaces.count(),
            order: encode(order).into(),
        });
        require(rotation.as_ref().is_none_or(fits), Refusal::Invalid)?;
        let policy = Policy::published_by(&order.command).map(|_| Record::PolicyOrder(encode(order).into()));
        require(policy.as_ref().is_none_or(fits), Refusal::Invalid)?;
        for (_, record) in records {
            self.end_invitations_against(id, request, record)?;
        }
        let records = records.iter().map(|(replaces, it)| self.less_spent_invitations(*replaces, it));
        for record in records.collect::<Step<Vec<_>>>()?.iter().chain(&rotation).chain(&policy) {
            self.publish(id, request, record)?;
            if let Record::Group(group) = record {
                let version = number_of(self.state.latest(&record.key())?.as_ref());
                self.state.set_note(Note::GroupOrder(group.key()), &(version, self.time))?;
            }
        }
        Ok(())
    }

    /// An order that leaves a group's allowance as it was gives back none that the managers have spent since. Each version
    /// since the order's has spent one.
    fn less_spent_invitations(&self, replaces: VersionNumber, record: &Record) -> Step<Record> {
        let Record::Group(new) = record else { return Ok(record.clone()) };
        let spent =
            number_of(self.state.latest(&record.key())?.as_ref()).count().saturating_sub(replaces.count());
        Ok(match self.record(&record.key())? {
            Some(Record::Group(Group { invitations, .. }))
                if self.follows(Ruleset::V2)
                    && u64::from(invitations) + spent == u64::from(new.invitations) =>
            {
                Record::Group(Group { invitations, ..new.clone() })
            }
            _ => record.clone(),
        })
    }

    /// Records a ring's later epochs, and any child rings that they made. If the catalog knows them all already,
    /// this succeeds and writes nothing.
    pub(crate) fn announce(
        &mut self,
        id: RequestId,
        request: &Request,
        ring: RingId,
        epoch_changes: &[EpochChange],
    ) -> Step {
        require(request.key.project == ProjectId::CATALOG && ring != RingId::CATALOG, Refusal::Invalid)?;
        let mut known = self.announcement_of(ring)?.ok_or(Refusal::Invalid)?;
        let (before, mut child_rings) = (known.committee.epoch, Vec::new());
        for epoch_change in epoch_changes {
            let next = self.rules.verifier.epoch_change(&known.committee, epoch_change);
            if let Some(next) = next.map_err(|_| Refusal::Invalid)? {
                if let Some(order) = epoch_change.recovery_order() {
                    self.first_rules_on_recovery(&known.committee, order)?;
                }
                // Announce the child ring too, so that a reader who sees the range shrink can find the rest of it.
                if let Some(committee) = epoch_change.child_ring() {
                    child_rings.push(Announcement { committee, cuts: known.cuts.clone() });
                }
                known.committee = next.into_inner();
                known.cuts.extend(epoch_change.cut());
            }
        }
        if known.committee.epoch == before {
            return Ok(());
        }
        for mut new in child_rings.into_iter().chain([known]) {
            self.first_rules_trim(&mut new.cuts);
            // A provisional catalog may lack removals, so it logs this only when it reopens.
            if !self.rules.committee.is_provisional {
                self.log_reopening(&new.committee)?;
            }
            self.publish(id, request, &Record::Announcement(Box::new(new)))?;
        }
        Ok(())
    }

    /// The newest epoch of a ring that the catalog knows. Until one is announced, that is the ring's founding
    /// committee.
    pub(crate) fn announcement_of(&self, ring: RingId) -> Step<Option<Announcement>> {
        if let Some(Record::Announcement(known)) = self.record(&announcement_key(ring))? {
            return Ok(Some(*known));
        }
        let founders = self.plan_of(ring)?.map(|plan| plan.committee(self.rules.committee.cluster));
        Ok(founders.map(|committee| Announcement { committee, cuts: Vec::new() }))
    }

    pub(crate) fn publish(&mut self, id: RequestId, request: &Request, record: &Record) -> Step {
        let number = self.number_after(self.state.latest(&record.key())?.as_ref())?;
        put(&mut self.state, record, number, request.author, id, self.time)?;
        if record.key().path.starts_with(LAYOUT) {
            self.amendments.push(record.clone());
        }
        // A manager's request that was held up must not undo the administrators' order either.
        if matches!(record, Record::Membership(_) | Record::Invitation(_)) {
            self.note_decided(ProjectId::CATALOG, &Subject::of(record))?;
        }
        self.log_news(record)
    }

    /// Adds a record that is the latest to the catalog's log, if the other rings must apply it.
    pub(crate) fn log_news(&mut self, record: &Record) -> Step {
        let news = match record {
            Record::User(user) if user.revoked => News::Revoked(user.key),
            // Rule W21: the key lives on if only a second id of its server is removed.
            Record::Departure(server)
                if !self.published_directory()?.servers.values().any(|first| server.repeats(first)) =>
            {
                News::Revoked(server.identity)
            }
            Record::Membership(membership) => {
                News::Membership(*membership, number_of(self.state.latest(&record.key())?.as_ref()))
            }
            Record::Device(device) => News::Device(device.clone()),
            Record::Removal(removal) if removal.is_decision() => News::Removal(removal.clone()),
            // The entry is the project's and not the name's, which another project may get.
            Record::Project(Project { id, restored: Some(it), .. }) => {
                let (path, news) = (format!("restored/{id}"), News::Restored(*id, it.closed_in));
                return Ok(self.state.add_news(self.rules.committee.epoch, &path, &news)?);
            }
            _ => return Ok(()),
        };
        Ok(self.state.add_news(self.rules.committee.epoch, &record.key().path, &news)?)
    }

    /// Deletes the record at the request's key.
    pub(crate) fn unpublish(&mut self, id: RequestId, request: &Request) -> Step {
        self.write(id, request, Write::delete(Condition::Always)).map(drop)
    }

    fn command_of<'a>(&self, administrators: &Administrators, order: &'a Order) -> Step<&'a Command> {
        let verified = self.rules.verifier.order(self.rules.committee.cluster, administrators, order);
        Ok(verified.map_err(|_| Refusal::Denied)?.into_inner())
    }

    /// Checks one record of an order. `replaces` is the version of the record that the order was signed against.
    fn check_publication(&self, order: &Order, time: Time, replaces: VersionNumber, record: &Record) -> Step {
        // Version numbers never restart, so an order applies only once, whatever request carries it.
        let latest = self.state.latest(&record.key())?.map(|it| (it.number, it.time)).unwrap_or_default();
        // A manager's invitations also make new versions of a group's record. Those must not make an order
        // outdated, or a manager could defeat every order for their own dismissal while it is being signed.
        let (last_ordered, written) = match record {
            Record::Group(group) => self.state.note(Note::GroupOrder(group.key()))?.unwrap_or(latest),
            _ => latest,
        };
        require((last_ordered..=latest.0).contains(&replaces), Refusal::Outdated)?;
        // A number can be guessed ahead, so the version must also be older than the order. Otherwise an order could be
        // kept until it undoes a later one.
        require(!order.predates(written, time), Refusal::Outdated)?;
        self.check_record(record)?;
        if let Record::Invitation(invitation) = record {
            // Otherwise the signers could issue one that outlasts them, in their successors' name or a manager's.
            let is_theirs = invitation.inviter.is_none() && invitation.appointment == order.appointment;
            require(is_theirs || invitation.is_ended(), Refusal::Invalid)?;
        }
        if let Record::Administrators(successors) = record {
            // The new administrators must have signed too. Otherwise a mistyped key could lock everyone out for
            // good.
            self.command_of(successors, order)?;
        }
        Ok(())
    }

    /// Refuses new addresses for the catalog's members if, with those that other orders have changed since this one was
    /// planned, they are more than f. A new address may be wrong, and only the catalog's quorum could correct it. The
    /// order's author has checked the rest.
    fn check_addresses(
        &self,
        directory: &Directory,
        order: &Order,
        time: Time,
        records: &[(VersionNumber, Record)],
    ) -> Step {
        let (catalog, mut by_this, mut by_others) = (&self.rules.committee, 0, 0);
        for member in catalog.servers().filter_map(|server| directory.servers.get(&server)) {
            let is_moved = |new: &Server| new.id == member.id && new.address != member.address;
            if records.iter().any(|(_, record)| matches!(record, Record::Server(new) if is_moved(new))) {
                by_this += 1;
            } else if let Some(latest) = self.state.latest(&Record::Server(member.clone()).key())? {
                by_others += usize::from((order.planned..=time).contains(&latest.time));
            }
        }
        require(by_this == 0 || by_others == 0 || by_this + by_others <= catalog.faults(), Refusal::Outdated)
    }

    pub(crate) fn check_record(&self, record: &Record) -> Step {
        let sound = match record {
            Record::Administrators(Administrators { keys, threshold })
            | Record::Nomination(Nomination { nominees: Administrators { keys, threshold }, .. }) => {
                (1..=keys.len()).contains(&usize::from(*threshold)) && !keys.iter().any(PublicKey::is_weak)
            }
            Record::Site(_) | Record::Departure(_) | Record::PrivateByDefault(_) => true,
            Record::Server(server) => !server.identity.is_weak(),
            Record::Invitation(invitation) => !invitation.ticket.is_weak(),
            Record::Group(group) => group.check().is_ok(),
            Record::Membership(membership) => self.record(&group_key(&membership.group))?.is_some(),
            Record::Policy(policy) => policy.limits.check().is_ok() && policy.catalog.ring == RingId::CATALOG,
            // Only the catalog's own execution writes these.
            Record::PolicyOrder(_) | Record::Decision(_) | Record::Reconciled(_) => false,
            Record::Device(_) | Record::Devices(_) | Record::Turn(_) => false,
            Record::Announcement(_) | Record::Rotation { .. } | Record::Removal(_) => false,
            // A ring's founding committee is the root of its epoch chain, so it is never replaced.
            Record::Ring(plan) => self.is_sound(plan) && !self.has_ring(plan.ring)?,
            // The other rings never forget a revocation, so the catalog does not allow undoing one.
            Record::User(user) => {
                let revoked = matches!(self.record(&record.key())?, Some(Record::User(old)) if old.revoked);
                let is_a_device = self.record(&device_key(&user.key))?.is_some();
                !user.key.is_weak() && (user.revoked || !(revoked || is_a_device))
            }
            Record::Project(project) => {
                project.check().is_ok()
                    && !project.owner.is_weak()
                    && self.has_ring(project.id.born_in())?
                    && !self.removal_of(project.id)?.is_committed()
            }
        };
        require(sound && fits(record), Refusal::Invalid)
    }

    /// The directory that the catalog's state gives. This server's own directory may be ahead of that, or behind it.
    pub(crate) fn published_directory(&self) -> Step<Directory> {
        let mut directory =
            Directory::new((*self.rules.directory.founding).clone()).map_err(|_| Refusal::Invalid)?;
        self.published_layout()?.for_each(|record| directory.amend(record));
        Ok(directory)
    }

    fn published_layout(&self) -> Step<impl Iterator<Item = Record>> {
        Ok(self.state.layout()?.into_iter().chain(self.amendments.iter().cloned()))
    }

    /// Whether a record agrees with the other records of the layout, which may have changed since it was planned.
    fn fits_layout(&self, directory: &Directory, record: &Record) -> Step<bool> {
        Ok(match record {
            Record::Server(new) => match directory.servers.get(&new.id) {
                // Committees name a server by its id, its site and its key, so only the address may change.
                Some(old) => *new == Server { address: new.address.clone(), ..old.clone() },
                // A server that was removed may have been stolen.
                None => (directory.servers.values().chain(directory.departed.values()))
                    .all(|other| other.id != new.id && other.identity != new.identity),
            },
            Record::Departure(server) => {
                directory.servers.get(&server.id) == Some(server) && !self.has_seat(directory, server.id)?
            }
            Record::Ring(plan) => {
                plan.appointment == directory.appointment()
                    && plan.members.iter().all(|member| !directory.departed.contains_key(&member.server))
            }
            Record::Nomination(nomination) => nomination.appointment == directory.appointment(),
            _ => true,
        })
    }

    /// Whether the catalog knows this server to be a member of some ring, or has decided to make it one.
    fn has_seat(&self, directory: &Directory, server: ServerId) -> Step<bool> {
        let balancer: Balancer = self.state.note(Note::Balancer)?.unwrap_or_default();
        let committees = directory.committees(&self.rules.committee);
        let is_member = committees.values().any(|committee| committee.member(server).is_ok());
        Ok(is_member || balancer.is_seating(server, self.time))
    }

    fn is_sound(&self, plan: &RingPlan) -> bool {
        let committee = plan.committee(self.rules.committee.cluster);
        // A project's id contains its ring's number, so the number must be small enough to fit.
        committee.range.end.project.born_in() > plan.ring
            && committee.check_shape().is_ok()
            && plan.ruleset <= self.rules.committee.ruleset.max(Ruleset::FIRST_LEVEL)
            && !plan.members.iter().any(|member| member.identity.is_weak())
    }

    fn has_ring(&self, ring: RingId) -> Step<bool> {
        Ok(self.plan_of(ring)?.is_some())
    }

    fn plan_of(&self, ring: RingId) -> Step<Option<RingPlan>> {
        Ok(match self.record(&ring_key(ring))? {
            Some(Record::Ring(plan)) => Some(plan),
            _ => self.rules.directory.founding.rings.iter().find(|plan| plan.ring == ring).cloned(),
        })
    }

    pub(crate) fn record(&self, key: &Key) -> Step<Option<Record>> {
        Ok(self.state.latest(key)?.and_then(|version| Record::from_metadata(&version.metadata)))
    }
}

pub(crate) fn fits(record: &Record) -> bool {
    encode(&record.to_metadata()).len() <= METADATA_BYTES
}
