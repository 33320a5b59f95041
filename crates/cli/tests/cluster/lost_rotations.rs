//! Rule O5: administrators who do not know of a change of administrators have recovered a catalog that has lost it.

use std::fs;

use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::lost_layout::{backed_up, directory_of, restore};
use crate::site_by_site::Installation;

/// An order from the profile that knows only what the backups have.
fn unaware(cluster: &Installation, arguments: &[&str]) {
    succeeds(cluster.keel("ann.backup", &["admin", "--yes", "--key", "bo/user.key"]).args(arguments));
}

/// Cy has been retired since the backups, in the first of two changes, and Eve has been revoked.
fn restored() -> Installation {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "eve"]));
    succeeds(&mut cluster.keel("eve", &["login", "eve.invite"]));
    let mut cluster = backed_up(cluster);
    let [ann, second] = ["ann", "bo"].map(|person| cluster.key_of(person));
    for _ in 0..2 {
        succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &ann, &second]));
    }
    succeeds(&mut cluster.order(&["revoke", "eve"]));
    succeeds(&mut cluster.keel("bo", &["admin", "users"]));
    succeeds(&mut cluster.keel("una", &["project", "ls"]));
    restore(&mut cluster);
    cluster
}

fn is_mended(cluster: &Installation) {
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
    let [ann, second] = ["ann", "bo"].map(|person| cluster.key_of(person));
    unaware(&cluster, &["recover"]);
    unaware(&cluster, &["rotate", "--threshold", "1", &ann, &second]);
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
