//! Rule O5's way out: a catalog has lost a change of administrators, and so have its signers' files. They have then recovered it
//! under the retired keys.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::lost_layout::{backed_up, directory_of, restore, start_from_backup};
use crate::set_aside::has_set_aside;
use crate::site_by_site::{Installation, SITES};

/// An order from a profile and a key that know only what the backups have.
pub fn from_the_backups(cluster: &Installation, arguments: &[&str]) -> Command {
    fs::copy(cluster.path("bo/user.key"), cluster.path("ann.backup/bo.key")).unwrap();
    let mut command = cluster.keel("ann.backup", &["admin", "--yes", "--key", "ann.backup/bo.key"]);
    command.args(arguments);
    command
}

pub fn unaware(cluster: &Installation, arguments: &[&str]) {
    succeeds(&mut from_the_backups(cluster, arguments));
}

/// Cy has been retired since the backups, in the first of two changes, and Eve has been revoked.
pub fn restored() -> Installation {
    let mut cluster = rotated_since_the_backups(Installation::running());
    restore(&mut cluster);
    cluster
}

pub fn rotated_since_the_backups(cluster: Installation) -> Installation {
    succeeds(&mut cluster.order(&["invite", "eve"]));
    succeeds(&mut cluster.keel("eve", &["login", "eve.invite"]));
    let cluster = backed_up(cluster);
    let [ann, second] = ["ann", "bo"].map(|person| cluster.key_of(person));
    for _ in 0..2 {
        succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &ann, &second]));
    }
    succeeds(&mut cluster.order(&["revoke", "eve"]));
    succeeds(&mut cluster.keel("bo", &["admin", "users"]));
    succeeds(&mut cluster.keel("una", &["project", "ls"]));
    cluster
}

pub fn is_mended(cluster: &Installation) {
    eventually("it is published", || directory_of(cluster, "a-1").administrators.keys.len() == 2);
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    succeeds(&mut cluster.keel("bo", &["accept-loss"]));
    let users = succeeds(&mut cluster.keel("bo", &["admin", "users"]));
    assert!(
        users.lines().any(|line| line.contains("eve") && line.to_lowercase().contains("revoked")),
        "{users}"
    );
}

fn recovered_with(new: &[&str], lost: &str) -> Installation {
    let mut cluster = restored();
    lost.split(',').for_each(|name| _ = cluster.stop(name, Signal::KILL));
    new.iter().for_each(|name| cluster.prepare(name, &[]));
    unaware(&cluster, &["add", "cluster.toml"]);
    for name in new {
        cluster.install(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    unaware(&cluster, &["recover", "--lost", lost]);
    cluster
}

/// TO1. The servers' kept revocation of Eve must reach that profile too.
#[test]
fn a_recovery_from_a_new_profile_needs_only_the_administrators_keys() {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "eve"]));
    succeeds(&mut cluster.keel("eve", &["login", "eve.invite"]));
    let mut cluster = backed_up(cluster);
    succeeds(&mut cluster.order(&["revoke", "eve"]));
    for site in SITES {
        let kept = |folder: &str| cluster.path(&format!("{site}-1{folder}/identity.key.kept"));
        fs::copy(kept(""), kept(".backup")).unwrap();
    }
    restore(&mut cluster);
    for person in ["ann", "bo"] {
        fs::copy(cluster.path(&format!("{person}/user.key")), cluster.path(&format!("{person}.key")))
            .unwrap();
    }
    succeeds(&mut cluster.keel("laptop", &["login", "keel-servers/founding.keel", "--site", "a"]));
    succeeds(
        &mut cluster.keel("laptop", &["admin", "recover", "--yes", "--key", "ann.key", "--key", "bo.key"]),
    );
    succeeds(&mut cluster.keel("bo", &["accept-loss"]));
    let users = succeeds(&mut cluster.keel("bo", &["admin", "users"]));
    assert!(
        users.lines().any(|line| line.contains("eve") && line.to_lowercase().contains("revoked")),
        "{users}"
    );
}

