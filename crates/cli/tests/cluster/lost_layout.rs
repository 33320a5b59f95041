//! A cluster that is restored from backups gets back its layout (rule W21) and its orders, and keeps what the backups had.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use keel_admin::Operator;
use keel_client::Profile;
use keel_proof::catalog::Record;
use keel_proof::{Directory, Role, Server, ServerId, Site, SiteId};
use keel_server::Folder;
use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::salvage::older_versions;
use crate::site_by_site::Installation;

const OLD: [&str; 4] = ["a-1", "b-1", "c-1", "d-1"];

pub fn backed_up(mut cluster: Installation) -> Installation {
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    OLD.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    for path in OLD.iter().chain(&["ann"]).map(|name| cluster.path(name)) {
        succeeds(Command::new("cp").arg("-a").args([&path, &path.with_extension("backup")]));
    }
    OLD.iter().for_each(|name| cluster.start(name));
    cluster.await_all_well();
    cluster
}

fn put_back(cluster: &Installation, name: &str) {
    fs::remove_dir_all(cluster.path(name)).unwrap();
    fs::rename(cluster.path(name).with_extension("backup"), cluster.path(name)).unwrap();
}

pub fn restore(cluster: &mut Installation) {
    OLD.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    OLD.iter().for_each(|name| start_from_backup(cluster, name));
}

pub fn start_from_backup(cluster: &mut Installation, name: &str) {
    put_back(cluster, name);
    fs::write(cluster.path(name).join("data/restored"), "").unwrap();
    cluster.start(name);
}

fn restore_and_recover(cluster: &mut Installation, options: &[&str]) {
    restore(cluster);
    succeeds(&mut cluster.order(&[&["recover"], options].concat()));
    // It fails for a ring that was passed over, and accepts the others' losses.
    cluster.keel("ann", &["accept-loss"]).output().unwrap();
}

/// Site e has been added since the backups, and its ring has the project q.
fn with_a_new_site() -> Installation {
    with_a_new_site_after(|_| {})
}

fn with_a_new_site_after(before_adding: impl Fn(&Installation)) -> Installation {
    let mut cluster = backed_up(Installation::running());
    cluster.sites.push("e");
    cluster.prepare("e-1", &[]);
    before_adding(&cluster);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("e-1");
    cluster.await_all_well();
    // A server that was listed already gets a ring only once it answers.
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.await_all_well();
    // Server e-1 must sign the save.
    cluster.stop("a-1", Signal::KILL);
    save_in_new_project(&cluster, "q");
    cluster.start("a-1");
    cluster
}

fn save_in_new_project(cluster: &Installation, project: &str) {
    succeeds(&mut cluster.keel("una", &["project", "create", project, "--site", "e"]));
    fs::write(cluster.path("f"), "precious").unwrap();
    succeeds(&mut cluster.keel("una", &["cp", "f", &format!("keel://{project}/f")]));
}

fn recovers_the_project(cluster: &Installation) {
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    assert_eq!(succeeds(&mut cluster.keel("una", &["cat", "keel://q/f"])), "precious");
    cluster.await_all_well();
}

pub fn last_ring(cluster: &Installation, server: &str) -> String {
    directory_of(cluster, server).rings.keys().last().unwrap().to_string()
}

pub fn directory_of(cluster: &Installation, server: &str) -> Directory {
    Folder::new(cluster.path(server)).directory().unwrap()
}

#[test]
fn a_repeated_add_takes_the_lost_ring_from_its_server_and_a_second_signer_sees_the_proof() {
    let mut cluster = with_a_new_site();
    // If e-1 ran during the recovery, it would show the primaries the layout itself (rule R5).
    cluster.stop("e-1", Signal::KILL);
    put_back(&cluster, "ann");
    restore_and_recover(&mut cluster, &[]);
    cluster.start("e-1");
    eventually("e-1 runs", || !cluster.get("e-1", "/metrics").is_empty());
    cluster.order_signed_by(&["bo"], &["add", "cluster.toml"]);
    recovers_the_project(&cluster);
    assert_eq!(directory_of(&cluster, "a-1").rings.len(), 6);
}

