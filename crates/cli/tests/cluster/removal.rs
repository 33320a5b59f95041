//! Removing a project that has split either happens or leaves it whole.

use std::process::Stdio;

use keel_client::{Class, Error, Recency, User};
use keel_proof::catalog::project_key;
use keel_proof::removal::{FreezeProof, History};
use keel_proof::{Condition, Key, Metadata, Op, Outcome, ProjectId, Refusal, VersionNumber};

use crate::harness::{Cluster, PATIENCE, Process};
use crate::projects::Shell;
use crate::propagation::until;

/// A project in two rings with no live files, which keeps version 1 of `a`.
async fn split_project(shell: &Shell<'_>, owner: &User, name: &str) -> ProjectId {
    shell.write("precious", "precious");
    shell.run(&format!("project create {name}"));
    shell.run(&format!("cp precious keel://{name}/a"));
    shell.run(&format!("rm keel://{name}/a"));
    shell.run(&format!("admin split --at {name}/m --yes"));
    owner.client().project(name).await.unwrap().id
}

#[track_caller]
fn assert_whole(shell: &Shell, name: &str) {
    assert_eq!(shell.run(&format!("cat --version 1 keel://{name}/a")), "precious");
    for path in ["b", "y"] {
        shell.run(&format!("cp precious keel://{name}/{path}"));
    }
    shell.run(&format!("ls -r keel://{name}"));
    shell.run(&format!("project show {name}"));
}

async fn freeze(owner: &User, project: ProjectId, path: &str) {
    let request = owner.prepare(Key::new(project, path), Op::Freeze(History::Erase)).unwrap();
    owner.submit(&request).await.unwrap().saved().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_a_later_ring_refuses_leaves_the_first_whole() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let project = split_project(&shell, &owner, "reef").await;
    shell.run("cp precious keel://reef/z");
    shell.fails("project rm --erase-history reef", 4, "still has files");
    assert!(owner.ledgers(project, Recency::Fresh).await.unwrap().iter().all(|part| !part.frozen));
    assert_whole(&shell, "reef");

    shell.run("rm -r keel://reef");
    shell.run("project rm --erase-history reef");
    shell.fails("ls keel://reef", 3, "no project named");
    for path in ["a", "z"] {
        let outcome = owner.save(&Key::new(project, path), "late".into(), Condition::Always).await;
        assert_eq!(outcome.unwrap().value, Outcome::Refused(Refusal::NoProject));
    }
}

