//! Finds each ring's newest whole state in a data folder that no server is using.
//!
//! It needs no key and no network, and trusts nothing in the folder: a state counts only if a quorum's signatures lead to it
//! from the cluster's founding. The vote log is replayed by the code that does so at a start.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use keel_consensus::Consensus;
use keel_machine::{Branch, Context, Disk, Recovered, Snapshot, TcpFeedback, Uplink};
use keel_proof::catalog::{Project, Record};
use keel_proof::removal::Progress;
use keel_proof::state::State;
use keel_proof::{
    Committee, Directory, EpochChain, Header, KeyRange, ProjectId, RingId, SecretKey, ServerId, Verifier,
};
use keel_store::Checkpoint;
use keel_store::salvage::Remains;
use keel_wire::admin::STALE;

use crate::Error;
use crate::clock::Clock;

/// So many of a ring's states are walked in search of a whole one. Damage to an old node spoils them all.
const MOST_WALKED: usize = 8;

pub struct Salvage {
    pub remains: Arc<Remains>,
    /// One for each ring that has any with a project. The newest is first.
    pub states: Vec<SalvagedState>,
    /// The rings of which the folder has something, and no state that can be proved and read.
    pub stateless: Vec<RingId>,
    /// The rings that are left out, since a recovery has dropped the splits that made them.
    pub displaced: Vec<RingId>,
    /// The ranges that hold no project, by a state that is as recent as any in the folder.
    pub empty: Vec<KeyRange>,
    /// The keys of every ring that the profile or the folder knows of, but the catalog.
    pub all_rings: BTreeMap<RingId, KeyRange>,
    /// The projects that the folder's copy of the catalog lists, and has not erased.
    pub listed: BTreeSet<ProjectId>,
    /// Whether that copy is whole, and as recent as any state in the folder. If not, there may be more projects.
    pub is_list_complete: bool,
    /// The projects' names, as far as the folder has them.
    pub names: BTreeMap<ProjectId, String>,
}

#[derive(Clone)]
pub struct SalvagedState {
    pub ring: RingId,
    pub header: Header,
    pub state: State,
    pub range: KeyRange,
    /// If not, a quorum has only prepared it. A client may have the certificate, or nobody.
    pub is_certified: bool,
    pub is_whole: bool,
    /// Whether the folder knows of a later state, which is damaged.
    pub is_superseded: bool,
    /// The projects in its range that the folder's catalog lists, and that it does not have yet.
    pub lacks: Vec<ProjectId>,
    epoch_chain: EpochChain,
}

impl Salvage {
    /// See [`Remains::open`] for `content` and `scratch`.
    pub fn open(
        data: &Path,
        content: &[PathBuf],
        scratch: &Path,
        directory: &Directory,
    ) -> Result<Self, Error> {
        let remains = Arc::new(Remains::open(data, content, scratch)?);
        let ours = directory.cluster.to_string();
        if let Some(theirs) = remains.cluster.clone().filter(|theirs| *theirs != ours) {
            return Err(Error::OtherCluster { folder: data.into(), theirs, ours });
        }
        if !keel_consensus::can_read_log(&remains.records) {
            return Err(Error::UnreadableLog(data.into()));
        }
        let mut found = BTreeMap::<RingId, Vec<SalvagedState>>::new();
        found.extend(
            remains.checkpoints.keys().chain(remains.certificates.keys()).map(|it| (*it, Vec::new())),
        );
        for state in proven_states(&remains, directory) {
            found.entry(state.ring).or_default().push(state);
        }
        let displaced = drop_displaced(&mut found);
        let newest = found.values().flatten().map(|it| it.header.time).max().unwrap_or_default();
        let is_recent =
            |it: &SalvagedState| it.is_whole && !it.is_superseded && newest.since(it.header.time) <= STALE;
        let mut salvage = Self {
            remains,
            states: Vec::new(),
            stateless: Vec::new(),
            displaced,
            empty: Vec::new(),
            all_rings: BTreeMap::new(),
            listed: BTreeSet::new(),
            is_list_complete: false,
            names: BTreeMap::new(),
        };
        let mut directory = directory.clone();
        let mut projects = Vec::new();
        // The catalog is ring 0, so it comes first.
        for (ring, states) in found {
            match newest_whole(states) {
                Some(catalog) if ring == RingId::CATALOG => {
                    catalog.state.layout().into_iter().flatten().for_each(|record| directory.amend(record));
                    let erased = BTreeSet::from_iter(erased_in_catalog(&catalog));
                    let listed = Vec::from_iter(projects_in_catalog(&catalog));
                    salvage.listed =
                        listed.iter().map(|it| it.id).filter(|id| !erased.contains(id)).collect();
                    salvage.is_list_complete = is_recent(&catalog);
                    projects.extend(listed);
                }
                None if ring == RingId::CATALOG => {}
                Some(found) if found.state.has_projects() == Ok(false) => {
                    if found.is_superseded {
                        salvage.stateless.push(ring);
                    } else if is_recent(&found) && found.lacking(&salvage.listed).is_empty() {
                        salvage.empty.push(found.range);
                    }
                }
                Some(found) => {
                    let registered = found.state.registered_projects(&found.range).unwrap_or_default();
                    projects.extend(registered.into_iter().filter_map(|it| Some(it.claim?.1)));
                    salvage.states.push(SalvagedState { lacks: found.lacking(&salvage.listed), ..found });
                }
                None => salvage.stateless.push(ring),
            }
        }
        let rings = directory.rings.keys().filter(|ring| **ring != RingId::CATALOG);
        salvage.all_rings = rings.map(|ring| (*ring, KeyRange::born_in(*ring))).collect();
        salvage.names = names_of(projects);
        salvage.states.sort_by_key(|it| Reverse(it.header.time));
        Ok(salvage)
    }
}

