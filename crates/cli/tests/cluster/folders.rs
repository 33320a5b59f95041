//! A folder comes back as it went in, and a download stays in its folder. These need git and Python.

mod copies;
mod documents;
mod links;
mod mounts;
mod outages;

use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;

use keel_proof::{Condition, Key, Metadata};

use crate::harness::{Cluster, PATIENCE};
use crate::projects::Shell;

/// Every name in a folder, with its kind, permissions, time and target.
fn shape(shell: &Shell, folder: &str) -> String {
    shell.script(&format!("cd {folder}; find . -printf '%p %y %m %T@ %l\\n' | sort"))
}

/// The start of a command line for `keel` under the permissions that bind everyone but root.
fn unprivileged_keel() -> &'static str {
    match rustix::process::geteuid().is_root() {
        true => "setpriv --bounding-set=-dac_override,-dac_read_search keel",
        false => "keel",
    }
}

/// Saves files that no honest `keel` would save.
fn plant(cluster: &Cluster, files: &[(&str, &str, &str)]) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = cluster.profile().connect().unwrap().with_patience(PATIENCE);
        let project = user.client().project("demo").await.unwrap().id;
        for (path, mode, bytes) in files {
            let labels = Metadata::from([("x-amz-meta-mode".into(), mode.as_bytes().to_vec().into())]);
            let (key, bytes) = (Key::new(project, *path), bytes.as_bytes().to_vec().into());
            let save = user.prepare_save(&key, bytes, Condition::Always, labels).await.unwrap();
            user.submit(&save).await.unwrap().saved().unwrap();
        }
    });
}

#[test]
fn a_git_repository_comes_back_with_its_permissions_times_links_and_empty_folders() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "git init -q g; git -C g -c user.name=a -c user.email=a@b commit -q --allow-empty -m a; git -C g gc -q
         cd g; printf '#!/bin/sh\\n' > run; chmod 700 run; touch -d 2020-02-02 run; touch -d 1960-01-01 old
         ln -s run link; ln -s /no/where dangling; ln -s .. up
         mkdir -p empty private/empty; chmod 700 private .",
    );
    for command in ["sync", "cp -r"] {
        let (saved, back) = (format!("keel://demo/{}", &command[..2]), &command[..2]);
        shell.run(&format!("{command} g {saved}"));
        shell.run(&format!("verify -r {saved} --local g"));
        shell.run(&format!("{command} {saved} {back}"));
        assert_eq!(shape(&shell, back), shape(&shell, "g"));
        shell.script(&format!("git --git-dir {back}/.git fsck"));
        for (from, to) in [(&*saved, back), (back, &*saved)] {
            assert!(shell.run(&format!("sync {from} {to}")).starts_with("nothing to do"));
        }
    }

    for (change, complaint) in [
        ("chmod 755 g/run", "g/run: Keel has other permissions"),
        ("touch g/run", "g/run: Keel has another modification time"),
        ("chmod 750 g/private", "g/private: Keel has other permissions"),
        ("mkdir g/new", "g/new: it is not in Keel"),
        ("ln -sf old g/link", "g/link: Keel holds something else"),
        ("rm g/link; printf old > g/link", "g/link: Keel holds something else"),
    ] {
        let said =
            shell.script(&format!("{change}; keel verify -r keel://demo/sy --local g || echo exit $?"));
        assert!(said.contains(complaint) && said.ends_with("exit 7\n"), "{change}: {said}");
        shell.script("keel sync g keel://demo/sy; keel verify -r keel://demo/sy --local g");
        shell.run("sync keel://demo/sy sy");
        shell.run("verify -r keel://demo/sy --local sy");
    }
}

#[test]
fn a_python_environment_runs_when_it_comes_back() {
    let cluster = Cluster::start();
    let said = Shell::new(&cluster).script(
        r#"python3 -m venv --without-pip env
           echo 'answer = 42' > "$(echo env/lib/python3*/site-packages)/lab.py"
           printf '#!%s\nimport lab\nprint(lab.answer)\n' "$PWD/env/bin/python" > env/bin/tool; chmod +x env/bin/tool
           keel sync env keel://demo/env; keel verify -r keel://demo/env --local env; rm -r env
           keel sync keel://demo/env env; env/bin/tool"#,
    );
    assert!(said.ends_with("\n42\n"), "{said}");
}

