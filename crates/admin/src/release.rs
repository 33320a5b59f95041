//! Waiting until no ring needs the copy of a server that has lost its seats (rule M3).
//!
//! The leaver applies the same rule before it deletes anything. An operator who is told that a server can go may wipe
//! it, or cut it off from the members, so the rule must hold by then too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::{Epoch, Height, ServerId};

use crate::moves::{POLL, STALL_PATIENCE};
use crate::searches::{SEARCH_PATIENCE, Searches};
use crate::{Error, Operator, Progress, RingSurvey, Stage, Survey, Transport, words};

/// The slowest rate at which members are expected to read their content back.
const BYTES_A_SECOND: u64 = 4 << 20;

/// How long a leaver has to find out that its rings have gone on without it.
const DEPARTURE_PATIENCE: Duration = Duration::from_secs(10);

/// No denial is above this height, so none counts.
pub(crate) const NO_DENIALS: Height = Height(u64::MAX);

/// Why a disk must not be wiped although no ring needs it (rule F6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastCopies {
    /// The server has set saves aside.
    SetAside,
    /// A recovery has gone on without the server, which has yet to set aside what that dropped.
    NotSetAside,
    /// One of its rings has lost some bytes, and the server may have older versions of those files (rule F10).
    Older,
    /// The server does not answer, so it may have set saves aside.
    Unknown,
}

impl RingSurvey {
    fn was_recovered_since(&self, epoch: Epoch) -> bool {
        self.epoch_chain.since(epoch).iter().any(|it| it.recovery_order().is_some())
    }

    /// Rules M2 and M3: whether the ring may still need this former member's copy. Only denials above this height count.
    pub(crate) fn needs_copy_of(&self, server: ServerId, denied_above: Height) -> bool {
        let has_left =
            self.epoch_chain.last_epoch_with(server).is_some() && self.committee().member(server).is_err();
        let claim = |member| self.has_content_before(member, denied_above).filter(|_| self.has_certified());
        has_left && self.epoch_chain.needs_copy_of(server, claim)
    }

    /// Rule M7: a leaver's copy is not needed for bytes that it denies. ⚠ A disk may have come back since an earlier denial.
    fn has_content_before(&self, member: ServerId, denied_above: Height) -> Option<Epoch> {
        let mut inventory = self.seats.get(&member)?.inventory?;
        if inventory.denied_at > Some(denied_above) {
            inventory.lacking = 0;
        }
        inventory.has_content_before()
    }

    /// How many versions have lost their bytes, by this member's word.
    pub(crate) fn lost_by(&self, member: ServerId) -> u64 {
        self.seats.get(&member).and_then(|seat| seat.inventory).map_or(0, |inventory| inventory.lost())
    }

    /// How many versions have lost their bytes, by the word of f+1 members.
    pub fn lost_versions(&self) -> u64 {
        let mut counts = Vec::from_iter(self.committee().servers().map(|member| self.lost_by(member)));
        counts.sort_unstable();
        counts.into_iter().nth_back(self.committee().faults()).unwrap_or(0)
    }
}

impl Survey {
    /// Whether a ring in which this server has had a seat has lost some bytes.
    fn has_lost_bytes_of(&self, server: ServerId) -> bool {
        let mut rings = self.rings.values();
        rings.any(|ring| ring.epoch_chain.last_epoch_with(server).is_some() && ring.lost_versions() > 0)
    }

    fn lacking_members(&self, surveyed: &RingSurvey) -> impl Iterator<Item = Progress> {
        let (ring, bytes) = (surveyed.committee().ring, surveyed.bytes());
        let progress = move |server| Progress { ring, server, stage: self.stage(ring, server, None), bytes };
        surveyed.committee().servers().map(progress).filter(|it| matches!(it.stage, Stage::Lacking(_)))
    }

    /// Whether so many members are silent or lack content that the ring cannot do without its leavers.
    fn is_short_of_copies(&self, ring: &RingSurvey) -> bool {
        let committee = ring.committee();
        let is_short = |member: &ServerId| {
            matches!(self.stage(committee.ring, *member, None), Stage::Silent | Stage::Lacking(_))
        };
        committee.servers().filter(is_short).count() > committee.faults()
    }
}

