//! Folders of more files than are ever held together.

use std::collections::BTreeSet;

use crate::harness::Cluster;
use crate::projects::Shell;

#[test]
fn a_folder_of_several_parts_is_listed_and_compared() {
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
}
