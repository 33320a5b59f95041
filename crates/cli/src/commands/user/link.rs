//! `keel link`

use anyhow::Result;
use keel::{Address, Kind, LinkRight, ListedLink, Project};
use keel_proof::{Right, Time};
use serde_json::json;

use super::address::project_name;
use super::exit::{note, usage};
use super::share::word;
use super::show::{self, Line, printable};
use super::user_ctx::{UserCtx, not_found};
use crate::commands::typed;

/// The digits of a link's key that are shown, and the fewest that name it.
const ID_DIGITS: usize = 8;

const USUAL_LIMIT: u64 = 10_000_000_000;

/// Let someone with no account read a file or a folder, or drop files into one.
#[derive(clap::Subcommand)]
pub enum Command {
    Create(Create),
    /// List a project's links. Their addresses are kept nowhere.
    Ls {
        #[arg(value_parser = project_name)]
        project: String,
    },
    /// Withdraw a link, at every site.
    Rm {
        #[arg(value_parser = project_name)]
        project: String,
        /// Its address, or the id that `keel link ls` shows.
        link: String,
    },
    Open(super::open_link::Args),
}

/// Make a link to a file or a folder of a project that you own, and print its address.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel link create keel://demo/results/ --until 30d
  keel link create keel://demo/inbox/ --right add --limit 2GB --until 2027-09-01")]
pub struct Create {
    address: Address,
    #[arg(long, value_enum, default_value = "read")]
    right: Level,
    /// When the link ends: a time, or a span such as 30d. A date alone is the start of that day.
    #[arg(long, value_name = "TIME", value_parser = typed::deadline, default_value = "30d")]
    until: Time,
    /// The most that can be added through the link [default: 10GB].
    #[arg(long, value_name = "SIZE", value_parser = typed::size)]
    limit: Option<u64>,
    /// Your lab's web site, with which the address begins. Any lab's site serves any link.
    #[arg(long, value_name = "URL", env = "KEEL_WEB")]
    web: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    Read,
    /// Drop new files, and see none.
    Add,
}

pub async fn run(user_ctx: &UserCtx, command: &Command) -> Result<()> {
    match command {
        Command::Create(args) => create(user_ctx, args).await,
        Command::Ls { project } => {
            let project = user_ctx.named(project).await?;
            user_ctx.show(project.share_links().await?.iter().map(|link| line(&project, link)))
        }
        Command::Rm { project, link } => end(user_ctx, &user_ctx.named(project).await?, link).await,
        Command::Open(_) => unreachable!("it needs no profile"),
    }
}

async fn create(user_ctx: &UserCtx, args: &Create) -> Result<()> {
    let project = user_ctx.present(&args.address).await?;
    let folder = args.address.join("").path;
    let (path, right) = match (args.right, args.limit) {
        (Level::Read, Some(_)) => return usage("--limit is for a link with --right add"),
        (Level::Read, None) => (path_to_read(&project, &args.address).await?, LinkRight::Read),
        (Level::Add, limit) => {
            project.require_room(&folder).await?;
            (folder, LinkRight::Add(limit.unwrap_or(USUAL_LIMIT)))
        }
    };
    let link = project.create_link(&path, right, args.until).await?;
    if args.web.is_none() {
        note!("put the address of your lab's web site before this, or give it as --web");
    }
    let url = link.url(args.web.as_deref().unwrap_or_default());
    let id = format!("{:.ID_DIGITS$}", link.key().public());
    let json = json!({ "url": url, "id": id, "path": path, "until": show::date(args.until) });
    user_ctx.show([Line { text: url, json }])
}

async fn path_to_read(project: &Project, address: &Address) -> Result<String> {
    match project.stat(&address.path).await?.attributes.kind {
        Kind::Folder => Ok(address.join("").path),
        Kind::File => Ok(address.path.clone()),
        _ => usage(format!("{address} is a symbolic link; name what it leads to")),
    }
}

async fn end(user_ctx: &UserCtx, project: &Project, named: &str) -> Result<()> {
    let key = named.parse().ok().map(|link: keel::ShareLink| link.key().public());
    let id = key.map_or_else(|| named.into(), |key| key.to_string());
    let mut links = match (project.share_links().await, key) {
        (Ok(links), _) => links,
        // The rings that are up can still end it, and the others do when they are back.
        (Err(error), Some(key)) if error.kind() == keel::ErrorKind::Unavailable => {
            project.end_link(key).await?;
            return Err(error.into());
        }
        (Err(error), _) => return Err(error.into()),
    };
    links.retain(|link| id.len() >= ID_DIGITS && link.key.to_string().starts_with(&id));
    let link = match links.as_slice() {
        [link] => link,
        [] => return Err(not_found(&project.address(""), "it has no such link; see `keel link ls`")),
        _ => return usage("several links' ids begin so; `keel --json link ls` shows their whole keys"),
    };
    project.end_link(link.key).await?;
    let Line { text, mut json } = line(project, link);
    json["outcome"] = "withdrawn".into();
    user_ctx.show([Line { text: format!("withdrawn: {text}"), json }])
}

fn line(project: &Project, ListedLink { key, grant, .. }: &ListedLink) -> Line {
    let id = format!("{key:.ID_DIGITS$}");
    let until = grant.until.map(show::date).unwrap_or_default();
    let bytes_left = grant.link.filter(|_| grant.right == Right::Add).map(|link| link.bytes_left);
    let room = bytes_left.map(|bytes| format!("  {} left", show::size(bytes))).unwrap_or_default();
    let address = project.address(&grant.folder).to_string();
    Line {
        text: format!("{id}  {:<4}  until {until}  {}{room}", word(grant.right), printable(&address)),
        json: json!({
            "id": id,
            "key": key.to_string(),
            "right": word(grant.right),
            "path": grant.folder,
            "until": until,
            "bytes_left": bytes_left,
            "by": grant.by.to_string(),
            "at": show::date(grant.at),
        }),
    }
}
