//! Changes of a project's settings and rights that run at the same time.

use std::task::Poll;

use futures_util::future::{FusedFuture, FutureExt, join_all, poll_fn};
use keel_client::{Pick, Recency};
use keel_proof::{Key, Op, Right, SecretKey, Setting, Settings, Versioning};

use crate::harness::{Cluster, eventually};
use crate::projects::Shell;

#[test]
fn commands_that_set_different_settings_at_once_all_take_effect() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for round in 1..=6 {
        if round == 4 {
            shell.run("admin split --at demo/m --yes");
        }
        let options = [
            format!("--quota {round}GB"),
            format!("--keep-versions {round}"),
            format!("--keep-for {round}h"),
        ];
        std::thread::scope(|threads| {
            for option in &options {
                threads.spawn(|| shell.run(&format!("project set demo {}", *option)));
            }
        });
        let shown = |field| shell.json("project show demo", field).remove(0);
        let expected: [u64; 3] = [round * 1_000_000_000, round, round * 3600];
        assert_eq!(["quota", "keep_versions", "keep_seconds"].map(shown), expected);
        assert_eq!(shown("in_step"), true);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_an_owners_many_changes_of_a_split_project_gets_its_turn() {
    let cluster = Cluster::start();
    Shell::new(&cluster).run("admin split --at demo/m --yes");
    let owner = cluster.profile().connect().unwrap();
    let project = owner.client().project("demo").await.unwrap().id;
    let grant = |number| vec![(SecretKey::from_seed([number; 32]).public(), Some(Right::Read))];
    let shares = (1..=72).map(|number| owner.decide(project, Op::Share { grants: grant(number) }));
    for decided in join_all(shares).await {
        decided.unwrap().saved().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_that_contradict_each_other_leave_every_ring_the_same() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("admin split --at demo/m --yes");
    shell.run("admin split --at demo/t --yes");
    let owner = cluster.profile().connect().unwrap();
    let guest = owner.client().user(SecretKey::from_seed([7; 32]));
    let project = owner.client().project("demo").await.unwrap().id;
    for _ in 0..5 {
        let limits = (0..3).map(|count| owner.configure(project, vec![Setting::KeepVersions(Some(count))]));
        let rights = [Some(Right::Read), None].map(|right| owner.share(project, vec![(guest.key(), right)]));
        let (limits, rights) = tokio::join!(join_all(limits), join_all(rights));
        limits.into_iter().chain(rights).for_each(|outcome| _ = outcome.unwrap().saved().unwrap());

        let parts = owner.ledgers(project, Recency::Fresh).await.unwrap();
        let settings: Vec<Settings> = parts.iter().map(|part| part.settings).collect();
        assert_eq!(settings, [settings[0]; 3]);
        let may_read =
            async |path| guest.stat(&Key::new(project, path), Pick::Latest, Recency::Fresh).await.is_ok();
        let readable = join_all(["a", "n", "z"].map(may_read)).await;
        assert_eq!(readable, [readable[0]; 3]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_was_cut_short_is_finished_by_the_servers() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("admin split --at demo/m --yes");
    let owner = cluster.profile().connect().unwrap();
    let first = Key::new(owner.client().project("demo").await.unwrap().id, "");
    let decision = owner.prepare(first, keel_proof::Op::Configure(vec![Setting::KeepVersions(Some(1))]));
    owner.submit(&decision.unwrap()).await.unwrap().saved().unwrap();
    eventually("the rings agree", || shell.json("project show demo", "in_step") == [true]);
    assert_eq!(shell.json("project show demo", "keep_versions"), [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_versioning_that_was_cut_short_holds_in_every_ring_once_any_member_has_read_it() {
    let cluster = Cluster::start();
    Shell::new(&cluster).run("admin split --at demo/m --yes");
    let owner = cluster.profile().connect().unwrap();
    let project = owner.client().project("demo").await.unwrap().id;
    let member = owner.client().user(SecretKey::from_seed([7; 32]));
    owner.share(project, vec![(member.key(), Some(Right::Write))]).await.unwrap().saved().unwrap();
    let enable = keel_proof::Op::Configure(vec![Setting::Versioning(Versioning::Enabled)]);
    owner.submit(&owner.prepare(Key::new(project, ""), enable).unwrap()).await.unwrap().saved().unwrap();
    assert_eq!(member.versioning(project, Recency::Fresh).await.unwrap(), Versioning::Enabled);
    let last = owner.versioning_at(&Key::new(project, "z"), Recency::Fresh).await;
    assert_eq!(last.unwrap(), Versioning::Enabled);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_page_of_members_is_listed_from_every_ring() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let owner = cluster.profile().connect().unwrap();
    let project = owner.client().project("demo").await.unwrap().id;
    // More than one page of them.
    let key = |number: u32| SecretKey::from_seed(keel_proof::Hash::of("member", &number).0).public();
    let readers = (1..=1200).map(|number| (key(number), Some(Right::Read))).collect();
    owner.share(project, readers).await.unwrap().saved().unwrap();
    shell.run("admin split --at demo/m --yes");

    shell.run(&format!("share demo {} --right write", key(0)));
    assert_eq!(shell.json("project members demo", "in_step"), [true; 1202]);
    shell.run(&format!("unshare demo {}", key(0)));
    assert_eq!(shell.json("project members demo", "in_step"), [true; 1201]);
}

#[tokio::test]
async fn each_change_that_a_client_makes_keeps_out_one_that_was_held_up() {
    use keel_proof::{Op, Outcome, Refusal, Right};

    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let (owner, guest) = (shell.profile.connect().unwrap(), Shell::stranger(&cluster).profile.key().public());
    let project = owner.project("demo", keel_client::Recency::Fresh).await.unwrap().id;
    let changes = [
        (Op::Share { grants: vec![(guest, Some(Right::Write))] }, format!("unshare demo {guest}")),
        (Op::Configure(vec![Setting::KeepVersions(Some(0))]), "project set demo --keep-versions 9".into()),
    ];
    for (op, later) in changes {
        // The second run is refused at first, and goes by that refusal.
        for _ in 0..2 {
            shell.run(&later);
        }
        let held_up =
            owner.prepare(keel_proof::Key::new(project, ""), op.guarded(Default::default())).unwrap();
        assert_eq!(owner.submit(&held_up).await.unwrap().value, Outcome::Refused(Refusal::Overtaken));
    }
}

#[test]
fn a_split_project_can_use_all_of_its_quota_in_any_ring_and_no_more() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel project set reef --quota 1001kB; keel admin set-quota reef 1000kB --yes
         for at in f m t; do keel admin split --at reef/$at --yes; done
         head -c 50000 /dev/urandom > small; head -c 400000 /dev/urandom > large
         keel cp large keel://reef/z; keel cp large keel://reef/a
         for name in g1 g2 g3; do keel cp small keel://reef/$name; done",
    );
    shell.fails("cp large keel://reef/n", 6, "quota");
    shell.run("cp small keel://reef/y");
    shell.fails("cp small keel://reef/b", 6, "quota");
}

#[test]
fn a_save_fits_exactly_under_limits_that_do_not_divide_evenly_among_the_rings() {
    Shell::new(&Cluster::start()).script(
        "keel project create reef; for at in f m; do keel admin split --at reef/$at --yes; done
         keel project set reef --quota 1001B; keel admin set-quota reef 1001B --yes
         head -c 1001 /dev/urandom > all; keel cp all keel://reef/z",
    );
}

#[tokio::test]
async fn room_that_a_writer_left_between_two_rings_is_not_lost() {
    use keel_proof::room::GiveCredit;

    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; for at in f m; do keel admin split --at reef/$at --yes; done
         keel project set reef --quota 30kB; head -c 30000 /dev/urandom > all",
    );
    let (owner, fresh) = (shell.profile.connect().unwrap(), keel_client::Recency::Fresh);
    let project = owner.project("reef", fresh).await.unwrap().id;
    let middle = owner.ledgers(project, fresh).await.unwrap()[1].certificate.header.ring;
    let to = owner.prove(keel_proof::catalog::announcement_key(middle), fresh).await.unwrap();
    let give = keel_proof::Op::GiveCredit(GiveCredit { keep: 0, to }.into());
    owner.decide(project, give).await.unwrap().saved().unwrap();
    shell.run("cp all keel://reef/z");
}

#[tokio::test(flavor = "multi_thread")]
async fn many_saves_at_once_can_use_all_of_a_split_projects_quota() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; for at in f m; do keel admin split --at reef/$at --yes; done
         keel project set reef --quota 48kB",
    );
    let owner = shell.profile.connect().unwrap();
    let project = owner.project("reef", Recency::Fresh).await.unwrap().id;
    let save = async |number| {
        let key = Key::new(project, format!("z/{number}"));
        owner.save(&key, vec![0; 1000].into(), keel_proof::Condition::Always).await?.saved()
    };
    join_all((0..48).map(save)).await.into_iter().for_each(|saved| _ = saved.unwrap());
    assert!(matches!(save(48).await, Err(keel_client::Error::Refused(keel_proof::Refusal::Quota))));
}

/// The other writer has the room at each moment at which the save looks for it, and never uses it.
#[tokio::test(flavor = "multi_thread")]
async fn a_save_that_fits_outlasts_a_writer_in_another_ring_who_has_the_room() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel admin split --at reef/m --yes; keel project set reef --quota 20kB",
    );
    let owner = shell.profile.connect().unwrap();
    let project = owner.project("reef", Recency::Fresh).await.unwrap().id;
    let [ours, theirs] = ["z", "a"].map(|path| Key::new(project, path));
    let never_sent = owner.prepare(theirs, keel_proof::Op::Configure(Vec::new())).unwrap();
    let hold = keel_proof::room::HoldRoom { request: never_sent.request().request_key(), bytes: 10_000 };
    owner.decide(project, keel_proof::Op::HoldRoom(hold)).await.unwrap().saved().unwrap();
    owner.save(&ours, vec![0; 15_000].into(), keel_proof::Condition::Always).await.unwrap().saved().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_at_any_step_of_setting_a_quota_leaves_no_room_beyond_it() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create reef; keel admin split --at reef/m --yes");
    let owner = shell.profile.connect().unwrap();
    let project = owner.project("reef", Recency::Fresh).await.unwrap().id;
    let set_quota = async |quota| owner.configure(project, vec![Setting::Quota(quota)]).await?.saved();
    for step in 1..=5 {
        set_quota(None).await.unwrap();
        let (mut setting, mut polls) = (Box::pin(set_quota(Some(step * 1000 + 200)).fuse()), 0);
        poll_fn(|context| {
            polls += 1;
            let is_done = setting.poll_unpin(context).map(Result::unwrap).is_ready();
            if is_done || polls == step { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        let key = Key::new(project, format!("a{step}"));
        owner.save(&key, vec![0; 1000].into(), keel_proof::Condition::Always).await.unwrap().saved().unwrap();
        if !setting.is_terminated() {
            setting.await.unwrap();
        }
        let parts = owner.ledgers(project, Recency::Fresh).await.unwrap();
        let room: i128 = parts.iter().map(|part| part.credit().max(0)).sum();
        assert!(room <= 200, "a save at step {step} leaves room for {room} bytes");
    }
}

/// Nothing waits for the recount but the saves.
#[tokio::test(flavor = "multi_thread")]
async fn the_members_divide_a_cap_by_themselves() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel admin split --at reef/m --yes; head -c 9000 /dev/urandom > most",
    );
    let owner = shell.profile.connect().unwrap();
    let project = owner.client().project("reef").await.unwrap();
    shell.script("keel cp most keel://reef/a; head -c 1000 most > rest; head -c 1001 most > more");
    let (operator, signers) =
        (keel_admin::Operator::remote(owner.clone()), vec![shell.profile.key().clone()]);
    operator.set_cap(&signers, project, Some(10_000)).await.unwrap();
    shell.fails("cp more keel://reef/z", 6, "quota");
    shell.run("cp rest keel://reef/z");
}

#[test]
fn a_split_project_that_was_over_its_quota_can_use_only_what_it_has_freed_beyond_the_excess() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel admin split --at reef/m --yes
         for kb in 1 5 10 11 30; do head -c ${kb}000 /dev/urandom > $kb; done
         keel cp 30 keel://reef/a; keel cp 10 keel://reef/b; keel cp 10 keel://reef/c; keel cp 30 keel://reef/y
         keel project set reef --quota 40kB --keep-versions 0 --yes; keel rm keel://reef/y",
    );
    shell.fails("cp 1 keel://reef/z", 6, "quota");
    shell.script("keel project set reef --quota 45kB; keel rm keel://reef/b; keel cp 5 keel://reef/z");
    shell.fails("cp 1 keel://reef/d", 6, "quota");
    // The project is 20 kB over its quota here, so the second ring may not use all that it frees.
    shell.script(
        "keel project set reef --quota unlimited; keel cp 30 keel://reef/y; keel cp 5 keel://reef/x
         keel project set reef --quota 60kB; keel rm keel://reef/y; keel rm keel://reef/x; keel cp 5 keel://reef/w",
    );
    shell.fails("cp 11 keel://reef/v", 6, "quota");
    shell.run("cp 10 keel://reef/v");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_another_setting_leaves_the_shares_of_a_quota_alone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel admin split --at reef/m --yes; keel project set reef --quota 20kB
         head -c 5000 /dev/urandom > some; keel cp some keel://reef/a; keel project set reef --keep-for 1h",
    );
    let owner = shell.profile.connect().unwrap();
    let project = owner.project("reef", Recency::Fresh).await.unwrap().id;
    let parts = owner.ledgers(project, Recency::Fresh).await.unwrap();
    assert_eq!(Vec::from_iter(parts.iter().map(|part| part.allowance())), [Some(10_000); 2]);
}

