//! The cluster at one moment: what `keel status` would say, and the state of each member and server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_proof::{Directory, RingId, Server, ServerId, SiteId, Time};
use keel_wire::admin::Holdings;

use super::Lies;
use crate::status::{FULL_PERCENT, Status};
use crate::{EvidenceFile, Operator, Progress, Remote, RingSurvey, Stage, Survey, Watched};

type AllHoldings = BTreeMap<ServerId, (Holdings, Duration)>;

pub struct Snapshot {
    pub time: Time,
    pub directory: Arc<Directory>,
    pub status: Status,
    /// The state of each ring, in the order of `status.rings`.
    pub rings: Vec<RingState>,
    pub servers: BTreeMap<ServerId, ServerState>,
    /// The members and joiners that are copying, catching up or checking their content.
    pub repairs: Vec<Progress>,
    /// The evidence against members, which has been verified.
    pub evidence_files: Vec<EvidenceFile>,
}

pub struct RingState {
    pub id: RingId,
    pub members: Vec<Member>,
}

pub struct Member {
    pub server: ServerId,
    pub site: SiteId,
    pub leads: bool,
    pub health: Health,
}

pub struct ServerState {
    pub health: Health,
    /// How far the server's stalest ring is behind that ring's newest certificate, going by the headers that the
    /// server says it serves.
    pub lag: Option<Duration>,
    /// How many of the server's answers to this program failed verification.
    pub false_answers: u64,
}

/// A server's state, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Sound,
    Repairing,
    Silent,
    Liar,
}

impl Snapshot {
    pub async fn of(
        operator: &Operator<Remote>,
        watched: &Watched,
        holdings: &AllHoldings,
        lies: &Lies,
    ) -> Self {
        let survey = &watched.survey;
        let directory = Arc::new(operator.directory().clone());
        let rings = Vec::from_iter(survey.rings.values().map(|ring| RingState::of(survey, ring)));
        let state_of = |server: &Server| {
            let false_answers = lies.get(&server.id).copied().unwrap_or(0);
            let held = holdings.get(&server.id).map(|(held, _)| held);
            let seats =
                rings.iter().flat_map(|ring| &ring.members).filter(|member| member.server == server.id);
            let own = match held {
                _ if false_answers > 0 => Health::Liar,
                None => Health::Silent,
                Some(_) => Health::Sound,
            };
            let health = seats.map(|member| member.health).fold(own, Health::max);
            (server.id, ServerState { health, lag: held.and_then(|held| lag(survey, held)), false_answers })
        };
        Self {
            time: watched.asked,
            status: Status::of(operator, watched, holdings, FULL_PERCENT).await,
            servers: directory.servers.values().map(state_of).collect(),
            repairs: repairs(survey, holdings),
            evidence_files: survey.evidence_files().collect(),
            directory,
            rings,
        }
    }
}

impl RingState {
    fn of(survey: &Survey, ring: &RingSurvey) -> Self {
        let committee = ring.committee();
        let certificate = ring.certificate().filter(|_| ring.has_certified());
        let leader = certificate.map(|certificate| committee.leader(certificate.view).server);
        let members = committee.members.iter().map(|member| {
            let health = match survey.stage(committee.ring, member.server, None) {
                _ if ring.evidence.contains_key(&member.server) => Health::Liar,
                Stage::Silent => Health::Silent,
                _ if survey.counts(ring, member.server) => Health::Sound,
                _ => Health::Repairing,
            };
            Member { server: member.server, site: member.site, leads: leader == Some(member.server), health }
        });
        Self { id: committee.ring, members: members.collect() }
    }
}

fn lag(survey: &Survey, holdings: &Holdings) -> Option<Duration> {
    let lags = holdings.rings.iter().filter_map(|held| {
        let (newest, (_, served)) = survey.rings.get(&held.ring)?.certificate().zip(held.served)?;
        Some(newest.header.time.since(served))
    });
    lags.max()
}

fn repairs(survey: &Survey, holdings: &AllHoldings) -> Vec<Progress> {
    let seats =
        survey.rings.iter().flat_map(|(id, ring)| ring.seats.keys().map(move |server| (*id, ring, *server)));
    let progress = seats.map(|(id, ring, server)| {
        let stage = survey.stage(id, server, holdings.get(&server).map(|(held, _)| held));
        Progress { ring: id, server, stage, bytes: ring.bytes() }
    });
    progress
        .filter(|seat| !matches!(seat.stage, Stage::Voting | Stage::Idle | Stage::Silent | Stage::Fenced))
        .collect()
}
