//! Changing files and projects.
//!
//! `Ok` is a certified outcome, which may be a conflict or a refusal. [`Error::Unknown`] means that the
//! update may yet apply: submit the same [`SignedUpdate`] again, or ask for its outcome with [`User::recall`].

use std::sync::atomic::Ordering;

use bytes::Bytes;
use keel_proof::VersionNumber;
use keel_proof::{Blob, Condition, Invalid, Key, Metadata, Op, Order, Outcome, ProjectId, Refusal};

use super::room::is_share_full;
use super::{Mode, READ_PATIENCE, UPDATE_PATIENCE, User};
use crate::core::{Done, Operation};
use crate::{Attributes, Certified, Class, Error, Kind, Pick, Recency, SignedUpdate, Ticket};

/// How often a request that a frozen project or a full ring refused is replaced by a new one, its *successor*. More would
/// be needed only if an owner kept trying to remove the project, or kept setting its quota.
///
/// ⚠ No call may stop short of the last, since an earlier call may have got that one applied.
const SUCCESSORS: usize = 7;

/// Room under a quota is held for this successor and each later one. One hold is not enough, since a recount ends it.
const FIRST_HELD: usize = 3;

impl User {
    /// Saves these bytes as the file's next version, if the condition holds.
    pub async fn save(
        &self,
        key: &Key,
        bytes: Bytes,
        condition: Condition,
    ) -> Result<Certified<Outcome>, Error> {
        self.submit(&self.prepare_save(key, bytes, condition, Metadata::new()).await?).await
    }

    /// Has `save` sign and submit a save. If that brings no permissions, it gets those of the file or folder that it
    /// replaces, so that a private one stays private.
    ///
    /// The nearest server may lag, so the save is first made on condition that it replaces the version which that server
    /// showed. If it does not, the permissions are read fresh, and `save` is called again.
    pub async fn keeping_mode<F: Future<Output = Result<Certified<Outcome>, Error>>>(
        &self,
        key: &Key,
        condition: Condition,
        labels: Metadata,
        save: impl Fn(Condition, Metadata) -> F,
    ) -> Result<Certified<Outcome>, Error> {
        // The size decides which kind of thing the labels are read for.
        let brings_mode =
            [0, 1].into_iter().any(|size| Attributes::of_labels(&key.path, size, &labels).mode.is_some());
        if condition == Condition::Absent || brings_mode {
            return save(condition, labels).await;
        }
        let with = |mode: Metadata| Metadata::from_iter(labels.clone().into_iter().chain(mode));
        let (shown, mode) = Box::pin(self.mode_of(key, Recency::NEVER_BACKWARD)).await?;
        match shown.map(Condition::Version) {
            Some(shown) if shown == condition => return save(condition, with(mode)).await,
            Some(shown) if condition == Condition::Always => {
                let outcome = save(shown, with(mode)).await.map_err(|error| error.of_first_try(key))?;
                if !matches!(outcome.value, Outcome::Conflict { .. }) {
                    return Ok(outcome);
                }
            }
            _ => {}
        }
        let (_, mode) = Box::pin(self.before_update().mode_of(key, Recency::Fresh)).await?;
        save(condition, with(mode)).await
    }

    /// The number of a file's latest version, if this user can rely on it, and the label with its permissions.
    async fn mode_of(&self, key: &Key, recency: Recency) -> Result<(Option<VersionNumber>, Metadata), Error> {
        let mut found = self.stat(key, Pick::Latest, recency).await;
        let number = found.as_ref().ok().map(|found| found.as_ref().map_or(VersionNumber(0), |it| it.number));
        if matches!(found, Err(Error::Rewound { .. })) {
            found = self.past_losses().stat(key, Pick::Latest, recency).await;
        }
        let old = match found {
            Err(error) if error.class() == Class::Unavailable => return Err(error),
            // A version that this user cannot read must not stand in the way of the next.
            found => found.ok().and_then(|found| found.value),
        };
        let kind = if key.path.ends_with('/') { Kind::Folder } else { Kind::File };
        let old = old.map(|old| Attributes::of_version(&key.path, &old)).filter(|old| old.kind == kind);
        Ok((number, old.map(|old| Attributes { modified: None, ..old }.to_labels()).unwrap_or_default()))
    }

    /// The same user, for the reads that must come before an update. They wait for as long as the update would.
    pub fn before_update(&self) -> Self {
        self.with_patience(self.patience.unwrap_or(UPDATE_PATIENCE))
    }

    pub async fn delete(&self, key: &Key, condition: Condition) -> Result<Certified<Outcome>, Error> {
        self.submit(&self.prepare(key.clone(), Op::Delete { condition })?).await
    }

    /// Carries the administrators' order to the catalog.
    pub async fn order(&self, order: Order) -> Result<Certified<Outcome>, Error> {
        self.submit(&self.prepare(Key::new(ProjectId::CATALOG, ""), Op::Order(Box::new(order)))?).await
    }

    /// Signs an update that carries no content, and sends nothing.
    pub fn prepare(&self, key: Key, op: Op) -> Result<SignedUpdate, Error> {
        self.sign(key, op, Blob::default())
    }