#[test]
fn a_new_member_does_not_keep_retired_keys_in_power() {
    let cluster = recovered_with(&["d-2"], "d-1");
    let (has_succeeded, said) = cluster.finish(cluster.begin(&["recover", "--lost", "d-1"]), None);
    assert!(has_succeeded, "{said}");
    is_mended(&cluster);
}

#[test]
fn servers_that_a_quorum_needs_count_once_the_present_administrators_have_added_them() {
    let cluster = recovered_with(&["c-2", "d-2"], "c-1,d-1");
    fails(&mut cluster.order(&["recover", "--lost", "c-1,d-1"]), 5, "give those to `keel admin add`");
    let file = cluster.file().replace(&format!(", {:?}", cluster.key_of("cy")), "");
    fs::write(cluster.path("cluster.toml"), file).unwrap();
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    succeeds(&mut cluster.order(&["recover", "--lost", "c-1,d-1"]));
    is_mended(&cluster);
}

#[test]
fn a_repeated_change_takes_the_place_of_a_lost_one_if_it_gives_nobody_else_a_say() {
    let cluster = restored();
    let [ann, second, third] = ["ann", "bo", "cy"].map(|person| cluster.key_of(person));
    unaware(&cluster, &["recover"]);
    unaware(&cluster, &["rotate", "--threshold", "2", &ann, &second, &third]);
    fails(&mut cluster.order(&["recover"]), 5, "have them run it again");
    unaware(&cluster, &["rotate", "--threshold", "2", &ann, &second]);
    let (has_succeeded, said) = cluster.finish(cluster.begin(&["recover"]), None);
    assert!(has_succeeded, "{said}");
    is_mended(&cluster);
}

#[test]
fn the_changes_that_followed_a_lost_one_go_with_it() {
    let cluster = restored();
    unaware(&cluster, &["recover"]);
    unaware(&cluster, &["rotate", "--threshold", "2", &cluster.key_of("ann"), &cluster.key_of("bo")]);
    succeeds(&mut cluster.order(&["recover"]));
    is_mended(&cluster);
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    cluster.order_signed_by(&["bo"], &["invite", "ada"]);
}

/// Waits until the secondary has gone past what it and a member have now, in every ring.
fn secondary_follows(cluster: &Installation) {
    let height = |name, ring| {
        let (metrics, start) =
            (cluster.get(name, "/metrics"), format!("keel_ring_height{{ring=\"{ring}\"}} "));
        metrics.lines().find_map(|line| line.strip_prefix(&start)?.parse::<u64>().ok())
    };
    let rings = [0, 1, 2, 3, 4];
    eventually("the secondary serves every ring", || rings.iter().all(|ring| height("a-s", *ring).is_some()));
    let reached = rings.map(|ring| (ring, height("a-1", ring).max(height("a-s", ring))));
    eventually("the secondary follows every ring", || {
        reached.iter().all(|(ring, had)| height("a-s", *ring) > *had)
    });
}

#[test]
fn a_secondary_that_knew_of_the_lost_change_follows_the_rings_again() {
    for is_repeated in [false, true] {
        let mut cluster = Installation::running();
        cluster.prepare("a-s", &["--secondary"]);
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        cluster.install("a-s");
        let mut cluster = rotated_since_the_backups(cluster);
        secondary_follows(&cluster);
        cluster.stop("a-s", Signal::TERM);
        restore(&mut cluster);
        unaware(&cluster, &["recover"]);
        if is_repeated {
            unaware(&cluster, &["rotate", "--threshold", "2", &cluster.key_of("ann"), &cluster.key_of("bo")]);
        }
        succeeds(&mut cluster.order(&["recover"]));
        cluster.start("a-s");
        secondary_follows(&cluster);
    }
}

#[test]
fn servers_are_added_under_a_repeated_change_too() {
    let (cluster, lost) = (recovered_with(&["c-2", "d-2"], "c-1,d-1"), "c-1,d-1");
    unaware(&cluster, &["rotate", "--threshold", "2", &cluster.key_of("ann"), &cluster.key_of("bo")]);
    let file = cluster.file().replace(&format!(", {:?}", cluster.key_of("cy")), "");
    fs::write(cluster.path("cluster.toml"), file).unwrap();
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    succeeds(&mut cluster.order(&["recover", "--lost", lost]));
    is_mended(&cluster);
}

