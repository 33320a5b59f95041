//! Rule W8: a change of rights, settings or a group is refused if its subject was decided after the header that its
//! author had seen. So a request that was held up cannot undo a change that began after it was signed.

use keel_proof::guard::{Guarded, Moment, Subject};
use keel_proof::map::MissingNode;
use keel_proof::{Op, Outcome, ProjectId, Refusal, Request, RequestId, Right};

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
        let outcome = self.operate(id, &Request { op: op.clone(), ..request.clone() })?;
        // An owner must not hold off her removal by confirming her own right again and again.
        let author = self.member_behind(request)?;
        if matches!(op, Op::Share { .. }) && self.state.grant(project, &author)? == Some(Right::Own) {
            subjects.retain(|subject| *subject != Subject::Right(author));
        }
        if outcome.is_applied() {
            subjects.iter().try_for_each(|subject| self.note_decided(project, subject))?;
        }
        Ok(outcome)
    }

    pub(crate) fn note_decided(&mut self, project: ProjectId, subject: &Subject) -> Result<(), MissingNode> {
        let now = Moment { epoch: self.rules.committee.epoch, height: self.parent.height.next() };
        self.state.set_decided(project, subject, now)
    }
}
