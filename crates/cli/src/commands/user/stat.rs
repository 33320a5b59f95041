//! `keel stat`

use anyhow::Result;

use super::address::Address;
use super::cat::link_target;
use super::folder::Kind;
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;

/// Show a file's version, size and author, and which servers signed for them.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel stat keel://demo/notes.txt
  keel stat --json keel://demo/notes.txt | jq .version")]
pub struct Args {
    #[arg(value_parser = Address::of_file)]
    address: Address,
    /// Show this version, rather than the latest.
    #[arg(long, value_name = "N")]
    version: Option<u64>,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let found = user_ctx.find(&args.address, args.version).await?;
    let file = found.open()?;
    let version = &found.version;
    let directory = user_ctx.keel.directory();
    let header = &version.certificate.header;
    let age = version.age.as_secs_f64();
    let kind = file.entry().attributes.kind;
    let author = &user_ctx.keel.identities(vec![version.author]).await[&version.author];
    let mut rows = vec![
        (kind.name(), args.address.to_string()),
        ("version", version.number.to_string()),
        ("size", format!("{} bytes", version.size())),
        ("root", version.content.map(|content| content.root.to_string()).unwrap_or_default()),
        ("saved", show::date(version.time)),
        ("author", author.to_string()),
        ("signed by", show::signers(&directory, version).join(", ")),
        ("header", format!("ring {}, epoch {}, height {}", header.ring, header.epoch, header.height)),
        (
            "answer",
            if user_ctx.keel.is_fresh(version) && !args.address.is_earlier() {
                "fresh".into()
            } else {
                format!("at most {age:.1} s old")
            },
        ),
    ];
    let label =
        |(name, value): (_, &keel_proof::Blob)| format!("{name} = {}", String::from_utf8_lossy(value));
    rows.extend(version.metadata.iter().map(|entry| ("metadata", printable(&label(entry)))));

    let mut json = show::version(&args.address, version);
    if kind == Kind::Link {
        let target = link_target(&file).await?;
        rows.insert(1, ("target", printable(&target)));
        json["target"] = target.into();
    }
    json["author_name"] = author.name().into();
    json["age_s"] = age.into();
    json["certificate"] = show::certificate(&directory, version);
    user_ctx.show([Line { text: show::table(&rows), json }])
}
