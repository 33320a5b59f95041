//! The demo's first steps, made through the ordinary client. A resumed demo skips the steps that are done.

use std::path::Path;

use std::time::Duration;

use anyhow::{Context, Result};
use keel_client::{Certified, HOME_VARIABLE, Pick, Recency, User, WHOLE};
use keel_proof::catalog::{self, Record};
use keel_proof::{Command, Condition, Directory, Key, Outcome, Role, VersionNumber};
use keel_s3::Gateway;

use super::founding::Demo;
use super::lab::Lab;
use crate::commands::user::show::signers;

pub const PROJECT: &str = "demo";
const FAULTS: u8 = 2;
const PATH: &str = "hello.txt";
const TEXT: &str = "Hello from Keel.\n";

/// The site at which the file is read back.
const FAR_SITE: &str = "tokyo";

/// The timeout is long, since sixteen servers are setting up their folders on one disk, which may be slow or busy.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Enrols the user, creates the project, saves a file and reads it back. Returns a description of what happened.
pub async fn take(demo: &Demo) -> Result<String> {
    let directory = demo.profile.directory();
    let user = demo.profile.connect()?.with_patience(PATIENCE);
    enrol(demo, &user).await.context("cannot enrol the demo's user")?;
    let project = user.create_project(PROJECT, user.client().site(), FAULTS).await;
    let key = Key::new(project.context("cannot create the demo's project")?.id, PATH);
    let saved = user.save(&key, TEXT.into(), Condition::Absent).await.context("cannot save a file")?;
    demo.profile.remember(&user)?;

    let far = directory.site_named(FAR_SITE).context("the cluster has lost a site")?;
    let colleague = demo.profile.clone().at(far).connect()?.with_patience(PATIENCE);
    let file =
        colleague.read(&key, Pick::Latest, WHOLE, Recency::Fresh).await.context("cannot read it back")?;

    let count = |role| directory.servers.values().filter(|server| server.role == role).count();
    let (sites, primaries, secondaries) =
        (directory.sites.len(), count(Role::Primary), count(Role::Secondary));
    Ok(format!(
        "Keel is running at {sites} sites: {primaries} primaries and {secondaries} secondaries, each a process.\n\n\
         {}\n\
         Read it back at {FAR_SITE}: {} bytes from {}, verified against the ring's signatures.\n",
        describe_save(directory, &saved)?,
        file.bytes.len(),
        directory.servers[&file.server].name,
    ))
}

async fn enrol(demo: &Demo, user: &User) -> Result<()> {
    if user.enrolment(Recency::Fresh).await?.is_none() {
        let record = Record::User(catalog::User { key: user.key(), name: "you".into(), revoked: false });
        let order = demo
            .profile
            .directory()
            .order(keel_net::now(), Command::Publish(vec![(VersionNumber(0), record)]));
        user.order(order.signed_by(demo.profile.key())).await?.saved()?;
    }
    Ok(())
}

fn describe_save(directory: &Directory, saved: &Certified<Outcome>) -> Result<String> {
    let what = match saved.value {
        Outcome::Conflict { latest, .. } => {
            format!("keel://{PROJECT}/{PATH} is still there, at version {latest}")
        }
        _ => format!("Saved keel://{PROJECT}/{PATH} as version {}", saved.saved()?),
    };
    let signers = signers(directory, saved);
    let members = directory.rings[&saved.certificate.header.ring.founded()].members.len();
    Ok(format!(
        "{what}.\nSigned by {} of its ring's {members} members: {}.",
        signers.len(),
        signers.join(", ")
    ))
}

pub fn what_next(
    demo: &Demo,
    gateway: &Gateway,
    web_address: &str,
    lab: &Lab,
    program_folder: &Path,
) -> String {
    let directory = demo.profile.directory();
    let home = directory.rings_for(demo.profile.site(), FAULTS)[0];
    let leader = &directory.servers[&directory.rings[&home].members[0].server];
    let exports = gateway
        .environment(&gateway.keys()[0])
        .map(|(name, value)| format!("export {name}={value}\n  "))
        .concat();
    format!(
        "See your files and the cluster in a browser:\n\n  {web_address}\n\n\
         Or sign in at a lab's site, with any name and the password {}:\n\n  {}\n\n\
         In another terminal, try:\n\n  \
         export {HOME_VARIABLE}={} PATH={}:\"$PATH\"\n  \
         keel cat keel://{PROJECT}/{PATH}\n  \
         kill -9 $(cat {})   # the ring's leader\n  \
         keel cp /etc/hosts keel://{PROJECT}/{PATH}\n  \
         keel log keel://{PROJECT}/{PATH}\n\n\
         Or as a folder:\n\n  \
         keel mount --background keel://{PROJECT} keel-{PROJECT}\n  \
         echo more >> keel-{PROJECT}/{PATH}\n  \
         keel unmount keel-{PROJECT}\n\n\
         Or from Python, with Keel's wheel:\n\n  \
         python3 -c 'import keel; print(keel.Keel().project(\"{PROJECT}\").read(\"{PATH}\"))'\n\n\
         Or with any S3 tool:\n\n  \
         {exports}aws s3 ls s3://{PROJECT}\n\n\
         Ready. Press Ctrl-C to stop.",
        lab.provider.password(),
        lab.site.entrance(),
        quoted(demo.profile.folder()),
        quoted(program_folder),
        quoted(&demo.folder_of(leader).join(super::processes::PID)),
    )
}

/// Quotes a path for a shell, if it needs quoting.
fn quoted(path: &Path) -> String {
    let text = path.display().to_string();
    let plain = text.chars().all(|letter| letter.is_ascii_alphanumeric() || "/._-".contains(letter));
    if plain { text } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
