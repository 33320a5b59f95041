//! The execution of one batch. The leader, the members and the secondaries all run this code.
//!
//! - A header follows its parent in height, and in time unless it takes back a leap (rules H3 and H5). Only the next
//!   epoch extends a handover (rule E1).
//! - A request applies at most once (rule X1). Its outcome is kept until well past its expiry, and a request that
//!   already has an outcome is invalid.
//! - A refusal must change nothing but the outcomes. There is no undo, so each operation makes all its checks
//!   before its first write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::RingId;
use keel_proof::catalog::Record;
use keel_proof::limits::{BATCH_BYTES, BATCH_ENTRIES, ENTRY_BYTES, INLINE_BYTES, OUTCOME_RETENTION};
use keel_proof::map::MissingNode;
use keel_proof::removal::Progress;
use keel_proof::state::{Changes, KeyringWalk, Note, State, Timeline};
use keel_proof::{Batch, Block, Committee, Entry, Header, Invalid, Op, Outcome, ProjectId, Refusal, Request};
use keel_proof::{Height, Ledger, ProvenOrder, PublicKey, RequestId, RequestKey, Right, Ruleset, Time, View};

use crate::admit::encoded_size;
use crate::weight::weight_in_a_batch;
use crate::write::Write;
use crate::{ENTRY_WEIGHT, Error, Executed, Rules};

/// How often expired outcomes are dropped, in microseconds. Most batches then need not touch that part of the map.
const FORGET_EVERY: u64 = 1_000_000;

/// The most weight in a batch. With this limit, a batch of costly entries takes no longer to execute than the
/// largest batch of saves.
const BATCH_WEIGHT: usize = BATCH_ENTRIES * ENTRY_WEIGHT + BATCH_BYTES;

/// A batch that is being executed. Each module of operations adds its methods to this type.
pub(crate) struct Execution {
    pub(crate) rules: Rules,
    pub(crate) view: View,
    pub(crate) time: Time,
    pub(crate) timeline: Timeline,
    pub(crate) state: Changes,
    /// The next epoch's committees, once an entry has ended this epoch.
    pub(crate) successors: Vec<Committee>,
    pub(crate) order: Option<Box<ProvenOrder>>,
    /// The records of the layout that this batch has published, which [`Changes::layout`] does not list yet.
    pub(crate) amendments: Vec<Record>,
    /// The ledgers that this batch has changed. They are written to the state at its end.
    pub(crate) ledgers: BTreeMap<ProjectId, Ledger>,
    /// The projects whose place in the queue of sweeps this batch has changed.
    pub(crate) requeued: BTreeSet<ProjectId>,
    /// The links that this batch has made, which [`Changes::grantees`] does not list yet.
    pub(crate) new_links: Vec<(ProjectId, PublicKey)>,
    /// The total size of the versions that this batch has dropped.
    pub(crate) released: u64,
    /// Whether the entry that is being executed has changed its project's rights, settings or cap.
    pub(crate) has_changed_project: bool,
    /// The request that is being executed.
    pub(crate) request: Option<RequestId>,
    pub(crate) parent: Header,
    outcomes: Vec<(RequestKey, Outcome)>,
    /// How many of this batch's entries have changed a file.
    updates: u64,
    bytes: usize,
    weight: usize,
}

/// Why an operation stopped short.
pub(crate) enum Stop {
    Refused(Refusal),
    Missing(MissingNode),
}

/// The result of one step of an operation.
pub(crate) type Step<T = ()> = Result<T, Stop>;

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<MissingNode> for Stop {
    fn from(node: MissingNode) -> Self {
        Self::Missing(node)
    }
}

