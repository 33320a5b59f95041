//! `keel verify`

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Certified, Error, Pick, Recency, WHOLE};
use keel_proof::Version;
use serde_json::json;

use super::address::Address;
use super::cp::{Source, walk};
use super::desk::{Desk, Stored};
use super::exit::{mismatch, usage};
use super::show::{self, Line, printable};

const AT_ONCE: usize = 32;

/// Is my work safe, and where? Answers from signatures that this machine checks, and from nobody's word.
#[derive(clap::Args)]
#[command(after_help = "It exits with 7 if a local file is not in Keel as it is here.

Examples:
  keel verify keel://demo/notes.txt
  keel verify -r keel://demo/results --local results    before you delete your own copy
  keel verify -r keel://demo/results --read             fetches and checks every byte")]
pub struct Args {
    address: Address,
    /// Verify every file in this folder, and below it.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Also check that this local file or folder is in Keel, byte for byte.
    #[arg(long, value_name = "PATH")]
    local: Option<PathBuf>,
    /// Also fetch every byte, to show that it can be had now.
    #[arg(long)]
    read: bool,
}

pub async fn run(desk: &Desk, args: &Args) -> Result<()> {
    let address = &args.address;
    if desk.recency != Recency::Fresh {
        return usage("verify needs a fresh answer, so it does not take --max-stale");
    }
    let files = match args.recursive {
        true => desk.files_in(address).await?,
        false if address.is_folder() => return usage(format!("{address} is a folder; use -r")),
        false => vec![desk.find(address, None).await?.0],
    };
    if args.read {
        let read = |file| read(desk, file);
        stream::iter(&files).map(read).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    }
    let unsaved = match &args.local {
        Some(local) => unsaved(desk, args, local, &files).await?,
        None => Vec::new(),
    };
    desk.show([report(desk, args, &files, evidence(desk, &files).await?, &unsaved)])?;
    if unsaved.is_empty() { Ok(()) } else { mismatch(format!("{} local files are not saved", unsaved.len())) }
}

/// A fresh head of each ring that holds some of these files, which are in order.
async fn evidence(desk: &Desk, files: &[Stored]) -> Result<Vec<Certified<Option<Version>>>> {
    let mut heads = Vec::<Certified<_>>::new();
    for Stored { key, .. } in files {
        if heads.last().is_none_or(|last| !last.certificate.head.range.contains(key)) {
            heads.push(desk.user.stat(key, Pick::Latest, Recency::Fresh).await?);
        }
    }
    Ok(heads)
}

async fn read(desk: &Desk, file: &Stored) -> Result<()> {
    let read = desk.user.download(&file.key, file.content, WHOLE, tokio::io::sink()).await;
    read.with_context(|| file.address.to_string())
}

/// The local files that Keel lacks, or holds with other bytes.
async fn unsaved(desk: &Desk, args: &Args, local: &Path, files: &[Stored]) -> Result<Vec<PathBuf>> {
    let mut pairs = Vec::new();
    if args.recursive {
        let saved: BTreeMap<_, _> =
            files.iter().map(|file| (file.address.name_in(&args.address), file)).collect();
        for (name, source) in walk(local, &|_| false)? {
            let Source::Local { path, .. } = source else { unreachable!("a walk finds local files") };
            pairs.push((path, saved.get(name.as_str()).copied()));
        }
    } else {
        pairs.push((local.to_owned(), files.first()));
    }
    let check = |(path, file): (PathBuf, Option<&'_ Stored>)| {
        let saved = file.map(|file| (file.key.clone(), file.content));
        async move {
            let Some((key, content)) = saved else { return Ok(Some(path)) };
            Ok::<_, Error>((!desk.user.matches_file(&key, content, &path).await?).then_some(path))
        }
    };
    let unsaved: Vec<_> = stream::iter(pairs).map(check).buffered(AT_ONCE).try_collect().await?;
    Ok(unsaved.into_iter().flatten().collect())
}

fn report(
    desk: &Desk,
    args: &Args,
    files: &[Stored],
    heads: Vec<Certified<Option<Version>>>,
    unsaved: &[PathBuf],
) -> Line {
    let directory = desk.user.client().directory();
    let bytes = files.iter().map(|file| file.content.size).fold(0, u64::saturating_add);
    let what = match files {
        [file] if !args.recursive => format!("version {} of {}", file.number, file.address),
        _ => format!("{} files in {}", files.len(), args.address),
    };
    let (mut rows, mut rings) = (vec![("saved", format!("{what}, {}", show::size(bytes)))], Vec::new());
    for evidence in &heads {
        let (head, signers) = (&evidence.certificate.head, show::signers(&directory, evidence));
        let committee = desk.user.client().committee(head.ring);
        let members: Vec<_> = committee.members.iter().map(|it| directory.site_name(it.site)).collect();
        let faults = committee.faults();
        rows.push(("ring", members.join(", ")));
        rows.push(("signed by", format!("{}, at {}", signers.join(", "), show::date(head.time))));
        rows.push((
            "survives",
            format!("any {faults} of those servers failing or lying, and the loss of a site"),
        ));
        let certificate = show::certificate(&directory, evidence);
        rings.push(json!({ "members": members, "faults": faults, "certificate": certificate }));
    }
    let synced = "were on a quorum's disks when they were saved; --read fetches them now";
    rows.push(("bytes", if args.read { "were all fetched and checked just now" } else { synced }.into()));
    let unsaved: Vec<_> = unsaved.iter().map(|path| path.display().to_string()).collect();
    rows.extend(unsaved.iter().map(|path| ("NOT SAVED", printable(path))));
    if let Some(local) = args.local.as_ref().filter(|_| unsaved.is_empty()) {
        rows.push(("local", format!("{} is in Keel, byte for byte", local.display())));
    }
    let (url, files, read) = (args.address.url(), files.len(), args.read);
    let json = json!({ "url": url, "files": files, "bytes": bytes, "read": read, "rings": rings, "unsaved": unsaved });
    Line { text: show::table(&rows), json }
}
