//! `keel outcome`

use anyhow::Result;
use keel::{Ticket, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::exit::{absent, is_not_found, usage};
use super::show::Line;
use super::user_ctx::UserCtx;

/// Ask what became of an update whose outcome was unknown.
#[derive(clap::Args)]
#[command(
    after_help = "It exits with 0 if the update was saved, and otherwise as the update would have. A request lives for \
under two minutes; for five more the ring can prove that it never applied. Later, only a success can be found.

Example:
  keel outcome keel://demo/notes.txt REQUEST"
)]
pub struct Args {
    /// The file that the update was for. For a move, the destination that the error names.
    #[arg(value_parser = Address::of_file)]
    address: Address,
    /// The request, as the update's error message gave it.
    request: Ticket,
}

pub async fn run(user_ctx: &UserCtx, Args { address, request }: &Args) -> Result<()> {
    // Exit code 3 would say that the update never applies.
    let project = match user_ctx.present(address).await {
        Err(error) if is_not_found(&error) => return usage(format!("{error:#}")),
        project => project?,
    };
    let Some(saved) = project.outcome(&address.path, *request).await? else {
        return absent(
            "the request expired, or found no credit in its ring, and will never apply; it is safe to make a new one",
        );
    };
    let number = saved.version;
    let text = match number {
        VersionNumber(0) => format!("it took effect on {address}"),
        number => format!("it was saved as version {number} of {address}"),
    };
    user_ctx
        .show([Line { text, json: json!({ "url": address.url(), "outcome": "saved", "version": number.0 }) }])
}