#[test]
fn a_read_only_folder_comes_back_and_is_kept_up_to_date() {
    let cluster = Cluster::start();
    let (shell, keel) = (Shell::new(&cluster), unprivileged_keel());
    shell.script("mkdir -p up/a/gone; echo 1 | tee up/a/file > up/a/gone/file");
    for change in ["true", "echo 2 > up/a/file; rm -r up/a/gone"] {
        shell.script(&format!(
            "chmod -R u+w up; {change}; chmod -R a-w up; keel sync --delete up keel://demo/s"
        ));
        shell.script(&format!("{keel} sync --delete keel://demo/s down; diff -r up down"));
        assert_eq!(shell.script("find down -perm /222"), "");
    }
    shell.script("chmod -R u+w up down");
}

#[test]
fn what_cannot_be_stored_is_named_and_fails_alone() {
    let cluster = Cluster::start();
    let (shell, keel) = (Shell::new(&cluster), unprivileged_keel());
    let long = vec!["x".repeat(250); 5].join("/");
    shell.script(&format!(
        "mkdir -p n/bad-folder; echo a | tee n/good n/bad-file > n/bad-folder/a; keel sync n keel://demo/sync
         echo b > n/good; chmod 0 n/bad-file n/bad-folder; mkfifo n/bad-pipe; mkdir -p n/bad-long/{long}
         echo b > n/$(printf 'bad\\351')"
    ));
    let _socket = UnixListener::bind(shell.path("n/bad-socket")).unwrap();
    let named = ["bad-file", "bad-folder", "bad-pipe", "bad-socket", "bad-long/x", "bad\\xe9"];
    for (command, code) in [
        ("sync --delete n keel://demo/sync", 1),
        ("cp -r n keel://demo/cp", 1),
        ("verify -r keel://demo/sync --local n", 7),
    ] {
        let said = shell.script(&format!("{keel} {command} 2>&1 || echo exit $?"));
        assert!(said.ends_with(&format!("exit {code}\n")), "{said}");
        named.iter().for_each(|name| assert!(said.contains(&format!("n/{name}")), "{name}: {said}"));
        shell.script(&format!("{keel} {command} --exclude 'bad*'"));
    }
    // What could not be read was not taken for deleted.
    let saved = "cat keel://demo/sync/good keel://demo/cp/good keel://demo/sync/bad-file";
    assert_eq!(shell.run(&format!("{saved} keel://demo/sync/bad-folder/a")), "b\nb\na\na\n");
    let said =
        shell.script("keel cp n/bad? n/good keel://demo/named/ 2>&1 || keel cat keel://demo/named/good");
    assert!(said.ends_with("its name is not UTF-8\nb\n"), "{said}");
    shell.script("keel cp n/bad? keel://demo/renamed; chmod 700 n/bad-folder");
}

/// DS3.
#[test]
fn no_marker_passes_a_folder_that_cannot_be_examined() {
    let cluster = Cluster::start();
    let (shell, keel) = (Shell::new(&cluster), unprivileged_keel());
    shell.script("mkdir -p job/out job/lost+found; echo rows > job/out/table; touch job/done");
    // The second lets its names be read, and nothing else.
    for mode in ["0", "400"] {
        for copy in ["sync", "cp -r"] {
            shell.script(&format!("chmod {mode} job/out; ! {keel} {copy} job keel://demo/job"));
            assert_eq!(shell.run("ls keel://demo"), "hello.txt\n", "{copy} with mode {mode}");
        }
    }
    shell.script(&format!("chmod 700 job/out; chmod 0 job/lost+found; ! {keel} sync job keel://demo/job"));
    assert_eq!(shell.run("cat keel://demo/job/done keel://demo/job/out/table"), "rows\n");
    shell.script("chmod 700 job/lost+found");
}

