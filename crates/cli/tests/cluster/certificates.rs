//! A certificate never seems to prove more than it does.

use keel_client::{Class, Recency};
use keel_proof::citation::Citation;
use keel_proof::{Answer, Condition, Document, Hash, Key, SaveProof, VersionNumber, encode};

use crate::harness::Cluster;
use crate::projects::Shell;

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_has_no_certificate_and_an_old_one_says_what_it_leaves_out() {
    let cluster = Cluster::start();
    let (shell, user) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    shell.script("keel project create trial --private --no-recovery-key; mkdir results; : > empty");
    for name in ["demo", "trial"] {
        shell
            .script(&format!("keel cp empty keel://{name}/results/a; keel cp empty keel://{name}/implied/a"));
        let marker = Key::new(user.project(name, Recency::Fresh).await.unwrap().id, "results/");
        user.save(&marker, "".into(), Condition::Always).await.unwrap().saved().unwrap();
        for folder in ["results/", "results", "implied/", "implied"] {
            shell.fails(
                &format!("certificate export keel://{name}/{folder} x.cert"),
                2,
                "what is in a folder",
            );
        }
        shell.fails(&format!("certificate export keel://{name}/mistyped x.cert"), 3, "no such file");
        assert_eq!(user.save_proof(name, &marker, VersionNumber(1)).await.unwrap_err().class(), Class::Usage);
        assert!(shell.read("x.cert").is_none());

        // Earlier releases exported this.
        let file = Key::new(marker.project, "results/a");
        let of_file = user.save_proof(name, &file, VersionNumber(1)).await.unwrap();
        let found =
            user.stat_stored(&marker, keel_client::Pick::Version(VersionNumber(1)), Recency::Fresh).await;
        let (certificate, proof) = found.unwrap().certificate_and_proof();
        let answer = Answer { certificate, proof, ..of_file.answer.clone() };
        shell.write("old.cert", SaveProof { path: marker.path, request: None, answer, ..of_file }.to_text());
        assert!(shell.run("certificate check old.cert").contains("nothing about the files in it"));
        for local in ["results", "empty"] {
            shell.fails(&format!("certificate check old.cert --local {local}"), 7, "of no file's bytes");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletions_certificate_does_not_read_as_an_empty_file() {
    let cluster = Cluster::start();
    let (shell, user) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    shell.script(": > empty; keel rm keel://demo/hello.txt; keel cp empty keel://demo/");
    let key = Key::new(user.project("demo", Recency::Fresh).await.unwrap().id, "hello.txt");
    let text = user.save_proof("demo", &key, VersionNumber(2)).await.unwrap().to_text();
    shell.write("gone.cert", format!("\u{feff}Here is the proof.\r\n\r\n{text}\r\nUna\r\n"));
    let said = shell.run("certificate check gone.cert");
    assert!(said.contains("hello.txt was deleted, by version 2") && !said.contains("bytes"), "{said}");
    shell.fails("certificate check gone.cert --local empty", 7, "was deleted");
    shell.run("certificate export keel://demo/empty empty.cert");
    assert!(shell.run("certificate check empty.cert --local empty").contains("0 bytes"));
}

#[test]
fn a_certificate_or_an_invitation_replaces_only_its_like() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel snapshot create keel://demo paper; echo 42 > counts.csv");
    for command in [
        "certificate export keel://demo/hello.txt",
        "certificate export keel://demo@paper",
        "admin invite ada --yes --out",
    ] {
        shell.fails(&format!("{command} counts.csv"), 2, "exists already");
        shell.script("grep -qx 42 counts.csv && : > out");
        shell.run(&format!("{command} out"));
        shell.run(&format!("{command} out"));
    }
}

#[test]
fn w23_a_readers_certificates_show_nothing_of_other_files() {
    let cluster = Cluster::start();
    let (owner, reader) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.script(
        "for text in first second; do
           echo $text | keel cp - keel://demo/open/a; echo $text dose | keel cp - keel://demo/patient/b
         done
         keel snapshot create keel://demo paper
         keel certificate export keel://demo@paper/open open; keel certificate export keel://demo@paper/patient other",
    );
    // Each file has the other request's id, which must confirm no guess.
    let nonce = |file| Citation::from_text(&owner.read(file).unwrap()).unwrap().request.unwrap().nonce;
    assert_ne!(nonce("open"), nonce("other"));
    owner.run(&format!("share demo {}", reader.profile.key().public()));
    let other = Citation::from_text(&owner.read("other").unwrap()).unwrap().id;
    let hashes = [Hash::of_bytes(b"first dose\n"), Hash::of_bytes(b"second dose\n"), other];
    for what in ["keel://demo/open/a", "--version 1 keel://demo/open/a", "keel://demo@paper/open"] {
        reader.run(&format!("certificate export {what} proof"));
        reader.run("certificate check proof");
        let text = reader.read("proof").unwrap();
        let of_a_citation = |_| encode(&Citation::from_text(&text).unwrap());
        let bytes = SaveProof::from_text(&text).map_or_else(of_a_citation, |proof| encode(&proof));
        for secret in hashes.iter().map(|hash| &hash.0[..]).chain([&b"patient"[..]]) {
            assert!(!bytes.windows(secret.len()).any(|part| part == secret), "{what} shows {secret:?}");
        }
    }
}
