//! Going on after a recovery or a restore has dropped what the user had seen or decided.

mod ended_rights;
mod erasures;

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use futures_util::future::join_all;
use keel_client::core::Floor;
use keel_client::{Error as Cause, printable};
use keel_proof::{Document, Height, ProjectId};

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

    /// Makes again whatever this profile had taken away, and a recovery has given back: rights, devices, private
    /// projects' keys and what she had erased. It founds again her projects that a ring has lost. It can be run at any time. A part that fails holds up no other.
    pub async fn repeat_lost_changes(&self, report: Report<'_>) -> Result<()> {
        let user = &self.0.user;
        let repeat = async {
            let added = ended_rights::add_device_again(&self.0, report).await;
            let rights = async {
                let founded = self.found_again(report).await;
                // She may have lowered her own right, and needs it to put a keyring back, and to erase.
                let restored = user.restore_lost_keys().await;
                let erased = erasures::erase_again(&self.0, report).await;
                (founded, restored, erased, ended_rights::end_again(&self.0, report).await)
            };
            let ((founded, restored, erased, ended), retired) =
                tokio::join!(rights, user.retire_lost_snapshots());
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
                erased.about("something that you erased may be back, so run this again"),
                founded.about("a ring may have lost a project that you created, so run this again"),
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

    /// A ring that has lost a project's founding knows no owner of it, while the catalog keeps its name.
    async fn found_again(&self, report: Report<'_>) -> Result<()> {
        let user = &self.0.user;
        let mut created = user.client().known_projects();
        created.retain(|project| project.owner == user.key_in(project.id));
        if created.is_empty() || !self.recoveries().await?.are_any() {
            return Ok(());
        }
        let results = join_all(created.iter().map(|project| user.found_again(project))).await;
        let mut failures = Vec::new();
        for (project, result) in created.iter().zip(results) {
            match result {
                Ok(false) => {}
                Ok(true) => report(format!(
                    "a recovery had lost all of keel://{0}; it is there again, and empty. Share it again, and run `keel \
                     project confirm {0}`",
                    printable(&project.name)
                )),
                Err(failure) => failures.push(failure.into()),
            }
        }
        first_of(failures)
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

/// The notes in one of the profile's folders, and an error for each that cannot be read.
fn notes_in<T: Document>(folder: &Path) -> (Vec<T>, Vec<Error>) {
    let cannot_read =
        |path: &Path, error| Error::from(Cause::io(format!("cannot read {}", path.display()))(error));
    let listed = fs::read_dir(folder).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    let paths: Vec<PathBuf> = match listed {
        Ok(paths) => paths,
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => return (Vec::new(), vec![cannot_read(folder, error)]),
    };
    let mut notes = Vec::new();
    let mut failures = Vec::new();
    for path in paths.iter().filter(|path| path.extension().is_some_and(|it| it == "keel")) {
        match fs::read(path).and_then(|text| T::from_text(&text).map_err(io::Error::other)) {
            Ok(note) => notes.push(note),
            Err(error) => failures.push(cannot_read(path, error)),
        }
    }
    (notes, failures)
}