impl SalvagedState {
    fn new(Branch { epoch_chain, header, state }: Branch, is_certified: bool) -> Self {
        let ring = epoch_chain.ring();
        // A child ring's first state is its parent's.
        let range = if header.ring == ring { &header.range } else { &epoch_chain.committee().range };
        Self {
            ring,
            header: header.clone(),
            state: state.clone(),
            range: range.clone(),
            is_certified,
            is_whole: false,
            is_superseded: false,
            lacks: Vec::new(),
            epoch_chain: epoch_chain.clone(),
        }
    }

    /// Those of these projects that belong in this state, and of which it shows no trace. Damage is reported otherwise.
    fn lacking(&self, listed: &BTreeSet<ProjectId>) -> Vec<ProjectId> {
        let is_lacking = |project: &ProjectId| {
            self.range.meets(*project)
                && self.state.project_from(*project).is_ok_and(|first| first != Some(*project))
                && self.state.registered_projects(&KeyRange::of(*project)).is_ok_and(|it| it.is_empty())
        };
        listed.iter().copied().filter(is_lacking).collect()
    }
}

/// Rule F6: drops each state of a split that this folder knows a recovery to have dropped. Returns the rings that are left with
/// none. The profile has no say, so that a folder from before the recovery still gives all that it has.
fn drop_displaced(found: &mut BTreeMap<RingId, Vec<SalvagedState>>) -> Vec<RingId> {
    let mut later = Vec::new();
    for it in found.values().flatten() {
        later.extend(it.epoch_chain.committees().iter().map(|committee| Committee::clone(committee)));
        if it.ring == RingId::CATALOG {
            later.extend(it.state.layout().into_iter().flatten().filter_map(|record| match record {
                Record::Announcement(announcement) => Some(announcement.committee),
                _ => None,
            }));
        }
    }
    let is_displaced = |it: &SalvagedState| {
        it.ring != it.ring.founded()
            && later.iter().any(|committee| committee.displaces(it.epoch_chain.committee()))
    };
    let emptied = found.extract_if(.., |_, states| {
        states.extract_if(.., |it| is_displaced(it)).count() > 0 && states.is_empty()
    });
    emptied.map(|(ring, _)| ring).collect()
}

/// Those of the vote log, of the checkpoints, and of the certificates among the nodes.
fn proven_states(remains: &Arc<Remains>, directory: &Directory) -> Vec<SalvagedState> {
    let verifier = Verifier::default();
    let nodes = |ring| remains.nodes(ring);
    let snapshots =
        Checkpoint::verify_all(remains.checkpoints.clone(), directory, &verifier, nodes, |_, _| false);
    let mut directory = directory.clone();
    for catalog in snapshots.iter().filter(|it| it.ring() == RingId::CATALOG) {
        catalog.state.layout().into_iter().flatten().for_each(|record| directory.amend(record));
    }
    let mut chains = BTreeMap::from_iter(snapshots.iter().map(|it| (it.ring(), it.epoch_chain.clone())));
    let mut states = Vec::from_iter(snapshots.iter().map(|it| SalvagedState::new(it.into(), true)));

    let replayed = replay(remains, &directory, snapshots);
    for (branch, is_final) in replayed.voted_states() {
        chains.insert(branch.epoch_chain.ring(), branch.epoch_chain.clone());
        let is_superseded = replayed.is_short_of_its_log(branch.epoch_chain.ring());
        states.push(SalvagedState { is_superseded, ..SalvagedState::new(branch, is_final) });
    }
    for ring in remains.certificates.keys() {
        if let Some(epoch_chain) = chains.remove(ring).or_else(|| directory.epoch_chain(*ring)) {
            states.extend(certified_among_nodes(remains, &epoch_chain, &verifier));
        }
    }
    states
}

/// The consensus part as the folder's server would have it after a start. Its actions are never carried out.
fn replay(remains: &Arc<Remains>, directory: &Directory, mut snapshots: Vec<Snapshot>) -> Consensus {
    snapshots.retain(|it| has_root(&it.state));
    let mut servers = directory.servers.values().chain(directory.departed.values());
    let me = servers.find(|it| Some(it.identity) == remains.server).map_or(ServerId(u32::MAX), |it| it.id);
    let context = Context {
        me,
        identity: SecretKey::from_seed(keel_net::entropy().0),
        directory: Arc::new(directory.clone()),
        verifier: Verifier::default(),
        disk: remains.clone(),
        uplink: Uplink::new(TcpFeedback::default()),
        entropy: keel_net::entropy(),
        sign_time: Duration::ZERO,
        sync_time: Duration::ZERO,
    };
    let recovered = Recovered { snapshots, records: remains.records.clone(), ..Recovered::default() };
    Consensus::new(context, &recovered, Clock::start().now())
}

