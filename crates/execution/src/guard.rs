//! Rule W8: a change of rights, settings or a group is refused if its subject was decided after the header that its
//! author had seen. So a request that was held up cannot undo a change that began after it was signed.

use keel_proof::guard::{Guarded, Moment, Subject};
use keel_proof::map::MissingNode;
use keel_proof::{Height, Op, Outcome, ProjectId, Refusal, Request, RequestId, Right, Ruleset};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn guarded(&mut self, id: RequestId, request: &Request, guarded: &Guarded) -> Step<Outcome> {
        let (project, Guarded { seen, op }) = (request.key.project, guarded);
        let mut subjects = op.subjects().ok_or(Refusal::Invalid)?;
        // Otherwise the refusal would tell a stranger who has had a right.
        if project != ProjectId::CATALOG {
            self.authorize(request, Right::Own)?;
        }
        for subject in &subjects {
            require(self.state.decided(project, subject)? <= *seen, Refusal::Overtaken)?;
        }
        let moment = match self.is_repetition(project, guarded)? {
            true => Moment { height: Height(seen.height.0.saturating_add(1)), ..*seen },
            false => self.present_moment(),
        };
        let outcome = self.operate(id, &Request { op: op.clone(), ..request.clone() })?;
        // An owner must not hold off her removal by confirming her own right again and again.
        let author = self.member_behind(request)?;
        if matches!(op, Op::Share { .. }) && self.state.grant(project, &author)? == Some(Right::Own) {
            subjects.retain(|subject| *subject != Subject::Right(author));
        }
        if outcome.is_applied() {
            subjects.iter().try_for_each(|subject| self.state.set_decided(project, subject, moment))?;
        }
        Ok(outcome)
    }

    /// Whether this only lowers rights, and was decided in an earlier epoch, as a change that a recovery has lost was. It
    /// keeps its date, so that a later one which was lost too can still be repeated.
    fn is_repetition(&self, project: ProjectId, Guarded { seen, op }: &Guarded) -> Step<bool> {
        let Op::Share { grants } = op else { return Ok(false) };
        let is_earlier = *seen != Moment::default() && seen.epoch < self.rules.committee.epoch;
        if !self.follows(Ruleset::V4) || !is_earlier {
            return Ok(false);
        }
        for (user, right) in grants {
            if *right >= self.state.grant(project, user)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn present_moment(&self) -> Moment {
        Moment { epoch: self.rules.committee.epoch, height: self.parent.height.next() }
    }

    pub(crate) fn note_decided(&mut self, project: ProjectId, subject: &Subject) -> Result<(), MissingNode> {
        let now = self.present_moment();
        self.state.set_decided(project, subject, now)
    }
}