/// The second ring never hears of the recount, as if it were down.
#[tokio::test(flavor = "multi_thread")]
async fn a_recount_that_cannot_end_holds_up_growth_until_the_limit_is_set_again() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel admin split --at reef/m --yes; keel admin set-quota reef 20kB --yes
         head -c 20000 /dev/urandom > all; head -c 10000 all > half; touch empty",
    );
    let owner = shell.profile.connect().unwrap();
    let project = owner.client().project("reef").await.unwrap();
    crate::propagation::refuse_the_next_change(&cluster, project.id).await;
    let (operator, signers) = (keel_admin::Operator::remote(owner), vec![shell.profile.key().clone()]);
    assert!(operator.set_cap(&signers, project, Some(20_000)).await.is_err());
    shell.fails("cp half keel://reef/a", 5, "until all its rings have been counted");
    shell.script(
        "keel cp empty keel://reef/b; keel cp half keel://reef/z; keel admin set-quota reef 20kB --yes",
    );
    shell.run("cp half keel://reef/a");
}

#[test]
fn w15_the_rings_of_a_recovered_project_are_counted_again_by_themselves() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel project set reef --quota 20kB; keel admin split --at reef/m --yes
         head -c 5000 /dev/urandom > some; head -c 15000 /dev/urandom > rest; keel cp some keel://reef/a",
    );
    let lost = [crate::harness::RING[0], crate::harness::RING[1]];
    cluster.kill(&lost);
    shell.run(&format!("admin recover --lost {} --yes", lost.join(",")));
    shell.run("cp rest keel://reef/z");
    shell.fails("cp some keel://reef/b", 6, "quota");
}