#[test]
fn a_lost_ring_comes_back_if_its_server_runs_throughout_and_the_profile_never_knew_it() {
    let mut cluster = with_a_new_site();
    put_back(&cluster, "ann");
    restore_and_recover(&mut cluster, &[]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    recovers_the_project(&cluster);
    assert_eq!(directory_of(&cluster, "a-1").rings.len(), 6);
}

#[test]
fn an_add_that_cannot_know_of_a_lost_ring_does_not_use_its_number_again() {
    let mut cluster = with_a_new_site();
    cluster.stop("e-1", Signal::KILL);
    put_back(&cluster, "ann");
    restore_and_recover(&mut cluster, &[]);
    fails(&mut cluster.order(&["add", "cluster.toml"]), 5, "start its servers");
    cluster.start("e-1");
    eventually("e-1 knows both rings", || directory_of(&cluster, "e-1").rings.len() == 7);
    recovers_the_project(&cluster);
}

/// Server e-1 is off during a restore, and while it is added again.
fn add_again_in_its_absence(cluster: &mut Installation) {
    cluster.stop("e-1", Signal::KILL);
    put_back(cluster, "ann");
    restore_and_recover(cluster, &[]);
    fails(&mut cluster.order(&["add", "cluster.toml"]), 5, "start its servers");
    cluster.start("e-1");
}

#[test]
fn status_reports_a_ring_that_a_server_has_and_the_catalog_has_lost() {
    let mut cluster = with_a_new_site();
    add_again_in_its_absence(&mut cluster);
    cluster.await_status(5, "the catalog has lost it");
}

#[test]
fn a_lost_ring_comes_back_though_its_server_was_given_the_recovered_catalogs_file() {
    let mut cluster = with_a_new_site();
    cluster.stop("e-1", Signal::KILL);
    put_back(&cluster, "ann");
    restore_and_recover(&mut cluster, &[]);
    fails(&mut cluster.order(&["add", "cluster.toml"]), 5, "start its servers");
    eventually("a-1 lists it", || directory_of(&cluster, "a-1").servers.len() == 5);
    fs::copy(cluster.path("a-1/founding.keel"), cluster.path("e-1/founding.keel")).unwrap();
    cluster.start("e-1");
    cluster.await_status(5, "the catalog has lost it");
    recovers_the_project(&cluster);
}

#[test]
fn a_server_that_was_added_twice_gets_back_the_id_that_an_earlier_release_gave_it() {
    let mut cluster = with_a_new_site_after(|cluster| {
        let file: toml::Table = cluster.file().parse().unwrap();
        let site = Site { id: SiteId(4), name: "e".into(), round_trips_ms: Default::default() };
        let server = Server {
            id: ServerId(4),
            name: "e-1".into(),
            site: site.id,
            role: Role::Primary,
            address: file["servers"]["e-1"]["address"].as_str().unwrap().into(),
            identity: Folder::new(cluster.path("e-1")).identity().unwrap().public(),
        };
        let keys = Vec::from(["ann", "bo"].map(|person| Profile::key_in(&cluster.path(person)).unwrap()));
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let operator = Operator::remote(Profile::open(cluster.path("ann")).unwrap().connect().unwrap());
            operator.publish(&keys, vec![Record::Site(site), Record::Server(server)]).await.unwrap();
        });
    });
    add_again_in_its_absence(&mut cluster);
    cluster.await_status(5, "the catalog has lost it");
    // The second signer sees the proof of the first id, and so agrees to remove the second.
    let (has_succeeded, said) = cluster.finish(cluster.begin(&["recover", "--ring", "0"]), None);
    assert!(has_succeeded, "{said}");
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.order(&["rebalance"]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    recovers_the_project(&cluster);
    save_in_new_project(&cluster, "r");
}

#[test]
fn a_catalog_that_goes_back_unnoticed_gives_a_lost_rings_number_to_no_other() {
    let cluster = Installation::running();
    // Neither order is carried out, so each is planned on the same catalog.
    let [first, second] = ["e", "f"].map(|site| {
        let key = succeeds(&mut cluster.admin(&["prepare", site]));
        let sites = format!("{site} = {{ a = 1, b = 1, c = 1, d = 1 }}\n[servers]");
        let address = directory_of(&cluster, "a-1").servers[&ServerId(0)].address.replace(":74", ":75");
        let line = format!("\nnew = {{ site = {site:?}, address = {address:?}, key = {:?} }}", key.trim());
        fs::write(cluster.path("more.toml"), cluster.file().replace("[servers]", &sites) + &line).unwrap();
        let said = cluster.keel("ann", &["admin", "add", "more.toml"]).output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        said.split_once("found ring ").unwrap().1.split(' ').next().unwrap().to_owned()
    });
    assert_ne!(first, second);
}

#[test]
fn a_new_ring_that_was_passed_over_is_recovered_once_its_server_is_back() {
    let mut cluster = with_a_new_site();
    cluster.stop("e-1", Signal::KILL);
    let ring = last_ring(&cluster, "e-1");
    restore_and_recover(&mut cluster, &["--ring", "0,1,2,3,4", "--pass-over", &ring]);
    cluster.start("e-1");
    recovers_the_project(&cluster);
}

#[test]
fn a_new_ring_of_which_no_copy_is_left_takes_projects_again() {
    let mut cluster = with_a_new_site();
    cluster.stop("e-1", Signal::KILL);
    fs::remove_dir_all(cluster.path("e-1/data")).unwrap();
    let ring = last_ring(&cluster, "e-1");
    restore_and_recover(&mut cluster, &["--ring", "0,1,2,3,4", "--pass-over", &ring]);
    cluster.start("e-1");
    let said = succeeds(&mut cluster.order(&["recover"]));
    assert!(said.contains("SAVES MAY BE LOST: ALL"), "{said}");
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    save_in_new_project(&cluster, "r");
}

