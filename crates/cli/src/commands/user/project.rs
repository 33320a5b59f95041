//! `keel project`

use anyhow::{Context, Result};
use keel_client::Error;
use keel_proof::Refusal;
use keel_proof::catalog::Project;
use serde_json::json;

use super::address::project_name;
use super::desk::{Desk, site_named};
use super::show::Line;
use super::{settings, share};

/// Create, list, set up and remove projects.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a project that you own. Running it again is harmless.
    #[command(after_help = "Examples:
  keel project create corals
  keel project create scratch --home tokyo --faults 1")]
    Create {
        #[arg(value_parser = project_name)]
        name: String,
        /// The site where saves are quickest [default: yours].
        #[arg(long, value_name = "SITE")]
        home: Option<String>,
        /// How many of its 3f+1 servers may fail or lie [default: 2, or 1 with under seven sites].
        #[arg(short, long, value_name = "F")]
        faults: Option<u8>,
    },
    /// List the cluster's projects.
    Ls,
    /// Show how much a project holds, what it keeps, its quota, and any owner whom the administrators gave it.
    Show {
        #[arg(value_parser = project_name)]
        name: String,
    },
    /// List the people and groups that have a right in a project.
    Members {
        #[arg(value_parser = project_name)]
        name: String,
    },
    Set(settings::Set),
    Rm(settings::Remove),
}

pub async fn run(desk: &Desk, command: &Command) -> Result<()> {
    match command {
        Command::Create { name, home, faults } => create(desk, name, home.as_deref(), *faults).await,
        Command::Ls => list(desk).await,
        Command::Show { name } => settings::show(desk, name).await,
        Command::Members { name } => share::members(desk, name).await,
        Command::Set(args) => settings::set(desk, args).await,
        Command::Rm(args) => settings::remove(desk, args).await,
    }
}

async fn create(desk: &Desk, name: &str, home: Option<&str>, faults: Option<u8>) -> Result<()> {
    let client = desk.user.client();
    let directory = client.directory();
    let home = home.map_or(Ok(client.site()), |name| site_named(&directory, name))?;
    let faults = faults.unwrap_or(directory.usual_faults(home));
    let project = match desk.user.create_project(name, home, faults).await {
        Err(Error::Refused(Refusal::Denied)) => {
            return Err(Error::Refused(Refusal::Denied))
                .context("only users whom the administrators enrolled create projects");
        }
        result => result?,
    };
    let text = format!("keel://{name} is yours, at home in {}, with f = {faults}", directory.site_name(home));
    desk.show([Line { text, ..line(desk, &project, "you") }])
}

pub async fn list(desk: &Desk) -> Result<()> {
    let projects = desk.user.client().projects(desk.recency).await?;
    let founders = desk.user.identities(projects.iter().map(|project| project.owner)).await;
    let founder = |key| if key == desk.user.key() { "you".into() } else { founders[&key].to_string() };
    desk.show(projects.iter().map(|project| line(desk, project, &founder(project.owner))))
}

fn line(desk: &Desk, Project { name, home, faults, owner, .. }: &Project, founder: &str) -> Line {
    let home = desk.user.client().directory().site_name(*home);
    Line {
        text: format!("{name:<24} home {home:<12} f = {faults}  created by {founder}"),
        json: json!({ "name": name, "home": home, "faults": faults, "creator": owner.to_string() }),
    }
}
