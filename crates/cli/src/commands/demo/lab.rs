//! The demo's lab: a site that signs people in, and a provider for it. The lab's group is made at the first sign-in.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use futures_util::FutureExt;
use keel_client::{Error, Profile};
use keel_proof::catalog::{self, Record};
use keel_proof::charter::Charter;
use keel_proof::group::Group;
use keel_proof::{Command, PublicKey, Right, VersionNumber};
use keel_web::{DemoProvider, LabSettings, Site};
use tokio::sync::OnceCell;

use super::tour::{PATIENCE, PROJECT};

const GROUP: &str = "demo-lab";
const SITE: &str = "demo-site";
const INVITATIONS: u32 = 1000;
const QUOTA: u64 = 10_000_000_000;

pub struct Lab {
    pub provider: DemoProvider,
    pub site: Site,
}

impl Lab {
    /// The key of the demo's user serves as the lab's.
    pub fn start(user: &Profile, folder: &Path) -> Result<Self> {
        let profile = Profile::join(folder, user.directory(), &Profile::key_in(folder)?, user.site())?;
        let site = profile.key().public();
        let charter = Charter::new(user.directory().cluster, user.key(), GROUP.into(), site);
        let founded = Arc::new(OnceCell::new());
        let user = user.clone();
        let provider = DemoProvider::start(Box::new(move || {
            let (founded, user) = (Arc::clone(&founded), user.clone());
            async move {
                let founded = founded.get_or_try_init(|| found(&user, site)).await;
                founded.copied().map_err(|error| format!("cannot set up the demo's lab: {error}"))
            }
            .boxed()
        }))?;
        let settings = LabSettings { address: None, charter, quota: QUOTA, provider: provider.settings() };
        Ok(Self { site: Site::start_for_lab(&profile, &Default::default(), settings)?, provider })
    }
}

/// Enrols the site as a manager of a new group, which may write to the demo's project.
async fn found(profile: &Profile, site: PublicKey) -> Result<(), Error> {
    let user = profile.connect()?.with_patience(PATIENCE);
    if !matches!(user.group(GROUP).await, Err(Error::NotFound(_))) {
        return Ok(());
    }
    let group = Group { name: GROUP.into(), managers: [site, user.key()].into(), invitations: INVITATIONS };
    // The project may have been removed or given away, and the lab works without it.
    if let Ok(project) = user.client().project(PROJECT).await {
        user.share(project.id, vec![(group.key(), Some(Right::Write))]).await?;
    }
    let records =
        [Record::User(catalog::User { key: site, name: SITE.into(), revoked: false }), Record::Group(group)];
    let records = records.into_iter().map(|record| (VersionNumber(0), record)).collect();
    let order = user.client().directory().order(keel_net::now(), Command::Publish(records));
    user.order(order.signed_by(profile.key())).await?.saved().map(drop)
}
