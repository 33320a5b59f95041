//! `keel verify`

mod local;

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Certified, Error, Kind, PrivacyError, Recency, WHOLE};
use keel_proof::{Key, Version};
use keel_sync::{Entry, Listing, LocalPath, OutwardLink};
use serde_json::json;

use super::address::Address;
use super::exit::{mismatch, usage};
use super::folder::{Picking, count_links, name_links, tell_findings};
use super::show::{self, Line};
use super::user_ctx::{Stored, UserCtx};
use local::Unsaved;

const AT_ONCE: usize = 32;

/// Show whether your work is safe, and where. The answer rests only on signatures that this machine checks.
#[derive(clap::Args)]
#[command(
    after_help = "It exits with 7 if a local file is not in Keel as it is here. With -r, that goes for permissions, times, \
links and empty folders too, and for anything that Keel cannot store. A link that leads out of the folder is named, \
since only the link is saved; with --follow-links, what it leads to must be saved.

Examples:
  keel verify keel://demo/notes.txt
  keel verify -r keel://demo/results --local results    before you delete your own copy
  keel verify -r keel://demo/results --read             fetches and checks every byte"
)]
pub struct Args {
    address: Address,
    /// Verify every file in this folder, and below it.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Also check that this local file or folder is in Keel, byte for byte.
    #[arg(long, value_name = "PATH")]
    local: Option<PathBuf>,
    #[command(flatten)]
    picking: Picking,
    /// Also fetch every byte, to show that it can be had now.
    #[arg(long)]
    read: bool,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let address = &args.address;
    if user_ctx.recency != Recency::Fresh {
        return usage("verify needs a fresh answer, so it does not take --max-stale or --newest");
    }
    args.picking.check(args.recursive, args.local.is_some())?;
    let (excludes, mut outward_links) = (args.picking.excludes()?, Vec::new());
    let listing = match args.recursive {
        true => {
            Some(Listing::of_keel(user_ctx.session(), &user_ctx.remote(address).await?, &excludes).await?)
        }
        false if address.is_folder() => return usage(format!("{address} is a folder; use -r")),
        false => None,
    };
    let files = match &listing {
        Some(listing) => listing.entries.values().filter_map(Entry::stored).cloned().collect(),
        None => vec![user_ctx.find(address, None).await?.stored()],
    };
    let mut excluded = listing.as_ref().map(|listing| listing.excluded.clone()).unwrap_or_default();
    let lost = lost_among(user_ctx, &files).await?;
    let unsaved = match (&args.local, &listing) {
        (Some(top), Some(saved)) => {
            let top = LocalPath::top(top);
            let mut listing = Listing::of_all_local(&top, address, &excludes, args.picking.follow_links)?;
            listing.respell(&top, saved);
            excluded.extend(&listing.excluded);
            outward_links = std::mem::take(&mut listing.outward_links);
            local::check_folder(user_ctx, listing, saved, &lost).await?
        }
        (Some(path), None) => {
            outward_links.extend(local::link_at(path, &files[0])?);
            Vec::from_iter(local::check_file(user_ctx, path, &files[0], &lost).await?)
        }
        (None, _) => Vec::new(),
    };
    tell_findings(user_ctx, &excludes, &excluded, &[], true);
    // Where a local file differs, the report says more than a failed check would.
    if args.read || unsaved.is_empty() {
        let check = |file| check(user_ctx, file, args.read);
        let others = files.iter().filter(|file| !lost.contains(&file.key));
        stream::iter(others).map(check).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    }
    user_ctx.show([report(
        user_ctx,
        args,
        &files,
        evidence(user_ctx, address, &files).await?,
        &unsaved,
        &lost,
        &outward_links,
    )])?;
    match (unsaved.len(), lost.len()) {
        (0, 0) => Ok(()),
        (0, lost) => mismatch(format!("the bytes of {lost} files are lost; save those files again")),
        (unsaved, _) => mismatch(format!("{unsaved} local files are not saved")),
    }
}

/// The files that a recovery has kept without their bytes.
async fn lost_among<'a>(user_ctx: &UserCtx, files: &'a [Stored]) -> Result<BTreeSet<&'a Key>> {
    let ask = async |file: &'a Stored| {
        let is_lost = file.is_lost(&user_ctx.user).await.with_context(|| file.address.to_string());
        is_lost.map(|is_lost| is_lost.then_some(&file.key)).transpose()
    };
    stream::iter(files).map(ask).buffer_unordered(AT_ONCE).filter_map(std::future::ready).try_collect().await
}

