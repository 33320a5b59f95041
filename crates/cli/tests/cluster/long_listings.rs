//! Folders of more files than are ever held together, and lists of projects.

use std::collections::BTreeSet;

use keel_proof::RingId;

use crate::harness::Cluster;
use crate::projects::Shell;

#[test]
fn a_folder_of_several_parts_is_listed_compared_moved_and_removed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let folders = ["a", "a.b", "a/b", "a0"];
    let names = BTreeSet::from_iter((0..12_000).map(|number| format!("{}/{number}", folders[number % 4])));
    names.iter().for_each(|name| shell.write(&format!("t/{name}"), "x"));
    shell.script("keel project create big; keel cp -r t keel://big/t; keel snapshot create big then");
    let listed = shell.run("ls -r keel://big/t/");
    assert!(listed.lines().eq(names.iter().map(|name| format!("t/{name}"))));
    assert_eq!(shell.json("du -s keel://big/t", "files"), [12_000]);
    assert_eq!(shell.run("diff keel://big/t t"), "");
    assert_eq!(shell.json("verify -r keel://big/t --local t", "files"), [12_000]);

    shell.script("rm t/a.b/1 t/a0/9999; echo y > t/a/b/10; echo y > t/a0/9995; mkdir t/a1; touch t/a1/new");
    let changes = "- a.b/1\nM a/b/10\nM a0/9995\n- a0/9999\n+ a1/new\n";
    assert_eq!(shell.run("diff keel://big/t t"), changes);
    shell.fails("verify -r keel://big/t --local t", 7, "4 local files are not saved");
    shell.script("keel sync --delete --force t keel://big/t; keel admin split --at big/t/a/b/5 --yes");
    assert_eq!(shell.run("diff keel://big@then/t keel://big/t"), changes);

    shell.script("keel mv -r keel://big/t/a0 keel://big/u; keel rm -r keel://big/t");
    assert_eq!(shell.json("du -s keel://big", "files"), [2999]);
    assert_eq!(shell.run("cat keel://big/t/a/0 --version 1"), "x");
    shell.fails("project rm --erase-files --yes big", 4, "snapshots");
    shell.run("snapshot rm big then --yes");
    shell.fails("project rm --erase-history big", 4, "still has files");
    shell.fails("project rm --erase-files big", 2, "--yes");
    assert_eq!(shell.run("cat keel://big/u/3"), "x");
    shell.run("project rm --erase-files --yes big");
    assert_eq!(shell.json("ls", "name"), ["demo"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_lists_her_own_projects_and_her_groups_and_needs_no_quorum_of_another_ring() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let run =
        |script: &str| shell.script(&format!(r#"vera() {{ KEEL_HOME=$PWD/vera keel "$@"; }}; {script}"#));
    run("keel admin invite vera --yes; vera login vera.invite; keel admin group lab --manager vera --yes");
    assert_eq!(run("vera ls"), "");
    run("vera group add lab vera; for name in direct group other; do keel project create $name; done
         keel share direct vera; keel share group @lab; keel admin split --at direct/m --yes; vera project create own");
    assert_eq!(run("vera ls | cut -d ' ' -f 1"), "direct\ngroup\nown\n");
    run("keel unshare direct vera; vera group remove lab vera");
    assert_eq!(run("vera ls | cut -d ' ' -f 1"), "own\n");

    // Three primaries stop, which takes the quorum of one project's ring, and neither that of hers nor the catalog's.
    shell.run("project create far --home tokyo");
    let client = shell.profile.connect().unwrap().client().clone();
    let mut members = vec![client.committee(RingId::CATALOG)];
    for name in ["own", "far"] {
        members.push(client.committee(client.project(name).await.unwrap().id.born_in()));
    }
    let mut victims = Vec::from_iter(&members[2].members);
    victims.sort_by_key(|it| members.iter().filter(|ring| ring.member(it.server).is_ok()).count());
    for victim in &victims[..3] {
        cluster.kill(&[&format!("{}-primary", client.directory().site_name(victim.site))]);
    }
    assert!(run("vera ls 2>&1 > listed").contains("is down"));
    assert_eq!(run("cut -d ' ' -f 1 listed"), "own\n");
    shell.fails("ls", 5, "may lack 1 projects, such as far");
}
