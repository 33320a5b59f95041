//! Times, rings, progress and evidence, put into words for a terminal or a browser.

use std::time::{Duration, UNIX_EPOCH};

use keel_client::Certified;
use keel_proof::balance::{Change, Decision, Policy, Reason, Status};
use keel_proof::{Claim, Directory, Evidence, RingId, ServerId, Time, VoteTarget};
use keel_wire::admin::Space;

use crate::{Progress, Stage};

/// The last second of the year 9999, where the date format ends.
const END_OF_DATES: Duration = Duration::from_secs(253_402_300_799);

pub fn date(time: Time) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + time.since(Time(0)).min(END_OF_DATES)).to_string()
}

/// The sites of the members that signed this certificate.
pub fn signers<T>(directory: &Directory, evidence: &Certified<T>) -> Vec<String> {
    signers_of(directory, &evidence.certificate)
}

/// As [`signers`], for a bare certificate.
pub fn signers_of(directory: &Directory, certificate: &keel_proof::Certificate) -> Vec<String> {
    let site = |id: &ServerId| match directory.servers.get(id) {
        Some(server) => directory.site_name(server.site),
        None => format!("server {id}"),
    };
    certificate.votes.iter().map(|(server, _)| site(server)).collect()
}

pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

pub fn ring(directory: &Directory, id: RingId) -> String {
    format!("ring {id} ({})", home(directory, id))
}

pub fn home(directory: &Directory, ring: RingId) -> String {
    match directory.rings.get(&ring.founded()) {
        _ if ring == RingId::CATALOG => "the catalog".into(),
        Some(founded) => directory.site_name(founded.members[0].site),
        None => "unknown".into(),
    }
}

pub fn stage(progress: &Progress) -> String {
    match progress.stage {
        Stage::Silent => "does not answer".into(),
        Stage::Idle => "has not begun".into(),
        Stage::Copying(copy) => {
            let left = progress.time_left().map(|left| format!(", about {} left", span(left)));
            format!(
                "is copying: {} of {}{}",
                size(copy.bytes),
                size(progress.bytes),
                left.unwrap_or_default()
            )
        }
        Stage::CatchingUp => "is catching up".into(),
        Stage::Checking => "is checking that it has all content".into(),
        Stage::Lacking(versions) => format!("lacks the content of {versions} versions"),
        Stage::AwaitingEpoch => "is ready, and waits for the ring to admit it".into(),
        Stage::Fenced => "is fenced by a recovery; if none is under way, run `keel admin recover`".into(),
        Stage::Voting => "votes, and has all content".into(),
    }
}

/// The servers and sites in a policy's list.
pub fn excepted(directory: &Directory, ids: impl IntoIterator<Item = keel_proof::ServerId>) -> String {
    let name = |id| match directory.sites.values().find(|site| Policy::whole_site(site.id) == id) {
        Some(site) => format!("any server at {}", site.name),
        None => directory.server_name(id),
    };
    Vec::from_iter(ids.into_iter().map(name)).join(", ")
}

/// Describes everything that a policy allows, since an administrator relies on this text when signing.
pub fn policy(directory: &Directory, Policy { paused, limits, except, .. }: &Policy) -> String {
    let dead = limits.replace_after().map_or("never replace a silent primary".into(), |wait| {
        format!("replace a primary that is silent for {}, at another site if need be", span(wait))
    });
    let cut = match limits.split_by_name {
        true => "even inside any project, which shows everyone the start of one of its files' names",
        false => "and inside a project only if its owners allow that",
    };
    let except = match excepted(directory, except.iter().copied()) {
        names if names.is_empty() => names,
        names => format!("; give no seat to {names}"),
    };
    format!(
        "{}: measure every {}; split a ring above {} updates a second or {}, up to {} rings, {cut}; \
         move seats within their sites, in {} rings at once, and then not for {}; {dead}{except}",
        if *paused { "pause balancing, which would" } else { "balance automatically" },
        span(limits.period()),
        limits.ring_updates_per_s,
        size(limits.ring_bytes),
        limits.most_rings,
        limits.at_once,
        span(limits.rest()),
    )
}

pub fn decision(directory: &Directory, Decision { change, reason, load, status, .. }: &Decision) -> String {
    let what = match change {
        Change::Split(_) => "split".into(),
        Change::Seat(member_change) => format!(
            "move from {} to {}",
            directory.server_names(member_change.leavers()),
            directory.server_names(member_change.joiners().map(|joiner| joiner.server))
        ),
    };
    let why = match reason {
        Reason::TooBusy => format!("it took {} updates a second", load.updates_per_s),
        Reason::TooLarge => format!("it held {}", size(load.bytes)),
        Reason::UnevenLoad => "the load was uneven".into(),
        Reason::DeadServer => "a member was silent for too long".into(),
    };
    let status = match status {
        Status::Open => "under way",
        Status::Done => "done",
        Status::Abandoned if matches!(change, Change::Split(_)) => {
            "abandoned; a cut inside a project needs `--split-by-name yes`, from its owners or in the policy"
        }
        Status::Abandoned => "abandoned",
    };
    format!("{what}, because {why}: {status}")
}

fn span(time: Duration) -> String {
    humantime::format_duration(Duration::from_secs(time.as_secs())).to_string()
}

pub fn used_percent(Space { free, total }: Space) -> u64 {
    (u128::from(total.saturating_sub(free)) * 100 / u128::from(total.max(1))) as u64
}

/// Describes the two statements that prove a member to have lied.
pub fn charge(directory: &Directory, Evidence { ring: id, epoch, culprit, claims }: &Evidence) -> String {
    let vote_target = |VoteTarget { position, header }| {
        format!("{header:.8} at height {} in view {}", position.height, position.view)
    };
    let [one, other] = claims.each_ref().map(|(claim, _)| match *claim {
        Claim::Vote(_, voted) => format!("a vote for {}", vote_target(voted)),
        Claim::ViewChange { view, lock } => {
            format!("a change to view {view} that names {}", lock.map_or("no header".into(), vote_target))
        }
        other => format!("{other:?}"),
    });
    let (name, ring) = (directory.server_name(*culprit), ring(directory, *id));
    format!("{name} signed both {one} and {other}, in epoch {epoch} of {ring}")
}
