//! Rule O5: signers and servers keep each change of administrators and each revocation, so that a restore undoes neither.

use std::fs;

use keel_admin::{KeptFile, Operator};
use keel_client::Profile;
use keel_proof::catalog::{Record, User};
use keel_proof::{Administrators, Command, VersionNumber};
use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::lost_layout::{backed_up, restore};
use crate::lost_rotations::{is_mended, restored, rotated_since_the_backups, unaware};
use crate::site_by_site::Installation;

const KEPT: &str = "identity.key.kept";

#[test]
fn no_signer_of_a_change_signs_the_recovery_that_would_undo_it() {
    let mut cluster = backed_up(Installation::running());
    let keys = ["ann", "cy", "di"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.keel("di", &["login", "keel-servers/founding.keel", "--site", "a"]));
    // Bo never sees the last signature, which is Cy's.
    let mut job = cluster.begin(&["rotate", "--threshold", "2", &keys[0], &keys[1], &keys[2]]);
    for signers in [&["bo"][..], &["bo", "cy"]] {
        let file = job.next_file().unwrap();
        for signer in signers {
            succeeds(cluster.keel(signer, &["admin", "sign", "--yes"]).arg(&file));
        }
    }
    let (has_succeeded, said) = cluster.finish(job, None);
    assert!(has_succeeded, "{said}");
    restore(&mut cluster);
    fs::remove_dir_all(cluster.path("ann")).unwrap();
    fs::rename(cluster.path("ann.backup"), cluster.path("ann")).unwrap();

    let fence = cluster.begin(&["recover"]).next_file().unwrap();
    let mut sign = cluster.keel("bo", &["admin", "sign", "--yes"]);
    fails(sign.arg(&fence), 1, "this recovery would undo that");
    let mut sign = cluster.keel("cy", &["admin", "sign", "--yes", "--unproven"]);
    fails(sign.arg(&fence), 1, "run `keel admin recover` from your own profile");

    succeeds(&mut cluster.keel("cy", &["admin", "--yes", "--key", "di/user.key", "recover"]));
    let directory = Profile::open(cluster.path("cy")).unwrap().directory().clone();
    assert_eq!(directory.administrators.keys, keys.map(|key| key.parse().unwrap()).into());
}

#[test]
fn one_servers_file_brings_back_the_changes_and_a_revocation() {
    let mut cluster = rotated_since_the_backups(Installation::running());
    let kept = KeptFile::beside(&cluster.path("c-1/identity.key"));
    eventually("it has all three", || kept.read().unwrap().len() == 3);
    fs::copy(kept.path(), cluster.path("c-1.backup").join(KEPT)).unwrap();
    restore(&mut cluster);
    unaware(&cluster, &["recover"]);
    is_mended(&cluster);
}

#[test]
fn the_file_beside_a_key_brings_back_the_changes_and_a_revocation() {
    let cluster = restored();
    succeeds(&mut cluster.keel("ann.backup", &["admin", "--yes", "--key", "bo/user.key", "recover"]));
    is_mended(&cluster);
}

#[test]
fn a_signer_of_a_recovery_passes_back_the_revocations_that_she_has_kept() {
    let mut cluster = backed_up(Installation::running());
    succeeds(&mut cluster.order(&["revoke", "una"]));
    restore(&mut cluster);
    fs::remove_dir_all(cluster.path("ann")).unwrap();
    fs::rename(cluster.path("ann.backup"), cluster.path("ann")).unwrap();
    let mut job = cluster.begin(&["recover"]);
    while let Some(file) = job.next_file() {
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes", "--lost", "a-1,b-1,c-1,d-1"]).arg(&file));
    }
    let (has_succeeded, said) = cluster.finish(job, None);
    assert!(has_succeeded, "{said}");
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    let users = succeeds(&mut cluster.admin(&["users"])).to_lowercase();
    assert!(users.lines().any(|line| line.contains("una") && line.contains("revoked")), "{users}");
}

#[test]
fn a_signer_or_one_servers_file_brings_back_the_order_for_private_projects() {
    for keeper in ["bo", "c-1"] {
        let mut cluster = backed_up(Installation::running());
        succeeds(&mut cluster.order(&["private-by-default", "on"]));
        if keeper == "c-1" {
            let kept = KeptFile::beside(&cluster.path("c-1/identity.key"));
            eventually("it has the order", || kept.read().unwrap().len() == 1);
            fs::copy(kept.path(), cluster.path("c-1.backup").join(KEPT)).unwrap();
            fs::remove_file(cluster.path("bo/user.key.kept")).unwrap();
        }
        restore(&mut cluster);
        fs::remove_dir_all(cluster.path("ann")).unwrap();
        fs::rename(cluster.path("ann.backup"), cluster.path("ann")).unwrap();
        let mut job = cluster.begin(&["recover"]);
        while let Some(file) = job.next_file() {
            succeeds(cluster.keel("bo", &["admin", "sign", "--yes", "--lost", "a-1,b-1,c-1,d-1"]).arg(&file));
        }
        let (has_succeeded, said) = cluster.finish(job, None);
        assert!(has_succeeded, "{said}");
        succeeds(&mut cluster.keel("una", &["accept-loss"]));
        fails(&mut cluster.keel("una", &["project", "create", "p"]), 2, "new projects are private");
    }
}

