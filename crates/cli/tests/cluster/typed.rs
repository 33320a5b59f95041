//! What people type, paste or look for works like the clean form, or the message names the cause or the way.

use std::process::Command;

use keel_client::HOME_VARIABLE;

use crate::harness::{Cluster, KEEL, fails, succeeds};
use crate::projects::Shell;

type Saving<'a> = &'a dyn Fn(&str) -> Vec<u8>;

fn command_of(shell: &Shell, user: &str, line: &str) -> Command {
    let mut command = shell.command(line);
    command.env(HOME_VARIABLE, shell.path(user));
    command
}

#[test]
fn another_tools_address_never_becomes_a_local_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for to in ["s3://backup/demo/", "someone@store.example:/backup/", "store:backup", "Keel://demo/copy/"] {
        for command in ["sync keel://demo", "cp -r keel://demo", "cp keel://demo/hello.txt"] {
            shell.fails(&format!("{command} {to}"), 2, "another tool's address");
        }
        shell.fails(&format!("cp {to} keel://demo/"), 2, "another tool's address");
        assert!(!shell.path(to.split('/').next().unwrap()).exists());
    }
    shell.run("sync keel://demo ./s3:/backup");
    shell.fails("sync keel://demo s3://backup", 2, "write ./s3://backup");
    shell.write("run-09:30.log", "kept");
    shell.run("cp run-09:30.log keel://demo/");
    assert_eq!(shell.run("cat keel://demo/run-09:30.log"), "kept");
}

#[test]
fn a_path_or_time_or_stream_that_could_mean_something_else_changes_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for path in ["~/incoming", "$HOME/incoming", "${DATA}/incoming", "~ada/incoming"] {
        for command in ["sync keel://demo", "cp keel://demo/hello.txt", "back-up-key", "admin prepare"] {
            shell.fails(&format!("{command} {path}"), 2, "no shell has expanded");
        }
        shell.fails(&format!("pending --journals={path}"), 2, "no shell has expanded");
        fails(shell.command("admin keygen").env(HOME_VARIABLE, path), 2, "no shell has expanded");
        assert!(!shell.path(path.split('/').next().unwrap()).exists());
    }
    shell.write("~$report.docx", "kept");
    shell.run("cp ~$report.docx keel://demo/a");
    shell.run("cp keel://demo/a ./~");

    let mut at_a_date = shell.command("cat --at 2020-03-01 keel://demo/a");
    fails(at_a_date.env("TZ", "JST-9"), 2, "2020-03-01T00:00:00+09:00 for the time here");

    let said = shell
        .script("keel cp - keel://demo/a <&- 2>&1 || echo $?; keel cat keel://demo/a 2>&1 >&- || echo $?");
    assert_eq!(said.matches(" is closed").count(), 2, "{said}");
    assert_eq!(said.lines().filter(|line| *line == "1").count(), 2, "{said}");
    shell.script("! keel cp /dev/stdin keel://demo/a <&-");
    assert_eq!(shell.run("cat keel://demo/a"), "kept");
}

#[test]
fn an_invitation_works_as_an_editor_or_a_mail_program_saves_it() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let utf16 = |text: &str, bytes: fn(u16) -> [u8; 2]| {
        Vec::from_iter(format!("\u{feff}{}", text.replace('\n', "\r\n")).encode_utf16().flat_map(bytes))
    };
    let saved: [Saving; 6] = [
        &|text| format!("\u{feff}{text}").into(),
        &|text| utf16(text, u16::to_le_bytes),
        &|text| utf16(text, u16::to_be_bytes),
        &|text| format!("Dear Zoë,\n\nrun keel login on this:\n\n{text}\nAda\n-- \nOcean lab\n").into(),
        &|text| [b"Hej S\xf8ren\n", text.as_bytes()].concat(),
        &|text| String::from_iter(text.lines().map(|line| format!("> {line}\n"))).into(),
    ];
    for (index, save) in saved.iter().enumerate() {
        shell.run(&format!("admin invite user{index} --out sent --yes"));
        let text = String::from_utf8(shell.read("sent").unwrap()).unwrap();
        let mut login = command_of(&shell, &format!("user{index}"), "login received");
        shell.write("received", save(&text[..text.len() - 9]));
        fails(&mut login, 1, "damaged or cut short");
        shell.write("received", save(&text));
        assert!(succeeds(&mut login).contains("You are enrolled"));
    }
    // However a key's backup is wrapped, it does not pass for an invitation.
    shell.run("back-up-key mine");
    shell.write("received", saved[3](&String::from_utf8(shell.read("mine").unwrap()).unwrap()));
    fails(&mut command_of(&shell, "victim", "login received"), 2, "is no invitation");
    succeeds(&mut command_of(&shell, "second", "login --backup received"));
}

