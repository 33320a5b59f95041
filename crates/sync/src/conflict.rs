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
        "left alone, because Keel has lost the save of it that the last sync saw, as in a recovery, or can no longer \
         show that a recovery kept it; a sync in the other direction saves it again, unless Keel's has changed since"
    )]
    Dropped,
    #[error(
        "left alone, because the project would not keep its present version for a week; see `keel project show`. \
         --discard gives that version up"
    )]
    NoHistory,
    #[error(
        "left alone, because it may be the only copy, and cannot be moved to {0}: {1}; --discard gives it up"
    )]
    CannotKeep(String, String),
    #[error("nothing was changed, because {0}. --dry-run lists the changes, and --yes makes them")]
    Doubtful(Doubt),
    #[error("some changes are held back, because {0}. Stop the watch, and a sync with --yes makes them")]
    HeldInDoubt(Doubt),
    #[error(
        "nothing was deleted, because of the other errors; mend or --exclude those names, and sync again"
    )]
    DeletesHeld,
    #[error(
        "left alone, because it is new at the destination, and no sync has copied it; --force deletes it"
    )]
    Added,
    #[error(
        "left alone, because the last sync copied it from another disk than is there now; --yes replaces it"
    )]
    OtherDisk,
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
    #[error(
        "not copied, because the destination has an excluded file of that name; move or remove that first"
    )]
    ExcludedInTheWay,
    #[error("not copied, because Keel holds both a file and a folder of that name; `keel mv` one of them")]
    BothKinds,
    #[error("left alone, because {0} is not copied, and a database and its logs go together")]
    PartOfDatabase(String),
    #[error("not saved, because someone else has just changed this database or its log")]
    DatabaseChanged,
    #[error(
        "not saved, because the old log {0} would undo a database; `keel rm` that first, or copy from a file"
    )]
    OldLog(String),
}

/// Why a source may not be the folder that the user meant.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Doubt {
    #[error(
        "the sync would delete {deleted} and date back {dated_back} of {files} files, as if the source were a backup or \
         another folder"
    )]
    Most { deleted: usize, dated_back: usize, files: usize },
    #[error(
        "the sync would delete {deleted} files, such as {first}, that were on another disk than is there now; it may \
         have failed to mount"
    )]
    OtherDisk { deleted: usize, first: String },
    #[error("a watch has already held back the delete or the older version of {first}")]
    Held { first: String },
}