/// A fresh header from each ring that holds some of these files, which must be sorted.
async fn evidence(
    user_ctx: &UserCtx,
    address: &Address,
    files: &[Stored],
) -> Result<Vec<Certified<Option<Version>>>> {
    let (reader, mut headers) = (user_ctx.reader(address).await?.0, Vec::<Certified<_>>::new());
    for Stored { key, .. } in files {
        if headers.last().is_none_or(|last| !last.certificate.header.range.contains(key)) {
            headers.push(reader.fresh_evidence(key).await?);
        }
    }
    Ok(headers)
}

/// Fails unless the version opens, and the servers keep the bytes that it names.
async fn check(user_ctx: &UserCtx, file: &Stored, reads_all: bool) -> Result<()> {
    let (range, address) = (if reads_all { WHOLE } else { 0..0 }, || file.address.to_string());
    user_ctx.user.download(&file.key, file.content, range, tokio::io::sink()).await.with_context(address)?;
    if !file.is_kept(&user_ctx.user).await.with_context(address)? {
        return Err(Error::from(PrivacyError::Malformed)).with_context(address);
    }
    Ok(())
}

fn report(
    user_ctx: &UserCtx,
    args: &Args,
    files: &[Stored],
    headers: Vec<Certified<Option<Version>>>,
    unsaved: &[Unsaved],
    lost: &BTreeSet<&Key>,
    outward_links: &[OutwardLink],
) -> Line {
    let directory = user_ctx.user.client().directory();
    let bytes = files.iter().map(|file| file.content.size).fold(0, u64::saturating_add);
    let count = files.iter().filter(|file| file.attributes().kind != Kind::Folder).count();
    let what = match files {
        [file] if !args.recursive => format!("version {} of {}", file.number, file.address),
        _ => format!("{count} files in {}", args.address),
    };
    let (mut rows, mut rings) = (vec![("saved", format!("{what}, {}", show::size(bytes)))], Vec::new());
    for evidence in &headers {
        let (header, signers) = (&evidence.certificate.header, show::signers(&directory, evidence));
        let committee = user_ctx.user.client().committee(header.ring);
        let members: Vec<_> =
            committee.members.iter().map(|member| directory.site_name(member.site)).collect();
        let faults = committee.faults();
        rows.push(("ring", members.join(", ")));
        rows.push(("signed by", format!("{}, at {}", signers.join(", "), show::date(header.time))));
        rows.push((
            "survives",
            format!("any {faults} of those servers failing or lying, and the loss of a site"),
        ));
        let certificate = show::certificate(&directory, evidence);
        rings.push(json!({ "members": members, "faults": faults, "certificate": certificate }));
    }
    let synced = "were on a quorum's disks when they were saved; --read fetches them now";
    if lost.is_empty() {
        rows.push(("bytes", if args.read { "were all fetched and checked just now" } else { synced }.into()));
    }
    let lost = Vec::from_iter(files.iter().filter(|file| lost.contains(&file.key)).map(|file| &file.address));
    rows.extend(lost.iter().map(|address| ("BYTES LOST", address.to_string())));
    rows.extend(unsaved.iter().map(|Unsaved { path, why }| ("NOT SAVED", format!("{path}: {why}"))));
    rows.extend(name_links(outward_links).map(|link| ("LINK ONLY", link)));
    if let Some(local) = args.local.as_ref().filter(|_| unsaved.is_empty()) {
        let but = if args.picking.has_patterns() { ", but for what is excluded" } else { "" };
        let verdict = match outward_links {
            [] => format!("{} is in Keel, byte for byte{but}", local.display()),
            links => {
                format!("the files in {} are in Keel{but}; {}", local.display(), count_links(links, true))
            }
        };
        rows.push(("local", verdict));
        let bare = files
            .iter()
            .map(Stored::attributes)
            .filter(|attributes| attributes.mode.is_none() || attributes.modified.is_none());
        if let bare @ 1.. = bare.count() {
            rows.push(("note", format!("{bare} of the files were saved without permissions or a time")));
        }
    }
    let paths: Vec<_> = unsaved.iter().map(|file| file.path.to_path().display().to_string()).collect();
    let reasons: Vec<_> = unsaved.iter().map(|file| &file.why).collect();
    let json = json!({
        "url": args.address.url(),
        "files": count,
        "bytes": bytes,
        "read": args.read,
        "rings": rings,
        "unsaved": paths,
        "reasons": reasons,
        "lost": Vec::from_iter(lost.iter().map(|address| address.url())),
        "outward_links": Vec::from_iter(outward_links.iter().map(|link| link.path.to_path().display().to_string())),
    });
    Line { text: show::table(&rows), json }
}
