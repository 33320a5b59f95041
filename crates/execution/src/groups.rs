//! What a group's managers may do in the catalog, with no order from the administrators.
//!
//! - A manager may add enrolled users to the group, and remove members.
//! - A manager may invite new users into the group. The administrators set how many. An invitation lasts at most 30
//!   days, and its user's name must end in the group's name. A manager may also withdraw it.
//! - A manager who has been dismissed or revoked can do neither, and that manager's open invitations are void.

use keel_proof::catalog::{Invitation, Record, group_key, user_key};
use keel_proof::group::{Group, INVITATION_LIFETIME, Inviter, Membership};
use keel_proof::state::Note;
use keel_proof::{PublicKey, Refusal, Request, RequestId};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn invite(&mut self, id: RequestId, request: &Request, invitation: &Invitation) -> Step {
        let manager = self.person_behind(request)?;
        let inviter =
            invitation.inviter.filter(|inviter| inviter.manager == manager).ok_or(Refusal::Denied)?;
        let group = self.managed_group(inviter)?;
        require(group.check_invitee(&invitation.name).is_ok(), Refusal::Invalid)?;
        require(invitation.expires <= self.time + INVITATION_LIFETIME, Refusal::Invalid)?;
        require(!invitation.ticket.is_weak(), Refusal::Invalid)?;
        let earlier = self.invitation(&invitation.name)?;
        if let Some(earlier) = &earlier {
            // A manager may not replace the administrators' invitation, or bring an old ticket back.
            require(earlier.is_into(inviter.group) || !self.is_open(earlier)?, Refusal::Denied)?;
            require(invitation.is_ended() || earlier.ticket != invitation.ticket, Refusal::Denied)?;
        }
        if invitation.is_ended() {
            let Some(earlier) = earlier.filter(|earlier| !earlier.is_ended()) else { return Ok(()) };
            return self.publish(id, request, &Record::Invitation(earlier.ended().into()));
        }
        let invitations = group.invitations.checked_sub(1).ok_or(Refusal::Quota)?;
        let dismissals = self.dismissals(inviter)?;
        self.state.set_note(Note::invited(&invitation.name), &dismissals)?;
        self.publish(id, request, &Record::Group(Group { invitations, ..group }))?;
        self.publish(id, request, &Record::Invitation(invitation.clone().into()))
    }

    /// Adds a user to a group, or removes one. If the catalog says so already, this succeeds and adds no version.
    pub(crate) fn set_member(&mut self, id: RequestId, request: &Request, membership: Membership) -> Step {
        self.managed_group(Inviter { group: membership.group, manager: self.person_behind(request)? })?;
        require(self.record(&user_key(&membership.user))?.is_some(), Refusal::Invalid)?;
        let record = Record::Membership(membership);
        self.end_invitations_against(id, request, &record)?;
        if self.record(&record.key())?.as_ref() == Some(&record) {
            // The other rings may have applied the opposite, in a change that a recovery of the catalog has lost.
            return self.log_news(&record);
        }
        self.publish(id, request, &record)
    }

    /// Returns the group, or refuses unless `manager` is enrolled and is one of the group's managers now.
    pub(crate) fn managed_group(&self, Inviter { group, manager }: Inviter) -> Step<Group> {
        match self.record(&group_key(&group))? {
            Some(Record::Group(group))
                if group.managers.contains(&manager) && self.is_enrolled(&manager)? =>
            {
                Ok(group)
            }
            _ => Err(Refusal::Denied.into()),
        }
    }

    pub(crate) fn is_enrolled(&self, user: &PublicKey) -> Step<bool> {
        Ok(matches!(self.record(&user_key(user))?, Some(Record::User(user)) if !user.revoked))
    }
}
