//! `keel whoami`

use anyhow::Result;
use serde_json::json;

use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;

pub async fn run(user_ctx: &UserCtx) -> Result<()> {
    let key = user_ctx.keel.key().to_string();
    let directory = user_ctx.keel.directory();
    let site = directory.site_name(user_ctx.keel.site());
    let folder = user_ctx.profile.folder().display().to_string();
    // Only the user's name needs the cluster, and the rest is most useful when the cluster is unreachable.
    let (name, standing) = match user_ctx.keel.enrolment().await {
        Ok(Some(user)) => (Some(user.name), if user.revoked { "revoked" } else { "enrolled" }),
        Ok(None) => (None, "not enrolled"),
        Err(_) => (None, "unknown: the catalog did not answer"),
    };
    let device = user_ctx.profile.device().map(|device| printable(&device.label));
    let on_device = device.map(|label| format!(", on {label}")).unwrap_or_default();
    let text = show::table(&[
        (
            "user",
            name.as_ref()
                .map_or(standing.into(), |name| format!("{} ({standing}){on_device}", printable(name))),
        ),
        ("key", key.clone()),
        ("site", site.clone()),
        ("cluster", format!("{} ({})", directory.founding.name, directory.cluster)),
        ("profile", folder.clone()),
    ]);
    let cluster = directory.cluster.to_string();
    let json = json!({ "name": name, "standing": standing, "key": key, "person": user_ctx.keel.person().to_string(), "site": site, "cluster": cluster, "profile": folder });
    user_ctx.show([Line { text, json }])
}