/// The ring's newest such states that have their roots.
fn certified_among_nodes(
    remains: &Remains,
    epoch_chain: &EpochChain,
    verifier: &Verifier,
) -> Vec<SalvagedState> {
    let mut certificates = remains.certificates[&epoch_chain.ring()].clone();
    certificates.retain(|it| !epoch_chain.has_lost(it.header.epoch, it.header.height));
    certificates.sort_by_key(|it| Reverse((it.header.epoch, it.header.height)));
    let states = certificates.into_iter().filter_map(|certificate| {
        let state = State::stored(certificate.header.root, remains.nodes(epoch_chain.ring()));
        let committee = epoch_chain.committee_at(certificate.header.epoch).filter(|_| has_root(&state))?;
        let certificate = verifier.certificate(committee, certificate).ok()?;
        Some(SalvagedState::new(Branch { epoch_chain, header: &certificate.header, state: &state }, true))
    });
    states.take(MOST_WALKED).collect()
}

fn has_root(state: &State) -> bool {
    state.has_projects().is_ok()
}

/// The newest that is whole, unless more files can be read in a later one that is damaged.
fn newest_whole(mut states: Vec<SalvagedState>) -> Option<SalvagedState> {
    states.sort_by_key(|it| Reverse((it.header.epoch, it.header.height, it.is_certified)));
    let is_short = states.iter().any(|it| it.is_superseded);
    states.dedup_by_key(|it| it.header.root);
    let newest = states.first()?.header.root;
    states.retain(|it| has_root(&it.state));
    let is_whole = |it: &SalvagedState| it.state.all_versions(&it.range).all(|version| version.is_ok());
    let whole = states.iter().take(MOST_WALKED).position(is_whole);
    let candidates = states.iter().take(whole.map_or(MOST_WALKED, |at| at + 1)).enumerate();
    let (at, chosen) = match whole {
        Some(0) => (0, &states[0]),
        _ => candidates.max_by_key(|(at, it)| {
            (it.state.readable_files(&it.range).count(), whole == Some(*at), Reverse(*at))
        })?,
    };
    Some(SalvagedState {
        is_whole: whole == Some(at),
        is_superseded: is_short || chosen.header.root != newest,
        ..chosen.clone()
    })
}

/// A ring's own register lacks the projects that the first rules founded.
fn projects_in_catalog(catalog: &SalvagedState) -> impl Iterator<Item = Project> {
    let versions = catalog.state.all_versions(&catalog.range).flatten();
    versions.filter_map(|(_, version)| match Record::from_metadata(&version.metadata)? {
        Record::Project(project) => Some(project),
        _ => None,
    })
}

fn erased_in_catalog(catalog: &SalvagedState) -> impl Iterator<Item = ProjectId> {
    let latest = catalog.state.readable_files(&catalog.range);
    latest.filter_map(|(_, version)| match Record::from_metadata(&version.metadata)? {
        Record::Removal(removal) if removal.progress == Progress::Committed => Some(removal.project),
        _ => None,
    })
}

/// Each project's latest name. One that several projects have is followed by the id.
fn names_of(mut projects: Vec<Project>) -> BTreeMap<ProjectId, String> {
    // Only a restoration renames a project.
    projects.sort_by_key(|project| project.restored.as_ref().map(|it| it.closed_in));
    let latest = BTreeMap::from_iter(projects.into_iter().map(|project| (project.id, project.name)));
    let mut holders = BTreeMap::<&str, usize>::new();
    for name in latest.values() {
        *holders.entry(name).or_default() += 1;
    }
    let shown = |(id, name): (&ProjectId, &String)| match holders.get(name.as_str()) {
        Some(1) => (*id, name.clone()),
        _ => (*id, format!("{name}~{:x}", id.0)),
    };
    latest.iter().map(shown).collect()
}

#[cfg(test)]
mod tests {
    use keel_proof::catalog::Restoration;
    use keel_proof::{PublicKey, SiteId};

    use super::*;

    #[test]
    fn a_project_is_known_by_its_latest_name() {
        let reef = |salt| Project::new(RingId(1), "reef", SiteId(0), 1, PublicKey([1; 32]), salt);
        let restored = Some(Restoration { first_name: "reef".into(), closed_in: 0 });
        let names = names_of(vec![Project { name: "atoll".into(), restored, ..reef(1) }, reef(1), reef(2)]);
        assert_eq!([&names[&reef(1).id], &names[&reef(2).id]], ["atoll", "reef"]);
        let names = names_of(vec![reef(1), reef(2)]);
        assert_eq!(names[&reef(2).id], format!("reef~{:x}", reef(2).id.0));
    }
}