impl<T: Transport> Operator<T> {
    /// Waits until none of the rings that these servers have left needs their copies. It gives up after `at_most`, or
    /// sooner if waiting seems not to help. `waiting` is called after each survey that finds a copy needed.
    /// The members must find lost bytes lost once more, and `at_most` does not cut that short.
    pub async fn await_release(
        &self,
        leavers: &[ServerId],
        at_most: Duration,
        mut waiting: impl FnMut(),
    ) -> Result<(), Error> {
        let (began, mut bytes, mut short_since) = (self.transport.now(), 0, None);
        let (mut searches, mut arrived) = (Searches::default(), began);
        let mut first_heights = BTreeMap::new();
        loop {
            let survey = self.survey().await;
            let mut needs = Vec::new();
            for (id, ring) in &survey.rings {
                if let Some(certificate) = ring.certificate() {
                    first_heights.entry(*id).or_insert(certificate.header.height);
                }
                let first = first_heights.get(id).copied().unwrap_or(NO_DENIALS);
                needs.extend(leavers.iter().find(|it| ring.needs_copy_of(**it, first)).map(|it| (ring, *it)));
            }
            let lacks_only_new_denials = needs.iter().all(|(ring, it)| !ring.needs_copy_of(*it, Height(0)));
            let Some(&(ring, leaver)) = needs.iter().max_by_key(|(ring, _)| survey.is_short_of_copies(ring))
            else {
                return Ok(());
            };
            let now = self.transport.now();
            bytes = needs.iter().map(|(ring, _)| ring.bytes()).fold(0, u64::saturating_add).max(bytes);
            let lacking = Vec::from_iter(needs.iter().flat_map(|(ring, _)| survey.lacking_members(ring)));
            let servers = Vec::from_iter(BTreeSet::from_iter(lacking.iter().map(|it| it.server)));
            if searches.note(now, &lacking, &self.holdings(&servers).await) {
                (arrived, short_since) = (now, None);
            }
            short_since = short_since.or(Some(now)).filter(|_| survey.is_short_of_copies(ring));
            if now.since(began) >= at_most && !lacks_only_new_denials
                || now.since(arrived) >= STALL_PATIENCE + Duration::from_secs(bytes / BYTES_A_SECOND)
                || short_since.is_some_and(|since| now.since(since) > SEARCH_PATIENCE)
            {
                return Err(self.still_needed(&survey, ring, leaver));
            }
            waiting();
            self.transport.pause(POLL).await;
        }
    }

    /// Those of these servers whose disks may have the last copies of dropped saves. Call it once they have no seats.
    pub async fn last_copies(&self, leavers: &[ServerId]) -> Vec<(ServerId, LastCopies)> {
        let has_yet_to_leave = |survey: &Survey, server: ServerId| {
            survey.rings.values().any(|ring| {
                let held = ring.seats.get(&server).and_then(|it| it.certificate.as_ref());
                let unseen =
                    ring.epoch_chain.last_epoch_with(server).filter(|_| !survey.voting.contains_key(&server));
                held.map(|it| it.header.epoch).or(unseen).is_some_and(|epoch| ring.was_recovered_since(epoch))
            })
        };
        let (mut survey, patience) = (self.survey().await, self.transport.now() + DEPARTURE_PATIENCE);
        while leavers.iter().any(|it| survey.voting.contains_key(it) && has_yet_to_leave(&survey, *it))
            && self.transport.now() < patience
        {
            self.transport.pause(POLL).await;
            survey = self.survey().await;
        }
        let holdings = self.holdings(leavers).await;
        let judge = |server: &ServerId| match holdings.get(server) {
            _ if has_yet_to_leave(&survey, *server) => Some(LastCopies::NotSetAside),
            Some((held, _)) if held.set_aside > 0 => Some(LastCopies::SetAside),
            Some(_) if survey.has_lost_bytes_of(*server) => Some(LastCopies::Older),
            Some(_) => None,
            None => Some(LastCopies::Unknown),
        };
        leavers.iter().filter_map(|server| Some((*server, judge(server)?))).collect()
    }

    fn still_needed(&self, survey: &Survey, surveyed: &RingSurvey, leaver: ServerId) -> Error {
        let (ring, last) = (surveyed.committee().ring, surveyed.epoch_chain.last_epoch_with(leaver));
        let late = surveyed
            .committee()
            .servers()
            .filter(|member| surveyed.has_content_before(*member, NO_DENIALS) <= last);
        let describe = |server| {
            let stage = Some(survey.stage(ring, server, None)).filter(|stage| *stage != Stage::Voting);
            let progress =
                Progress { ring, server, stage: stage.unwrap_or(Stage::Checking), bytes: surveyed.bytes() };
            format!("{} {}", self.directory.server_name(server), words::stage(&progress))
        };
        let why = match surveyed.has_certified() {
            true => Vec::from_iter(late.map(describe)).join(", "),
            false => "its new members have certified nothing yet".into(),
        };
        Error::StillNeeded { ring, leaver: self.directory.server_name(leaver), why }
    }
}
