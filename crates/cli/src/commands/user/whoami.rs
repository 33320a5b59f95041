//! `keel whoami`

use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;

/// A short timeout. Only the user's name needs the cluster, and the rest is most useful when the cluster is
/// unreachable.
const PATIENCE: Duration = Duration::from_secs(2);

pub async fn run(user_ctx: &UserCtx) -> Result<()> {
    let (client, key) = (user_ctx.user.client(), user_ctx.user.key().to_string());
    let directory = client.directory();
    let (site, folder) =
        (directory.site_name(client.site()), user_ctx.profile.folder().display().to_string());
    let (name, standing) = match user_ctx.user.with_patience(PATIENCE).enrolment(user_ctx.recency).await {
        Ok(Some(user)) => (Some(user.name), if user.revoked { "revoked" } else { "enrolled" }),
        Ok(None) => (None, "not enrolled"),
        Err(_) => (None, "unknown: the catalog did not answer"),
    };
    let text = show::table(&[
        ("user", name.as_ref().map_or(standing.into(), |name| format!("{} ({standing})", printable(name)))),
        ("key", key.clone()),
        ("site", site.clone()),
        ("cluster", format!("{} ({})", directory.founding.name, directory.cluster)),
        ("profile", folder.clone()),
    ]);
    let cluster = directory.cluster.to_string();
    let json = json!({ "name": name, "standing": standing, "key": key, "site": site, "cluster": cluster, "profile": folder });
    user_ctx.show([Line { text, json }])
}