/// The save starts as soon as it sees this many rings frozen, so it meets the removal at each of its steps.
#[tokio::test(flavor = "multi_thread")]
async fn of_a_save_and_a_removal_that_race_exactly_one_succeeds() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    for (round, frozen_rings) in [0, 1, 1, 2, 2].into_iter().enumerate() {
        let name = format!("race{round}");
        let project = split_project(&shell, &owner, &name).await;
        let save = async {
            while let Ok(parts) = owner.ledgers(project, Recency::Fresh).await
                && parts.iter().filter(|part| part.frozen).count() < frozen_rings
            {}
            owner.save(&Key::new(project, "z"), "new".into(), Condition::Always).await?.saved()
        };
        match tokio::join!(owner.remove_project(&name, History::Erase), save) {
            (Ok(()), Err(refused)) => {
                assert_eq!(refused.class(), Class::NotFound, "{refused}");
                shell.fails(&format!("project rm {name}"), 3, "no project named");
            }
            (Err(Error::Refused(Refusal::NotEmpty | Refusal::Cancelled)), Ok(_)) => {
                assert_eq!(shell.run(&format!("cat keel://{name}/z")), "new");
                assert_whole(&shell, &name);
            }
            neither_or_both => panic!("{neither_or_both:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_stops_before_its_commit_blocks_nobody_even_after_a_split() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let project = split_project(&shell, &owner, "reef").await;
    for path in ["", "m"] {
        freeze(&owner, project, path).await;
    }
    shell.run("admin split --at reef/t --yes");

    let (key, large) = (Key::new(project, "n"), vec![7; 300_000].into());
    let save = owner.prepare_save(&key, large, Condition::Always, Metadata::new()).await.unwrap();
    for _ in 0..2 {
        assert_eq!(owner.submit(&save).await.unwrap().value, Outcome::Saved(VersionNumber(1)));
    }
    assert_whole(&shell, "reef");
    shell.run("rm -r keel://reef");
    shell.run("project rm --erase-history reef");
}

/// Commits the removal of the split project `reef`, and tells none of its rings.
async fn commit_and_stop(owner: &User, project: ProjectId) {
    for path in ["", "m"] {
        freeze(owner, project, path).await;
    }
    for part in owner.ledgers(project, Recency::Fresh).await.unwrap() {
        let right = owner.prove_right(project).await.unwrap().certificate_and_proof();
        let op = Op::Remove(Box::new(FreezeProof { project, ledger: part.certificate_and_proof(), right }));
        owner.submit(&owner.prepare(project_key("reef"), op).unwrap()).await.unwrap().saved().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_stops_after_its_commit_is_finished_before_its_name_is_used_again() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let project = split_project(&shell, &owner, "reef").await;
    commit_and_stop(&owner, project).await;
    shell.run("project create reef");
    // Or a client that remembers the old project would say that the new one's files are absent.
    let erased = owner.history(&Key::new(project, "a"), None, 9, Recency::Fresh).await;
    assert_eq!(erased.unwrap_err().class(), Class::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_stops_after_its_commit_is_finished_by_the_servers() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let project = split_project(&shell, &owner, "reef").await;
    commit_and_stop(&owner, project).await;
    for path in ["a", "z"] {
        let key = Key::new(project, path);
        let is_erased = async || {
            owner
                .history(&key, None, 9, Recency::Fresh)
                .await
                .is_err_and(|error| matches!(error.class(), Class::NotFound | Class::Denied))
        };
        until("the ring has erased the project", is_erased).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_stops_after_its_commit_is_finished_by_running_it_again() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let project = split_project(&shell, &owner, "reef").await;
    commit_and_stop(&owner, project).await;
    shell.fails("cp precious keel://reef/z", 3, "project");
    shell.fails("project rm reef", 3, "no project named");
    let erased = owner.history(&Key::new(project, "a"), None, 9, Recency::Fresh).await;
    assert_eq!(erased.unwrap_err().class(), Class::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_is_killed_while_its_ring_splits_happens_or_leaves_the_project_whole() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    for (round, frozen_rings) in [1, 2, 2, usize::MAX].into_iter().enumerate() {
        let name = format!("killed{round}");
        let project = split_project(&shell, &owner, &name).await;
        let start = |line: String| {
            Process(shell.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
        };
        let mut split = start(format!("admin split --at {name}/t --yes"));
        let mut removal = start(format!("project rm --erase-history {name}"));
        while removal.0.try_wait().unwrap().is_none()
            && let Ok(parts) = owner.ledgers(project, Recency::Fresh).await
            && parts.iter().filter(|part| part.frozen).count() < frozen_rings
        {}
        drop(removal);
        split.0.wait().unwrap();

        // A request that was under way may still commit the removal, but not after a save has succeeded.
        let save =
            async |path| owner.save(&Key::new(project, path), "new".into(), Condition::Always).await?.saved();
        if save("n").await.is_ok() {
            assert_whole(&shell, &name);
        } else {
            shell.fails(&format!("project rm {name}"), 3, "no project named");
            for path in ["b", "n", "y"] {
                assert!(matches!(save(path).await, Err(Error::Refused(Refusal::NoProject))), "{path}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_commits_only_the_freeze_that_passed_its_check() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    shell.run("project create reef");
    let project = owner.client().project("reef").await.unwrap().id;
    let overtaken_by_a_writer_and_another_removal = async {
        shell.run("cp keel://demo/hello.txt keel://reef/a");
        shell.run("rm keel://reef/a");
        freeze(&owner, project, "").await;
        Ok(())
    };
    let removed =
        owner.remove_project_if("reef", History::MustBeEmpty, overtaken_by_a_writer_and_another_removal);
    assert!(matches!(removed.await, Err(Error::Refused(Refusal::Cancelled))));
    shell.run("cat --version 1 keel://reef/a");
}

/// A save that meets an abandoned removal cancels it, with the catalog's help. A catalog that does not answer in time
/// is no reason to tell the user that the project is being removed.
#[tokio::test(flavor = "multi_thread")]
async fn a_save_that_could_not_cancel_a_removal_says_why() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    shell.run("project create reef --faults 1");
    let project = owner.client().project("reef").await.unwrap().id;
    freeze(&owner, project, "").await;

    let directory = cluster.profile().directory().clone();
    let ring = Vec::from_iter(directory.rings[&project.born_in()].servers());
    let others = directory.rings[&keel_proof::RingId::CATALOG].servers().filter(|it| !ring.contains(it));
    cluster.kill(&Vec::from_iter(others.take(3).map(|it| directory.servers[&it].name.as_str())));

    // On a busy machine, a try may run out of time before it meets the removal.
    let owner = owner.with_patience(std::time::Duration::from_secs(10));
    for _ in 0..5 {
        let outcome = owner.save(&Key::new(project, "a"), "new".into(), Condition::Always).await;
        if matches!(outcome, Err(Error::StillFrozen(_))) {
            return;
        }
        let is_frozen = outcome.is_ok_and(|outcome| outcome.value == Outcome::Refused(Refusal::Frozen));
        assert!(!is_frozen, "the failure to cancel the removal is hidden");
    }
    panic!("no try met the removal");
}

/// A save is encrypted or not according to the id that its name stands for.
#[tokio::test(flavor = "multi_thread")]
async fn once_a_project_is_made_anew_as_private_no_save_is_meant_for_the_old_one() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    shell.run("project create trial");
    other.run("ls keel://trial");
    let running = other.profile.connect().unwrap().with_patience(PATIENCE);
    assert!(!running.project("trial", Recency::Fresh).await.unwrap().id.is_private());
    shell.script("keel project rm trial; keel project create trial --private --no-recovery-key");
    assert!(running.project("trial", Recency::Fresh).await.unwrap().id.is_private());
    other.script("echo secret | keel --max-stale 1h cp - keel://trial/a");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_that_is_under_way_sends_no_more_to_a_project_that_is_made_anew_as_private() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    shell.run("project create trial");
    let running = other.profile.connect().unwrap().with_patience(PATIENCE);
    let key = Key::new(running.project("trial", Recency::Fresh).await.unwrap().id, "a");
    shell.script("keel project rm trial; keel project create trial --private --no-recovery-key");
    for size in [6, 4 << 20] {
        let staged = running.stage(&key, &vec![7; size][..]).await;
        let error = staged.err().map(|error| error.to_string()).unwrap_or_default();
        assert!(error.contains("has just been removed"), "{size} bytes: {error}");
    }
}

#[test]
fn no_plain_bytes_are_sent_while_nobody_confirms_their_projects_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo secret > a; keel ls keel://demo");
    cluster.kill_all();
    // An update that has been sent has another error, which says that it may yet apply.
    shell.fails("cp --timeout 1s a keel://demo/", 5, "no server gave an answer");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_use_of_a_name_believes_no_old_record_of_it() {
    let cluster = Cluster::start();
    let (shell, client) = (Shell::new(&cluster), cluster.profile().connect().unwrap().client().clone());
    shell.run("project create reef");
    let old = client.project("reef").await.unwrap().id;
    shell.script("keel project rm reef; keel project create reef");
    let user = client.user(keel_net::random_key());
    assert_ne!(user.project("reef", Recency::NEVER_BACKWARD).await.unwrap().id, old);
}

/// The first project's ring may not have heard of its removal, and would then confirm its name to a client.
#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_made_private_only_once_every_earlier_plain_project_of_it_is_erased() {
    let mut cluster = Cluster::start();
    let owner = cluster.profile().connect().unwrap().with_patience(PATIENCE);
    Shell::new(&cluster).run("project create reef --faults 1");
    let first = owner.client().project("reef").await.unwrap();
    Shell::new(&cluster).script("keel project rm reef; keel project create reef --faults 2");
    let home = owner.client().look_up_project("reef", Recency::Fresh).await.unwrap().unwrap().home;
    Shell::new(&cluster).run("project rm reef");

    let directory = cluster.profile().directory().clone();
    let ring = directory.rings[&first.id.born_in()].servers();
    let down = Vec::from_iter(ring.take(2).map(|it| directory.servers[&it].name.as_str()));
    cluster.kill(&down);
    let brief = owner.with_patience(std::time::Duration::from_secs(10));
    assert!(brief.create_private_project("reef", home, 2).await.is_err(), "the first ring was not asked");
    down.iter().for_each(|name| cluster.restart(name));
    owner.create_private_project("reef", home, 2).await.unwrap();
}
