//! The names that newcomers get.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use keel::Keel;
use keel::raw::folded_name;
use keel_proof::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::failure::{Failure, Result};

/// Leaves room for a number, within the 63 characters of a name.
const NAME_LENGTH: usize = 40;

/// For someone of whom the provider says nothing that makes a name.
const NAMELESS: &str = "user";

#[derive(Default)]
pub struct Names {
    /// Folded, by account. The catalog does not refuse a name that is taken.
    offered: Mutex<HashMap<Hash, String>>,
    /// The callers who were waiting when a reading began share it, since it has every user of the cluster.
    last_reading: tokio::sync::Mutex<Option<Reading>>,
}

struct Reading {
    began: Instant,
    taken: Result<Arc<BTreeSet<String>>>,
}

impl Names {
    /// The name that this account gets if it enrols. No other is offered it meanwhile.
    pub async fn offer(
        &self,
        site: &Keel,
        group: &str,
        account: Hash,
        wanted: Option<&str>,
    ) -> Result<String> {
        let taken = self.taken(site).await?;
        let mut offered = self.offered.lock();
        offered.remove(&account);
        let others = BTreeSet::from_iter(offered.values());
        let stem = wanted.unwrap_or(NAMELESS);
        let mut name = format!("{stem}@{group}");
        for number in 2u64.. {
            let folded = folded_name(&name);
            if !taken.contains(&folded) && !others.contains(&folded) {
                break;
            }
            name = format!("{stem}{number}@{group}");
        }
        offered.insert(account, folded_name(&name));
        Ok(name)
    }

    async fn taken(&self, site: &Keel) -> Result<Arc<BTreeSet<String>>> {
        let asked = Instant::now();
        let mut last = self.last_reading.lock().await;
        if let Some(reading) = last.as_ref().filter(|reading| asked < reading.began) {
            return reading.taken.clone();
        }
        let began = Instant::now();
        let taken = site.taken_names().await.map(Arc::new).map_err(Failure::from);
        *last = Some(Reading { began, taken: taken.clone() });
        taken
    }
}

/// The nearest name that a group may give, if any letter is left.
pub fn plain_name(nickname: &str) -> Option<String> {
    let own = nickname.split('@').next().unwrap_or_default().to_lowercase();
    let letters = own.nfkd().filter(|letter| !is_combining_mark(*letter));
    let plain = letters
        .map(|it| if it.is_ascii_lowercase() || it.is_ascii_digit() || "._".contains(it) { it } else { '-' });
    let name = String::from_iter(plain.take(NAME_LENGTH));
    let name = name.trim_matches(['.', '_', '-']);
    (!name.is_empty()).then(|| name.into())
}

#[cfg(test)]
mod tests {
    #[test]
    fn any_nickname_gives_a_plain_name_or_none() {
        let names = ["Zoë.Ng@uni.example", "_de la Cruz ", "李", "a@other-lab"].map(super::plain_name);
        assert_eq!(
            names.each_ref().map(Option::as_deref),
            [Some("zoe.ng"), Some("de-la-cruz"), None, Some("a")]
        );
    }
}