#[test]
fn a_server_that_was_removed_since_the_backups_stays_out() {
    let mut cluster = Installation::running();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-s");
    let mut cluster = backed_up(cluster);
    cluster.stop("a-s", Signal::KILL);
    let remove = ["remove", "a-s", "--lost", "--stolen"];
    succeeds(&mut cluster.order(&remove));
    restore_and_recover(&mut cluster, &[]);
    eventually("the primaries know of the removal", || {
        OLD.iter().all(|server| directory_of(&cluster, server).departed.len() == 1)
    });
    succeeds(&mut cluster.order(&remove));
}

#[test]
fn a_new_server_with_a_removed_ones_name_gets_its_own_files() {
    let mut cluster = Installation::running();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    succeeds(&mut cluster.order(&["remove", "a-s"]));
    fs::remove_dir_all(cluster.path("a-s")).unwrap();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-s");
    cluster.await_all_well();
}

#[test]
fn a_recovery_repeats_the_profiles_revocations_and_its_order_for_private_projects() {
    let mut cluster = backed_up(Installation::running());
    succeeds(&mut cluster.order(&["revoke", "una"]));
    succeeds(&mut cluster.order(&["private-by-default", "on"]));
    restore_and_recover(&mut cluster, &[]);
    assert!(succeeds(&mut cluster.admin(&["users"])).contains("revoked"));
    succeeds(&mut cluster.order(&["invite", "ada"]));
    succeeds(&mut cluster.keel("ada", &["login", "ada.invite"]));
    let refused = cluster.keel("ada", &["project", "create", "p"]).output().unwrap();
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("new projects are private in this cluster"));

    let off = ["admin", "--yes", "--key", "ann/user.key", "private-by-default", "off"];
    succeeds(&mut cluster.keel("bo", &off));
    assert!(!succeeds(&mut cluster.order(&["recover"])).contains("It is to:"));
}

#[test]
fn no_ring_reopens_before_it_has_the_profiles_lost_revocations() {
    let mut cluster = backed_up(Installation::running());
    succeeds(&mut cluster.order(&["revoke", "una"]));
    restore(&mut cluster);
    // The catalog stays provisional, since it cannot read the other rings.
    succeeds(&mut cluster.order(&["recover", "--ring", "0"]));
    cluster.keel("ann", &["accept-loss", "--timeout", "5"]).output().unwrap();
    assert!(succeeds(&mut cluster.admin(&["users"])).contains("revoked"));
}

#[test]
fn the_backups_version_is_kept_if_the_secondarys_state_has_only_versions_without_bytes() {
    let mut cluster = Installation::running();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-s");
    succeeds(&mut cluster.order(&["invite", "ada"]));
    succeeds(&mut cluster.keel("ada", &["login", "ada.invite"]));
    succeeds(&mut cluster.keel("ada", &["project", "create", "p"]));
    succeeds(&mut cluster.keel("ada", &["project", "set", "p", "--keep-versions", "1", "--yes"]));
    let save = |cluster: &Installation, text| {
        fs::write(cluster.path("f"), text).unwrap();
        succeeds(&mut cluster.keel("ada", &["cp", "f", "keel://p/f"]));
    };
    save(&cluster, "thesis");
    spread(&cluster);
    let mut cluster = backed_up(cluster);
    ["second", "third"].into_iter().for_each(|text| save(&cluster, text));
    spread(&cluster);
    restore_and_recover(&mut cluster, &[]);
    let salvaged = OLD.map(|server| older_versions(&mut cluster, server));
    assert!(salvaged.iter().any(|it| fs::read(it.join("older/p/f")).is_ok_and(|bytes| bytes == b"thesis")));
}

#[test]
fn a_lost_removal_is_not_restored_while_the_server_has_seats() {
    let mut cluster = backed_up(Installation::running());
    cluster.prepare("a-2", &[]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-2");
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["drain", "a-1"]));
    succeeds(&mut cluster.order(&["remove", "a-1"]));
    eventually("a-2 can prove the removal", || directory_of(&cluster, "a-2").departed.len() == 1);
    cluster.stop("a-2", Signal::KILL);
    fs::remove_dir_all(cluster.path("a-2/data")).unwrap();
    put_back(&cluster, "ann");
    restore_and_recover(&mut cluster, &[]);
    cluster.start("a-2");
    eventually("a-2 runs", || !cluster.get("a-2", "/metrics").is_empty());
    let added = cluster.order(&["add", "cluster.toml"]).output().unwrap();
    let is_told = String::from_utf8_lossy(&added.stderr).contains("lost the removal of a-1");
    assert!(added.status.success() && is_told, "{added:?}");
    eventually("b-1 lists both", || directory_of(&cluster, "b-1").servers.len() == 5);
    fails(&mut cluster.order(&["remove", "a-1"]), 1, "a-1 still has");
}

#[test]
fn a_profile_that_knows_of_a_lost_rotation_retires_the_old_keys_again() {
    let mut cluster = backed_up(Installation::running());
    let [ann, second] = ["ann", "bo"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.admin(&["--key", "bo/user.key", "rotate", "--threshold", "2", &ann, &second]));
    succeeds(&mut cluster.keel("bo", &["admin", "users"]));
    succeeds(&mut cluster.keel("una", &["project", "ls"]));
    restore(&mut cluster);
    crate::lost_rotations::unaware(&cluster, &["recover"]);
    let (has_succeeded, said) = cluster.finish(cluster.begin(&["recover"]), None);
    assert!(has_succeeded, "{said}");
    eventually("it is published", || directory_of(&cluster, "a-1").administrators.keys.len() == 2);
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
}

