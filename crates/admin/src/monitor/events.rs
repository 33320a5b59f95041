//! Describes in sentences what changed between two snapshots.

use std::collections::BTreeMap;

use keel_proof::Time;

use super::{Health, Snapshot};
use crate::status::Severity;

#[derive(Clone)]
pub struct Event {
    pub time: Time,
    pub severity: Severity,
    pub text: String,
}

pub fn between(before: &Snapshot, after: &Snapshot) -> Vec<Event> {
    let changes = of_servers(before, after).into_iter().chain(of_rings(before, after));
    changes.map(|(severity, text)| Event { time: after.time, severity, text }).collect()
}

fn of_servers(before: &Snapshot, after: &Snapshot) -> Vec<(Severity, String)> {
    let changes = after.servers.iter().filter_map(|(id, now)| {
        let (severity, what) = match (before.servers.get(id).map(|then| then.health), now.health) {
            (None, _) => (Severity::Fine, "joined the cluster"),
            (Some(then), now) if then == now => return None,
            (_, Health::Liar) => (Severity::Stopped, "was caught lying"),
            (_, Health::Silent) => (Severity::Degraded, "stopped answering"),
            (_, Health::Repairing) => (Severity::Degraded, "is catching up"),
            (_, Health::Sound) => (Severity::Fine, "is back in service"),
        };
        Some((severity, format!("{} {what}", after.directory.server_name(*id))))
    });
    changes.collect()
}

/// The same change in several rings is one event.
fn of_rings(before: &Snapshot, after: &Snapshot) -> Vec<(Severity, String)> {
    let earlier = BTreeMap::from_iter(before.status.rings.iter().map(|ring| (&ring.ring, ring)));
    let mut rings_of = BTreeMap::<_, Vec<&str>>::new();
    for now in &after.status.rings {
        let mut note = |severity, what: String| rings_of.entry((severity, what)).or_default().push(&now.ring);
        let Some(then) = earlier.get(&now.ring) else {
            note(Severity::Fine, "began".into());
            continue;
        };
        if let Some(leader) = now.leader.as_ref().filter(|_| now.leader != then.leader) {
            note(Severity::Fine, format!("{leader} took the lead"));
        }
        if now.members != then.members {
            note(Severity::Fine, "the members changed".into());
        }
        match (then.saving, now.saving) {
            (true, false) => note(Severity::Stopped, "saving stopped".into()),
            (false, true) => note(Severity::Fine, "saving resumed".into()),
            _ => {}
        }
    }
    let sentence = |((severity, what), rings): ((Severity, String), Vec<&str>)| {
        (
            severity,
            format!("{} {}: {what}", if rings.len() == 1 { "Ring" } else { "Rings" }, rings.join(", ")),
        )
    };
    rings_of.into_iter().map(sentence).collect()
}
