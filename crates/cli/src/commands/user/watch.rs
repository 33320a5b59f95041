//! `keel watch`

use anyhow::{Context, Result};
use keel::{Changed, Changes, Since};
use keel_proof::Version;
use serde_json::json;

use super::address::Address;
use super::exit::{is_unavailable, note, usage, warn};
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Print each save and delete of a file or in a folder, as it happens. No server can hide one.
#[derive(clap::Args)]
#[command(
    after_help = "It prints a cursor when it has begun, and after each group of changes. Keep the last one, and --since \
goes on from there with nothing missed. A move shows as a save and a delete.

Examples:
  keel watch keel://demo/results
  keel watch keel://demo/results --json --since \"$(cat cursor)\" --once"
)]
pub struct Args {
    /// It need not exist yet.
    address: Address,
    /// Go on from this cursor. `start` first prints the latest version of every file.
    #[arg(long, value_name = "CURSOR")]
    since: Option<String>,
    /// Print what has been saved up to now, and exit.
    #[arg(long)]
    once: bool,
}

pub async fn run(user_ctx: &UserCtx, Args { address, since, once }: &Args) -> Result<()> {
    if address.project.contains('@') {
        return usage(format!("{address} never changes; watch the project itself"));
    }
    let since = match since.as_deref() {
        None => Since::Now,
        Some("start") => Since::Start,
        Some(cursor) => Since::Cursor(cursor),
    };
    let feed = user_ctx.present(address).await?.changes(&address.path, since).await;
    let mut feed = feed.with_context(|| address.to_string())?;
    let (mut owes_cursor, mut is_cut_off) = (true, false);
    loop {
        match show_round(user_ctx, address, &mut feed, &mut owes_cursor).await {
            result if *once => return result,
            Ok(()) if std::mem::take(&mut is_cut_off) => note!("keel: watching again; nothing was missed"),
            Ok(()) => {}
            Err(error) if !is_unavailable(&error) => return Err(error),
            Err(_) if std::mem::replace(&mut is_cut_off, true) => {}
            Err(error) => warn(&error.context("still trying"), user_ctx.json),
        }
        feed.pause().await;
    }
}

async fn show_round(
    user_ctx: &UserCtx,
    address: &Address,
    feed: &mut Changes,
    owes_cursor: &mut bool,
) -> Result<()> {
    while let Some(Changed { versions, reset }) = feed.next().await.with_context(|| address.to_string())? {
        *owes_cursor = true;
        let changes = versions.into_iter().map(|(path, version)| line(&address.with_path(path), &version));
        let reset = reset.map(|paths| [reset_line(&paths), cursor_line(&feed.cursor_at_reset(&paths))]);
        user_ctx.show(reset.into_iter().flatten().chain(changes))?;
    }
    if std::mem::take(owes_cursor) {
        user_ctx.show([cursor_line(&feed.cursor())])?;
    }
    Ok(())
}

fn cursor_line(cursor: &str) -> Line {
    Line { text: format!("cursor {cursor}"), json: json!({ "event": "cursor", "cursor": cursor }) }
}

fn line(address: &Address, version: &Version) -> Line {
    let event = if version.content.is_some() { "saved" } else { "deleted" };
    let mut json = show::version(address, version);
    json["event"] = event.into();
    Line { text: format!("{}  {event:<7}  v{}  {address}", show::date(version.time), version.number), json }
}

fn reset_line((from, until): &(String, Option<String>)) -> Line {
    let text =
        "reset: a recovery has dropped the cursor's state, so that ring's files are all printed again".into();
    Line { text, json: json!({ "event": "reset", "from": from, "until": until }) }
}