#[test]
fn restored_servers_are_recovered_at_addresses_that_their_backups_lack() {
    let mut cluster = backed_up(Installation::running());
    let readdress = |cluster: &mut Installation, name| {
        cluster.stop(name, Signal::KILL);
        cluster.readdress(name);
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        cluster.install(name);
    };
    readdress(&mut cluster, "c-1");
    restore(&mut cluster);
    cluster.stop("c-1", Signal::KILL);
    cluster.install("c-1");
    readdress(&mut cluster, "d-1");
    succeeds(&mut cluster.order(&["recover"]));
    eventually("the catalog has both", || {
        let known = directory_of(&cluster, "a-1");
        known.introductions().is_empty()
            && known.servers.values().filter(|it| it.address.contains(":75")).count() == 2
    });
}

#[test]
fn accepting_a_loss_takes_away_again_the_rights_that_nobody_has_given_back() {
    let cluster = Installation::running();
    let run = |cluster: &Installation, line: &str| {
        succeeds(&mut cluster.keel("li", &Vec::from_iter(line.split(' '))))
    };
    for name in ["li", "ada", "eve"] {
        succeeds(&mut cluster.order(&["invite", name]));
        succeeds(&mut cluster.keel(name, &["login", &format!("{name}.invite")]));
    }
    succeeds(&mut cluster.order(&["group", "lab", "--manager", "li", "--manager", "ada"]));
    for line in ["group add lab ada", "group add lab eve", "project create p", "share p eve"] {
        run(&cluster, line);
    }
    let mut cluster = backed_up(cluster);
    for line in ["group remove lab ada", "group remove lab eve", "unshare p eve"] {
        run(&cluster, line);
    }
    restore_and_recover(&mut cluster, &[]);
    succeeds(&mut cluster.keel("ada", &["accept-loss"]));
    succeeds(&mut cluster.keel("ada", &["group", "add", "lab", "ada"]));
    run(&cluster, "accept-loss");
    let members = run(&cluster, "group members lab") + &run(&cluster, "project members p");
    assert!(members.contains(" ada") && !members.contains("eve"), "{members}");
}

#[test]
fn accepting_a_loss_repeats_a_removal_that_was_made_through_the_library() {
    let cluster = Installation::running();
    let [eve, zoe] = [(); 2].map(|()| keel_net::random_key().public());
    succeeds(&mut cluster.order(&["invite", "li"]));
    succeeds(&mut cluster.keel("li", &["login", "li.invite"]));
    succeeds(&mut cluster.keel("li", &["project", "create", "p"]));
    for key in [eve, zoe] {
        succeeds(&mut cluster.keel("li", &["share", "p", &key.to_string()]));
    }
    let mut cluster = backed_up(cluster);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let profile = Profile::open(cluster.path("li")).unwrap();
        let user = profile.connect().unwrap();
        let project = user.client().known_project("p").unwrap().id;
        user.unshare(project, eve, None).await.unwrap().saved().unwrap();
        // A gateway's further users share the first one's client.
        let guest = Profile::open(cluster.path("una"))
            .unwrap()
            .connect()
            .unwrap()
            .client()
            .user(profile.key().clone());
        let _floors = keel_client::FloorStore::new(profile, guest.clone());
        guest.unshare(project, zoe, None).await.unwrap().saved().unwrap();
    });
    restore_and_recover(&mut cluster, &[]);
    succeeds(&mut cluster.keel("li", &["accept-loss"]));
    let members = succeeds(&mut cluster.keel("li", &["project", "members", "p"]));
    assert_eq!(members.lines().count(), 1, "{members}");
}

#[test]
fn accepting_a_loss_repeats_a_removal_though_another_ring_is_down() {
    let cluster = Installation::running();
    let eve = keel_net::random_key().public().to_string();
    succeeds(&mut cluster.order(&["invite", "li"]));
    succeeds(&mut cluster.keel("li", &["login", "li.invite"]));
    for (project, site) in [("p", "a"), ("q", "d")] {
        succeeds(&mut cluster.keel("li", &["project", "create", project, "--site", site]));
        succeeds(&mut cluster.keel("li", &["share", project, &eve]));
    }
    let mut cluster = backed_up(cluster);
    succeeds(&mut cluster.keel("li", &["unshare", "p", &eve]));
    let ring = last_ring(&cluster, "a-1");
    restore_and_recover(&mut cluster, &["--ring", "0,1,2,3", "--pass-over", &ring]);
    let mut accept = cluster.keel("li", &["accept-loss", "--timeout", "5"]);
    fails(&mut accept, 5, "run this again");
    let members = succeeds(&mut cluster.keel("li", &["project", "members", "p"]));
    assert_eq!(members.lines().count(), 1, "{members}");
}

