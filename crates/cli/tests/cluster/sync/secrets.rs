//! No folder takes a profile or one of Keel's keys along.

use crate::harness::Cluster;
use crate::projects::Shell;

/// A home folder, with the profile in its usual place, and keys where the manual's examples put them.
const HOME: &str = "mkdir -p h/.local/state h/tls; cp -a $KEEL_HOME h/.local/state/keel; echo notes > h/notes
    export KEEL_HOME=$PWD/h/.local/state/keel; echo not ours > h/tls/user.key; KEEL_HOME=h/admin keel admin keygen
    keel back-up-key h/una.key; keel project create trial --private --recovery-key h/trial.recovery";

#[test]
fn no_upload_includes_a_profile_or_a_key_that_was_not_named() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!(
        "{HOME}
         keel sync h keel://demo/sync 2> sync; keel cp -r h keel://demo/cp 2> cp; keel publish h keel://demo/publish 2> publish
         keel sync --watch h keel://demo/watch 2> watch & until grep -q watching watch; do sleep 0.1; kill -0 $!; done; kill $!; wait $!
         mkdir l; ln -s $KEEL_HOME l/profile; ln -s $KEEL_HOME/user.key l/key; cp -r h/notes h/tls l
         keel cp -r --follow-links l keel://demo/links 2> links"
    ));
    for way in ["sync", "cp", "publish", "watch", "links"] {
        let files = shell.script(&format!("keel ls -r keel://demo/{way} | grep -v '/$'"));
        assert_eq!(files, format!("{way}/notes\n{way}/tls/user.key\n"));
        let said = String::from_utf8(shell.read(way).unwrap()).unwrap();
        assert!(said.contains(if way == "links" { "profile/" } else { ".local/state/keel/" }), "{said}");
    }
    shell.fails("verify -r keel://demo/sync --local h", 7, "not saved");
    shell.script(
        "keel cp -r h/.local/state/keel keel://demo/named; keel cp h/una.key keel://demo/named/
         keel cat keel://demo/named/user.key keel://demo/named/una.key",
    );
}

#[test]
fn a_sync_from_keel_leaves_a_profile_alone() {
    Shell::new(&Cluster::start()).script(&format!(
        "{HOME}
         keel sync h keel://demo/h; cp $KEEL_HOME/user.key key; echo 00 | keel cp - keel://demo/h/.local/state/keel/user.key
         keel sync --delete keel://demo/h h; keel sync --delete --force --discard keel://demo/h h
         cmp key $KEEL_HOME/user.key; test -s h/trial.recovery"
    ));
}
