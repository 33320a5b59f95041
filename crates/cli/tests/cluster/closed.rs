//! An S3 tool that deletes a bucket erases no version, and an owner gets the project back.

use std::process::Command;

use keel_client::{HOME_VARIABLE, Recency};
use keel_proof::catalog::{Project, Restoration, removal_key};
use keel_proof::removal::{History, Settlement};
use keel_proof::{Key, Op};

use crate::harness::{Cluster, RING, STATUS, eventually, succeeds};
use crate::projects::Shell;
use crate::s3::Gateway;

/// Makes a project in two rings, each of which keeps a deleted file. The stranger may write in it.
fn tidied(shell: &Shell, name: &str, options: &str, stranger: &Shell) {
    let key = stranger.profile.key().public();
    // S3 deletes only a bucket that it has created.
    if options.is_empty() {
        assert_eq!(Gateway::start(shell, "").status(&format!("PUT /{name}"), &[], ""), 200);
    }
    shell.script(&format!(
        "keel project create {name} {options}; keel admin split --at {name}/m --yes
         keel share {name} {key} --right write
         printf early | keel cp - keel://{name}/a; printf late | keel cp - keel://{name}/z; keel rm -r keel://{name}"
    ));
}

/// Removes the projects as `DeleteBucket` does.
pub fn close(shell: &Shell, names: &[&str]) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = shell.profile.connect().unwrap().with_patience(crate::harness::PATIENCE);
        for name in names {
            user.remove_project(name, History::Keep).await.unwrap();
        }
    });
}

fn accept(member: &Shell, owner: &Shell, name: &str) {
    let fingerprint = owner.json(&format!("project show {name}"), "fingerprint").remove(0);
    member.run(&format!("project accept {name} {}", fingerprint.as_str().unwrap()));
}

#[test]
fn a_deleted_bucket_comes_back_with_its_versions_members_and_settings() {
    let cluster = Cluster::start();
    let (owner, member) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let (gateway, other) = (Gateway::start(&owner, ""), Gateway::start(&member, ""));
    tidied(&owner, "survey", "", &member);
    owner.run("project set survey --keep-for 90d");
    owner.fails("project rm survey", 2, "--erase-history");
    assert_eq!(gateway.status("POST /survey/big?uploads=", &[], ""), 200);
    assert_eq!([other.status("GET /survey", &[], ""), other.status("DELETE /survey", &[], "")], [200, 403]);

    assert_eq!(gateway.status("DELETE /survey", &[], ""), 204);
    for line in ["GET /survey", "PUT /survey/a", "GET /survey/z", "HEAD /survey", "DELETE /survey"] {
        assert_eq!([other.status(line, &[], ""), gateway.status(line, &[], "")], [404; 2], "{line}");
    }
    owner.fails("cat --version 1 keel://survey/a", 3, "keel project restore");
    owner.fails("project rm survey", 2, "--erase-history");
    member.fails("project restore survey", 6, "");
    member.fails("project rm --erase-history survey", 3, "");
    owner.fails("project restore mistyped", 3, "no removed project");

    for _ in 0..2 {
        assert!(owner.run("project restore survey").contains("is back, with 2 old versions, 9 B"));
    }
    assert_eq!(owner.json("project show survey", "keep_seconds"), [90 * 24 * 3600]);
    assert!(!gateway.ask("GET /survey?uploads=", &[], "").1.contains("big"));
    member.run("restore -r keel://survey");
    assert_eq!(other.ask("GET /survey/z", &[], ""), (200, "late".into()));
    assert_eq!(owner.json("stat keel://survey/a", "version"), [3]);

    // It can go and come again.
    owner.run("rm -r keel://survey");
    assert_eq!(gateway.status("DELETE /survey", &[], ""), 204);
    owner.run("project restore survey");
    assert_eq!(member.run("cat --version 1 keel://survey/a"), "early");
}