#[test]
fn a_login_takes_the_addresses_that_were_changed_while_the_catalog_was_down() {
    let mut cluster = backed_up(Installation::running());
    for name in OLD {
        cluster.stop(name, Signal::KILL);
        cluster.readdress(name);
    }
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    OLD.iter().for_each(|name| cluster.install(name));
    succeeds(&mut cluster.keel("una", &["login", "keel-servers/a-1/founding.keel"]));
    let profile = Profile::open(cluster.path("una")).unwrap();
    assert!(profile.directory().servers.values().all(|it| it.address.contains(":75")));
}

#[test]
fn accepting_a_loss_follows_the_profiles_last_decisions_and_names_those_that_it_cannot() {
    let cluster = Installation::running();
    let run = |cluster: &Installation, who: &str, line: &str| {
        succeeds(&mut cluster.keel(who, &Vec::from_iter(line.split(' '))))
    };
    for name in ["li", "ada", "eve", "cy"] {
        succeeds(&mut cluster.order(&["invite", name]));
        run(&cluster, name, &format!("login {name}.invite"));
    }
    for line in ["project create p", "share p eve --right owner", "share p ada", "share p cy"] {
        run(&cluster, "li", line);
    }
    let mut cluster = backed_up(cluster);
    for line in ["share p eve", "unshare p ada", "share p ada --right owner"] {
        run(&cluster, "li", line);
    }
    run(&cluster, "ada", "unshare p cy");
    restore_and_recover(&mut cluster, &[]);
    run(&cluster, "li", "accept-loss");
    let members = run(&cluster, "li", "project members p");
    assert!(members.contains("read   eve") && members.contains("read   ada"), "{members}");
    let accept =
        || String::from_utf8(cluster.keel("ada", &["accept-loss"]).output().unwrap().stderr).unwrap();
    assert!(accept().contains("may have a right in keel://p"));
    run(&cluster, "li", "project confirm p --yes");
    let told = accept();
    assert!(told.contains("\ncy (") && told.contains("has a right in keel://p"), "{told}");
}

#[test]
fn accepting_a_loss_repeats_a_removal_after_an_earlier_lowering_and_erases_again() {
    let cluster = Installation::running();
    let keel =
        |cluster: &Installation, who: &str, line: &str| cluster.keel(who, &Vec::from_iter(line.split(' ')));
    let run = |cluster: &Installation, who: &str, line: &str| succeeds(&mut keel(cluster, who, line));
    for name in ["li", "ada", "eve"] {
        succeeds(&mut cluster.order(&["invite", name]));
        run(&cluster, name, &format!("login {name}.invite"));
    }
    for text in ["first", "second"] {
        fs::write(cluster.path(text), text).unwrap();
    }
    for line in [
        "project create p",
        "share p ada --right owner",
        "share p eve --right write",
        "cp first keel://p/f",
        "snapshot create keel://p v1",
        "cp second keel://p/f",
        "project create erased",
        "share erased eve",
        "cp first keel://erased/f",
    ] {
        run(&cluster, "li", line);
    }
    let mut cluster = backed_up(cluster);
    for line in [
        "share p eve --right read",
        "snapshot rm keel://p v1 --yes",
        "rm --erase-version 1 keel://p/f --yes",
        "project rm --erase-files --yes erased",
    ] {
        run(&cluster, "li", line);
    }
    run(&cluster, "ada", "unshare p eve");
    restore_and_recover(&mut cluster, &[]);
    let accepted = keel(&cluster, "li", "accept-loss").output().unwrap();
    let said = String::from_utf8(accepted.stderr).unwrap();
    run(&cluster, "ada", "accept-loss");
    succeeds(&mut cluster.order(&["confirm"]));
    for project in ["p", "erased"] {
        assert!(
            !run(&cluster, "li", &format!("project members {project}")).contains("eve"),
            "{project}: {said}"
        );
    }
    assert!(accepted.status.success() && said.contains("you had erased keel://erased"), "{said}");
    assert_eq!(run(&cluster, "li", "snapshot ls keel://p"), "");
    assert_eq!(keel(&cluster, "li", "cat --version 1 keel://p/f").output().unwrap().status.code(), Some(3));

    // What has been given since stays, and she is told.
    run(&cluster, "li", "share p eve");
    run(&cluster, "li", "project rm --erase-files --yes erased");
    let said = |who| String::from_utf8(keel(&cluster, who, "accept-loss").output().unwrap().stderr).unwrap();
    assert!(said("ada").contains("It has been set since"));
    assert_eq!(said("li"), "nothing that you have seen is lost\n");
}

