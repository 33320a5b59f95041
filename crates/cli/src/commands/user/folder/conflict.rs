//! Why a sync leaves a name alone. Each reason has the exit code of a conflict.

#[derive(Debug, thiserror::Error)]
pub enum Conflict {
    #[error(
        "left alone, because it has changed at the destination since the last sync; --force overrides this"
    )]
    Changed,
    #[error("left alone, because it has been deleted in Keel since the last sync; --force saves it again")]
    Deleted,
    #[error(
        "left alone, because it is newer at the destination, and no sync has copied it; --force replaces it"
    )]
    Newer,
    #[error(
        "left alone, because it is new at the destination, and no sync has copied it; --force deletes it"
    )]
    Added,
    #[error("left alone, because it changed during the sync; run the sync again")]
    Raced,
    #[error(
        "left alone, because what the destination has under that name cannot be read; --force replaces it"
    )]
    Unreadable,
    #[error(
        "left alone, because the source has a file of that name; --delete removes all that is not excluded"
    )]
    FolderInTheWay,
    #[error("not copied, because Keel holds both a file and a folder of that name; `keel mv` one of them")]
    BothKinds,
}
