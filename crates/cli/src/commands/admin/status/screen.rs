//! The status as a person reads it. A star marks what a server claims and we could not verify.

use std::collections::{BTreeMap, BTreeSet};

use keel_admin::status::{Finding, Machine, Ring, Severity, Status};
use keel_proof::RingId;

use crate::commands::admin::words;
use crate::commands::user::show::size;

/// The most rings that are shown. Those that can spare the fewest faults are chosen.
const RINGS: usize = 20;
const FINDINGS: usize = 20;
const RINGS_A_FINDING: usize = 12;

pub fn draw(status: &Status) -> String {
    let verdict = match status.verdict {
        Severity::Fine => "all is well",
        Severity::Degraded => "saving, but it needs attention",
        Severity::Stopped => "SOME RINGS ARE NOT SAVING",
    };
    let mut parts = vec![format!("{}: {verdict}", status.cluster)];
    if !status.findings.is_empty() {
        let lines = status.findings.iter().take(FINDINGS).map(finding);
        parts.push(Vec::from_iter(lines.chain(more(status.findings.len(), FINDINGS))).join("\n"));
    }
    parts.extend([rings(&status.rings), sites(&status.servers)]);
    parts.push("* is a server's own word. The rest was verified from here.".into());
    parts.join("\n\n")
}

fn more(count: usize, shown: usize) -> Option<String> {
    (count > shown).then(|| format!("and {} more: see --json", count - shown))
}

fn finding(Finding { severity, verified, text, rings }: &Finding) -> String {
    let numbers = rings.iter().take(RINGS_A_FINDING).cloned();
    let numbers =
        Vec::from_iter(numbers.chain((rings.len() > RINGS_A_FINDING).then(|| "...".into()))).join(", ");
    let place = match rings.len() {
        0 => String::new(),
        1 => format!("ring {numbers}: "),
        _ => format!("rings {numbers}: "),
    };
    let bullet = if *severity == Severity::Fine { '-' } else { '!' };
    format!("{bullet} {place}{text}{}", if *verified { "" } else { " *" })
}

fn rings(all: &[Ring]) -> String {
    let mut shown: Vec<_> = all.iter().collect();
    shown.sort_by_key(|ring| (ring.saving, ring.claimed.spare - ring.faults as isize));
    shown.truncate(RINGS);
    shown.sort_by_key(|ring| ring.ring.parse().map(|id: RingId| (id.founded(), id)).ok());
    let row = |ring: &Ring| {
        let spare = match ring.saving {
            true => format!("{} of {}", ring.claimed.spare.max(0), ring.faults),
            false => "not saving".into(),
        };
        vec![
            ring.ring.to_string(),
            ring.home.clone(),
            ring.leader.clone().unwrap_or("-".into()),
            ring.epoch.to_string(),
            ring.height.map_or("-".into(), |height| height.to_string()),
            ring.age_s.map_or("-".into(), |age| format!("{age:.0} s")),
            spare,
            size(ring.claimed.bytes),
        ]
    };
    let heading = ["RING", "HOME", "LEADER", "EPOCH", "HEIGHT", "AGE", "FAULTS TO SPARE*", "SIZE*"];
    Vec::from_iter(
        [words::columns(&heading, shown.into_iter().map(row))].into_iter().chain(more(all.len(), RINGS)),
    )
    .join("\n")
}

fn sites(servers: &[Machine]) -> String {
    let mut sites = BTreeMap::<&str, Vec<&Machine>>::new();
    servers.iter().for_each(|server| sites.entry(&server.site).or_default().push(server));
    let row = |(site, here): (&str, Vec<&Machine>)| {
        let up = |primary| {
            let of_role = || here.iter().filter(|server| server.primary == primary);
            format!("{} of {}", of_role().filter(|server| server.answers).count(), of_role().count())
        };
        let fullest = here
            .iter()
            .filter_map(|server| server.claimed.disk_used_percent.zip(server.claimed.disk_free_bytes))
            .max();
        let disk = fullest.map_or("-".into(), |(used, free)| format!("{used}%, {} free", size(free)));
        let seats: usize = here.iter().map(|server| server.seats).sum();
        let versions =
            BTreeSet::from_iter(here.iter().filter_map(|server| server.claimed.version.as_deref()));
        let versions = if versions.is_empty() { "-".into() } else { Vec::from_iter(versions).join(", ") };
        vec![site.to_owned(), up(true), up(false), seats.to_string(), disk, versions]
    };
    words::columns(
        &["SITE", "PRIMARIES UP", "SECONDARIES UP", "SEATS", "FULLEST DISK*", "VERSION*"],
        sites.into_iter().map(row),
    )
}
