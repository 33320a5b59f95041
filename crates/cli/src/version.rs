//! What `keel --version` says. `docs/reference/formats.md` explains the formats.

use std::sync::LazyLock;

use keel_client::Profile;
use keel_proof::{Document, Ruleset, SaveProof};

/// One line, whose first word is the release.
pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{} (commit {}; ruleset {}, messages {}, data folder {}, profile {}, certificate {})",
        keel_wire::RELEASE,
        env!("KEEL_COMMIT"),
        Ruleset::NEWEST,
        keel_wire::VERSION,
        keel_server::FOLDER_FORMAT,
        Profile::FORMAT,
        SaveProof::FORMAT,
    )
});
