//! What one round has held back, the next must not let through only because it sees less, or later.

use std::collections::{BTreeMap, BTreeSet};

use super::schedule::Schedule;
use crate::growing::Changed;
use crate::pair::apply::is_conflict;
use crate::pair::doubt::is_dated_back;
use crate::pair::{Change, Plan};
use crate::{Doubt, UntrustedLink};

#[derive(Default)]
pub struct Held {
    /// The files that a doubt has kept from being deleted or dated back. New files would soon outnumber them.
    doubted: BTreeMap<String, Doubt>,
    /// The copies that may have failed. Each may be the new name of a file that is to be deleted.
    unarrived: BTreeSet<String>,
}

impl Held {
    /// Takes out of the plan what must wait. Returns the deletes that are to be tried again.
    pub fn restrict(&mut self, plan: &mut Plan, schedule: &Schedule) -> Vec<String> {
        let (dated_back, others): (Vec<_>, Vec<_>) = plan.updates.iter().partition(|it| is_dated_back(it));
        others.iter().for_each(|update| _ = self.doubted.remove(&update.name));
        let undone = Vec::from_iter(deletes(plan).chain(dated_back.iter().map(|update| &*update.name)));
        match &plan.doubt {
            Some(doubt) => self.doubted.extend(undone.iter().map(|&name| (name.to_owned(), doubt.clone()))),
            None => plan.doubt = undone.iter().find_map(|&name| self.doubted.get(name)).cloned(),
        }
        plan.hold_what_is_doubted();

        self.unarrived.retain(|name| schedule.has(name));
        if self.unarrived.is_empty() {
            return Vec::new();
        }
        let later = deletes(plan).map(String::from).collect();
        plan.hold_deletes();
        later
    }

    /// Notes the errors that a round's copies and deletes met. A file that is always being rewritten holds nothing back.
    pub fn note(&mut self, copies: Vec<String>, errors: &[anyhow::Error]) {
        if !errors.iter().all(|it| is_conflict(it) || it.is::<UntrustedLink>() || it.is::<Changed>()) {
            self.unarrived.extend(copies);
        }
    }
}

fn deletes(plan: &Plan) -> impl Iterator<Item = &str> {
    plan.changes().filter(|(change, _)| *change == Change::Delete).map(|(_, name)| name)
}
