//! `keel verify`

mod local;

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Certified, Error, Kind, PrivacyError, Recency, WHOLE};
use keel_proof::{Key, Version};
use keel_sync::{Entry, Listing, LocalPath};
use serde_json::json;

use super::address::Address;
use super::exit::{mismatch, usage};
use super::folder::{Picking, count_links, counted, name_links, tell_findings};
use super::show::{self, Line};
use super::user_ctx::{Stored, UserCtx};
use local::{Findings, Unsaved};

const AT_ONCE: usize = 32;

/// Asking for a small file's bytes takes a round trip, and little else.
const ASKED_AT_ONCE: usize = 256;
const SMALL_BYTES: u64 = 64 * 1024;

/// Show whether your work is safe, and where. The answer rests only on signatures that this machine checks.
#[derive(clap::Args)]
#[command(
    after_help = "It exits with 7 if a local file is not in Keel as it is here. With -r, that goes for permissions, times, \
links and empty folders too, for anything that Keel cannot store, and for anything that only Keel has in that folder. \
A link that leads out of the folder is named, since only the link is saved; with --follow-links, what it leads to must be saved.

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
    /// Let Keel's folder have files that the local one lacks, as an archive of many batches does.
    #[arg(long, requires = "local", requires = "recursive")]
    allow_extra: bool,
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
    let excludes = args.picking.excludes()?;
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
    let lost = lost_among(user_ctx, &files, args.read).await?;
    let findings = match (&args.local, &listing) {
        (Some(top), Some(saved)) => {
            let top = LocalPath::top(top);
            let mut listing = Listing::of_all_local(&top, address, &excludes, args.picking.follow_links)?;
            listing.respell(&top, saved);
            excluded.extend(&listing.excluded);
            Findings {
                extras: local::extras(&listing, saved),
                outward_links: std::mem::take(&mut listing.outward_links),
                has_other_top: local::has_other_top(&listing, saved, user_ctx.umask),
                unsaved: local::check_folder(user_ctx, listing, saved, &lost).await?,
            }
        }
        (Some(path), None) => Findings {
            outward_links: Vec::from_iter(local::link_at(path, &files[0])?),
            unsaved: Vec::from_iter(local::check_file(user_ctx, path, &files[0], &lost).await?),
            ..Findings::default()
        },
        (None, _) => Findings::default(),
    };
    tell_findings(user_ctx, &excludes, &excluded, &[], true);
    // Where a local file differs, the report says more than a failed check would.
    if args.read || findings.unsaved.is_empty() {
        let check = |file| check(user_ctx, file, args.read);
        let others = files.iter().filter(|file| !lost.contains(&file.key));
        stream::iter(others).map(check).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    }
    user_ctx.show([report(
        user_ctx,
        args,
        &files,
        evidence(user_ctx, address, &files).await?,
        &findings,
        &lost,
    )])?;
    match (findings.unsaved.len(), lost.len()) {
        (0, 0) if findings.extras.is_empty() || args.allow_extra => Ok(()),
        (0, 0) => mismatch(format!(
            "a download would differ, since Keel has {} more; `keel sync --delete` removes what you have removed, and \
             --allow-extra accepts the rest",
            counted(findings.extras.len(), "name")
        )),
        (0, lost) => mismatch(format!("the bytes of {lost} files are lost; save those files again")),
        (unsaved, _) => mismatch(format!("{unsaved} local files are not saved")),
    }
}

/// The files whose bytes the ring lacks. If all are about to be read, that shows it of all but those that a recovery kept.
async fn lost_among<'a>(
    user_ctx: &UserCtx,
    files: &'a [Stored],
    reads_all: bool,
) -> Result<BTreeSet<&'a Key>> {
    let (small, large): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.content.size <= SMALL_BYTES);
    let mut lost = BTreeSet::new();
    for (files, at_once) in [(small, ASKED_AT_ONCE), (large, AT_ONCE)] {
        let answers = stream::iter(files).map(async |file| (file, is_lost(user_ctx, file, reads_all).await));
        let mut answers = answers.buffer_unordered(at_once);
        while let Some((file, is_lost)) = answers.next().await {
            if is_lost.with_context(|| file.address.to_string())? {
                lost.insert(&file.key);
            }
        }
    }
    Ok(lost)
}

async fn is_lost(user_ctx: &UserCtx, file: &Stored, reads_all: bool) -> Result<bool> {
    if reads_all { file.is_lost(&user_ctx.user).await } else { Ok(!file.has_bytes(&user_ctx.user).await?) }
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
    Findings { unsaved, extras, outward_links, has_other_top }: &Findings,
    lost: &BTreeSet<&Key>,
) -> Line {
    let directory = user_ctx.keel.directory();
    let bytes = files.iter().map(|file| file.content.size).fold(0, u64::saturating_add);
    let count = files.iter().filter(|file| file.attributes().kind != Kind::Folder).count();
    let what = match files {
        [file] if !args.recursive => format!("version {} of {}", file.number, file.address),
        _ => format!("{count} files in {}", args.address),
    };
    let (mut rows, mut rings) = (vec![("saved", format!("{what}, {}", show::size(bytes)))], Vec::new());
    for evidence in &headers {
        let (header, signers) = (&evidence.certificate.header, show::signers(&directory, evidence));
        let committee = user_ctx.keel.committee_of(evidence);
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
    let asked = "are all there now; --read fetches and checks them";
    if lost.is_empty() {
        rows.push(("bytes", if args.read { "were all fetched and checked just now" } else { asked }.into()));
    }
    let lost = Vec::from_iter(files.iter().filter(|file| lost.contains(&file.key)).map(|file| &file.address));
    rows.extend(lost.iter().map(|address| ("BYTES LOST", address.to_string())));
    rows.extend(unsaved.iter().map(|Unsaved { path, why }| ("NOT SAVED", format!("{path}: {why}"))));
    if !args.allow_extra {
        rows.extend(extras.iter().map(|address| ("ONLY IN KEEL", address.to_string())));
    }
    rows.extend(name_links(outward_links).map(|link| ("LINK ONLY", link)));
    if let Some(local) = args.local.as_ref().filter(|_| unsaved.is_empty()) {
        let but = if args.picking.has_patterns() { ", but for what is excluded" } else { "" };
        let verdict = match &outward_links[..] {
            [] if !extras.is_empty() => {
                let more = counted(extras.len(), "name");
                format!("the files in {} are in Keel{but}, which has {more} more", local.display())
            }
            [] => format!("{} is in Keel, byte for byte{but}", local.display()),
            links => {
                format!("the files in {} are in Keel{but}; {}", local.display(), count_links(links, true))
            }
        };
        rows.push(("local", verdict));
        if *has_other_top {
            rows.push(("note", "a download's top folder would have other permissions".into()));
        }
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
        "extra": Vec::from_iter(extras.iter().map(Address::url)),
        "lost": Vec::from_iter(lost.iter().map(|address| address.url())),
        "outward_links": Vec::from_iter(outward_links.iter().map(|link| link.path.to_path().display().to_string())),
    });
    Line { text: show::table(&rows), json }
}
