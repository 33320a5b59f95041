use std::fs;
use std::os::unix::fs::PermissionsExt;

use keel_client::Profile;
use keel_client::core::Floor;
use keel_proof::{Epoch, Height, RingId};

use crate::ring::{HOME, founding, owner, secret};

fn floor(height: u64) -> Floor {
    Floor { epoch: Epoch(0), height: Height(height) }
}

#[test]
fn a_key_is_private_and_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    assert_eq!(fs::metadata(folder.path().join("user.key")).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(Profile::create(&folder, &founding(), &secret("user", 1), HOME).is_err());
    assert_eq!(Profile::open(&folder).unwrap().key().public(), owner().public());
}

#[tokio::test]
async fn commands_that_share_a_profile_merge_their_floors() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    let users: Vec<_> = (1..=16).map(|number| (number, profile.connect().unwrap())).collect();
    std::thread::scope(|scope| {
        for (number, user) in &users {
            user.session().raise(RingId(0), floor(*number));
            user.session().raise(RingId(*number), floor(7));
            scope.spawn(|| profile.remember(user).unwrap());
        }
    });
    let expected = (0..=16).map(|ring| (RingId(ring), floor(if ring == 0 { 16 } else { 7 })));
    assert_eq!(profile.connect().unwrap().session().floors(), expected.collect());
}

#[tokio::test]
async fn a_damaged_memory_is_an_error_and_not_a_fresh_start() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    let user = profile.connect().unwrap();
    user.session().raise(RingId(1), floor(7));
    profile.remember(&user).unwrap();

    let path = folder.path().join("memory");
    let mut bytes = fs::read(&path).unwrap();
    bytes[52] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(profile.connect().is_err_and(|error| error.to_string().contains("is damaged")));
}
