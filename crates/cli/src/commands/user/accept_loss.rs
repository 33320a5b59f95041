//! `keel accept-loss`

use anyhow::{Context, Result};
use futures_util::future::join_all;
use keel_client::core::Floor;
use keel_proof::{KeyRange, ProjectId};
use serde_json::json;

use super::show::{Line, printable};
use super::user_ctx::UserCtx;

pub async fn run(user_ctx: &UserCtx) -> Result<()> {
    let (user, mut lines, mut failure) = (&user_ctx.user, Vec::new(), Ok(()));
    let floors = user.session().floors();
    for accepted in join_all(floors.iter().map(|floor| user.accept_loss(floor))).await {
        match accepted {
            Ok(lost) => lines.extend(lost.iter().map(|floor| line(user_ctx, floor))),
            Err(error) => failure = Err(error),
        }
    }
    lines.dedup_by(|a, b| a.text == b.text);
    if lines.is_empty() && failure.is_ok() {
        eprintln!("nothing that you have seen is lost");
    }
    user_ctx.show(lines)?;
    let added = super::ended_rights::add_device_again(user_ctx).await;
    // A loss that has been accepted is never reported again, so a ring that is down must not put these off.
    let rights = async {
        // She may have lowered her own right, and needs it to put a keyring back.
        let restored = user.restore_lost_keys().await;
        (restored, super::ended_rights::end_again(user_ctx).await)
    };
    let ((restored, ended), retired) = tokio::join!(rights, user.retire_lost_snapshots());
    added.context("a recovery may have lost this device")?;
    ended.context("someone whom you removed may have her right back, so run this again")?;
    restored
        .context("a private project may be back under a key that a removed member has, so run this again")?;
    for name in retired.context("the names of lost snapshots may still be free, so run this again")? {
        eprintln!(
            "the project {} is lost; it had snapshots, so no other project gets its name",
            printable(&name)
        );
    }
    failure.context("not every ring could be asked, so run this again if a loss is still reported")
}

fn line(user_ctx: &UserCtx, floor: &Floor) -> Line {
    let names = projects_in(user_ctx, &floor.range);
    let place = match &names[..] {
        [] if floor.range.meets(ProjectId::CATALOG) => "the catalog of projects and users".into(),
        [] => format!("ring {}", floor.range.start.project.born_in()),
        names => printable(&names.join(", ")).to_string(),
    };
    let text = format!(
        "accepted: your last saves and reads in {place} may be gone; check them, and save them again"
    );
    Line { text, json: json!({ "outcome": "accepted", "projects": names, "height": floor.mark.height.0 }) }
}

fn projects_in(user_ctx: &UserCtx, range: &KeyRange) -> Vec<String> {
    let known = user_ctx.user.client().known_projects().into_iter();
    known.filter(|project| range.meets(project.id)).map(|project| project.name).collect()
}