/// A pipe holds no bytes, so it does not hold back the other deletes. Its name has not been deleted, though.
#[test]
fn a_sync_keeps_a_file_whose_place_a_pipe_has_taken() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir n; echo a | tee n/kept n/deleted > n/other; keel sync n keel://demo/n");
    shell.script("rm n/kept n/deleted; mkfifo n/kept; ! keel sync --delete n keel://demo/n");
    assert_eq!(shell.run("cat keel://demo/n/kept"), "a\n");
    shell.script("! keel cat keel://demo/n/deleted");
}

#[test]
fn no_link_lets_a_download_write_or_delete_outside_its_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir outside; echo safe > outside/file");
    let before = shape(&shell, "outside");
    let attempt = |command: &str| {
        shell.command(command).output().unwrap();
        assert_eq!(
            (shape(&shell, "outside"), shell.script("cat outside/file")),
            (before.clone(), "safe\n".into())
        );
    };
    let links = [("s/folder", "120777", "../outside"), ("s/file", "120777", "../outside/file")];
    let through = [("s/folder/", "40777", ""), ("s/folder/file", "100777", "x"), ("s/folder/new/a", "", "x")];
    for (at, command) in ["cp -r", "sync", "sync --delete --force"].into_iter().enumerate() {
        // The links arrive first, and then what would go through them. At last both arrive together.
        plant(&cluster, &links);
        shell.run(&format!("{command} keel://demo/s down{at}"));
        plant(&cluster, &through);
        plant(&cluster, &[("s/file", "100777", "x")]);
        attempt(&format!("{command} keel://demo/s down{at}"));
        attempt(&format!("{command} keel://demo/s fresh{at}"));
        shell.run("rm -r keel://demo/s");
    }

    plant(&cluster, &[("s/file", "100644", "x")]);
    shell.script("mkdir own; cd own; for name in stray folder; do ln -s ../outside $name; done");
    shell.script("ln -s ../outside/file own/file");
    attempt("cp keel://demo/s/file own/file");
    attempt("cp keel://demo/s/file own/folder");
    attempt("sync --delete --force keel://demo/s own");
    assert_eq!(shell.script("find own -path '*/.keel-kept-*' -o -printf '%p %y\\n'"), "own d\nown/file f\n");

    let draft = keel_client::Draft::hidden_name("file".as_ref());
    for link in ["ln -s ../outside/new", "ln -s ../outside/file"] {
        shell.script(&format!("rm -f own/{draft}; {link} own/{draft}"));
        attempt("cp -r keel://demo/s own");
    }
    shell.script(&format!("rm own/{draft}; ln outside/file own/{draft}"));
    attempt("cp -r keel://demo/s own");
}

#[test]
fn a_file_or_folder_that_the_user_names_keeps_its_permissions() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    plant(&cluster, &[("s/", "40777", ""), ("s/f", "100755", "x")]);
    for mode in ["664", "660", "600", "444"] {
        let script = format!(
            "umask 022; rm -f f; touch f; chmod {mode} f; keel cp keel://demo/s/f f >&2; stat -c %a f"
        );
        assert_eq!(shell.script(&script).trim(), mode);
    }
    let script = "mkdir -m 700 home; cd home; keel cp -r keel://demo/s '' >&2 || echo $?; stat -c %a .";
    assert_eq!(shell.script(script), "2\n700\n");
}

#[test]
fn an_object_with_bytes_and_a_folders_name_is_never_dropped_and_stops_no_other_file() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let objects = ["x/", "x/a", "x/sub/", "x/sub/b"];
    plant(&cluster, &objects.map(|path| (path, "100644", "precious")));
    shell.run("project create other");
    shell.fails("mv -r keel://demo/x keel://other", 2, "nothing was moved");
    assert_eq!(shell.run("cat keel://demo/x/"), "precious");
    for (command, folder) in [("sync", "synced"), ("cp -r", "copied")] {
        shell.fails(&format!("{command} --keep-going keel://demo/x {folder}"), 1, "named like a folder");
        assert_eq!(shell.script(&format!("cat {folder}/a {folder}/sub/b")), "preciousprecious");
    }
}

