//! `keel stat`

use anyhow::Result;
use keel_client::Recency;

use super::address::Address;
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
    let (file, found) = user_ctx.find(&args.address, args.version).await?;
    let version = found.as_ref().expect("it was found");
    let (directory, header) = (user_ctx.user.client().directory(), &found.certificate.header);
    let age = found.age.as_secs_f64();
    let is_fresh =
        user_ctx.recency == Recency::Fresh || user_ctx.recency == Recency::Newest && found.age.is_zero();
    let kind = file.attributes().kind;
    let author = &user_ctx.user.identities([version.author]).await[&version.author];
    let mut rows = vec![
        (kind.name(), file.address.to_string()),
        ("version", file.number.to_string()),
        ("size", format!("{} bytes", file.content.size)),
        ("root", file.content.root.to_string()),
        ("saved", show::date(version.time)),
        ("author", author.to_string()),
        ("signed by", show::signers(&directory, &found).join(", ")),
        ("header", format!("ring {}, epoch {}, height {}", header.ring, header.epoch, header.height)),
        (
            "answer",
            if is_fresh && !args.address.is_earlier() {
                "fresh".into()
            } else {
                format!("at most {age:.1} s old")
            },
        ),
    ];
    let label =
        |(name, value): (_, &keel_proof::Blob)| format!("{name} = {}", String::from_utf8_lossy(value));
    rows.extend(version.metadata.iter().map(|entry| ("metadata", printable(&label(entry)))));

    let mut json = show::version(&file.address, version);
    if kind == Kind::Link {
        let target = file.link_target(&user_ctx.user).await?.to_string_lossy().into_owned();
        rows.insert(1, ("target", printable(&target)));
        json["target"] = target.into();
    }
    json["author_name"] = author.name().into();
    json["age_s"] = age.into();
    json["certificate"] = show::certificate(&directory, &found);
    user_ctx.show([Line { text: show::table(&rows), json }])
}
