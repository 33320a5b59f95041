//! Rule W28, through the commands.

use crate::harness::{Cluster, eventually};
use crate::projects::Shell;

#[test]
fn w28_an_instrument_adds_to_one_folder_and_a_visitor_reads_until_her_time_is_up() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let [instrument, visitor] = [(); 2].map(|()| Shell::stranger(&cluster));
    let [adder, reader] = [&instrument, &visitor].map(|shell| shell.profile.key().public());
    owner.run("cp keel://demo/hello.txt keel://demo/raw/theirs");
    owner.run("admin split --at demo/m --yes");
    owner.fails(&format!("share keel://demo/raw {adder}"), 2, "only the right to add");
    owner.fails(&format!("share demo {reader} --until 2020-01-01T00:00:00Z"), 2, "has passed");
    owner.run(&format!("share keel://demo/raw {adder} --right add"));
    assert!(owner.run("project members demo").contains("(add in raw/)"));

    instrument.script("echo small > small; head -c 3000000 /dev/urandom > large");
    for line in
        ["cp small keel://demo/raw/", "cp large keel://demo/raw/small", "cp large keel://demo/raw/a/b"]
    {
        instrument.run(line);
    }
    for line in ["cp small keel://demo/raw/theirs", "cp large keel://demo/z", "cp small keel://demo/a"] {
        instrument.fails(line, 6, "lack the right");
    }
    // DV2 and DV3.
    instrument.script(
        "{ printf 'SQLite format 3\\0'; head -c 496 /dev/zero; } > db; keel cp db keel://demo/raw/a/",
    );
    instrument.fails("cp db keel://demo/raw/a", 4, "is in the way");
    for line in ["cat keel://demo/raw/small", "ls keel://demo/raw/", "project members demo"] {
        instrument.fails(line, 6, "may not read");
    }
    assert_eq!(instrument.command("rm keel://demo/raw/small").output().unwrap().status.code(), Some(6));
    assert_eq!(owner.run("ls -r keel://demo/raw/"), "raw/a/b\nraw/a/db\nraw/small\nraw/theirs\n");
    owner.fails(&format!("unshare keel://demo/raw/a {adder}"), 3, "no grant for just that folder");
    owner.run(&format!("unshare keel://demo/raw/ {adder}"));
    instrument.fails("cp small keel://demo/raw/late", 6, "lack the right");

    owner.run(&format!("share demo {reader} --until 1d"));
    visitor.run("cat keel://demo/raw/theirs keel://demo/hello.txt");
    owner.run(&format!("share demo {reader} --until 10s"));
    for path in ["raw/theirs", "hello.txt"] {
        let read = || visitor.command(&format!("cat keel://demo/{path}")).output().unwrap().status.code();
        eventually("her right ends", || read() == Some(6));
    }
}