/// The second primary of each site holds the rings 2, 4, 6 and 8, and is down during the first recovery.
fn rings_that_kept_the_change_take_a_revocation(is_repeated: bool) -> Installation {
    let (mut cluster, second) = (Installation::prepared(), ["a-2", "b-2", "c-2", "d-2"]);
    second.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.admin(&["init", "cluster.toml"]));
    ["a-1", "b-1", "c-1", "d-1"].iter().chain(&second).for_each(|name| cluster.install(name));
    for administrator in ["ann", "bo"] {
        succeeds(&mut cluster.keel(administrator, &["login", "keel-servers/founding.keel", "--site", "a"]));
    }
    cluster.await_all_well();
    let mut cluster = rotated_since_the_backups(cluster);
    second.iter().for_each(|name| _ = cluster.stop(name, Signal::TERM));
    restore(&mut cluster);
    unaware(&cluster, &["recover", "--ring", "0,1,3,5,7", "--pass-over", "2,4,6,8"]);
    let keys = ["ann", "bo"].map(|person| cluster.key_of(person));
    let mut rotate = from_the_backups(&cluster, &["rotate", "--threshold", "2", &keys[0], &keys[1]]);
    fails(&mut rotate, 5, "may know of a `rotate` that the catalog has lost: 2,4,6,8");
    if is_repeated {
        fails(rotate.args(["--pass-over", "2,4,6,8"]), 5, "retired keys can still take those rings over");
    }
    second.iter().for_each(|name| cluster.start(name));
    // FL1: it gets there before the members of those rings have vouched for the catalog's new era.
    succeeds(&mut cluster.order(&["recover"]));
    cluster.keel("ann", &["accept-loss"]).output().unwrap();
    eventually("every ring has the revocation", || {
        let said = cluster.order(&["revoke", "una"]).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("Every ring has certified the revocation")
    });
    if !is_repeated {
        succeeds(&mut cluster.order(&["rotate", "--threshold", "1", &keys[0]]));
    }
    cluster
}

/// OP53a.
#[test]
fn rings_that_kept_a_lost_change_take_orders_under_its_repetition() {
    let cluster = rings_that_kept_the_change_take_a_revocation(true);
    let rotated = cluster.order(&["rotate", "--threshold", "1", &cluster.key_of("ann")]).output().unwrap();
    assert!(
        rotated.status.success(),
        "some rings take no order: {}",
        String::from_utf8_lossy(&rotated.stderr)
    );
}

#[test]
fn rings_that_kept_a_lost_change_follow_the_catalog_again() {
    rings_that_kept_the_change_take_a_revocation(false);
}

#[test]
fn rings_that_kept_a_lost_change_follow_a_catalog_that_has_repeated_it() {
    rings_that_kept_the_change_take_a_revocation(true);
}

