//! `keel outcome`

use anyhow::Result;
use keel_client::{Class, Error, Recency, Ticket};
use keel_proof::limits::{CLOCK_TOLERANCE, PAGE_ITEMS, REQUEST_LIFETIME};
use keel_proof::{RequestKey, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::exit::usage;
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
    let key = user_ctx.key(address).await.or_else(|error| match error.downcast_ref().map(Error::class) {
        Some(Class::NotFound) => usage(format!("{error:#}")),
        _ => Err(error),
    })?;
    let number = match user_ctx.user.recall(&key, *request).await {
        Err(unknown @ Error::Unknown { .. }) => {
            made_by(user_ctx, address, &request.request).await?.ok_or(unknown)?
        }
        Err(Error::Expired) => {
            return Err(Error::NotFound(Error::Expired.to_string()).into());
        }
        outcome => outcome?.saved()?,
    };
    let text = match number {
        VersionNumber(0) => format!("it took effect on {address}"),
        number => format!("it was saved as version {number} of {address}"),
    };
    user_ctx
        .show([Line { text, json: json!({ "url": address.url(), "outcome": "saved", "version": number.0 }) }])
}

/// Searches the file's history for the version that this request made. The ring forgets outcomes after some
/// minutes, but a version names its request for as long as it is kept.
async fn made_by(
    user_ctx: &UserCtx,
    address: &Address,
    request: &RequestKey,
) -> Result<Option<VersionNumber>> {
    let earliest = request.expires - REQUEST_LIFETIME - CLOCK_TOLERANCE;
    let (key, mut before) = (user_ctx.key(address).await?, None);
    loop {
        let page = user_ctx.user.history(&key, before, PAGE_ITEMS, Recency::NEVER_BACKWARD).await?.value;
        before = page.last().map(|oldest| oldest.number);
        let found = page.iter().find(|version| version.request == request.id).map(|version| version.number);
        if found.is_some() || page.last().is_none_or(|oldest| oldest.time < earliest) {
            return Ok(found);
        }
    }
}
