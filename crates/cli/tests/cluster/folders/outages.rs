//! What the commands read while there is no quorum.

use keel_client::{Lister, Recency};
use keel_proof::Key;

use crate::harness::{Cluster, PATIENCE, RING};
use crate::projects::Shell;

/// Leaves only the member at the user's site, once that has all that she has seen.
fn end_the_quorum(cluster: &Cluster, project: &str) {
    let other = Shell::elsewhere(cluster);
    other.run(&format!("ls -r --timeout 2min keel://{project}"));
    cluster.kill(&RING[1..]);
}

/// The ring checks a copy of one file. See `clashes.rs`.
#[test]
fn a_copy_takes_no_lagging_servers_word_that_its_destination_is_no_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo a > a; keel cat keel://demo/hello.txt > hello");
    end_the_quorum(&cluster, "demo");
    shell.run("ls --max-stale 1h --timeout 2min keel://demo");
    shell.fails("cp a hello keel://demo/sub --timeout 5s", 5, "not saved: cannot tell whether");
}

#[test]
fn a_private_project_is_shown_without_a_quorum_if_the_user_allows_that() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create trial --private --no-recovery-key; keel project show trial");
    end_the_quorum(&cluster, "trial");
    for option in ["--max-stale 1h", "--newest"] {
        assert!(shell.run(&format!("project show trial --timeout 60 {option}")).contains("1 hold its key"));
    }
}

#[test]
fn an_old_states_denial_comes_with_its_age() {
    let cluster = Cluster::start();
    let stranger = Shell::stranger(&cluster);
    let [share, unshare] =
        ["share", "unshare"].map(|it| format!("{it} demo {}", stranger.profile.key().public()));
    Shell::new(&cluster).run(&format!("{share} --right read"));
    stranger.run("cat keel://demo/hello.txt");
    Shell::new(&cluster).run(&unshare);
    stranger.fails("cat keel://demo/hello.txt", 6, "");
    end_the_quorum(&cluster, "demo");
    stranger.fails(
        "cat --newest --timeout 60 keel://demo/hello.txt",
        6,
        "the newest state that could be proved is",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_searches_the_rest_of_its_rings_together() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script("for at in m s; do keel admin split --at demo/$at --yes; done");
    let fresh = Shell::elsewhere(&cluster);
    let first = fresh.profile.connect().unwrap().with_patience(PATIENCE);
    let project = first.client().project("demo").await.unwrap().id;
    assert_eq!(first.ledgers(project, Recency::Fresh).await.unwrap().len(), 3);
    end_the_quorum(&cluster, "demo");
    // This user's client knows the rings, and she has no floors.
    let user = first.client().user(fresh.profile.key().clone()).with_patience(PATIENCE);
    let has_asked_the_last =
        || user.session().floors().iter().any(|it| it.range.contains(&Key::new(project, "z")));
    let mut lister = Lister::new(&user, Key::new(project, ""), "", Recency::Newest);
    for is_second in [false, true] {
        lister.next().await.unwrap();
        assert_eq!(has_asked_the_last(), is_second);
    }
}