    /// The part of [`Self::submit`] that thaws a project and brings room.
    pub(super) async fn submit_with_room(
        &self,
        signed_update: &SignedUpdate,
    ) -> Result<Certified<Outcome>, Error> {
        let (mut signed_update, mut thawed, mut has_room) = (signed_update.clone(), Ok(()), Ok(true));
        let project = signed_update.request().key.project;
        for successor in 1..=SUCCESSORS {
            let outcome = self.submit_once(&signed_update).await?;
            if outcome.value != Outcome::Refused(Refusal::Frozen) && !is_share_full(&outcome, project) {
                return Ok(outcome);
            }
            signed_update = self.session.successor(&signed_update);
            // The successor is submitted even if neither helps, since an earlier call may have got it applied.
            if outcome.value == Outcome::Refused(Refusal::Frozen) {
                if thawed.is_ok() {
                    thawed = Box::pin(self.thaw(&signed_update.request().key)).await;
                }
            } else if successor < FIRST_HELD && has_room.is_ok() {
                has_room = Box::pin(self.make_room_for(signed_update.request())).await;
            } else if has_room.as_ref().is_ok_and(|has_room| *has_room || successor == FIRST_HELD) {
                has_room = Box::pin(self.hold_room_for(signed_update.request())).await;
            }
        }
        match (self.submit_once(&signed_update).await?, thawed) {
            (outcome, Err(why)) if outcome.value == Outcome::Refused(Refusal::Frozen) => {
                Err(Error::StillFrozen(Box::new(why)))
            }
            (outcome, _) if is_share_full(&outcome, project) => {
                if has_room? && Box::pin(self.has_room_for(signed_update.request())).await? {
                    return Err(Error::RoomElsewhere(Box::new(Error::Refused(Refusal::Overtaken))));
                }
                Ok(outcome)
            }
            (outcome, _) => Ok(outcome),
        }
    }

    pub(super) async fn submit_once(
        &self,
        signed_update: &SignedUpdate,
    ) -> Result<Certified<Outcome>, Error> {
        let outcome = self.submit_as_it_is(signed_update).await?;
        if self.awaits_vouchers(signed_update.request(), &outcome) {
            return Box::pin(self.outwait_vouchers(signed_update.request())).await;
        }
        Ok(outcome)
    }

    pub(super) async fn submit_as_it_is(
        &self,
        signed_update: &SignedUpdate,
    ) -> Result<Certified<Outcome>, Error> {
        self.await_rules_for(signed_update).await?;
        self.require_name_for(signed_update).await?;
        let key = &signed_update.request().key;
        if let (Some(Mode::Staging(_, sent)), Op::Stage(_)) =
            (self.mode.as_deref(), &signed_update.request().op)
        {
            sent.send_modify(|sent| *sent += 1);
        }
        match self.run(key, Operation::Update(signed_update.clone()), UPDATE_PATIENCE).await {
            Ok(done) => Ok(outcome(done)),
            Err(error) => Err(Box::pin(self.explain(key, error)).await),
        }
    }

    /// Asks for the outcome of an earlier request on this file. [`Error::Expired`] is proof that it never applies.
    pub async fn recall(&self, key: &Key, ticket: Ticket) -> Result<Certified<Outcome>, Error> {
        if !ticket.is_for(key) {
            return Err(Error::Invalid(Invalid::Malformed(
                "that request was not for this file, or is mistyped",
            )));
        }
        let (request, is_first_try) = (ticket.request, ticket == Ticket::of_first_try(key, ticket.request));
        let done = self.run(key, Operation::Recall { key: key.clone(), request }, READ_PATIENCE).await;
        let outcome =
            outcome(done.map_err(|error| if is_first_try { error.of_first_try(key) } else { error })?);
        if is_first_try && matches!(outcome.value, Outcome::Conflict { .. }) {
            return Err(Error::Expired);
        }
        // These refusals say nothing of the project. The author would have cleared the name or brought room, and tried again.
        let is_uncleared = matches!(outcome.value, Outcome::Refused(Refusal::Uncleared(_)));
        if is_uncleared || is_share_full(&outcome, key.project) { Err(Error::Expired) } else { Ok(outcome) }
    }

    pub(super) fn sign(&self, key: Key, op: Op, bytes: Blob) -> Result<SignedUpdate, Error> {
        let op = match self.mode.as_deref() {
            None => self.with_own_names(&key, self.with_own_holder(op)),
            Some(Mode::Earlier(..)) => return Err(Error::ReadOnly),
            Some(Mode::Staging(publication, _)) => super::publication::staged(*publication, op)?,
            Some(Mode::Bundling { nonce, folder_bytes }) => {
                self.with_own_names(&key, super::bundle::bundled(*nonce, *folder_bytes, op))
            }
        };
        let nonce = self.client.0.next_nonce.fetch_add(1, Ordering::Relaxed);
        self.session.prepare(keel_net::now(), nonce, key, op, bytes)
    }
}

fn outcome(done: Done) -> Certified<Outcome> {
    let Done::Updated(outcome) = done else { unreachable!("an update ends in an outcome") };
    outcome
}