/// Server d-1 has missed the change, and has left since the first recovery. Server a-1 comes back with the dropped history.
#[test]
fn the_second_recovery_takes_no_ring_back_to_the_history_that_had_the_change() {
    let (mut cluster, new) = (backed_up(Installation::running()), ["a-2", "b-2", "c-2", "d-2"]);
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    let saved = ["cp", "cluster.toml", "keel://p/f"];
    // It must sign a save, to have the project.
    cluster.stop("c-1", Signal::TERM);
    succeeds(&mut cluster.keel("una", &saved));
    cluster.start("c-1");
    cluster.await_all_well();
    cluster.stop("d-1", Signal::TERM);
    succeeds(&mut cluster.order(&[
        "rotate",
        "--threshold",
        "2",
        &cluster.key_of("ann"),
        &cluster.key_of("bo"),
    ]));
    ["a-1", "b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::TERM));
    cluster.start("d-1");
    new.iter().for_each(|name| cluster.prepare(name, &[]));
    eventually("it runs", || !cluster.get("d-1", "/metrics").is_empty());
    unaware(&cluster, &["add", "cluster.toml"]);
    for name in new {
        cluster.install(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    unaware(&cluster, &["recover", "--lost", "a-1,b-1,c-1"]);
    unaware(&cluster, &["drain", "d-1"]);
    cluster.stop("d-1", Signal::TERM);
    succeeds(&mut cluster.keel("una", &["login", "ann.backup/founding.keel"]));
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    succeeds(&mut cluster.keel("una", &["cp", "cluster.toml", "keel://p/later"]));
    cluster.start("a-1");
    eventually("it runs", || !cluster.get("a-1", "/metrics").is_empty());
    let file = cluster.file().replace(&format!(", {:?}", cluster.key_of("cy")), "");
    fs::write(cluster.path("cluster.toml"), file).unwrap();
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    fails(&mut cluster.order(&["recover", "--ring", "1"]), 2, "must come first");
    let said = succeeds(&mut cluster.order(&["recover", "--lost", "b-1,c-1,d-1"]));
    assert!(!said.contains("SAVES MAY BE LOST") && !said.contains("members it needs"), "{said}");
    succeeds(&mut cluster.keel("una", &["cat", "keel://p/later"]));
}

/// Server d-1 has missed the change, and is the only one that the present administrators list in the recovered catalog.
#[test]
fn two_members_with_the_dropped_history_do_not_hide_the_catalog_that_saves() {
    let (mut cluster, new) = (backed_up(Installation::running()), ["a-2", "b-2", "c-2"]);
    cluster.stop("d-1", Signal::TERM);
    succeeds(&mut cluster.order(&[
        "rotate",
        "--threshold",
        "2",
        &cluster.key_of("ann"),
        &cluster.key_of("bo"),
    ]));
    ["a-1", "b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::TERM));
    cluster.start("d-1");
    new.iter().for_each(|name| cluster.prepare(name, &[]));
    eventually("it runs", || !cluster.get("d-1", "/metrics").is_empty());
    unaware(&cluster, &["add", "cluster.toml"]);
    for name in new {
        cluster.install(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    unaware(&cluster, &["recover", "--lost", "a-1,b-1,c-1"]);
    for name in ["a-1", "b-1"] {
        cluster.start(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    // Without --yes, a wrong plan is not carried out.
    let mut recover = cluster.keel("ann", &["admin", "recover", "--lost", "c-1"]);
    fails(&mut recover, 5, "give those to `keel admin add`");
}

#[test]
fn a_user_who_saw_only_the_first_of_two_lost_changes_follows_a_recovery_that_its_administrators_sign() {
    let mut cluster = backed_up(Installation::running());
    let [ann, second, third] = ["ann", "bo", "di"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &ann, &second]));
    succeeds(&mut cluster.keel("una", &["project", "ls"]));
    let wider = ["rotate", "--threshold", "2", &ann, &second, &third];
    succeeds(&mut cluster.order(&wider));
    restore(&mut cluster);
    unaware(&cluster, &["recover"]);
    unaware(&cluster, &wider);
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
}

#[test]
fn a_member_that_knew_of_the_lost_change_sets_its_saves_aside_and_votes_again() {
    let mut cluster = backed_up(Installation::running());
    succeeds(&mut cluster.order(&[
        "rotate",
        "--threshold",
        "2",
        &cluster.key_of("ann"),
        &cluster.key_of("bo"),
    ]));
    // Server d-1 must sign the save.
    cluster.stop("a-1", Signal::TERM);
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    fs::write(cluster.path("f"), "since the backups").unwrap();
    succeeds(&mut cluster.keel("una", &["cp", "f", "keel://p/f"]));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::TERM));
    ["a-1", "b-1", "c-1"].iter().for_each(|name| start_from_backup(&mut cluster, name));
    unaware(&cluster, &["recover", "--lost", "d-1"]);
    succeeds(&mut cluster.order(&["recover", "--lost", "d-1"]));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    cluster.start("d-1");
    cluster.await_all_well();
    eventually("it is set aside", || has_set_aside(&cluster, "d-1", "since the backups"));
    // Its log now has a recovery by keys that its checkpoint knows to be retired.
    cluster.stop("d-1", Signal::KILL);
    cluster.start("d-1");
    cluster.await_all_well();
}