#[test]
fn no_message_lets_a_name_drive_the_terminal_or_fails_on_a_full_disk() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let name = "x\x1b]0;owned\x07";
    shell.write(&format!("{name}/a"), "");
    for line in [format!("cp {name} keel://demo/"), format!("verify keel://demo/hello.txt --local {name}/b")]
    {
        // With this variable, standard error is written as if it were a terminal.
        let said = shell.command(&line).env("CLICOLOR_FORCE", "1").output().unwrap().stderr;
        assert!(!said.is_empty() && !said.contains(&0x1b), "{line}: {}", said.escape_ascii());
    }
    let script =
        "exec 2>/dev/full; keel cat keel://demo/none || echo $?; keel --json cat keel://demo/none || echo $?
                  keel restore -r --at 0s keel://demo >/dev/null || echo $?";
    assert_eq!(shell.script(script), "3\n3\n");
}

#[test]
fn a_copy_to_standard_output_under_any_name_has_only_the_files_bytes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("seq 1000 > sent; keel cp sent keel://demo/");
    for name in ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "/dev/fd/3"] {
        shell.script(&format!("keel cp keel://demo/sent {name} > got 3>&1; cmp sent got"));
    }
}

#[test]
fn restoring_a_folder_that_never_existed_fails() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("cp keel://demo/hello.txt keel://demo/results/a");
    for command in ["restore -r", "restore -r --at 1s"] {
        shell.fails(&format!("{command} keel://demo/reslts"), 3, "never been such a folder");
        shell.fails(&format!("{command} keel://demo/results/a"), 3, "never been such a folder");
        shell.run(&format!("{command} keel://demo/results"));
    }
}

#[test]
fn a_writer_cannot_make_a_download_setuid_or_open_up_the_folder_that_the_user_named() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    plant(&cluster, &[("s/", "40777", ""), ("s/program", "106755", "x")]);
    plant(&cluster, &[("long/link", "120777", &"x".repeat(5000))]);
    let mode = |name| shell.path(name).metadata().unwrap().permissions().mode() & 0o7777;
    for command in ["cp -r", "sync"] {
        shell.script(&format!("rm -rf home; mkdir -m 700 home; keel {command} keel://demo/s home"));
        assert_eq!([mode("home"), mode("home/program")], [0o700, 0o755]);
        shell.fails(&format!("{command} keel://demo/long home"), 1, "too long to be one");
    }
    shell.script("chmod 600 home/program; keel cp keel://demo/s/program home/");
    assert_eq!(mode("home/program"), 0o600);
}

#[test]
fn the_other_commands_know_links_and_folders() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p t/empty t/full; printf abc > t/full/a; ln -s full/a t/link; keel cp -r t keel://demo/t",
    );
    assert_eq!(shell.run("ls keel://demo/t"), "t/empty/\nt/full/\nt/link\n");
    assert_eq!(shell.run("ls -r keel://demo/t"), "t/empty/\nt/full/a\nt/link\n");
    assert_eq!(shell.run("ls keel://demo/t/empty"), "");
    assert_eq!(shell.json("du keel://demo/t", "files"), [0, 1, 2]);
    assert_eq!(shell.json("stat keel://demo/t/link", "target"), ["full/a"]);
    assert_eq!(shell.json("stat keel://demo/t/empty/", "kind"), ["folder"]);
    assert_eq!(shell.run("cat keel://demo/t/link"), "abc");
    shell.fails("cat keel://demo/t/empty/", 2, "is a folder");
    shell.fails("cp t/full/a ./t/full/a keel://demo/", 2, "two sources");

    assert_eq!(shell.run("mv -r keel://demo/t keel://demo/u"), "moved 2 of 2 files\n");
    assert_eq!(shell.run("rm -r keel://demo/u"), "deleted 2 of 2 files\n");
    shell.fails("ls keel://demo/u/", 3, "nothing there");
    shell.script("keel restore -r keel://demo/u; keel cp -r keel://demo/u back");
    assert_eq!(shape(&shell, "back"), shape(&shell, "t"));
    shell.script("keel cp -r keel://demo/u/ keel://demo; keel verify -r keel://demo --local t --allow-extra");

    shell.script("rm -r t/full; echo x > t/full");
    shell.save_by_any_name("full", "x\n");
    shell.fails("verify -r keel://demo --local t", 7, "1 local files are not saved");
}
