//! What `keel --version` says. `docs/reference/formats.md` explains the formats.

use std::sync::LazyLock;

use keel_client::Profile;
use keel_proof::{Document, SaveProof};

/// One line, whose first word is the release.
pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{} (commit {}; level {}, messages {}, data folder {}, profile {}, certificate {})",
        keel_wire::RELEASE,
        env!("KEEL_COMMIT"),
        keel_net::build_level(),
        keel_wire::version_at(keel_net::build_level()),
        keel_server::FOLDER_FORMAT,
        Profile::FORMAT,
        SaveProof::FORMAT,
    )
});
