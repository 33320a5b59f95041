//! What a name means after a recovery of the catalog, while some copies of the catalog are old.

use std::time::Duration;

use keel_client::{Error, Pick, Profile, Recency, User};
use keel_proof::{Condition, Key, RingId};

use crate::colluders::{Colluders, Snapshot};
use crate::ring::HOME;

const MINUTE: Duration = Duration::from_secs(60);
const PLAIN: Recency = Recency::Within(Duration::from_secs(30));

/// A profile that knows the project `reef`.
struct Scene {
    servers: Colluders,
    profile: Profile,
    before_the_claim: Snapshot,
}

impl Scene {
    async fn new() -> Self {
        let servers = Colluders::start();
        let (profile, before_the_claim) = (servers.profile(0), servers.snapshot());
        let user = profile.connect().unwrap();
        user.create_project("reef", HOME, 1).await.unwrap();
        profile.remember(&user).unwrap();
        Self { servers, profile, before_the_claim }
    }

    /// A recovery of the catalog alone drops the claim and some headers, and the name is then another project's.
    async fn lose_the_name(&self) {
        self.servers.roll_catalog_back(&self.before_the_claim);
        self.servers.set_height(RingId::CATALOG, 1);
        self.servers.recover_catalog();
        self.servers.profile(1).connect().unwrap().create_project("reef", HOME, 1).await.unwrap();
    }
}

async fn save(user: &User) -> Result<(), Error> {
    let key = Key::new(user.project("reef", Recency::Fresh).await?.id, "a");
    user.save(&key, "precious".into(), Condition::Always).await?.saved().map(drop)
}

async fn read(user: &User) -> Result<(), Error> {
    let key = Key::new(user.project("reef", PLAIN).await?.id, "a");
    user.stat(&key, Pick::Latest, PLAIN).await.map(drop)
}

#[tokio::test]
async fn a_floor_that_a_recovery_has_dropped_stops_no_lookup() {
    let scene = Scene::new().await;
    let gateway = scene.profile.connect().unwrap();
    gateway.client().look_up_project("reef", Recency::Fresh).await.unwrap();
    scene.lose_the_name().await;
    // The catalog has passed the floor again, so this lookup's own answer is the first to show the loss.
    scene.servers.set_height(RingId::CATALOG, 1_000_000);
    assert_eq!(gateway.client().look_up_project("atoll", Recency::Fresh).await.unwrap(), None);
}

#[tokio::test]
async fn a_project_works_while_every_copy_of_the_catalog_is_old() {
    let scene = Scene::new().await;
    scene.servers.recover_catalog();
    scene.servers.keep_old_copy(MINUTE, |_| true);
    let user = scene.profile.connect().unwrap();
    save(&user).await.unwrap();
    read(&user).await.unwrap();
}