/// Refuses the operation unless the condition holds.
pub(crate) fn require(holds: bool, otherwise: Refusal) -> Step {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

/// Whether an operation counts towards [`Header::updates`]. Only a user with the right to write can have such an
/// operation applied, so no server can inflate the count.
fn is_file_update(op: &Op) -> bool {
    matches!(
        op.plain(),
        Op::Save { .. }
            | Op::Delete { .. }
            | Op::Call(_)
            | Op::Move(_)
            | Op::Stage(_)
            | Op::Publish(_)
            | Op::DeleteFiles(_)
    )
}

pub(crate) fn is_new_second(before: Time, now: Time) -> bool {
    before.0 / FORGET_EVERY != now.0 / FORGET_EVERY
}

impl Execution {
    pub(crate) fn begin(
        rules: &Rules,
        parent: &Header,
        state: &State,
        view: View,
        time: Time,
    ) -> Result<Self, Error> {
        assert_eq!(parent.root, state.root(), "the state is not the parent's");
        Self::resume(rules, parent, state.change(), view, time)
    }

    /// Like [`Self::begin`], for changes that have not been hashed. `state` must have all the changes up to
    /// `parent`.
    pub(crate) fn resume(
        rules: &Rules,
        parent: &Header,
        mut state: Changes,
        view: View,
        time: Time,
    ) -> Result<Self, Error> {
        let (expected, found) = (rules.committee.epoch, parent.epoch);
        match parent.handover {
            Some(_) if found == expected => {
                return Err(Invalid::Malformed("nothing extends a handover").into());
            }
            // A recovery may have passed over a handover, which some members still hold (rule F3).
            Some(_) if found.next() == expected && rules.committee.recovered_from.is_none() => {}
            None if found == expected => {}
            _ if rules.committee.recovered_from == Some(parent.hash()) => {}
            _ => return Err(Invalid::Epoch { expected, found }.into()),
        }
        let before = state.timeline()?;
        let Some(mut timeline) = rules.timeline_at(parent, &before, time) else {
            let flaw = if time < parent.time {
                "a header is stamped before its parent"
            } else {
                "a header is stamped with a time that its ring has had already"
            };
            return Err(Invalid::Malformed(flaw).into());
        };
        let Committee { era, is_provisional, ruleset, .. } = *rules.committee;
        if era != parent.era && is_provisional && ruleset >= Ruleset::V2 {
            timeline.lose(parent.time, time);
        }
        if timeline != before {
            state.set_note(Note::Timeline, &timeline)?;
        }
        let mut execution = Self {
            rules: rules.clone(),
            view,
            time,
            timeline,
            state,
            successors: Vec::new(),
            order: None,
            amendments: Vec::new(),
            ledgers: BTreeMap::new(),
            requeued: BTreeSet::new(),
            new_links: Vec::new(),
            released: 0,
            has_changed_project: false,
            request: None,
            parent: parent.clone(),
            outcomes: Vec::new(),
            updates: 0,
            bytes: 0,
            weight: 0,
        };
        if parent.ring != rules.committee.ring {
            execution.begin_share()?;
        }
        if parent.ruleset < Ruleset::V1 && execution.follows(Ruleset::V1) {
            execution.upgrade_to_second()?;
        } else if parent.era != rules.committee.era {
            execution.doubt_shares()?;
        }
        if era != parent.era && is_provisional && ruleset >= Ruleset::V3 {
            execution.doubt_members()?;
        }
        if ruleset >= Ruleset::V3 && is_new_second(parent.time, time) {
            execution.end_grants()?;
        }
        let is_upgraded = parent.ruleset < Ruleset::V4 && ruleset >= Ruleset::V4 && parent.height > Height(0);
        if is_upgraded && rules.committee.ring != RingId::CATALOG {
            execution
                .queue_recovery_keys(rules.committee.range.start.project, KeyringWalk::from_the_end())?;
        }
        let is_due = parent.ruleset < ruleset || is_new_second(parent.time, time);
        if execution.all_clients_know(Ruleset::V4) && rules.committee.ring == RingId::CATALOG && is_due {
            execution.state.open_earlier_records()?;
        }
        Ok(execution)
    }

    /// Whether this batch is under these rules or later ones. Whatever changes a root or a header depends on this, so
    /// that old blocks replay (rule E5).
    pub(crate) fn follows(&self, ruleset: Ruleset) -> bool {
        self.rules.committee.ruleset >= ruleset
    }

    /// Whether every client that the cluster serves under this batch's rules can verify what these rules add (rule E11).
    pub(crate) fn all_clients_know(&self, ruleset: Ruleset) -> bool {
        self.rules.directory.founding.oldest_clients(self.rules.committee.ruleset) >= ruleset
    }

    /// The [`Version::born`](keel_proof::Version::born) of the versions that this batch makes.
    pub(crate) fn born(&self) -> Height {
        if self.follows(Ruleset::V1) { self.parent.height.next() } else { Height(0) }
    }

    /// The header's time without the ring's leaps. Ages and waits go by this (rule H5).
    pub(crate) fn steady_time(&self) -> Time {
        self.timeline.steady(self.time)
    }

    /// Whether the batch can take no more entries. It closes as soon as the largest possible entry would not fit,
    /// so a leader never has to undo an entry.
    pub(crate) fn is_closed(&self) -> bool {
        !self.successors.is_empty()
            || self.outcomes.len() >= BATCH_ENTRIES
            || self.weight >= BATCH_WEIGHT
            || self.bytes + ENTRY_BYTES + INLINE_BYTES as usize > BATCH_BYTES
    }

    /// Counts the changes of a publication, so that a large one ends its batch. Their author has waited her turn for each.
    pub(crate) fn weigh_published(&mut self, changes: u32) {
        self.weight += changes as usize * ENTRY_WEIGHT;
    }

    /// Counts a lookup that the entry's size does not show, so that a long search ends its batch.
    pub(crate) fn weigh_lookup(&mut self) {
        self.weight += ENTRY_WEIGHT / 8;
    }

    /// Executes an admitted entry, and records its outcome. An invalid entry changes nothing.
    pub(crate) fn apply(&mut self, key: RequestKey, entry: &Entry) -> Result<Outcome, Error> {
        if self.is_closed() {
            return Err(Invalid::Malformed("a batch goes on past a limit or a handover").into());
        }
        if self.state.outcome(&key)?.is_some() {
            return Err(Invalid::Malformed("a request has an outcome already").into());
        }
        let request = &entry.signed.request;
        let outcome = match self.operate(key.id, request) {
            Ok(outcome) => outcome,
            Err(Stop::Refused(refusal)) => Outcome::Refused(refusal),
            Err(Stop::Missing(node)) => return Err(node.into()),
        };
        if std::mem::take(&mut self.has_changed_project) {
            self.log_change(key.id, &entry.signed)?;
        }
        self.state.set_outcome(&key, outcome)?;
        self.outcomes.push((key, outcome));
        if is_file_update(&request.op) && outcome.is_applied() {
            self.updates += 1;
            self.add_made_up_field(&request.key)?;
            self.sample_update(self.parent.updates.wrapping_add(self.updates), &request.key)?;
        }
        self.weight += weight_in_a_batch(entry);
        self.bytes +=
            encoded_size(entry) + request.inline_content().map_or(0, |content| content.size as usize);
        Ok(outcome)
    }

    /// Runs one request, and returns whether it changed the state or ended the epoch.
    pub(crate) fn has_effect(mut self, request: &Request) -> bool {
        if self.operate(request.id(), request).is_err() || self.write_ledgers().is_err() {
            return false;
        }
        !self.successors.is_empty() || self.state.finish().is_ok_and(|state| state.root() != self.parent.root)
    }

    /// Passes a request to the module that runs its operation.
    pub(crate) fn operate(&mut self, id: RequestId, request: &Request) -> Step<Outcome> {
        self.request = Some(id);
        require(!self.rules.postpones(&request.op), Refusal::Provisional)?;
        self.check_made_up_rule(request)?;
        if let Op::After(after) = request.op.unprovided() {
            // Rule X6.
            require(self.state.outcome(&after.earlier)?.is_some_and(Outcome::is_applied), Refusal::Early)?;
        }
        if let Op::Provided(provided) = &request.op {
            self.check_guards(request, provided)?;
        }
        match request.op.plain() {
            Op::Extending(_) | Op::After(_) | Op::Provided(_) | Op::Bundled(_) => {
                return Err(Refusal::Invalid.into());
            }
            Op::Save { condition, content, metadata } => {
                self.authorize_write(request)?;
                let lapsed = self.require_movable(request, &[])?;
                let outcome = self.write(id, request, Write::save(*condition, *content, metadata))?;
                self.pass(lapsed)?;
                // A bundle is counted when it is published.
                if outcome.is_applied() && self.follows(Ruleset::V3) && request.bundled().is_none() {
                    self.charge_link(request, crate::guests::dropped_bytes(Some(*content)))?;
                }
                return Ok(outcome);
            }
            Op::Delete { condition } => {
                self.authorize_write(request)?;
                let lapsed = self.require_movable(request, &[])?;
                let outcome = self.write(id, request, Write::delete(*condition))?;
                self.pass(lapsed)?;
                return Ok(outcome);
            }
            Op::Move(moves) => return self.move_files(id, request, moves),
            Op::DeleteFiles(files) => return self.delete_files(id, request, files),
            Op::Call(call) => return self.call(id, request, call),
            Op::Guarded(guarded) => return self.guarded(id, request, guarded),
            Op::Lease(change) => self.change_lease(request, change)?,
            Op::ClearName(_) => self.clear_name(id, request)?,
            Op::Share { grants } => self.share(request, grants)?,
            Op::Grant(change) => self.grant(request, change)?,
            Op::AppendToKeyring { position, entry, grants } => {
                self.append_to_keyring(request, *position, entry, grants)?
            }
            Op::Configure(changes) => self.configure(request, changes, None)?,
            Op::ConfigureRings(changes, shares) => self.configure(request, changes, Some(shares))?,
            Op::SetOwner(proven_order) => {
                self.require_first_ring(request)?;
                self.set_owner(request, proven_order, self.time_for(proven_order), self.time)?
            }
            Op::Recover { owner, enrolment } => self.recover(request, *owner, enrolment)?,
            Op::SetCap(proven_order) => {
                self.require_first_ring(request)?;
                self.set_cap(request, proven_order, self.time_for(proven_order))?
            }
            Op::ConfirmMembers { eras } => self.confirm_members(request, eras)?,
            Op::ConfirmPlainProjects(proven_order) => self.confirm_plain_projects(proven_order)?,
            Op::Foretell(proven_order) => self.foretell(request, proven_order)?,
            Op::Vouch { after, change } => self.vouch(request, *after, change)?,
            Op::VouchForLoss(start, end) => self.vouch_for_loss(request, *start, *end)?,
            Op::GiveRoom(give) => self.give_room(request, give)?,
            Op::TakeRoom(take) => self.take_room(request, take)?,
            Op::GiveCredit(give) => self.give_credit(request, give)?,
            Op::ShowAccount(shown) => self.show_account(request, shown)?,
            Op::HoldRoom(hold) => self.hold_room(request, *hold)?,
            Op::Freeze(history) => {
                self.freeze(request, *history)?;
                self.update_register(request.key.project, |_| {})?
            }
            Op::Remove(proof) => self.remove(id, request, proof, Progress::Committed)?,
            Op::Close(proof) => self.remove(id, request, proof, Progress::Closed)?,
            Op::Settle(settlement) => self.settle(id, request, settlement)?,
            Op::KeepName(project, ring) => self.keep_name(request, *project, *ring)?,
            Op::CancelRemoval(proof) => self.cancel_removal(id, request, proof)?,
            Op::Erase(number) => {
                if self.erase(request, *number)?.is_none() {
                    return Ok(Outcome::Absent(Default::default()));
                }
            }
            Op::TakeSnapshot(take) => self.take_snapshot(id, request, take)?,
            Op::ConfirmSnapshot { snapshot, is_one_instant } => {
                self.confirm_snapshot(request, snapshot, *is_one_instant)?
            }
            Op::RemoveSnapshot(name) => self.remove_snapshot(request, name)?,
            Op::RetireSnapshotNames(names) => self.retire_snapshot_names(request, names)?,
            Op::Cite(cite) => self.cite(request, cite)?,
            Op::Attest(attested) => self.attest(request, attested)?,
            Op::BeginPublication => self.begin_publication(id, request)?,
            Op::Stage(stage) => self.stage(id, request, stage)?,
            Op::Publish(publish) => self.publish_staged(id, request, publish)?,
            Op::AbandonPublication(publication) => self.abandon_publication(request, *publication)?,
            Op::Import(fact) => self.import(request, fact)?,
            Op::ImportNews { after, answer } => self.import_news(*after, answer)?,
            Op::VouchForCatalog(catalog) => self.vouch_for_catalog(request, catalog)?,
            Op::FollowCatalog(epoch_changes) => self.follow_catalog(epoch_changes)?,
            Op::Order(order) => self.publish_order(id, request, order)?,
            Op::Announce { ring, epoch_changes } => self.announce(id, request, *ring, epoch_changes)?,
            Op::Enrol(offer) => self.enrol(id, request, offer)?,
            Op::AddDevice(device) => self.add_device(id, request, device)?,
            Op::EndDevice(key) => self.end_device(id, request, *key)?,
            Op::EndPerson(person) => self.end_person(id, request, *person)?,
            Op::Invite(invitation) => self.invite(id, request, invitation)?,
            Op::SetMember(membership) => self.set_member(id, request, *membership)?,
            Op::Rekey { epoch, voting } => self.rekey(request, *epoch, voting)?,
            Op::RaiseRules { epoch, ruleset } => self.raise_rules(request, *epoch, *ruleset)?,
            Op::RaiseLevel(proven_order) => self.raise_level(proven_order)?,
            Op::MadeUp => self.made_up(id, request)?,
            Op::NextKeys(keys) => self.note_next_keys(request, keys)?,
            Op::Appoint(rotations) => self.appoint(id, request, rotations)?,
            Op::Join { proven_order, epoch, voting } => self.join(request, proven_order, *epoch, voting)?,
            Op::Observe(observation) => self.observe(id, request, observation)?,
            Op::MoveAnchor(proven_order) => self.move_anchor(request, proven_order)?,
            Op::Split(proven_order) => self.split(request, proven_order)?,
        }
        Ok(Outcome::Saved(Default::default()))
    }

    fn authorize_write(&self, request: &Request) -> Step {
        if request.key.project == ProjectId::CATALOG {
            self.authorize_in_catalog(request)
        } else {
            self.authorize(request, Right::Write)
        }
    }

    /// The upkeep that follows a batch's entries: dropping expired outcomes and versions, writing ledgers, changing
    /// the catalog's voting keys, and dropping the files that a split gave away.
    pub(crate) fn run_upkeep(&mut self) -> Result<(), MissingNode> {
        let new_second = is_new_second(self.parent.time, self.time);
        if new_second {
            self.state.forget_outcomes(self.timeline.settled(self.time) - OUTCOME_RETENTION)?;
            self.state.forget_effects(self.steady_time())?;
        }
        self.note_gap()?;
        let is_catching_up = self.is_catching_up(self.outcomes.len())?;
        let elapsed = if is_catching_up { Duration::from_secs(1) } else { self.time.since(self.parent.time) };
        let mut has_more = self.sweep(elapsed, self.outcomes.len())?;
        if new_second || is_catching_up {
            has_more |= self.do_chores()?;
        }
        self.write_ledgers()?;
        self.end_epoch_at_a_fall();
        self.renew_keys()?;
        self.log_recovery()?;
        if new_second || is_catching_up {
            has_more |= self.shed()?;
            self.set_backlog(has_more)?;
        }
        Ok(())
    }

    /// Rule H7. Whoever knows of the next epoch refuses the headers that were dated ahead.
    fn end_epoch_at_a_fall(&mut self) {
        if self.time < self.parent.time && self.successors.is_empty() && self.follows(Ruleset::V1) {
            self.successors.push(self.rules.committee.successor(self.view));
        }
    }

    /// Whether `next` can be executed after this batch's upkeep without hashing the map in between. That needs a
    /// block that never reads the hashed state which it began with, as upkeep and splits do.
    pub(crate) fn can_defer_hashing_into(&self, next: &Block) -> Result<bool, MissingNode> {
        let is_plain = |entry: &Entry| {
            matches!(entry.signed.request.op.plain(), Op::Save { .. } | Op::Delete { .. } | Op::Call(_))
        };
        Ok(self.successors.is_empty()
            && self.requeued.is_empty()
            && !self.begins_term()?
            && !is_new_second(self.time, next.header.time)
            && !self.may_catch_up_in(next)?
            && next.batch.entries.iter().all(is_plain)
            && self
                .state
                .first_sweep()?
                .is_none_or(|sweep| sweep.due > self.timeline.steady(next.header.time)))
    }

    /// Hashes the new state, and makes the batch's header. The upkeep must have run.
    pub(crate) fn finish(mut self, batch: &Batch) -> Result<Executed, MissingNode> {
        let (parent, batch) = (self.parent.hash(), batch.hash());
        let term = self.enter_term(parent, batch)?;
        let tail = self.add_made_up_tails();
        let (state, committee) = (self.state.finish()?, &self.rules.committee);
        let header = Header {
            cluster: committee.cluster,
            ring: committee.ring,
            range: committee.range.clone(),
            epoch: committee.epoch,
            height: self.parent.height.next(),
            parent,
            time: self.time,
            batch,
            root: state.root(),
            handover: (!self.successors.is_empty()).then(|| Header::digest_of_successors(&self.successors)),
            ruleset: committee.ruleset,
            era: committee.era,
            term,
            updates: self.parent.updates.saturating_add(self.updates),
            tail,
        };
        Ok(Executed {
            header,
            state,
            outcomes: self.outcomes,
            successors: self.successors,
            order: self.order,
        })
    }
}

pub(crate) fn first_bytes(hash: keel_proof::Hash) -> [u8; 8] {
    let [a, b, c, d, e, f, g, h, ..] = hash.0;
    [a, b, c, d, e, f, g, h]
}
