//! Saves that go on while a test breaks things, and a check that every confirmed one is still there.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use keel_client::{Class, Pick, Profile, Recency, User, WHOLE};
use keel_proof::{Blob, Condition, Hash, Key, ProjectId, VersionNumber};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::harness::{Cluster, PATIENCE, eventually};

const WRITERS: u64 = 8;
const FILES: u64 = 5;

type Saved = Arc<Mutex<BTreeMap<(Key, VersionNumber), Hash>>>;

pub struct Writers {
    tasks: JoinSet<()>,
    saved: Saved,
    profile: Profile,
    runtime: Runtime,
}

impl Writers {
    /// The writers share a few files, so that a fork would give one version two contents.
    pub fn start(cluster: &Cluster) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (profile, saved, mut tasks) = (cluster.profile(), Saved::default(), JoinSet::new());
        runtime.block_on(async {
            let user = profile.connect().unwrap();
            let project = user.client().project("demo").await.unwrap().id;
            for writer in 0..WRITERS {
                tasks.spawn(write(user.clone(), project, writer, Arc::clone(&saved)));
            }
        });
        Self { tasks, saved, profile, runtime }
    }

    /// Waits for more saves than can have been under way already.
    #[track_caller]
    pub fn carry_on(&mut self) {
        let enough = self.saved.lock().unwrap().len() + 10 * WRITERS as usize;
        eventually("saves go on", || {
            assert!(self.tasks.try_join_next().is_none(), "a writer failed");
            self.saved.lock().unwrap().len() >= enough
        });
    }

    /// Stops writing, and reads every confirmed version back through a new client.
    pub fn audit(mut self) {
        self.carry_on();
        self.runtime.block_on(async {
            self.tasks.shutdown().await;
            let user = self.profile.connect().unwrap().with_patience(PATIENCE);
            let saved = std::mem::take(&mut *self.saved.lock().unwrap());
            for some in Vec::from_iter(saved).chunks(64) {
                let reads = some
                    .iter()
                    .cloned()
                    .map(|((key, version), hash)| check(user.clone(), key, version, hash));
                JoinSet::from_iter(reads).join_all().await;
            }
        });
    }
}

async fn write(user: User, project: ProjectId, writer: u64, saved: Saved) {
    for count in 0u64.. {
        let key = Key::new(project, format!("file-{}", count % FILES));
        // Some saves are too large to travel in a batch.
        let repeats = if (count + writer).is_multiple_of(WRITERS) { 4000 } else { 100 };
        let bytes = Blob::from(Hash::of("test", &(writer, count)).0.repeat(repeats));
        match user.save(&key, bytes.0.clone(), Condition::Always).await {
            Ok(outcome) => {
                let version = outcome.saved().unwrap();
                let earlier = saved.lock().unwrap().insert((key, version), Hash::of_bytes(&bytes));
                assert_eq!(earlier, None, "version {version} was given out twice");
            }
            Err(error) => assert_eq!(error.class(), Class::Unavailable, "{error}"),
        }
    }
}

async fn check(user: User, key: Key, version: VersionNumber, hash: Hash) {
    let file = user.read(&key, Pick::Version(version), WHOLE, Recency::Fresh).await.unwrap();
    assert_eq!(Hash::of_bytes(&file.bytes), hash, "version {version} of {} is lost", key.path);
}
