//! Enrolling with an invitation, and what ends one.
//!
//! The catalog keeps one invitation for each name. It ends when it is used, withdrawn or replaced, or expires. It also
//! ends when it would undo a later decision:
//!
//! - A user of that name is revoked, or is removed from the invitation's group.
//! - Its manager is dismissed or revoked.
//! - The administrators who issued it are replaced.

use keel_proof::catalog::{Invitation, Record, User, administrators_key, invitation_key, user_key};
use keel_proof::device::Devices;
use keel_proof::group::{Inviter, Membership};
use keel_proof::state::Note;
use keel_proof::{Era, OfferedKey, ProjectId, PublicKey, Refusal, Request, RequestId, Ruleset};

use crate::appoint::Generation;
use crate::execution::{Execution, Step, require};
use crate::files::number_of;

impl Execution {
    /// Enrols a new user. The request is signed with the invitation's ticket, and the invitation is used up.
    pub(crate) fn enrol(&mut self, id: RequestId, request: &Request, offer: &OfferedKey) -> Step {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        let version = self.state.latest(&request.key)?.ok_or(Refusal::Denied)?;
        let Some(Record::Invitation(invitation)) = Record::from_metadata(&version.metadata) else {
            return Err(Refusal::Denied.into());
        };
        require(invitation.ticket == request.author, Refusal::Outdated)?;
        require(self.is_open(&invitation)?, Refusal::Outdated)?;
        let key = self.possessed_key(request, offer)?;
        // The key must be new. Otherwise an invitation could rename a user, or undo a revocation.
        require(self.is_new_key(&key)?, Refusal::Denied)?;
        if let Some(inviter) = invitation.inviter {
            self.managed_group(inviter)?;
            let then = self.state.note(Note::invited(&invitation.name))?;
            require(then == Some(self.dismissals(inviter)?), Refusal::Outdated)?;
            let membership = Membership { group: inviter.group, user: key, is_member: true };
            self.publish(id, request, &Record::Membership(membership))?;
            if self.follows(Ruleset::V3) {
                let devices = Devices { sponsor: Some(inviter.group), ..Devices::first_of(key) };
                self.publish(id, request, &Record::Devices(devices))?;
            }
        }
        self.publish(
            id,
            request,
            &Record::User(User { key, name: invitation.name.clone(), revoked: false }),
        )?;
        self.publish(id, request, &Record::Invitation(invitation.ended().into()))
    }

    /// Ends the invitations that could undo this record, which is about to be published.
    pub(crate) fn end_invitations_against(
        &mut self,
        id: RequestId,
        request: &Request,
        record: &Record,
    ) -> Step {
        let ending = match record {
            Record::User(user) if user.revoked => self.invitation_in_name_of(&user.key)?,
            Record::Membership(membership) if !membership.is_member => {
                self.invitation_in_name_of(&membership.user)?.filter(|it| it.is_into(membership.group))
            }
            Record::Group(new) => {
                let Some(Record::Group(old)) = self.record(&record.key())? else { return Ok(()) };
                // A manager may have any number of invitations, so they are ended by a note, and not one by one.
                for manager in old.managers.difference(&new.managers) {
                    let inviter = Inviter { group: new.key(), manager: *manager };
                    let dismissals = self.dismissals(inviter)? + 1;
                    self.state.set_note(Note::Dismissals(inviter), &dismissals)?;
                }
                None
            }
            _ => None,
        };
        match ending.filter(|invitation| !invitation.is_ended()) {
            Some(invitation) => self.publish(id, request, &Record::Invitation(invitation.ended().into())),
            None => Ok(()),
        }
    }

    pub(crate) fn invitation(&self, name: &str) -> Step<Option<Invitation>> {
        Ok(match self.record(&invitation_key(name))? {
            Some(Record::Invitation(invitation)) => Some(*invitation),
            _ => None,
        })
    }

    /// How often this manager has been dismissed. Dates would not show what came first, since a ring's time can fall.
    pub(crate) fn dismissals(&self, inviter: Inviter) -> Step<u64> {
        Ok(self.state.note(Note::Dismissals(inviter))?.unwrap_or(0))
    }

    /// Whether this invitation, which is its name's latest, can be used.
    pub(crate) fn is_open(&self, invitation: &Invitation) -> Step<bool> {
        let record = number_of(self.state.latest(&administrators_key())?.as_ref());
        // Earlier rules took administrators who came after a recovery for the founders.
        let is_misread = !self.follows(Ruleset::V2) && record.era() != Era(0);
        let generation = if is_misread { Generation::FOUNDERS } else { Generation::of_record(record) };
        let made = self.state.latest(&invitation_key(&invitation.name))?.map_or(self.time, |it| it.time);
        let time = self.timeline.latest_since(made, self.time);
        Ok(invitation.is_open(time, self.published_appointment(generation)?))
    }

    fn invitation_in_name_of(&self, user: &PublicKey) -> Step<Option<Invitation>> {
        match self.record(&user_key(user))? {
            Some(Record::User(user)) => self.invitation(&user.name),
            _ => Ok(None),
        }
    }
}
