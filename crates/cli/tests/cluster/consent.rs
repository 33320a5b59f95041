//! No command erases, empties, replaces or decrypts without saying how much, and asking.

use std::process::Stdio;

use crate::harness::{Cluster, KEEL, eventually};
use crate::projects::Shell;

/// What a command that succeeds says on standard error.
pub fn told(shell: &Shell, line: &str) -> String {
    let output = shell.command(line).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{line}: {said}");
    said
}

/// Runs a command at a terminal, and says yes to its question once the script `meanwhile` has run. Returns all that it said.
fn agreed_after(shell: &Shell, line: &str, meanwhile: &str) -> String {
    shell.script(&format!(
        "rm -f said; {{ until grep -qs 'Go ahead' said; do sleep 0.1; done; ( {meanwhile} ) >&2; echo y; }} |
         script -qefc '{KEEL} {line}' said > /dev/null || true"
    ));
    String::from_utf8(shell.read("said").unwrap()).unwrap()
}

/// AG5.
#[test]
fn a_project_is_erased_only_in_the_state_that_its_owner_was_asked_about() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create p; echo 1 | keel cp - keel://p/z; keel admin split --at p/m --yes");
    let stays = |line: &str, meanwhile: &str| {
        let said = agreed_after(&shell, line, meanwhile);
        assert!(said.contains("so it stays"), "{meanwhile}: {said}");
    };
    stays("project rm --erase-files p", "echo 2 | keel cp - keel://p/z");
    stays("project rm --erase-files p", "keel mv keel://p/z keel://p/y");
    assert_eq!(shell.run("cat keel://p/y"), "2\n");
    shell.run("rm keel://p/y");
    stays("project rm --erase-history p", "echo 3 | keel cp - keel://p/a; keel rm keel://p/a");
    assert_eq!(shell.run("cat --version 1 keel://p/a"), "3\n");
    let said = agreed_after(&shell, "project rm --erase-history p", "echo 4 | keel cp - keel://demo/a");
    assert!(said.contains("removed p"), "{said}");
}

#[test]
fn a_copy_replaces_for_good_only_the_versions_that_it_asked_about() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project set demo --keep-versions 0 --yes; echo old | keel cp - keel://demo/d/a; mkdir d; echo mine > d/a",
    );
    agreed_after(&shell, "cp -r d keel://demo/d", "echo hers | keel cp - keel://demo/d/a");
    assert_eq!(shell.run("cat keel://demo/d/a"), "hers\n");
    agreed_after(&shell, "cp -r d keel://demo/d", "true");
    assert_eq!(shell.run("cat keel://demo/d/a"), "mine\n");
}

#[test]
fn tighter_limits_erase_nothing_without_a_yes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create paper; keel admin split --at paper/m --yes
         for text in 1 22 333; do printf $text | keel cp - keel://paper/a; done
         printf 4444 | keel cp - keel://paper/z; keel rm keel://paper/z",
    );
    shell.fails("project set paper --keep-for 6m --yes", 2, "write 6min or 6months");
    shell.fails("project set paper --keep-for 0", 2, "3 old versions, 7 B. Nothing was changed; add --yes");
    shell.fails("project set paper --keep-versions 0 --quota 1GB", 2, "3 old versions, 7 B");
    shell.fails("project set paper --keep-versions 1", 2, "1 old version, 1 B");
    assert_eq!(shell.json("project show paper", "keep_seconds"), [30 * 24 * 3600]);
    assert!(shell.json("project show paper", "quota")[0].is_null());

    // Limits that erase nothing need no yes.
    assert_eq!(told(&shell, "project set paper --keep-for 6min --keep-versions 2"), "");
    assert!(shell.run("project show paper").contains("6min"));
    assert_eq!(shell.run("cat --version 1 keel://paper/a"), "1");
    assert!(told(&shell, "project set paper --keep-versions 1 --yes").contains("1 old version, 1 B"));
    eventually("that much is erased", || shell.json("project show paper", "old_bytes") == [6]);
}

