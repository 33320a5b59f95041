//! Keeps a slip in the name of a private bucket from saving its data in the clear.
//!
//! Some tools create any bucket that is missing, without being asked, and in most clusters a new bucket is not private.

use keel_client::{Error, Recency};

use crate::bucket::Account;
use crate::failure::{Result, fail};

/// The most letters that are added, left out, changed or swapped in a name that counts as a slip.
const SLIPS: usize = 2;

/// Fails if `name` is close to that of a private project in which the user has a right.
pub async fn check(account: &Account, name: &str) -> Result<()> {
    for project in account.user.visible_projects(Recency::Fresh).await? {
        if !project.id.is_private() || !is_slip(name, &project.name) {
            continue;
        }
        match account.user.right(project.id, Recency::Fresh).await {
            Ok(None) => continue,
            Ok(Some(_)) | Err(Error::Privacy(_)) => {}
            Err(error) => return Err(error.into()),
        }
        fail!(
            AccessDenied,
            "did you mean the private project {:?}? A new bucket would not be private; if you want one of this \
             name, run `keel project create {name}`",
            project.name
        );
    }
    Ok(())
}

fn is_slip(typed: &str, meant: &str) -> bool {
    let bare = |name: &str| name.replace(['-', '_', '.'], "").to_lowercase();
    strsim::damerau_levenshtein(&bare(typed), &bare(meant)) <= SLIPS
}