// Known issue UR6.
#[test]
#[should_panic(expected = "the erased project has its reader again")]
fn an_erased_private_project_comes_back_with_only_its_owners() {
    let cluster = Installation::running();
    let run = |cluster: &Installation, who: &str, line: &str| {
        succeeds(&mut cluster.keel(who, &Vec::from_iter(line.split(' '))))
    };
    for name in ["li", "eve"] {
        succeeds(&mut cluster.order(&["invite", name]));
        run(&cluster, name, &format!("login {name}.invite"));
    }
    let eve = keel::raw::Profile::open(cluster.path("eve")).unwrap().key().public();
    run(&cluster, "li", "project create p --private --no-recovery-key");
    run(&cluster, "li", &format!("share p {eve}"));
    let mut cluster = backed_up(cluster);
    run(&cluster, "li", "project rm --erase-files --erase-history --yes p");
    restore_and_recover(&mut cluster, &[]);
    run(&cluster, "li", "accept-loss");
    run(&cluster, "li", "project confirm p --yes");
    assert!(
        !run(&cluster, "li", "project members p").contains("eve"),
        "the erased project has its reader again"
    );

    // What has been given since stays.
    run(&cluster, "li", &format!("share p {eve}"));
    run(&cluster, "li", "accept-loss");
    assert!(run(&cluster, "li", "project members p").contains("eve"));
}

const NEW: [&str; 4] = ["a-2", "b-2", "c-2", "d-2"];

/// Every machine has been replaced and removed since the backups, and the new ones are down.
fn with_backups_of_removed_servers() -> Installation {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "ada"]));
    succeeds(&mut cluster.keel("ada", &["login", "ada.invite"]));
    succeeds(&mut cluster.keel("ada", &["project", "create", "p"]));
    fs::write(cluster.path("f"), "precious").unwrap();
    succeeds(&mut cluster.keel("ada", &["cp", "f", "keel://p/f"]));
    let mut cluster = backed_up(cluster);
    NEW.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    NEW.iter().for_each(|name| cluster.install(name));
    cluster.await_all_well();
    for verb in ["drain", "remove"] {
        succeeds(&mut cluster.order(&[&[verb], &OLD[..]].concat()));
    }
    let status = cluster.keel("ada", &["status"]).output().unwrap();
    assert_eq!(directory_of(&cluster, "ada").departed.len(), 4, "{status:?}");
    eventually("the new servers know of the removals", || {
        NEW.iter().all(|name| directory_of(&cluster, name).departed.len() == 4)
    });
    NEW.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster
}

#[test]
fn profiles_that_knew_of_the_removals_recover_and_read_the_removed_servers_backups() {
    let mut cluster = with_backups_of_removed_servers();
    restore(&mut cluster);
    eventually("they run", || OLD.iter().all(|name| !cluster.get(name, "/metrics").is_empty()));
    succeeds(&mut cluster.order(&["recover", "--lost", &NEW.join(",")]));
    succeeds(&mut cluster.keel("ada", &["accept-loss"]));
    assert_eq!(succeeds(&mut cluster.keel("ada", &["cat", "keel://p/f"])), "precious");
}

#[test]
fn no_recovery_leaves_a_seat_to_a_removed_server_that_is_named_as_lost() {
    let mut cluster = with_backups_of_removed_servers();
    restore(&mut cluster);
    eventually("they run", || OLD.iter().all(|name| !cluster.get(name, "/metrics").is_empty()));
    let output = cluster.order(&["recover", "--lost", &format!("d-1,{}", NEW.join(","))]).output().unwrap();
    let told = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && told.contains("no server can take the seat of d-1"), "{told}");
}

#[test]
fn an_unknown_name_does_not_make_a_recovery_forget_which_others_are_lost() {
    let mut cluster = with_backups_of_removed_servers();
    restore(&mut cluster);
    eventually("they run", || OLD.iter().all(|name| !cluster.get(name, "/metrics").is_empty()));
    let output =
        cluster.order(&["recover", "--lost", &format!("d-1,z-9,{}", NEW.join(","))]).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.code() == Some(2) && said.contains("and answer: a-1, b-1, c-1."), "{said}");
}

#[test]
fn servers_that_knew_of_the_removals_take_their_seats_back_from_the_removed() {
    let mut cluster = with_backups_of_removed_servers();
    put_back(&cluster, "ann");
    restore_and_recover(&mut cluster, &[]);
    for name in NEW {
        fs::remove_dir_all(cluster.path(name).join("data")).unwrap();
        cluster.start(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    eventually("they list the removed", || {
        NEW.iter().all(|name| directory_of(&cluster, name).servers.len() == 8)
    });
    for verb in ["drain", "remove"] {
        succeeds(&mut cluster.order(&[&[verb], &OLD[..]].concat()));
    }
    eventually("they are out again", || {
        NEW.iter().all(|name| directory_of(&cluster, name).servers.len() == 4)
    });
}

#[test]
fn a_recovery_repeats_only_what_enough_of_the_earlier_administrators_signed() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "ada"]));
    succeeds(&mut cluster.keel("ada", &["login", "ada.invite"]));
    assert!(cluster.begin(&["revoke", "ada"]).next_file().is_some());
    succeeds(&mut cluster.order(&["rotate", "--threshold", "1", &cluster.key_of("ann")]));
    cluster = backed_up(cluster);
    succeeds(&mut cluster.order(&["revoke", "una"]));
    restore_and_recover(&mut cluster, &[]);
    let users = succeeds(&mut cluster.admin(&["users"]));
    assert_eq!(users.matches("revoked").count(), 1, "{users}");
    assert!(users.lines().any(|line| line.contains("una") && line.contains("revoked")), "{users}");
}