/// Bo has signed two revocations, and saw neither get its other signature.
#[test]
fn a_recovery_reopens_nothing_until_it_is_told_whether_a_signers_revocation_was_finished() {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "eve"]));
    succeeds(&mut cluster.keel("eve", &["login", "eve.invite"]));
    succeeds(&mut cluster.keel("eve", &["project", "create", "p"]));
    let mut cluster = backed_up(cluster);
    let second = Profile::open(cluster.path("bo")).unwrap();
    let mut answers = Vec::new();
    for (name, answer) in [("eve", "y\n"), ("una", "n\n")] {
        let key = Profile::open(cluster.path(name)).unwrap().key().public();
        let revoked = Record::User(User { key, name: name.into(), revoked: true });
        let order =
            second.directory().order(keel_net::now(), Command::Publish(vec![(VersionNumber(1), revoked)]));
        KeptFile::beside(&cluster.path("bo/user.key")).append(&order.signed_by(second.key())).unwrap();
        answers.push((key, answer));
    }
    restore(&mut cluster);
    let mut job = cluster.begin(&["recover"]);
    while let Some(file) = job.next_file() {
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes", "--lost", "a-1,b-1,c-1,d-1"]).arg(&file));
    }
    let (has_succeeded, said) = cluster.finish(job, None);
    assert!(!has_succeeded && said.contains("the rings stay closed"), "{said}");
    let may_read = || {
        cluster.keel("eve", &["accept-loss", "--timeout", "3s"]).output().unwrap();
        cluster.keel("eve", &["ls", "keel://p", "--timeout", "3s"]).output().unwrap().status.success()
    };
    assert!(!may_read());

    answers.sort();
    fs::write(cluster.path("answers"), String::from_iter(answers.into_iter().map(|(_, it)| it))).unwrap();
    let answers = fs::File::open(cluster.path("answers")).unwrap();
    succeeds(cluster.admin(&["--key", "cy/user.key", "recover"]).stdin(answers));
    assert!(!may_read());
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    let users = succeeds(&mut cluster.admin(&["users"])).to_lowercase();
    let is_revoked = |name| users.lines().find(|it| it.contains(name)).unwrap().contains("revoked");
    assert_eq!(["eve", "una"].map(is_revoked), [true, false], "{users}");
}

#[test]
fn a_recovery_takes_no_revocation_from_a_server_unless_those_in_office_signed_it() {
    let cluster = Installation::running();
    let founded = Profile::open(cluster.path("ann")).unwrap().directory().clone();
    succeeds(&mut cluster.order(&[
        "rotate",
        "--threshold",
        "2",
        &cluster.key_of("ann"),
        &cluster.key_of("bo"),
    ]));
    let mut cluster = backed_up(cluster);
    let [ann, second, third, una] =
        ["ann", "bo", "cy", "una"].map(|it| Profile::open(cluster.path(it)).unwrap());
    let revoked = Record::User(User { key: una.key().public(), name: "una".into(), revoked: true });
    let revoke = Command::Publish(vec![(VersionNumber(1), revoked)]);
    let by_retired_keys =
        founded.order(keel_net::now(), revoke.clone()).signed_by(second.key()).signed_by(third.key());
    let by_too_few = ann.directory().order(keel_net::now(), revoke).signed_by(ann.key());
    let kept = KeptFile::beside(&cluster.path("c-1.backup/identity.key"));
    [by_retired_keys, by_too_few].iter().for_each(|order| kept.append(order).unwrap());
    restore(&mut cluster);
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    let users = succeeds(&mut cluster.admin(&["users"]));
    assert!(users.contains("una") && !users.contains("revoked"), "{users}");
}

#[test]
fn a_server_goes_on_keeping_orders_after_a_crash_has_cut_one_short() {
    let mut cluster = Installation::running();
    let kept = KeptFile::beside(&cluster.path("a-1/identity.key"));
    let keys = ["eve", "zoe"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.order(&["revoke", &keys[0]]));
    eventually("it is kept", || kept.read().unwrap().len() == 1);
    cluster.stop("a-1", Signal::KILL);
    let whole = fs::read(kept.path()).unwrap();
    fs::write(kept.path(), [&whole[..], &whole[..whole.len() / 2]].concat()).unwrap();
    cluster.start("a-1");
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["revoke", &keys[1]]));
    eventually("both are kept", || kept.read().unwrap().len() == 2);
}

#[test]
fn a_new_threshold_must_be_a_majority_and_an_old_one_is_reported() {
    let mut unfounded = Installation::prepared();
    unfounded.threshold = 1;
    fs::write(unfounded.path("cluster.toml"), unfounded.file()).unwrap();
    fails(&mut unfounded.admin(&["init", "cluster.toml"]), 1, "no majority of 3");
    let two_founders = unfounded.file().replace(&format!(", {:?}", unfounded.key_of("cy")), "");
    fs::write(unfounded.path("cluster.toml"), two_founders).unwrap();
    fails(&mut unfounded.admin(&["init", "cluster.toml"]), 1, "no majority of 2");

    let cluster = Installation::running();
    let keys = ["ann", "bo"].map(|person| cluster.key_of(person));
    fails(&mut cluster.order(&["rotate", "--threshold", "1", &keys[0], &keys[1]]), 1, "make it at least 2");
    // As an earlier release would.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let profiles = ["ann", "bo"].map(|it| Profile::open(cluster.path(it)).unwrap());
        let signers = Vec::from_iter(profiles.iter().map(|it| it.key().clone()));
        let either = Administrators { keys: signers.iter().map(|it| it.public()).collect(), threshold: 1 };
        let operator = Operator::remote(profiles[0].connect().unwrap());
        operator.publish(&signers, vec![Record::Administrators(either)]).await.unwrap();
    });
    succeeds(&mut cluster.admin(&["announce"]));
    cluster.await_status(8, "threshold is no majority");
    succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &keys[0], &keys[1]]));
    cluster.await_all_well();
}