#[test]
fn a_script_empties_a_project_unasked_only_if_that_can_be_undone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell
        .script("keel project create p; printf 1 | keel cp - keel://p/a; printf 22 | keel cp - keel://p/b/c");
    assert_eq!(shell.run("rm -r --dry-run keel://p"), "would delete keel://p/a\nwould delete keel://p/b/c\n");
    assert_eq!(shell.run("rm -n keel://p/a"), "would delete keel://p/a\n");
    shell.fails("rm -n keel://p/mistyped", 3, "no such file");
    shell.fails("rm -n --if-version 7 keel://p/a", 4, "conflict");
    shell.fails("rm -n --erase-version 1 keel://p/a", 2, "latest");
    let said = told(&shell, "rm -r keel://p");
    assert!(said.contains("all of p: 2 files, 3 B; `keel restore` can undo that for 30days"), "{said}");
    assert_eq!(shell.run("rm -n --erase-version 1 keel://p/a"), "would erase version 1 of keel://p/a\n");
    shell.run("restore -r keel://p");
    assert!(told(&shell, "rm --erase-version 1 keel://p/a").contains("for good: 1 version, 1 B"));

    shell.run("project set p --keep-for 1h");
    shell.fails("rm -r keel://p/", 2, "for 1h. Nothing was changed");
    shell.fails("restore -r --at 1d --delete keel://p", 3, "left alone");
    shell.script(
        "keel project create q; keel project set q --keep-versions 0; printf 1 | keel cp - keel://q/a",
    );
    shell.fails("rm -r keel://q", 2, "cannot be undone");
    shell.fails("restore -r --at 1d --delete keel://q", 2, "cannot be undone");
    assert_eq!(shell.run("ls -r keel://q"), "a\n");
    shell.run("rm -r --yes keel://q");
    assert_eq!(shell.run("ls -r keel://q"), "");
}

#[test]
fn a_person_at_a_terminal_is_asked_and_a_scripts_input_is_left_alone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let at_a_terminal = |answer: &str| {
        shell.script(&format!(
            "echo {answer} | script -qec '{KEEL} rm -r keel://demo' said > /dev/null || true"
        ));
        assert!(String::from_utf8(shell.read("said").unwrap()).unwrap().contains("Go ahead? [y/N]"));
        shell.run("ls keel://demo")
    };
    assert_eq!(at_a_terminal("n"), "hello.txt\n");
    assert_eq!(at_a_terminal("y"), "");
    shell.write("yes", "y\n");
    let mut piped = shell.command("project set demo --keep-for 0");
    piped.stdin(Stdio::from(std::fs::File::open(shell.path("yes")).unwrap()));
    crate::harness::fails(&mut piped, 2, "--yes");
}

#[test]
fn a_move_replaces_nothing_without_a_word() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "for run in 7 8 9; do printf $run | keel cp - keel://demo/run-$run/out.csv; done
         printf 7 | keel cp - keel://demo/again/out.csv",
    );
    assert_eq!(told(&shell, "mv -r keel://demo/run-7 keel://demo/archive/"), "");
    shell.fails(
        "mv -r keel://demo/run-8 keel://demo/archive/",
        2,
        "replaces keel://demo/archive/out.csv: 1 file",
    );
    shell.fails("mv keel://demo/run-8/out.csv keel://demo/archive/", 2, "add --yes");
    shell.fails("mv keel://demo/run-8/out.csv keel://demo/archive", 2, "end the address with /");
    shell.fails("mv keel://demo/run-8/out.csv keel://demo/archive/../out.csv", 2, "does not resolve");
    assert_eq!(shell.run("cat keel://demo/archive/out.csv keel://demo/run-8/out.csv"), "78");
    // A move that was cut short has left the same bytes under both names.
    assert_eq!(
        told(&shell, "mv -r keel://demo/again keel://demo/archive/"),
        "keel: keel://demo/archive/ exists, so this merges the two folders\n"
    );
    assert!(
        told(&shell, "mv keel://demo/run-8/out.csv keel://demo/archive/out.csv").contains("this replaces")
    );

    shell.run("project set demo --keep-versions 0 --yes");
    shell.fails("mv keel://demo/run-9/out.csv keel://demo/archive/out.csv", 2, "cannot be undone");
    shell.run("mv -r --yes keel://demo/run-9 keel://demo/archive/");
    assert_eq!(shell.run("cat keel://demo/archive/out.csv"), "9");
}