#[test]
fn a_project_whose_name_was_taken_comes_back_under_another_and_the_old_name_never_means_it() {
    let cluster = Cluster::start();
    let (owner, member) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let absent = [(); 3].map(|()| Shell::elsewhere(&cluster));
    let gateway = Gateway::start(&owner, "");
    tidied(&owner, "survey", "", &member);
    absent.iter().for_each(|profile| _ = profile.run("ls keel://survey"));
    // This is what zarr does to open a store for writing.
    for (line, status) in [("DELETE /survey", 204), ("PUT /survey", 200), ("PUT /survey/new", 200)] {
        assert_eq!(gateway.status(line, &[], ""), status, "{line}");
    }
    owner.fails("project restore survey", 4, "--as survey-restored");
    owner.fails("project restore survey --as demo", 4, "another project named");
    owner.fails("project restore survey --as Old!", 2, "a project's name");
    owner.run("project restore survey --as old");
    member.run("restore -r keel://old");

    // These profiles have heard nothing, and the old project's rings take their requests again.
    assert_eq!(absent[0].run("ls keel://survey"), "new\n");
    absent[1].script("printf meant | keel cp - keel://survey/z");
    let plain = || absent[2].run("ls --max-stale 1h keel://survey");
    eventually("a plain read has the new project", || plain().starts_with("new\n"));
    assert_eq!(owner.run("cat keel://old/z keel://survey/z"), "latemeant");

    owner.script("keel certificate export keel://old/a a.cert; printf early > a; keel certificate check a.cert --local a");
    let verifier = concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec/verify_certificate.py");
    let id = owner.profile.directory().cluster.to_string();
    assert!(
        succeeds(Command::new("python3").arg(verifier).arg(owner.path("a.cert")).arg(id)).contains("old")
    );
}

#[test]
fn a_private_project_comes_back_with_its_keys_and_a_new_name_must_be_accepted() {
    let cluster = Cluster::start();
    let (owner, member) = (Shell::new(&cluster), Shell::stranger(&cluster));
    tidied(&owner, "trial", "--private --recovery-key trial.recovery", &member);
    accept(&member, &owner, "trial");
    close(&owner, &["trial"]);
    owner.run("project restore trial");
    assert_eq!(member.run("cat --version 1 keel://trial/z"), "late");

    close(&owner, &["trial"]);
    owner.script("keel project forget trial; keel project create trial --private --no-recovery-key");
    assert!(owner.run("project restore trial --as old").contains("keel project accept old"));
    owner.run("restore -r keel://old");
    member.fails("cp /etc/passwd keel://trial/", 7, "trial");
    member.fails("cp /etc/passwd keel://old/", 6, "keel project accept old");
    accept(&member, &owner, "old");
    assert_eq!(member.run("cat keel://old/a keel://old/z"), "earlylate");

    let from_a_backup = Shell::elsewhere(&cluster);
    from_a_backup.fails("cat keel://old/a", 6, "keel project accept old");
    from_a_backup.run("project accept old --unchecked");
    assert_eq!(from_a_backup.run("cat keel://old/a"), "early");

    owner.run("admin invite heir --out heir.invite --yes");
    for line in ["login heir.invite", "project recover trial.recovery", "cat keel://old/a"] {
        succeeds(owner.command(line).env(HOME_VARIABLE, owner.path("heir")));
    }
}

#[test]
fn a_restoration_accepts_no_later_name_of_a_private_project_on_the_catalogs_word() {
    let cluster = Cluster::start();
    let (owner, laptop) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    owner.script(
        "keel project create trial --private --no-recovery-key; printf 1 | keel cp - keel://trial/a; keel rm keel://trial/a",
    );
    for (old, new) in [("trial", "second"), ("second", "third")] {
        close(&owner, &[old]);
        owner.run(&format!("project restore {old} --as {new}"));
    }
    for line in ["project restore third", "cp /etc/passwd keel://third/"] {
        laptop.fails(line, 6, "keel project accept third");
    }
    laptop.run("project restore trial --as third");
    assert_eq!(laptop.run("cat --version 1 keel://third/a"), "1");
}