#[test]
fn a_recovery_repeats_a_revocation_although_a_ring_stays_down() {
    let mut cluster = with_a_new_site();
    succeeds(&mut cluster.order(&["revoke", "una"]));
    cluster.stop("e-1", Signal::KILL);
    restore(&mut cluster);
    fails(
        &mut cluster.order(&["recover", "--pass-over", &last_ring(&cluster, "e-1")]),
        5,
        "still have no quorum",
    );
    cluster.keel("ann", &["accept-loss"]).output().unwrap();
    assert!(succeeds(&mut cluster.admin(&["users"])).contains("revoked"));
}

#[test]
fn a_recovery_ring_by_ring_repeats_the_profiles_revocations_too() {
    let mut cluster = backed_up(Installation::running());
    succeeds(&mut cluster.order(&["revoke", "una"]));
    restore_and_recover(&mut cluster, &["--ring", "0"]);
    succeeds(&mut cluster.order(&["recover", "--ring", "1,2,3,4"]));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    assert!(succeeds(&mut cluster.admin(&["users"])).contains("revoked"));
}

/// Each ring certifies a later header at the secondary, so the save is final at the members too.
fn spread(cluster: &Installation) {
    let heights = |server| {
        let metrics = cluster.get(server, "/metrics");
        let lines = metrics.lines().filter_map(|it| it.strip_prefix("keel_ring_height{")?.split_once("} "));
        BTreeMap::from_iter(lines.map(|(ring, height)| (ring.to_owned(), height.parse::<f64>().unwrap())))
    };
    let reached = Vec::from_iter(OLD.into_iter().flat_map(heights));
    eventually("the secondary has the save", || {
        let followed = heights("a-s");
        reached.iter().all(|(ring, height)| followed.get(ring) > Some(height))
    });
}

#[test]
fn a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has() {
    let mut cluster = Installation::running();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-s");
    succeeds(&mut cluster.order(&["invite", "ada"]));
    succeeds(&mut cluster.keel("ada", &["login", "ada.invite"]));
    succeeds(&mut cluster.keel("ada", &["project", "create", "p"]));
    let save = |cluster: &Installation, text: &str| {
        fs::write(cluster.path("f"), text).unwrap();
        succeeds(&mut cluster.keel("ada", &["cp", "f", "keel://p/f", "--metadata", "sample=REEF-42"]));
        spread(cluster);
    };
    let draft = |cluster: &Installation, text: &str| {
        fs::write(cluster.path("draft"), text).unwrap();
        succeeds(
            &mut cluster.keel("ada", &["cp", "draft", "keel://p/draft", "--metadata", "sample=REEF-42"]),
        );
    };
    draft(&cluster, "first draft");
    succeeds(&mut cluster.keel("ada", &["cp", "draft", "keel://p/secret"]));
    save(&cluster, "thesis");
    let (mut cluster, later) =
        (backed_up(cluster), String::from_iter((0..500_000).map(|it| format!("{it} "))));
    succeeds(&mut cluster.keel("ada", &["rm", "keel://p/secret"]));
    succeeds(&mut cluster.keel("ada", &["rm", "--erase-version", "1", "keel://p/secret"]));
    draft(&cluster, &format!("{later}, in a draft"));
    succeeds(&mut cluster.keel("ada", &["mv", "keel://p/draft", "keel://p/final"]));
    save(&cluster, &later);
    // A read may go to a member, so this waits until the secondary has the file by itself.
    eventually("the secondary has cached it", || {
        let read = |cluster: &Installation| {
            let arguments = ["cat", "--max-stale", "5m", "--timeout", "3s", "keel://p/f"];
            cluster.keel("ada", &arguments).output().unwrap().status.success()
        };
        read(&cluster);
        OLD.iter().for_each(|name| cluster.signal(name, Signal::STOP));
        let is_cached = read(&cluster);
        OLD.iter().for_each(|name| cluster.signal(name, Signal::CONT));
        is_cached
    });
    restore_and_recover(&mut cluster, &[]);
    cluster.stop("a-s", Signal::KILL);
    succeeds(&mut cluster.keel("ada", &["accept-loss"]));
    assert!(succeeds(&mut cluster.keel("ada", &["cat", "keel://p/f"])) == later);

    // A secondary alone cannot list the losses, which is not to say that there are none.
    cluster.start("a-s");
    eventually("the secondary shows the project", || {
        succeeds(&mut cluster.keel("ada", &["project", "show", "p"]));
        OLD.iter().for_each(|name| cluster.signal(name, Signal::STOP));
        let arguments = ["project", "show", "p", "--json", "--max-stale", "1h", "--timeout", "3s"];
        let shown = cluster.keel("ada", &arguments).output().unwrap();
        OLD.iter().for_each(|name| cluster.signal(name, Signal::CONT));
        assert!(!String::from_utf8_lossy(&shown.stdout).contains(r#""losses":[]"#), "{shown:?}");
        shown.status.success()
    });

    // The draft was saved again and renamed, and no cache has that. The other files need no older version.
    let salvaged = OLD.map(|server| older_versions(&mut cluster, server));
    let read = |folder: &Path, name: &str| fs::read_to_string(folder.join(name)).unwrap_or_default();
    let has_the_draft = |it: &Path| {
        read(it, "older/p/draft") == "first draft" && read(it, "labels.tsv").contains("sample\tREEF-42")
    };
    assert!(salvaged.iter().any(|it| has_the_draft(it)));
    assert!(salvaged.iter().all(|it| !read(it, "versions.tsv").contains("secret")));
    assert!(OLD.iter().all(|it| !cluster.path(it).join("data/set-aside").exists()));
}

#[test]
fn a_restore_brings_back_no_dismissed_manager_and_no_used_invitation_and_tells_every_member() {
    let cluster = Installation::running();
    for person in ["li", "eve"] {
        succeeds(&mut cluster.order(&["invite", person]));
    }
    succeeds(&mut cluster.keel("li", &["login", "li.invite"]));
    succeeds(&mut cluster.keel("li", &["project", "create", "p"]));
    succeeds(&mut cluster.order(&["group", "lab", "--manager", "li", "--invitations", "5"]));
    let mut cluster = backed_up(cluster);
    assert!(!succeeds(&mut cluster.keel("li", &["project", "show", "p"])).contains("lost"));
    succeeds(&mut cluster.order(&["group", "lab", "--dismiss", "li"]));
    succeeds(&mut cluster.keel("eve", &["login", "eve.invite"]));
    restore_and_recover(&mut cluster, &[]);
    succeeds(&mut cluster.keel("li", &["accept-loss"]));
    fails(&mut cluster.keel("li", &["group", "invite", "lab", "friend"]), 6, "");
    fails(&mut cluster.keel("thief", &["login", "eve.invite"]), 4, "used or has expired");
    assert!(succeeds(&mut cluster.keel("li", &["project", "show", "p"])).contains("may have lost saves"));

    // Later orders stand.
    succeeds(&mut cluster.order(&["invite", "eve"]));
    succeeds(&mut cluster.order(&["group", "lab", "--manager", "li"]));
    assert!(!succeeds(&mut cluster.order(&["recover"])).contains("It is to:"));
    succeeds(&mut cluster.keel("eve-again", &["login", "eve.invite"]));
}

#[test]
fn a_lost_order_for_a_group_undoes_no_later_one_from_another_profile() {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["group", "lab", "--invitations", "1"]));
    let mut cluster = backed_up(cluster);
    succeeds(&mut cluster.order(&["group", "lab", "--invitations", "3"]));
    restore_and_recover(&mut cluster, &[]);
    succeeds(&mut cluster.keel("bo", &["accept-loss"]));
    let later = "admin --yes --key ann/user.key group lab --manager una --invitations 50";
    succeeds(&mut cluster.keel("bo", &Vec::from_iter(later.split(' '))));
    let said = succeeds(&mut cluster.order(&["recover"]));
    assert!(!said.contains("It is to:"), "{said}");
}

