//! Rule O5: what a command's keys have signed, and what they therefore no longer sign.

use std::path::PathBuf;

use anyhow::{Context, Result};
use keel_admin::{KeptFile, Objection};
use keel_client::Profile;
use keel_proof::catalog::Record;
use keel_proof::{Command, Directory, Order, Rotations};

use crate::commands::user::exit::note;
use crate::commands::user::show::date;

/// The files beside the keys of one command.
pub struct SignerFiles {
    of_profile: KeptFile,
    of_other_keys: Vec<KeptFile>,
}

impl SignerFiles {
    pub fn new(profile: &Profile, keys: &[PathBuf]) -> Self {
        let [key, _] = Profile::FILES;
        // A key may come through a pipe.
        let keys = keys.iter().filter_map(|it| it.canonicalize().ok()).filter(|it| it.is_file());
        Self {
            of_profile: KeptFile::beside(&profile.folder().join(key)),
            of_other_keys: keys.map(|it| KeptFile::beside(&it)).collect(),
        }
    }

    /// Some may lack signatures, or be another cluster's.
    pub fn read(&self) -> Result<Vec<Order>> {
        let mut orders = Vec::new();
        for file in self.of_other_keys.iter().chain([&self.of_profile]) {
            orders.extend(file.read().with_context(|| format!("cannot read {}", file.path().display()))?);
        }
        Ok(orders)
    }

    /// Keeps those of these orders that no restore may undo. Call it before they are passed on or submitted.
    pub fn keep(&self, orders: &[Order]) -> Result<()> {
        add(&self.of_profile, orders)?;
        for file in &self.of_other_keys {
            if let Err(error) = add(file, orders) {
                note!("keel: {error:#}. So only this profile knows that the key has signed this");
            }
        }
        Ok(())
    }

    /// Objects to an order under an appointment that a kept change has ended. Another change may always take that one's place.
    ///
    /// A signer may not have seen a change's last signatures. She then objects only to a recovery, which alone could undo it.
    pub fn objection(&self, directory: &Directory, order: &Order) -> Result<Option<Objection>> {
        let kept = self.read()?;
        if let Some(change) = Rotations::new(directory, &kept).ending(order.appointment).next()
            && !changes_administrators(order)
        {
            return Ok(Some(Objection::Retired(date(change.planned))));
        }
        let mut changes = kept.iter().filter(|it| it.cluster == order.cluster && it.appointed().is_some());
        let unfinished = changes.rfind(|it| is_recovery(order) && it.appointment == order.appointment);
        Ok(unfinished.map(|change| Objection::PerhapsRetired(date(change.planned))))
    }
}

fn add(file: &KeptFile, orders: &[Order]) -> Result<()> {
    let failed = || format!("cannot write {}", file.path().display());
    let mut new = Vec::from_iter(orders.iter().filter(|it| it.is_kept()));
    if !new.is_empty() {
        let kept = file.read().with_context(failed)?;
        new.retain(|it| !kept.contains(it));
    }
    new.into_iter().try_for_each(|order| file.append(order)).with_context(failed)
}

pub fn is_recovery(order: &Order) -> bool {
    matches!(order.command, Command::Fence { .. } | Command::Reserve(_) | Command::Recover { .. })
}

fn changes_administrators(order: &Order) -> bool {
    let Command::Publish(records) = &order.command else { return false };
    records.iter().all(|(_, it)| matches!(it, Record::Nomination(_) | Record::Administrators(_)))
}
