//! `keel verify`

mod checks;
mod local;

use std::path::PathBuf;

use anyhow::Result;
use keel_client::Recency;
use keel_sync::{Excludes, Exclusions, LocalPath, Parts};
use serde_json::json;

use super::address::Address;
use super::exit::{mismatch, usage};
use super::folder::{Picking, count_links, counted, name_links, tell_findings};
use super::show::{self, Line};
use super::user_ctx::UserCtx;
use checks::Checks;
use local::{Findings, Unsaved};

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
    let mut checks = Checks::new(user_ctx, address, args.read);
    let (findings, excluded) = match args.recursive {
        true => verify_folder(user_ctx, args, &excludes, &mut checks).await?,
        false if address.is_folder() => return usage(format!("{address} is a folder; use -r")),
        false => (verify_file(user_ctx, args, &mut checks).await?, Exclusions::default()),
    };
    tell_findings(user_ctx, &excludes, &excluded, &[], true);
    // Where a local file differs, the report says more than a failed check would.
    if let Some(failure) = checks.failure.take().filter(|_| args.read || findings.unsaved.is_empty()) {
        return Err(failure);
    }
    user_ctx.show([report(user_ctx, args, &checks, &findings)])?;
    match (findings.unsaved.len(), checks.lost.len()) {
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

async fn verify_file(user_ctx: &UserCtx, args: &Args, checks: &mut Checks<'_>) -> Result<Findings> {
    let file = user_ctx.find(&args.address, None).await?.stored();
    checks.add(&[&file]).await?;
    let Some(path) = &args.local else { return Ok(Findings::default()) };
    Ok(Findings {
        outward_links: Vec::from_iter(local::link_at(path, &file)?),
        unsaved: Vec::from_iter(local::check_file(user_ctx, path, &file, &checks.lost).await?),
        ..Findings::default()
    })
}

async fn verify_folder(
    user_ctx: &UserCtx,
    args: &Args,
    excludes: &Excludes,
    checks: &mut Checks<'_>,
) -> Result<(Findings, Exclusions)> {
    let mut saved =
        Parts::of_keel(user_ctx.session(), &user_ctx.remote(&args.address).await?, excludes).await?;
    let Some(top) = args.local.as_deref().map(LocalPath::top) else {
        while let Some(part) = saved.next().await? {
            checks.add_entries(&part).await?;
        }
        return Ok((Findings::default(), std::mem::take(&mut saved.findings().excluded)));
    };
    let mut here = Parts::of_all_local(&top, &args.address, excludes, args.picking.follow_links)?;
    let mut unsettled = local::Unsettled::default();
    while let Some((local, in_keel)) = here.next_beside(&mut saved).await? {
        checks.add_entries(&in_keel).await?;
        unsettled.add(user_ctx, local, in_keel, &checks.lost).await?;
    }
    let mut excluded = std::mem::take(&mut saved.findings().excluded);
    excluded.extend(&here.findings().excluded);
    Ok((
        unsettled.into_findings(user_ctx, &top, std::mem::take(here.findings()), &checks.lost).await?,
        excluded,
    ))
}

fn report(
    user_ctx: &UserCtx,
    args: &Args,
    Checks { count, bytes, bare, last, headers, lost, .. }: &Checks,
    Findings { unsaved, extras, outward_links, has_other_top }: &Findings,
) -> Line {
    let directory = user_ctx.keel.directory();
    let what = match last {
        Some(file) if !args.recursive => format!("version {} of {}", file.number, file.address),
        _ => format!("{count} files in {}", args.address),
    };
    let (mut rows, mut rings) = (vec![("saved", format!("{what}, {}", show::size(*bytes)))], Vec::new());
    for evidence in headers {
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
    rows.extend(lost.values().map(|address| ("BYTES LOST", address.to_string())));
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
        if *bare > 0 {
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
        "lost": Vec::from_iter(lost.values().map(Address::url)),
        "outward_links": Vec::from_iter(outward_links.iter().map(|link| link.path.to_path().display().to_string())),
    });
    Line { text: show::table(&rows), json }
}