#[test]
fn one_run_recovers_from_a_second_restore_of_the_same_backups() {
    let mut cluster = with_a_new_site();
    succeeds(&mut cluster.keel("una", &["cp", "f", "keel://q/z"]));
    succeeds(&mut cluster.order(&["split", "--at", "q/m"]));
    cluster.await_all_well();
    let copies = OLD.map(|name| ["backup", "again"].map(|it| cluster.path(name).with_extension(it)));
    copies.iter().for_each(|both| _ = succeeds(Command::new("cp").arg("-a").args(both)));
    restore_and_recover(&mut cluster, &[]);
    cluster.await_all_well();
    copies.iter().for_each(|[backup, again]| fs::rename(again, backup).unwrap());
    restore_and_recover(&mut cluster, &[]);
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    assert_eq!(succeeds(&mut cluster.keel("una", &["cat", "keel://q/f"])), "precious");
}

#[test]
fn servers_that_are_added_one_by_one_in_an_outage_are_all_listed() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    OLD[2..].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    for name in ["d-2", "c-2"] {
        cluster.prepare(name, &[]);
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        cluster.install(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    succeeds(&mut cluster.order(&["recover", "--lost", "c-1,d-1"]));
    eventually("the catalog lists both", || {
        let directory = directory_of(&cluster, "a-1");
        let listed =
            directory.servers.values().filter(|it| !directory.is_unpublished(&Record::Server((*it).clone())));
        listed.filter(|it| it.name.ends_with("-2")).count() == 2
    });
}

#[test]
fn a_second_new_site_is_added_in_an_outage_though_the_first_gains_a_round_trip() {
    let mut cluster = Installation::running();
    OLD[2..].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    for (site, name) in [("e", "e-1"), ("f", "f-1")] {
        // A site's line has its round trips to those before it.
        cluster.sites.insert(4, site);
        cluster.prepare(name, &[]);
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        cluster.install(name);
        eventually("it runs", || !cluster.get(name, "/metrics").is_empty());
    }
    succeeds(&mut cluster.order(&["recover", "--lost", "c,d"]));
}
