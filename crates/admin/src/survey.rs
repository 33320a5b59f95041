//! Asking every primary how its rings stand, and keeping apart what is proven and what is only said.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{
    Certificate, Committee, Epoch, Evidence, Lineage, PublicKey, Quorum, RingId, Role, ServerId, Succession,
    Verified, Verifier, View,
};
use keel_wire::admin::{Activity, Report, SeatReport};
use keel_wire::ring::ToRing;

use crate::Operator;

pub struct Survey {
    /// The primaries that answered, and the voting key that each says it has.
    pub voting: BTreeMap<ServerId, PublicKey>,
    pub rings: BTreeMap<RingId, RingSurvey>,
}

#[derive(Clone)]
pub struct RingSurvey {
    /// The longest that anyone could show.
    pub lineage: Lineage,
    /// Of every server that reported on the ring, member or not.
    pub seats: BTreeMap<ServerId, Seat>,
    pub evidence: BTreeMap<ServerId, Verified<Evidence>>,
}

#[derive(Clone)]
pub struct Seat {
    pub certificate: Option<Verified<Certificate>>,
    /// Of the newest epoch.
    pub kept: Option<Verified<Arc<Quorum>>>,
    /// These are the server's own word.
    pub voting: PublicKey,
    pub epoch: Epoch,
    pub view: View,
    pub activity: Activity,
}

impl Operator {
    pub async fn survey(&self) -> Survey {
        let primaries = self.directory.servers.values().filter(|server| server.role == Role::Primary);
        let (reports, _) =
            self.call(&primaries.map(|server| server.id).collect::<Vec<_>>(), ToRing::Survey).await;
        let ring = |id: &RingId| {
            Some((*id, RingSurvey::new(&self.verifier, self.directory.lineage(*id)?, &reports)))
        };
        Survey {
            voting: reports.iter().map(|(server, report)| (*server, report.voting)).collect(),
            rings: self.directory.rings.keys().filter_map(ring).collect(),
        }
    }
}

impl RingSurvey {
    /// Whatever does not verify is passed over, as if it had not been said.
    pub(crate) fn new(
        verifier: &Verifier,
        mut lineage: Lineage,
        reports: &BTreeMap<ServerId, Report>,
    ) -> Self {
        let ring = lineage.committee().ring;
        let said = || {
            reports.iter().filter_map(|(server, report)| {
                Some((*server, report.voting, report.seats.iter().find(|seat| seat.ring == ring)?))
            })
        };
        said().for_each(|(.., seat)| _ = lineage.extend(verifier, &seat.successions));
        let evidence = said()
            .flat_map(|(.., seat)| &seat.evidence)
            .filter_map(|proof| verifier.evidence(&lineage, proof.clone()).ok());
        Self {
            evidence: evidence.map(|proof| (proof.culprit, proof)).collect(),
            seats: said()
                .map(|(server, voting, seat)| (server, Seat::new(verifier, &lineage, voting, seat)))
                .collect(),
            lineage,
        }
    }

    pub fn committee(&self) -> &Committee {
        self.lineage.committee()
    }

    pub(crate) fn successions(&self) -> Vec<Succession> {
        self.lineage.since(Epoch(0)).to_vec()
    }

    /// The highest that anyone showed.
    pub fn certificate(&self) -> Option<&Verified<Certificate>> {
        self.seats
            .values()
            .filter_map(|seat| seat.certificate.as_ref())
            .max_by_key(|certificate| certificate.head.height)
    }

    /// The members that answered and still have the log that goes with their key, but for those in `lost`.
    pub fn survivors(&self, lost: &[ServerId]) -> Vec<ServerId> {
        let members = self.committee().members.iter().filter(|member| !lost.contains(&member.server));
        let remembers = |member: &&keel_proof::Member| {
            self.seats.get(&member.server).is_some_and(|seat| seat.voting == member.voting)
        };
        members.filter(remembers).map(|member| member.server).collect()
    }

    /// Whether the ring works, or will by itself, without the servers in `lost`.
    pub fn has_quorum(&self, lost: &[ServerId]) -> bool {
        let unfenced = self.survivors(lost).into_iter().filter(|server| !self.is(*server, Activity::Fenced));
        unfenced.count() >= self.committee().quorum()
    }

    /// Whether this server says that it is doing this, in the newest epoch.
    pub fn is(&self, server: ServerId, activity: Activity) -> bool {
        self.seats
            .get(&server)
            .is_some_and(|seat| seat.activity == activity && seat.epoch == self.committee().epoch)
    }
}

impl Seat {
    fn new(verifier: &Verifier, lineage: &Lineage, voting: PublicKey, report: &SeatReport) -> Self {
        let certificate = |certificate: Certificate| {
            verifier.certificate(lineage.committee_at(certificate.head.epoch)?, certificate).ok()
        };
        Self {
            certificate: report.certificate.clone().and_then(certificate),
            kept: report.kept.clone().and_then(|kept| verifier.quorum(lineage.committee(), kept).ok()),
            voting,
            epoch: Epoch(report.successions.len() as u64),
            view: report.view,
            activity: report.activity,
        }
    }
}
