//! Keeps a command from giving a file and a folder one name, which no disk can hold.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use keel_client::Class;

use super::address::Address;
use super::exit::Reworded;
use super::user_ctx::UserCtx;

/// Those of these paths, in the project of `top`, that something is in the way of. Each comes with the path of that.
pub async fn among<'a>(
    user_ctx: &UserCtx,
    top: &Address,
    paths: impl IntoIterator<Item = &'a String>,
) -> Result<BTreeMap<String, String>> {
    let paths = Vec::from_iter(paths.into_iter().map(String::as_str));
    match user_ctx.clashes(user_ctx.key(top).await?.project, &paths).await {
        // The save itself says why this user may not, or that there is no such project.
        Err(error) if matches!(error.class(), Class::Denied | Class::NotFound) => Ok(BTreeMap::new()),
        Err(error) => Err(error).with_context(|| format!("not saved: cannot tell what is at {top}")),
        Ok(found) => Ok(found.into_iter().map(|(path, obstacle)| (path.into(), obstacle)).collect()),
    }
}

/// Fails if a file has the name of this folder, or of one above it.
pub async fn require_room_for(user_ctx: &UserCtx, folder: &Address) -> Result<()> {
    let folder = folder.join("");
    let found = among(user_ctx, &folder, [&folder.path]).await?;
    found.values().try_for_each(|obstacle| Err(error(&folder, obstacle)))
}

pub fn error(wanted: &Address, obstacle: &str) -> anyhow::Error {
    let (kind, obstacle) =
        (if obstacle.ends_with('/') { "folder" } else { "file" }, wanted.with_path(obstacle.to_owned()));
    let why = format!(
        "not saved: {wanted}: the {kind} {obstacle} is in the way, and a file and a folder cannot share a name"
    );
    Reworded { why, class: Class::Conflict }.into()
}
