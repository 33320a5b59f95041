//! Erasing again what this profile has erased, and a recovery has brought back.

use keel_client::{EndedRight, Erased, Erasure, Error, Pick, PlaceOfRight, Recency, User, printable};
use keel_proof::guard::Moment;
use keel_proof::snapshot::SnapshotId;
use keel_proof::{Key, Refusal, Right, VersionNumber};

use super::{Report, ended_rights, first_of, notes_in};
use crate::Result;
use crate::raw::Handle;

/// One that fails holds up no other, and a project that is unavailable is waited for only once.
pub async fn erase_again(handle: &Handle, report: Report<'_>) -> Result<()> {
    let user = &handle.user;
    let (mut notes, mut failures) = notes_in::<Erasure>(&Erasure::folder_in(handle.profile.folder()));
    // A snapshot may keep a version.
    notes.sort_by_key(|note| !matches!(note.what, Erased::Snapshot(_)));
    let mut unavailable = Vec::new();
    for note in &notes {
        if unavailable.contains(&note.project) {
            continue;
        }
        let repeated = match &note.what {
            Erased::Project(at) => shut_project(note, *at, user, report).await,
            Erased::Version(path, number) => erase_version(note, path, *number, user, report).await,
            Erased::Snapshot(id) => remove_snapshot(note, id, user, report).await,
        };
        match repeated {
            Ok(()) => {}
            // The project is gone, or is no longer hers.
            Err(gone) if matches!(gone.as_raw(), Error::Denied | Error::NotFound(_)) => {}
            Err(failure) => {
                if failure.may_pass() {
                    unavailable.push(note.project);
                }
                failures.push(failure);
            }
        }
    }
    first_of(failures)
}

/// ⚠ It is not erased again, since another owner may have saved there since. Its other members lose their rights, as they
/// did by the removal. Those of a private project have none until an owner confirms them.
async fn shut_project(note: &Erasure, at: Moment, user: &User, report: Report<'_>) -> Result<()> {
    let rights = user.rights_in_first_ring(note.project).await?;
    let name = printable(&note.name);
    report(format!(
        "you had erased keel://{name}, and a recovery has brought it back; to erase it again, run `keel project rm \
         --erase-files {name}`"
    ));
    if note.project.is_private() {
        return Ok(());
    }
    for (member, _) in rights.into_iter().filter(|(_, right)| *right < Right::Own) {
        let ended = EndedRight { place: PlaceOfRight::Project(note.project), member, right: None, at };
        ended_rights::repeat(&ended, user, report).await?;
    }
    Ok(())
}

async fn erase_version(
    note: &Erasure,
    path: &str,
    number: VersionNumber,
    user: &User,
    report: Report<'_>,
) -> Result<()> {
    let key = Key::new(note.project, path);
    match user.stat(&key, Pick::Version(number), Recency::Fresh).await {
        Err(Error::Gone(_)) => return Ok(()),
        Ok(found) if found.value.is_none() => return Ok(()),
        found => found?,
    };
    let outcome = match user.erase(&key, number).await?.saved() {
        Ok(_) => "it is erased again".into(),
        Err(refusal) => format!("it stays, and may be the latest again, so see `keel log` ({refusal})"),
    };
    let file = format!("keel://{}/{}", printable(&note.name), printable(path));
    report(format!("a recovery had brought back version {number} of {file}, which you erased; {outcome}"));
    Ok(())
}

async fn remove_snapshot(note: &Erasure, id: &SnapshotId, user: &User, report: Report<'_>) -> Result<()> {
    if user.snapshots(note.project, Recency::Fresh).await?.iter().all(|it| it.snapshot.id != *id) {
        return Ok(());
    }
    let outcome = match user.remove_snapshot(note.project, &id.name).await {
        Err(Error::Refused(Refusal::Denied)) => "you are no owner now, so tell one",
        removed => removed.map(|()| "it is removed again")?,
    };
    let snapshot = format!("keel://{}@{}", printable(&note.name), printable(&id.name));
    report(format!("a recovery had brought back {snapshot}, which you removed; {outcome}"));
    Ok(())
}
