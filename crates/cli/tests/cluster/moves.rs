//! `keel mv`: one step within a ring, and honest about the rest.

use std::process::Stdio;

use keel_proof::Hash;

use crate::harness::Cluster;
use crate::projects::Shell;

/// What a command that succeeds says on standard error.
fn warnings(shell: &Shell, line: &str) -> String {
    let output = shell.command(line).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{line}: {said}");
    said
}

#[test]
fn a_reader_sees_a_folder_move_whole_or_not_at_all() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..200).for_each(|number| shell.write(&format!("t/{number}"), number.to_string()));
    shell.write("t/large", Hash::of_bytes(b"large").0.repeat(100_000));
    std::os::unix::fs::symlink("large", shell.path("t/link")).unwrap();
    std::fs::create_dir(shell.path("t/empty")).unwrap();
    shell.run("cp -r t keel://demo/f/0");
    let files = shell.run("ls -r keel://demo/f/").lines().count();

    std::thread::scope(|threads| {
        let mover = threads.spawn(|| {
            let step = |n| shell.json(&format!("mv -r keel://demo/f/{n} keel://demo/f/{}", n + 1), "atomic");
            (0..6).all(|n| step(n).iter().all(|atomic| atomic == true))
        });
        while !mover.is_finished() {
            let listing = shell.run("ls -r keel://demo/f/");
            assert_eq!(listing.lines().filter(|path| path[..3] == listing[..3]).count(), files, "{listing}");
            assert_eq!(listing.lines().count(), files, "{listing}");
        }
        assert!(mover.join().unwrap());
    });
    shell.run("verify -r keel://demo/f/6 --local t --read");
}

/// Moves a folder back and forth across 2,500 other files, and returns how many of its names each listing had.
fn names_seen_during_moves(shell: &Shell) -> Vec<usize> {
    shell.script("mkdir -p f/a; cd f; touch a/x $(seq -f m%g 2500); keel cp -r . keel://demo/f");
    std::thread::scope(|threads| {
        let mover = threads.spawn(|| {
            shell.script(
                "for _ in $(seq 40); do
                   keel mv -r keel://demo/f/a keel://demo/f/z; keel mv -r keel://demo/f/z keel://demo/f/a
                 done",
            )
        });
        let mut seen = Vec::new();
        while !mover.is_finished() {
            for line in ["ls -r keel://demo/f/", "ls keel://demo/f/"] {
                seen.push(shell.run(line).lines().filter(|name| !name.starts_with("f/m")).count());
            }
        }
        seen
    })
}

#[test]
fn a_listing_of_many_pages_sees_a_move_whole_or_not_at_all() {
    let seen = names_seen_during_moves(&Shell::new(&Cluster::start()));
    assert!(seen.iter().all(|names| *names == 1), "half of a move was seen: {seen:?}");
}

#[test]
fn a_listing_of_many_pages_shows_no_half_of_a_move_where_no_old_version_is_kept() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project set demo --keep-versions 0 --yes");
    shell.script("mkdir -p f/a1; cd f; touch a1/x $(seq -f m%g 2500); keel cp -r . keel://demo/f");
    // Each listing's count of the names of one file, or `None` if it gave up.
    let seen_during = |work: &str| {
        std::thread::scope(|threads| {
            let worker = threads.spawn(|| shell.script(&format!("for n in $(seq 80); do {work}; done")));
            let mut seen = Vec::new();
            while !worker.is_finished() {
                let listed = shell.command("ls -r keel://demo/f/").output().unwrap();
                let gave_up = String::from_utf8_lossy(&listed.stderr).contains("kept being moved");
                assert_eq!(listed.status.code(), Some(if gave_up { 5 } else { 0 }));
                let names = String::from_utf8(listed.stdout).unwrap();
                seen.push((!gave_up).then(|| names.lines().filter(|name| name.ends_with("/x")).count()));
            }
            seen
        })
    };
    let seen = seen_during("keel mv -r keel://demo/f/a$n keel://demo/f/a$((n + 1))");
    assert!(seen.iter().flatten().all(|names| *names == 1), "half of a move was seen: {seen:?}");
    let seen = seen_during("keel cp f/m1 keel://demo/f/z; keel rm keel://demo/f/z");
    assert!(seen.iter().all(|names| *names == Some(1)), "saves and deletes stopped a listing: {seen:?}");
}

#[test]
fn of_two_moves_of_one_file_at_once_only_one_happens() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for round in 0..5 {
        shell.run(&format!("cp keel://demo/hello.txt keel://demo/{round}/a"));
        let mv = |to| {
            let mut command = shell.command(&format!("mv keel://demo/{round}/a keel://demo/{round}/{to}"));
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        };
        let moved = ["b", "c"].map(mv).map(|mut child| child.wait().unwrap().success());
        let names = shell.run(&format!("ls keel://demo/{round}/"));
        assert!(
            moved[0] != moved[1] && names == format!("{round}/{}\n", if moved[0] { "b" } else { "c" }),
            "{names}"
        );
    }
}

#[test]
fn a_move_that_is_not_one_step_says_so() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..300).for_each(|number| shell.write(&format!("t/{number}"), number.to_string()));
    shell.run("cp -r t keel://demo/a");
    shell.run("admin split --at demo/m --yes");
    assert_eq!(warnings(&shell, "mv keel://demo/hello.txt keel://demo/greeting"), "");
    assert!(warnings(&shell, "mv -r keel://demo/a keel://demo/b").contains("takes 2 steps"));
    let long = "c".repeat(1000);
    assert!(warnings(&shell, &format!("mv -r keel://demo/b keel://demo/{long}")).contains("takes 6 steps"));
    assert!(warnings(&shell, &format!("mv -r keel://demo/{long} keel://demo/z")).contains("not atomic"));
    shell.run("project create other");
    assert!(warnings(&shell, "mv -r keel://demo/z keel://other").contains("not atomic"));
    shell.run("verify -r keel://other --local t --read");
    assert_eq!(shell.run("ls -r keel://demo"), "greeting\n");
}
