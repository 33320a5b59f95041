//! How an operation on a private project can fail, because a key is missing or a keyring cannot be trusted.

use super::keyring::MOST_HOLDERS;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrivacyError {
    #[error(
        "this project is private, and you do not hold its key; ask an owner who does to run `keel share`, \
         or use a recovery key with `keel project recover`"
    )]
    NoKey,
    #[error("the key that was shared with you is not this project's; ask an owner to run `keel share` again")]
    WrongKey,
    #[error("this private project has no key yet; its creator must run the same `keel project create` again")]
    NoKeyring,
    #[error(
        "this version does not decrypt with the project's keys, so none of their holders wrote it as it is"
    )]
    Undecryptable,
    #[error(
        "this version is malformed: its writer described other bytes than those that were saved; \
         `keel log` shows who that was, and the earlier versions"
    )]
    Malformed,
    #[error(
        "before you change this private project, run the `keel project accept` command that its owner got from \
         `keel share`; any member's `keel project show` prints it too"
    )]
    NotAccepted,
    #[error(
        "the servers do not show this private project's keys as you saw them before, or as the fingerprint has them; \
         if the administrators have recovered its ring, an owner must repeat the last `keel share` or `keel unshare`; \
         if not, tell them"
    )]
    KeyringRolledBack,
    #[error(
        "the servers show the private project that you had forgotten; if it was removed, tell the administrators, \
         and if not, run `keel project accept` again"
    )]
    Forgotten,
    #[error(
        "the servers show no project {0:?} with that fingerprint; check both, and until you succeed or run \
         `keel project forget {0}`, your profile refuses that name"
    )]
    NoSuchFingerprint(String),
    #[error(
        "you know {0:?} as a private project, and this would make the name mean another; \
         if you are sure that the private one was removed, run `keel project forget {0}`"
    )]
    NameChanged(String),
    #[error(
        "only an owner who was given the key as an owner can share a private project, or confirm it; \
         if a recovery has lost your handover, repeat your `keel share --right owner`"
    )]
    NotOwner,
    #[error(
        "a recovery key makes only an enrolled user an owner; ask for an invitation, and run `keel login`"
    )]
    HeirNotEnrolled,
    #[error(
        "you would know the new key, so you cannot remove yourself from a private project; ask another owner"
    )]
    SelfRemoval,
    #[error(
        "nothing was changed: that member brought in other keys, and any of them may be their own: {}. Run `keel unshare` \
         with `--added-keys remove` to remove those too, or with `--added-keys keep` if you know whose each is",
        Vec::from_iter(.0.iter().map(ToString::to_string)).join(", ")
    )]
    AddedKeys(Vec<keel_proof::PublicKey>),
    #[error(
        "a recovery has undone the removal of these keys from the private project {0}, and you are no longer an owner: {keys}. \
         Have an owner run `keel unshare` for each, or make you an owner again",
        keys = Vec::from_iter(.1.iter().map(ToString::to_string)).join(", ")
    )]
    RemovalLost(String, Vec<keel_proof::PublicKey>),
    #[error(
        "{0} is a private project that was restored under a new name; ask an owner for its fingerprint, and run \
         `keel project accept {0} FINGERPRINT`, or give `--unchecked` if nobody has it"
    )]
    Renamed(String),
    #[error(
        "a private project must keep an owner, may have at most {MOST_HOLDERS} members, and takes only sound keys"
    )]
    InvalidHolders,
    #[error("that request would send plain text to a private project, or change its members without its key")]
    Bypassed,
    #[error(
        "the source's project is private and the destination's is not, so the operator of any server could read the \
         copy; if you mean that, use `keel cp --yes`, or `in_the_clear` in Python or Rust"
    )]
    WouldExpose,
}
