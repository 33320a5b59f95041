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

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_matches_a_file_however_it_was_cut_and_under_whichever_keys() {
    use keel_client::{Pick, Recency};
    use keel_proof::{Condition, Key};
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "seq 500000 > a; seq 2 500001 > b; keel project create trial --private --no-recovery-key; keel cp a b keel://demo/; keel cp a keel://trial/
         other=$(keel admin keygen other.key); keel share trial $other; keel unshare trial $other; keel cp b keel://trial/
         (tail -c +8 a; head -c 2500000 b) > joined; sed s/499999/499990/ joined > changed; cat joined b > longer",
    );
    let user = shell.profile.connect().unwrap().with_patience(crate::harness::PATIENCE);
    for name in ["demo", "trial"] {
        let (project, mut ranges) = (user.project(name, Recency::Fresh).await.unwrap().id, Vec::new());
        for (part, range) in [("a", 7..u64::MAX), ("b", 0..2_500_000)] {
            let found = user.stat(&Key::new(project, part), Pick::Latest, Recency::Fresh).await.unwrap();
            ranges.push((found.value.unwrap().content.unwrap(), range));
        }
        let key = Key::new(project, "joined");
        let staged = user.stage_joined(&key, &ranges, &key).await.unwrap();
        let update = user.prepare_staged(&key, staged, Condition::Always, Default::default()).await.unwrap();
        user.submit(&update).await.unwrap();
        shell.script(&format!(
            "keel certificate export keel://{name}/joined cert; keel certificate check cert --local joined"
        ));
        for other in ["changed", "longer"] {
            shell.fails(&format!("certificate check cert --local {other}"), 7, "not shown to be of");
        }
        let (top, id) = (env!("CARGO_MANIFEST_DIR"), shell.profile.directory().cluster);
        shell.script(&format!("python3 -B {top}/../../spec/verify_certificate.py cert {id}"));
    }
}

#[test]
fn an_export_keeps_the_old_files_permissions_and_follows_a_link() {
    Shell::new(&Cluster::start()).script(
        "ln -s cert link; keel certificate export keel://demo/hello.txt link; chmod 664 cert
         umask 077; keel certificate export keel://demo/hello.txt link
         test -L link; test $(stat -c %a cert) = 664; keel certificate check cert",
    );
}

const ACL: &str = "system.posix_acl_access";

/// The owner may write, and the group may do nothing. User 1234 has the rights of `colleague`.
fn acl(colleague: Option<u32>, others: u32) -> Vec<u8> {
    let unnamed = [(4, 0), (16, 6), (32, others)].map(|(tag, rights)| (tag, rights, u32::MAX));
    let entries =
        [(1, 6, u32::MAX)].into_iter().chain(colleague.map(|rights| (2, rights, 1234))).chain(unnamed);
    let words = [2].into_iter().chain(entries.flat_map(|(tag, rights, id)| [tag | rights << 16, id]));
    words.flat_map(u32::to_le_bytes).collect()
}

fn write_with_acl(file: &std::path::Path, acl: &[u8]) {
    std::fs::write(file, "").unwrap();
    rustix::fs::setxattr(file, ACL, acl, rustix::fs::XattrFlags::empty()).unwrap();
}

fn acl_of(file: &std::path::Path) -> Vec<u8> {
    let mut found = [0; 100];
    let length = rustix::fs::getxattr(file, ACL, &mut found).unwrap();
    found[..length].into()
}

#[test]
fn a_file_that_keeps_its_permissions_keeps_its_acl() {
    let cluster = Cluster::start();
    let (shell, folder) = (Shell::new(&cluster), tempfile::tempdir().unwrap());
    let file = folder.path().join("old");
    for command in ["certificate export", "cp"] {
        write_with_acl(&file, &acl(Some(6), 0));
        shell.run(&format!("{command} keel://demo/hello.txt {}", file.display()));
        assert_eq!(acl_of(&file), acl(Some(6), 0));
    }
}

#[test]
fn a_user_whom_the_namespace_cannot_name_is_left_out_of_an_acl_unless_that_gives_her_more() {
    let cluster = Cluster::start();
    let (shell, folder) = (Shell::new(&cluster), tempfile::tempdir().unwrap());
    let file = folder.path().join("old");
    for command in ["certificate export", "cp"] {
        let command =
            format!("unshare --map-root-user keel {command} keel://demo/hello.txt {}", file.display());
        write_with_acl(&file, &acl(Some(6), 4));
        shell.script(&command);
        assert_eq!(acl_of(&file), acl(None, 4));

        // In the second, the mask keeps her from running the file, which the others may.
        for old in [acl(Some(0), 4), acl(Some(7), 5)] {
            write_with_acl(&file, &old);
            shell.script(&format!("if {command} 2> said; then exit 1; fi; grep 'user namespace' said"));
            assert_eq!((std::fs::read(&file).unwrap(), acl_of(&file)), (Vec::new(), old));
        }
    }
}