#[test]
fn a_move_between_private_projects_that_was_cut_short_is_simply_run_again() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "for name in one two; do keel project create --private --no-recovery-key $name; echo same | keel cp - keel://$name/d/a; done
         keel mv -r keel://one/d keel://two/d; echo else | keel cp - keel://one/d/a",
    );
    shell.fails("mv -r keel://one/d keel://two/d", 2, "--yes");
    assert_eq!(shell.run("cat keel://two/d/a"), "same\n");
}

#[test]
fn nothing_leaves_a_private_project_for_a_plain_one_without_a_yes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create --private --no-recovery-key trial; keel project create --private --no-recovery-key other
         printf secret | keel cp - keel://trial/d/a",
    );
    for line in [
        "mv keel://trial/d/a keel://demo/",
        "mv -r keel://trial/d keel://demo/d",
        "cp keel://trial/d/a keel://demo/",
        "cp -r keel://trial/d keel://demo/d",
        "sync keel://trial/d keel://demo/d",
    ] {
        shell.fails(line, 2, "trial is private and demo is not");
    }
    assert_eq!(shell.run("ls -r keel://demo"), "hello.txt\n");
    shell.run("mv keel://trial/d/a keel://other/");
    assert!(told(&shell, "mv --yes keel://other/a keel://demo/").contains("in the clear"));
    assert_eq!(shell.run("cat keel://demo/a"), "secret");
}

#[test]
fn no_command_erases_a_file_that_it_does_not_name_without_a_yes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let then = shell.script(
        "{ keel project create p; keel project set p --keep-versions 0 --yes; echo old | keel cp - keel://p/README; } >&2; sleep 3
         date -u +%FT%T.%NZ",
    );
    shell.script(
        "sleep 3; mkdir d; echo work > d/a; keel cp d/a keel://p/d/a; cp -a d same; echo other > d/a",
    );
    let restore = format!("restore -r --delete --at {} keel://p", then.trim());
    for line in ["cp -r d keel://p/d", "rm -r keel://p/d", &restore] {
        shell.fails(line, 2, "cannot be undone. Nothing was changed");
    }
    assert_eq!(shell.run("cat keel://p/d/a"), "work\n");
    shell.script("keel cp -r same keel://p/d; keel cp -r d keel://p/d --yes; keel rm -r keel://p/d --yes");
    assert_eq!(shell.run("ls keel://p"), "README\n");
}

#[test]
fn a_share_that_names_no_right_asks_before_it_lowers_one() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let me = shell.json("whoami", "key")[0].as_str().unwrap().to_owned();
    let other = shell.run("admin keygen other.key").trim().to_owned();
    shell.run("project create paper");
    assert_eq!(told(&shell, &format!("share paper {other}")), "");
    shell.run(&format!("share paper {other} --right write"));
    assert!(told(&shell, &format!("share paper {other}")).contains("this lowers it to read"));

    shell.run(&format!("share paper {other} --right owner"));
    shell.script(&format!("echo n | script -qec '{KEEL} share paper {me}' said > /dev/null || true"));
    assert!(String::from_utf8(shell.read("said").unwrap()).unwrap().contains("to read. Go ahead? [y/N]"));
    assert_eq!(shell.json("project members paper", "right"), ["own", "own"]);
    assert_eq!(told(&shell, &format!("share paper {me} --right write")), "");
    assert_eq!(shell.json("project members paper", "right"), ["own", "write"]);
}
