//! False answers to clients.
//!
//! Besides corrupting a true answer, the liar invents a whole state that gives another answer, and makes a proof
//! from that state. The proof and the content then agree with each other, and only the certificate is wrong.

use std::sync::Arc;

use keel_proof::content::{Content, Slice};
use keel_proof::map::{MemoryNodes, MissingNode};
use keel_proof::state::{Changes, State};
use keel_proof::{
    Answer, Blob, Certificate, Claim, Found, Hash, Key, KeyRange, Listed, Outcome, Phase, Proof, Query,
    RequestKey, Version, VersionNumber,
};
use keel_wire::reply::{CarriedVote, Reply};

use crate::ctx::Ctx;
use keel_wire::reads::Span;

pub(super) fn forge(ctx: &mut Ctx, question: Option<Question>, reply: &mut Reply) {
    match (reply, ctx.rng.below(6)) {
        (
            Reply::Answer { slice: Some(Slice(bytes)), .. }
            | Reply::Abridged { slice: Some(Slice(bytes)), .. },
            0,
        )
        | (Reply::Slice(Slice(bytes)), _) => ctx.rng.corrupt(bytes),
        (Reply::Answer { freshness: Some(freshness), .. }, 1) => drop(freshness.attestations.pop()),
        (
            Reply::Answer { answer, .. } | Reply::Denied { answer, .. } | Reply::Unconfirmed { answer, .. },
            2,
        ) => corrupt_proof(ctx, &mut answer.proof),
        (Reply::Answer { answer, slice, .. }, _) => {
            if question.and_then(|question| invent(ctx, &question, answer, slice)).is_none() {
                forge_certificate(ctx, &mut answer.certificate, None);
            }
        }
        (Reply::Abridged { certificate: certificate @ Some(_), .. }, 1) => *certificate = None,
        (Reply::Abridged { certificate: Some(certificate), .. }, 2) => {
            forge_certificate(ctx, certificate, None)
        }
        (Reply::Abridged { proof, .. }, _) => {
            let invented = question.and_then(|it| {
                prove_in_invented_state(
                    &KeyRange::born_in(it.query.project()?.born_in()),
                    &it.query,
                    refusal(&it.query),
                )
            });
            match invented.filter(|_| ctx.rng.one_in(2)) {
                Some((_, forged)) => *proof = forged,
                None => corrupt_proof(ctx, proof),
            }
        }
        (Reply::Vote { view, header, batch_signature, proof }, _) => {
            // The liar signs a valid vote for a header in whose state the request met a conflict.
            let Some((root, forged)) = question.and_then(|question| {
                prove_in_invented_state(&header.range, &question.query, refusal(&question.query))
            }) else {
                return corrupt_proof(ctx, proof);
            };
            (header.root, *proof) = (root, forged);
            if let Some(real) =
                ctx.observer.sign(header.ring, Claim::Vote(Phase::Commit, header.vote_target(*view)))
            {
                *batch_signature = real;
            }
        }
        (Reply::Carried(vote), _) => forge_carried(ctx, vote),
        (Reply::Outcomes(outcomes), 0 | 1) => corrupt_proof(ctx, &mut outcomes.nodes),
        (Reply::Outcomes(outcomes), 2 | 3) => {
            // Each update gets the proof of the next one's outcome.
            for at in 1..outcomes.proofs.len() {
                let [(_, earlier), (_, later)] = &mut outcomes.proofs[at - 1..=at] else { continue };
                std::mem::swap(earlier, later);
            }
        }
        (Reply::Outcomes(outcomes), _) => forge_certificate(ctx, &mut outcomes.certificate, None),
        (Reply::Countersigned { countersigned, .. }, _) => {
            countersigned.found = keel_proof::encode(&keel_proof::Found::Version(None)).into();
        }
        (Reply::OwnProjects { own, .. }, _) => own.projects.clear(),
        (Reply::Receipt(receipt), _) => receipt.expires.0 ^= 1 << 40,
        (Reply::HeldChunks { held, lacking }, _) => std::mem::swap(held, lacking),
        (
            Reply::Denied { .. }
            | Reply::Unconfirmed { .. }
            | Reply::Declined(_)
            | Reply::Report(_)
            | Reply::Holdings(_)
            | Reply::Rate { .. }
            | Reply::Layout(_)
            | Reply::KeptOrders(_)
            | Reply::LeaderReplaced
            | Reply::Crowded(_),
            _,
        ) => {}
    }
}

/// Tries to get an honest voter or courier blamed.
pub(super) fn forge_carried(ctx: &mut Ctx, vote: &mut CarriedVote) {
    match ctx.rng.below(3) {
        0 => corrupt_proof(ctx, &mut vote.proof),
        1 => vote.voter.0 ^= 1,
        _ => vote.header.root = ctx.rng.hash(),
    }
}