#[test]
fn a_removed_projects_versions_go_when_they_expire_or_an_owner_erases_them() {
    let cluster = Cluster::start();
    let (owner, member) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let gateway = Gateway::start(&owner, "");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let closed =
        |name| runtime.block_on(async { owner.profile.connect()?.closed_projects(name).await }).unwrap();
    let fill_and_delete = |name: &str, body| {
        for line in [format!("PUT /{name}"), format!("PUT /{name}/a"), format!("DELETE /{name}/a")] {
            assert!(
                gateway.status(&line, &[], if line == format!("PUT /{name}/a") { body } else { "" }) < 300
            );
        }
        assert_eq!(gateway.status(&format!("DELETE /{name}"), &[], ""), 204);
    };
    tidied(&owner, "brief", "", &member);
    owner.run("project set brief --keep-for 20s --yes");
    assert_eq!(gateway.status("DELETE /brief", &[], ""), 204);

    // A bucket that kept nothing leaves nothing.
    assert_eq!(["PUT /empty", "DELETE /empty"].map(|line| gateway.status(line, &[], "")), [200, 204]);
    owner.fails("project restore empty", 3, "gone for good");

    ["first", "second", "third"].into_iter().for_each(|body| fill_and_delete("often", body));
    let first = format!("often~{:x}", closed("often")[2].project.id.0);
    owner.fails("project rm --erase-history often", 2, &first);
    owner.run(&format!("project rm --erase-history {first}"));
    owner.fails(&format!("project restore {first}"), 3, "gone for good");
    owner.run("project restore often");
    assert_eq!(owner.run("cat --version 1 keel://often/a"), "third");
    owner.script("keel project rm --erase-history often 2> said; grep -q 'still keep versions' said");
    owner.run("project rm --erase-history often");
    assert!(closed("often").is_empty());

    eventually("the versions have expired", || closed("brief").iter().all(|it| it.ledger.old_versions == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restoration_that_stops_after_the_catalogs_decision_is_finished_by_the_servers() {
    let cluster = Cluster::start();
    let (owner, member) = (Shell::new(&cluster), Shell::stranger(&cluster));
    tidied(&owner, "survey", "", &member);
    assert_eq!(Gateway::start(&owner, "").status("DELETE /survey", &[], ""), 204);

    let user = owner.profile.connect().unwrap();
    let project = user.closed_projects("survey").await.unwrap().remove(0).project;
    let standing =
        user.standing(&Key::new(project.id, ""), Recency::Fresh).await.unwrap().certificate_and_proof();
    let restored = Some(Restoration { first_name: "survey".into(), closed_in: 0 });
    let settlement =
        Settlement { project: project.id, standing, restores: Some(Project { restored, ..project }) };
    let settle = user.prepare(removal_key(project.id), Op::Settle(settlement.into())).unwrap();
    user.submit(&settle).await.unwrap().saved().unwrap();
    let read = || member.command("cat --version 1 keel://survey/z").output().unwrap().stdout;
    eventually("the last ring has opened the project", || read() == b"late");
}

/// Each round begins as another member is killed, so some steps meet a change of leader.
#[test]
fn a_split_project_is_closed_restored_and_counted_while_each_member_in_turn_is_down() {
    let mut cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    tidied(&shell, "survey", "", &Shell::stranger(&cluster));
    for (round, member) in RING.into_iter().enumerate() {
        let shell = Shell::new(&cluster);
        cluster.kill(&[member]);
        let close = async { shell.profile.connect().unwrap().remove_project("survey", History::Keep).await };
        tokio::runtime::Runtime::new().unwrap().block_on(close).unwrap();
        shell.fails("cat --version 1 keel://survey/z", 3, "keel project restore");
        shell.run("project restore survey");
        assert_eq!(shell.run("cat --version 1 keel://survey/z"), "late");

        // The history has 9 bytes, and 10 more from each earlier round.
        shell.script(&format!(
            "keel project set survey --quota {}B; printf 0123456789 > ten; printf 1 > one
             keel cp ten keel://survey/y",
            19 + 10 * round
        ));
        shell.fails("cp one keel://survey/b", 6, "quota");
        shell.run("rm keel://survey/y");
        cluster.restart(member);
        eventually("all is well", || cluster.keel(&STATUS).output().unwrap().status.success());
    }
}

#[test]
fn a_removed_project_outlives_its_owners_key() {
    let cluster = Cluster::start();
    let (administrator, heir) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let bystander = Shell::with_key(&cluster, &keel_proof::SecretKey::from_seed([8; 32]));
    tidied(&administrator, "survey", "", &bystander);
    tidied(&administrator, "trial", "--recovery-key trial.recovery", &bystander);
    close(&administrator, &["survey", "trial"]);

    let said = administrator.script(
        "keel admin invite vera --yes; KEEL_HOME=$PWD/vera keel login vera.invite; keel admin set-owner survey vera --yes
         export KEEL_HOME=$PWD/vera; keel project restore survey; keel cat --version 1 keel://survey/z",
    );
    assert!(said.ends_with("late"), "{said}");
    heir.fails(&format!("project recover {}", administrator.path("trial.recovery").display()), 6, "enrolled");
    administrator.fails("ls keel://trial", 3, "keel project restore");
    let said = administrator.script(
        "export KEEL_HOME=$PWD/vera; keel project recover trial.recovery; keel cat --version 1 keel://trial/z",
    );
    assert!(said.ends_with("late"), "{said}");
}

#[test]
fn a_restore_succeeds_if_an_earlier_one_overtakes_it() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    tidied(&shell, "survey", "", &Shell::stranger(&cluster));
    close(&shell, &["survey"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = shell.profile.connect().unwrap().with_patience(crate::harness::PATIENCE);
        let closed = user.closed_projects("survey").await.unwrap().remove(0);
        for _ in 0..2 {
            assert_eq!(user.restore_project(&closed, "survey").await.unwrap().id, closed.project.id);
        }
    });
}
