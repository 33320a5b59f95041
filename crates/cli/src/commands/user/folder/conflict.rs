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
        "left alone, because it differs at the destination, and no sync has copied it; --force replaces it"
    )]
    Unseen,
    #[error(
        "left alone, because the source has gone back to an older state, as a restored backup does; --force \
         replaces it"
    )]
    Older,
    #[error(
        "left alone, because its folder at the source is an older or another one, as a restored backup is; --force \
         deletes it"
    )]
    OtherFolder,
    #[error(
        "nothing was deleted, because of the other errors; mend or --exclude those names, and sync again"
    )]
    DeletesHeld,
    #[error(
        "left alone, because it is new at the destination, and no sync has copied it; --force deletes it"
    )]
    Added,
    #[error("left alone, because it changed during the sync; run the sync again")]
    Raced,
    #[error("left alone, because a program has it open to write; close it there, and sync again")]
    Open,
    #[error(
        "a program wrote to this file after a sync had replaced or deleted it; take what you need from it, and \
         remove it"
    )]
    WrittenLate,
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
