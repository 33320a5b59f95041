//! Going on after a recovery or a restore has dropped what the user had seen or decided.

mod ended_rights;

use std::fmt;

use futures_util::future::join_all;
use keel_client::core::Floor;
use keel_client::printable;
use keel_proof::{Height, ProjectId};

use crate::error::About;
use crate::{Error, Keel, Result};

/// Is told each thing that has been put right, or that someone else must, in words for the user.
pub type Report<'a> = &'a (dyn Fn(String) + Sync);

/// A place where the user had seen more than a recovery has kept.
pub struct Loss {
    /// The projects that she knows there.
    pub projects: Vec<String>,
    /// The last block that she had seen.
    pub height: Height,
    place: String,
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "your last saves and reads in {} may be gone; check them, and save them again", self.place)
    }
}

impl Keel {
    /// Lets the user read again wherever a recovery has dropped what she had seen. ⚠ Those losses are never reported
    /// again, so show them and [repeat her changes](Self::repeat_lost_changes) even if the second result is an error.
    pub async fn accept_loss(&self) -> (Vec<Loss>, Result<()>) {
        let user = &self.0.user;
        let mut losses = Vec::new();
        let accept = async {
            let mut result = Ok(());
            let floors = user.session().floors();
            for accepted in join_all(floors.iter().map(|floor| user.accept_loss(floor))).await {
                match accepted {
                    Ok(lost) => losses.extend(lost.iter().map(|floor| self.loss_at(floor))),
                    Err(error) => result = Err(error),
                }
            }
            result.about("not every ring could be asked, so run this again if a loss is still reported")
        };
        let result = self.0.remembering(accept).await;
        losses.dedup_by(|a, b| a.place == b.place);
        (losses, result)
    }

    /// Makes again whatever this profile had taken away, and a recovery has given back: rights, devices and private
    /// projects' keys. It can be run at any time. A part that fails holds up no other.
    pub async fn repeat_lost_changes(&self, report: Report<'_>) -> Result<()> {
        let user = &self.0.user;
        let repeat = async {
            let added = ended_rights::add_device_again(&self.0, report).await;
            let rights = async {
                // She may have lowered her own right, and needs it to put a keyring back.
                let restored = user.restore_lost_keys().await;
                (restored, ended_rights::end_again(&self.0, report).await)
            };
            let ((restored, ended), retired) = tokio::join!(rights, user.retire_lost_snapshots());
            for name in retired.iter().flatten() {
                let name = printable(name);
                report(format!(
                    "the project {name} is lost; it had snapshots, so no other project gets its name"
                ));
            }
            let results = [
                added.about("a recovery may have lost this device"),
                ended.about("someone whom you removed may have her right back, so run this again"),
                restored.about(
                    "a private project may be back under a key that a removed member has, so run this again",
                ),
                retired.map(drop).about("the names of lost snapshots may still be free, so run this again"),
            ];
            first_of(results.into_iter().filter_map(Result::err).collect())
        };
        self.0.updating(Box::pin(repeat)).await
    }

    /// The same user, for what is done on her behalf before she has accepted a loss. She is still told of it afterwards.
    pub fn past_losses(&self) -> Self {
        let mut keel = self.clone();
        keel.0.user = self.0.user.past_losses();
        keel.0.reader = keel.0.user.clone();
        keel
    }

    fn loss_at(&self, floor: &Floor) -> Loss {
        let known = self.0.user.client().known_projects().into_iter();
        let projects = Vec::from_iter(known.filter(|it| floor.range.meets(it.id)).map(|it| it.name));
        let place = match &projects[..] {
            [] if floor.range.meets(ProjectId::CATALOG) => "the catalog of projects and users".into(),
            [] => format!("ring {}", floor.range.start.project.born_in()),
            names => printable(&names.join(", ")).to_string(),
        };
        Loss { projects, height: floor.mark.height, place }
    }
}

/// One that may pass comes before the others, so that the caller learns that another try may do more.
fn first_of(failures: Vec<Error>) -> Result<()> {
    failures.into_iter().min_by_key(|failure| !failure.may_pass()).map_or(Ok(()), Err)
}
