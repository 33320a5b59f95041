//! What a request may do by its author's grants (rules W28 and W29). ⚠ An operation that is not listed here needs a right in
//! the whole project.

use keel_proof::bundle::is_bundle;
use keel_proof::call::Action;
use keel_proof::content::Content;
use keel_proof::grant::{Grant, LEAST_DROPPED_BYTES, OWN_FOR, odd_part_in, room_of};
use keel_proof::mode::{LINK_BITS, mode_of_kind};
use keel_proof::provided::{Guard, Names};
use keel_proof::{Attested, Condition, Key, Metadata, Op, Refusal, Request, Right};

use crate::execution::{Execution, Step, require};
use crate::files::{holds, is_live};

/// The grants that one author may use.
struct Grants(Vec<Grant>);

impl Grants {
    fn with(&self, right: Right) -> impl Iterator<Item = &Grant> {
        self.0.iter().filter(move |grant| grant.right == right)
    }

    fn let_write(&self, path: &str) -> bool {
        self.with(Right::Write).any(|grant| grant.covers(path))
    }

    /// A refusal tells her whether the guard holds.
    fn let_ask(&self, guard: &Guard) -> bool {
        let is_hers = |grant: &Grant| match guard {
            Guard::Path(path, _) => grant.covers(path) || grant.is_below(path),
            Guard::NothingBelow(folder) => grant.covers_all_of(folder),
            Guard::Unleased(folder) if folder.ends_with('/') => grant.covers_all_of(folder),
            Guard::Leased(path) | Guard::Unleased(path) => grant.covers(path),
        };
        self.0.iter().any(is_hers)
    }
}

impl Execution {
    pub(crate) fn is_granted(&self, request: &Request, needed: Right) -> Step<bool> {
        let grants = Grants(self.state.grants_usable_by(request.key.project, &request.author)?);
        if let Op::Provided(provided) = &request.op
            && !provided.guards.iter().all(|guard| grants.let_ask(guard))
        {
            return Ok(false);
        }
        let mut to_save = grants.0.iter().filter(|grant| grant.lets_save());
        Ok(match (needed, request.op.plain()) {
            (Right::Read, Op::Attest(attested)) => {
                matches!(**attested, Attested::Version(_))
                    && grants.0.iter().any(|grant| grant.lets_read() && grant.covers(&request.key.path))
            }
            (Right::Write, Op::GiveCredit(_) | Op::ShowAccount(_) | Op::HoldRoom(_)) => {
                to_save.next().is_some()
            }
            // Between rings, a save also clears the folders above her own.
            (Right::Write, Op::ClearName(name)) => {
                to_save.any(|grant| grant.covers(name) || name.ends_with('/') && grant.is_below(name))
            }
            (Right::Write, _) => {
                let is_granted =
                    self.is_a_change(request, &grants)? || self.is_an_addition(request, &grants)?;
                require(!is_granted || !self.could_lead_out(request)?, Refusal::LeadsOut)?;
                is_granted
            }
            _ => false,
        })
    }

    /// ⚠ A member who read such a file, or joined its name to a folder's, could reach what the guest may not.
    fn could_lead_out(&self, request: &Request) -> Step<bool> {
        if let Op::Move(moves) = request.op.plain() {
            for moved in moves {
                let latest = self.state.latest(&Key::new(request.key.project, &moved.from))?;
                if odd_part_in(&moved.to).is_some()
                    || latest.is_some_and(|version| is_symbolic(&version.metadata))
                {
                    return Ok(true);
                }
            }
        }
        let path = &request.key.path;
        let is_odd = request
            .content()
            .is_some_and(|it| odd_part_in(path).is_some() || it.size > 0 && path.ends_with('/'));
        Ok(is_odd || request.metadata().is_some_and(is_symbolic))
    }

    /// Whether all that the request changes is in folders that she may write.
    fn is_a_change(&self, request: &Request, grants: &Grants) -> Step<bool> {
        if !grants.let_write(&request.key.path) {
            return Ok(false);
        }
        Ok(match request.op.plain() {
            Op::Save { .. } | Op::Delete { .. } | Op::Call(_) => true,
            Op::BeginPublication | Op::Stage(_) | Op::AbandonPublication(_) => true,
            Op::Lease(change) => grants.let_write(&change.path),
            Op::Move(moves) => moves.iter().all(|it| grants.let_write(&it.from) && grants.let_write(&it.to)),
            Op::DeleteFiles(files) => files.iter().all(|file| grants.let_write(&file.path)),
            Op::Publish(publish) => {
                let open = self.state.publications(request.key.project)?;
                // Without a folder, each change is judged by itself.
                let mut own = open.iter().filter(|it| it.id == publish.publication);
                own.all(|it| it.has_no_folder() || grants.let_write(&it.folder))
            }
            _ => false,
        })
    }

