//! The files that people keep or pass on: certificates, citations and keys' backups.

use crate::harness::Cluster;
use crate::projects::Shell;

#[test]
fn a_cited_folder_may_have_its_citation_only_by_the_typed_name_and_with_no_other_text() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir d; echo 1 > d/a; keel cp -r d keel://demo/d; keel snapshot create keel://demo s
         keel certificate export keel://demo@s/d d/cert; keel certificate check d/cert --local ./d/; ln -s d/cert link",
    );
    shell.fails("certificate check link --local d", 7, "it has 2 files");
    for change in ["ln d/cert d/other", "rm d/other; echo 'import os' >> d/cert"] {
        shell.script(change);
        shell.fails("certificate check d/cert --local d", 7, "it has 2 files");
    }
}

#[test]
fn no_key_is_written_to_a_folder_that_is_not_there() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for line in
        ["back-up-key", "admin keygen", "admin invite una --yes --out", "project create trial --recovery-key"]
    {
        shell.fails(&format!("{line} stick/key"), 1, "cannot write stick/key");
    }
    assert!(!shell.path("stick").exists());
    assert!(shell.script("keel back-up-key $KEEL_HOME/../key").contains("the same disk as your profile"));
}

#[test]
fn an_export_that_cannot_write_leaves_the_old_certificate() {
    Shell::new(&Cluster::start()).script(
        "umask 022; keel snapshot create keel://demo s
         for address in keel://demo/hello.txt keel://demo@s; do
           keel certificate export $address cert; test $(stat -c %a cert) = 644
           (trap '' XFSZ; ulimit -f 4; ! keel certificate export $address cert 2>&1) | grep 'cannot write cert'
           keel certificate check cert
         done",
    );
}
