//! `keel accept-loss`

use anyhow::Result;
use keel::Loss;
use serde_json::json;

use super::show::Line;
use super::user_ctx::UserCtx;

pub async fn run(user_ctx: &UserCtx) -> Result<()> {
    let (losses, failure) = user_ctx.keel.accept_loss().await;
    if losses.is_empty() && failure.is_ok() {
        eprintln!("nothing that you have seen is lost");
    }
    user_ctx.show(losses.iter().map(line))?;
    // A loss that has been accepted is never reported again, so a ring that is down must not put this off.
    user_ctx.keel.repeat_lost_changes(&|done| eprintln!("{done}")).await?;
    Ok(failure?)
}

fn line(loss: &Loss) -> Line {
    let json = json!({ "outcome": "accepted", "projects": loss.projects, "height": loss.height.0 });
    Line { text: format!("accepted: {loss}"), json }
}