    fn is_an_addition(&self, request: &Request, grants: &Grants) -> Step<bool> {
        let covering = grants.with(Right::Add).filter(|grant| grant.covers(&request.key.path));
        let Some(grant) = covering.min_by_key(|grant| grant.link.is_some()) else { return Ok(false) };
        let condition = match request.op.plain() {
            Op::Save { condition, .. } => *condition,
            // Each of its changes has been judged already, and the request must name its folder, if it has one.
            Op::Publish(publish) if is_bundle(publish.publication) => {
                return Ok(matches!(&request.op, Op::Provided(it) if it.names != Names::Any));
            }
            Op::AbandonPublication(id) => return Ok(is_bundle(*id)),
            Op::Call(call) if grant.link.is_none() => match &call.action {
                Action::Save { condition, .. } | Action::CompleteFromPart { condition, .. } => *condition,
                Action::BeginUpload { .. } | Action::SavePart { .. } | Action::AbortUpload(_) => {
                    return Ok(true);
                }
                Action::Recall | Action::Cancel => return Ok(true),
                _ => return Ok(false),
            },
            _ => return Ok(false),
        };
        if !self.replaces_only_her_own(request, grant, condition)? {
            return Ok(false);
        }
        // A file would hide another's folder of that name, and the reverse.
        self.require_a_tree(request)?;
        let bytes = dropped_bytes(request.content());
        require(grant.link.is_none_or(|link| bytes <= link.bytes_left), Refusal::LinkFull)?;
        Ok(true)
    }

    fn replaces_only_her_own(&self, request: &Request, grant: &Grant, condition: Condition) -> Step<bool> {
        let latest = self.state.latest(&request.key)?;
        // Under a limit on their number, her versions would push out those of a deleted file.
        let counts_versions = self.ledger(request.key.project)?.settings.keep_versions.is_some();
        let would_replace =
            (is_live(latest.as_ref()) || counts_versions) && holds(condition, latest.as_ref());
        let Some(latest) = latest.filter(|_| would_replace) else { return Ok(true) };
        let age = self.timeline.latest_since(latest.time, self.time).since(latest.time);
        Ok(grant.link.is_none() && age < OWN_FOR && latest.author == request.author)
    }

    /// Whether someone who may only add would give a record, and so a mode, to a folder that may have others' files.
    pub(crate) fn adds_anothers_folder(&self, request: &Request) -> Step<bool> {
        let Request { key, author, .. } = request;
        if !key.path.ends_with('/') || self.state.right(key.project, author)? >= Some(Right::Write) {
            return Ok(false);
        }
        let grants = Grants(self.state.grants_usable_by(key.project, author)?);
        let adding = grants.with(Right::Add).filter(|grant| grant.covers(&key.path));
        let Some(grant) = adding.min_by_key(|grant| grant.link.is_some()) else { return Ok(false) };
        let (range, own) = (&self.rules.committee.range, grant.link.is_none().then_some(*author));
        Ok(!grants.let_write(&key.path)
            && (!range.has_all_below(key) || self.state.lives_below_but_for(range, key, own)?))
    }

    /// Refuses so many bytes, if the request's author has a drop box with less room.
    pub(crate) fn require_room_in_link(&self, request: &Request, bytes: u64) -> Step {
        let project = request.key.project;
        if self.state.right(project, &request.author)? >= Some(Right::Write) {
            return Ok(());
        }
        let room = room_of(&self.state.grants_usable_by(project, &request.author)?);
        require(room.is_none_or(|room| bytes <= room), Refusal::LinkFull)
    }

    /// Counts what has been saved against its author's drop box, if she has one there.
    pub(crate) fn charge_link(&mut self, request: &Request, bytes: u64) -> Step {
        let project = request.key.project;
        if self.state.right(project, &request.author)? >= Some(Right::Write) {
            return Ok(());
        }
        let holder = self.member_behind(request)?;
        let mut grants = self.state.grants_of(project, &holder)?;
        let mut covering = grants.iter_mut().filter(|grant| grant.covers(&request.key.path));
        let Some(link) = covering.find_map(|grant| grant.link.as_mut()) else { return Ok(()) };
        link.bytes_left = link.bytes_left.saturating_sub(bytes);
        Ok(self.state.set_grants_of(project, holder, grants)?)
    }
}

/// What one file counts for in a drop box.
pub(crate) fn dropped_bytes(content: Option<Content>) -> u64 {
    content.map_or(0, |content| content.size).max(LEAST_DROPPED_BYTES)
}

fn is_symbolic(labels: &Metadata) -> bool {
    mode_of_kind(labels, LINK_BITS).is_some()
}