/// Three writers fill the project, each in its own ring, while its quota is set again and again.
#[tokio::test(flavor = "multi_thread")]
async fn w14_saves_during_recounts_fill_a_quota_exactly() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel project set reef --quota 90kB
         for at in f m; do keel admin split --at reef/$at --yes; done",
    );
    let owner = shell.profile.connect().unwrap();
    let project = owner.project("reef", Recency::Fresh).await.unwrap().id;
    let fill = async |(folder, size): (&str, usize)| {
        for number in 0.. {
            let key = Key::new(project, format!("{folder}/{number}"));
            match owner.save(&key, vec![0; size].into(), keel_proof::Condition::Always).await.unwrap().saved()
            {
                Err(keel_client::Error::Refused(keel_proof::Refusal::Quota)) => break,
                saved => _ = saved.unwrap(),
            }
        }
    };
    let set_again = async {
        for _ in 0..4 {
            owner.configure(project, vec![Setting::Quota(Some(90_000))]).await.unwrap().saved().unwrap();
        }
    };
    tokio::join!(join_all([("a", 1000), ("g", 3000), ("z", 2000)].map(fill)), set_again);
    assert_eq!(owner.ledger(project, Recency::Fresh).await.unwrap().bytes(), 90_000);
}

#[test]
fn w20_a_growing_file_fits_in_a_quota_that_two_copies_would_not() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for (name, option) in [("reef", ""), ("vault", "--private --no-recovery-key")] {
        shell.script(&format!(
            "keel project create {name} {option}; keel project set {name} --quota 35MB
             head -c 20000000 /dev/urandom > log; head -c 20000000 /dev/urandom > other
             for round in 1 2 3 4 5; do head -c 1000000 /dev/urandom >> log; keel cp log keel://{name}/log; done
             echo end >> log; keel cp - keel://{name}/log < log; keel cat keel://{name}/log | cmp - log"
        ));
        let used = shell.json(&format!("project show {name}"), "used_bytes")[0].as_u64().unwrap();
        assert!((25_000_000..31_000_000).contains(&used), "six versions count {used} bytes");
        shell.fails(&format!("cp other keel://{name}/log"), 6, "quota");
    }
}