#[test]
fn no_two_users_get_names_that_people_take_for_one() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let invite = |name| {
        let mut command = shell.command("admin invite --out sent --yes");
        command.arg(name);
        command
    };
    succeeds(&mut invite(" Jose\u{301}  Luis "));
    fails(&mut invite("josé luis"), 2, "the same name");
    assert!(succeeds(&mut command_of(&shell, "jose", "login sent")).contains("enrolled as José Luis."));
    fails(&mut invite("JOSÉ LUIS"), 2, "the same name");
    fails(&mut invite("José Luis "), 1, "enrolled already");
    fails(&mut invite(" "), 2, "may not be empty");
    succeeds(shell.command("share demo --right read").arg("Jose\u{301} Luis"));

    shell.run("project create theirs");
    assert_eq!(succeeds(&mut command_of(&shell, "jose", "ls")).lines().count(), 1);
    assert_eq!(succeeds(&mut command_of(&shell, "jose", "project ls")).lines().count(), 2);

    succeeds(shell.command("admin group lab --invitations 5 --yes --manager").arg("José Luis"));
    succeeds(&mut command_of(&shell, "jose", "group invite lab una"));
    fails(&mut command_of(&shell, "jose", "group invite lab Una"), 2, "the same name");
}

#[test]
fn ordinary_spellings_work_and_what_is_missing_names_the_way() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("--site Tokyo project create p --home TOKYO");
    shell.run("project set p --keep-for 30D --keep-versions Unlimited --quota 1.5tb");
    assert_eq!(shell.json("project show p", "quota"), [1_500_000_000_000_u64]);
    for line in ["project set p --quota 500", "admin set-quota p 500 --yes", "admin split --larger-than 500"]
    {
        shell.fails(line, 2, "give a unit, as in 500GB");
    }
    shell.fails("admin invite una --valid 30M --yes", 2, "minutes or months");
    shell.fails(
        "restore --at 2020-01-07T00:00:00.0Z keel://demo/hello.txt",
        3,
        "going back to 2020-01-07T00:00:00",
    );
    shell.fails("find keel://demo -name *.txt", 2, "keel ls -r");
    shell.fails("project rename p q", 2, "keel mv -r");

    // A read that shows nothing new has nothing to record.
    Shell::elsewhere(&cluster).script("echo news | keel cp - keel://demo/hello.txt");
    let mut read_only = Command::new("unshare");
    let script = r#"mount --bind -o ro "$KEEL_HOME" "$KEEL_HOME" && "$0" cat keel://demo/hello.txt"#;
    read_only.args(["-rm", "sh", "-c", script, KEEL]).env(HOME_VARIABLE, cluster.folder().join("home"));
    fails(&mut read_only, 1, "set KEEL_HOME to the copy");
}

#[test]
fn a_save_from_a_machine_whose_clock_is_wrong_names_the_clock() {
    let cluster = Cluster::start();
    for offset in ["-10m", "+10m"] {
        let mut command = Command::new("faketime");
        command.args(["-f", offset, KEEL, "--timeout", "5", "cp", "/etc/passwd", "keel://demo/a"]);
        let output = command.env(HOME_VARIABLE, cluster.folder().join("home")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("this machine's clock"), "{offset}: {said}");
    }
}

#[test]
fn a_download_needs_a_writable_profile_no_more_than_cat_does() {
    Shell::new(&Cluster::start()).script(
        r#"keel cp keel://demo/hello.txt first; unshare -rm sh -ec 'mount --bind -o ro "$KEEL_HOME" "$KEEL_HOME"
           keel cp keel://demo/hello.txt second || ! keel cat keel://demo/hello.txt'"#,
    );
}