fn corrupt_proof(ctx: &mut Ctx, Proof(nodes): &mut Proof) {
    if ctx.rng.one_in(2) {
        nodes.pop();
    } else if let Some(node) = ctx.rng.pick(nodes) {
        ctx.rng.corrupt(node);
    }
}

/// Changes the root in a certificate's header, and may put this server's own signature in place of the votes.
pub(super) fn forge_certificate(ctx: &mut Ctx, certificate: &mut Certificate, root: Option<Hash>) {
    let quorum_cert = Arc::make_mut(&mut certificate.0);
    quorum_cert.header.root = root.unwrap_or_else(|| ctx.rng.hash());
    if ctx.rng.one_in(4) {
        // A reader that believed this height would refuse every true answer from then on.
        quorum_cert.header.height.0 = u64::MAX;
    }
    let me = ctx.observer.me();
    let Some(batch_signature) =
        ctx.observer.sign(quorum_cert.header.ring, Claim::Vote(quorum_cert.phase, quorum_cert.vote_target()))
    else {
        return;
    };
    match ctx.rng.below(4) {
        0 => quorum_cert.votes = vec![(me, batch_signature)],
        1 => quorum_cert.votes.fill((me, batch_signature)),
        2 => quorum_cert.votes.iter_mut().for_each(|(_, theirs)| *theirs = batch_signature.clone()),
        _ => {}
    }
}

/// What an invented state holds.
enum InventedState {
    Files(Vec<(Key, Version)>),
    Outcome(RequestKey, Outcome),
}

fn invent(ctx: &mut Ctx, question: &Question, answer: &mut Answer, slice: &mut Option<Slice>) -> Option<()> {
    let committee = ctx.observer.committee(answer.certificate.header.ring)?;
    let certificate =
        ctx.observer.context.verifier.certificate(committee, answer.certificate.clone()).ok()?;
    let truth = certificate.lookup(&question.query, &answer.proof).ok()?.into_inner();
    *slice = None;
    let invented_state = match (&question.query, truth) {
        (_, Found::Version(Some(_))) if ctx.rng.one_in(2) => InventedState::Files(Vec::new()),
        (Query::Latest(key) | Query::Version(key, _), Found::Version(Some(version))) => {
            let bytes = Blob::from(ctx.rng.hash().0.to_vec());
            *slice = question.span.map(|span| Slice::cut(&bytes, span.start..span.end));
            InventedState::Files(vec![(
                key.clone(),
                Version { content: Some(Content::of_chunk(&bytes)), ..version },
            )])
        }
        (Query::List { prefix, .. }, Found::Page { items, .. }) => {
            let left_out = ctx.rng.below(items.len());
            let kept = items.into_iter().enumerate().filter_map(|(index, item)| match item {
                Listed::File { path, version } if index != left_out => {
                    Some((Key::new(prefix.project, path), version))
                }
                _ => None,
            });
            InventedState::Files(kept.collect())
        }
        (Query::Outcome(request), Found::Outcome(Some(Outcome::Conflict { latest, .. }))) => {
            InventedState::Outcome(*request, Outcome::Saved(latest.next()))
        }
        (query, _) => refusal(query),
    };
    let (root, proof) = prove_in_invented_state(&certificate.header.range, &question.query, invented_state)?;
    answer.proof = proof;
    if !ctx.rng.one_in(4) {
        forge_certificate(ctx, &mut answer.certificate, Some(root));
    }
    Some(())
}

/// A state in which the update met a conflict, or in which the query finds nothing.
fn refusal(query: &Query) -> InventedState {
    match query {
        Query::Outcome(request) => {
            InventedState::Outcome(*request, Outcome::Conflict { latest: VersionNumber(1), live: true })
        }
        _ => InventedState::Files(Vec::new()),
    }
}

/// Builds the invented state, and returns its root and its proof for the query.
fn prove_in_invented_state(
    range: &KeyRange,
    query: &Query,
    invented_state: InventedState,
) -> Option<(Hash, Proof)> {
    let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
    invented_state.write(&mut changes).ok()?;
    let state = changes.finish().ok()?;
    Some((state.root(), state.prove(range, query).ok()?.1))
}

impl InventedState {
    fn write(&self, changes: &mut Changes) -> Result<(), MissingNode> {
        match self {
            Self::Files(files) => {
                files.iter().try_for_each(|(key, version)| changes.add_version(key, None, version))
            }
            Self::Outcome(request, outcome) => changes.set_outcome(request, *outcome),
        }
    }
}

/// What a client asked, which the liar remembers so that it can forge the answer.
pub(super) struct Question {
    pub query: Query,
    pub span: Option<Span>,
}