#[test]
fn w19_empty_files_fill_a_split_projects_quota_and_can_be_deleted() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel project set reef --quota 40kB --keep-versions 0
         keel admin split --at reef/m --yes; mkdir many more; (cd many; seq 100 349 | xargs touch; cd ../more; seq 100 249 | xargs touch)
         keel cp -r many keel://reef/z",
    );
    shell.fails("cp -r more keel://reef/y", 6, "quota");
    shell.script("keel rm -r --yes keel://reef/z/; keel cp -r more keel://reef/y");
}

/// Each copy has many saves under way, and they all find their ring's share full at once.
#[test]
fn w12_copies_fill_their_split_projects_before_they_are_told_that_those_are_full() {
    let cluster = Cluster::start();
    let (shell, names) = (&Shell::new(&cluster), ["reef1", "reef2", "reef3", "reef4"]);
    shell.script("mkdir many; cd many; seq 100 479 | xargs touch");
    for name in names {
        shell.script(&format!(
            "keel project create {name}; keel project set {name} --quota 40kB --keep-versions 0
             keel admin split --at {name}/m --yes"
        ));
    }
    std::thread::scope(|threads| {
        for name in names {
            threads.spawn(move || {
                shell.fails(&format!("cp -r --keep-going many keel://{name}/z"), 6, "over its quota");
                let shown = shell.script(&format!("keel project show {name} --json"));
                let shown: serde_json::Value = serde_json::from_str(&shown).unwrap();
                assert!((39_500..=40_000).contains(&shown["record_bytes"].as_u64().unwrap()), "{shown}");
            });
        }
    });
}
