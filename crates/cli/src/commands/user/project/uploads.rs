//! `keel project abort-uploads`

use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::commands::typed;
use crate::commands::user::address::project_name;
use crate::commands::user::show::{self, Line};
use crate::commands::user::user_ctx::UserCtx;

/// Drop the parts of the S3 uploads that were begun and never completed. They count against the quota until then.
#[derive(clap::Args)]
pub struct AbortUploads {
    #[arg(value_parser = project_name)]
    name: String,
    /// Only those that were begun at least this long ago. A tool that is still at work on one fails.
    #[arg(long, value_name = "TIME", value_parser = typed::duration, default_value = "7d")]
    older_than: Duration,
}

pub async fn abort(user_ctx: &UserCtx, AbortUploads { name, older_than }: &AbortUploads) -> Result<()> {
    let project = user_ctx.named(name).await?;
    let uploads = project.unfinished_uploads().await?;
    let (old, newer): (Vec<_>, Vec<_>) = uploads.into_iter().partition(|it| it.is_older_than(*older_than));
    project.abort_uploads(&old).await?;
    let bytes = old.iter().map(|upload| upload.bytes).sum();
    let mut text = format!("aborted {}", show::amount(old.len() as u64, "upload", bytes));
    if !newer.is_empty() {
        text += &format!("; {} more began later, which --older-than 0s aborts too", newer.len());
    }
    user_ctx.show([Line { text, json: json!({ "aborted": old.len(), "bytes": bytes, "left": newer.len() }) }])
}
