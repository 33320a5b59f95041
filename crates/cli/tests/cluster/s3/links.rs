//! A link is followed, or its read fails: in the library, the command and the gateway.

use keel::{ErrorKind, Keel, Options};

use super::*;

const TREE: &str = "mkdir -p t/open/set t/open/store/deep; cd t; echo hidden > secret; cd open
    echo some rows > store/b; echo deep > store/deep/c; cd set
    ln -s ../store/b good; ln -s good twice; ln -s ../../secret above; ln -s ../../none above-none
    ln -s ../store folder; ln -s loop loop; ln -s none dangling; ln -s /etc/hosts absolute
    ln -s ../../../demo/secret out; ln -s folder/../good dots; cd ../..; keel cp -r ./ keel://$project/";

const UNREADABLE: [&str; 7] = ["folder", "loop", "dangling", "absolute", "out", "dots", "folder/deep/c"];

async fn following(shell: &Shell<'_>, name: &str) -> keel::Project {
    let mut options = Options::default();
    options.profile = Some(shell.profile.folder().into());
    options.timeout = Some(PATIENCE);
    Keel::open_with(options).await.unwrap().project(name).await.unwrap().following_links()
}

fn sizes(page: &str) -> Vec<(&str, &str)> {
    elements(page, "Key").into_iter().zip(elements(page, "Size")).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_is_read_as_its_file_or_not_at_all() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!(
        "keel project create --private --no-recovery-key vault; (project=demo; {TREE}); cd t; keel cp -r ./ keel://vault/
         keel admin split --at demo/open/sf --yes; keel snapshot create demo then
         echo other bytes | keel cp - keel://demo/open/store/b"
    ));
    let (gateway, read_only) = (Gateway::start(&shell, ""), Gateway::start(&shell, "--at 0s"));
    for (gateway, name, bytes) in [
        (&read_only, "demo", "other bytes\n"),
        (&gateway, "demo@then", "some rows\n"),
        (&read_only, "vault", "some rows\n"),
    ] {
        let project = following(&shell, name).await;
        let bucket = name.replace('@', ".AT.");
        let page = gateway.ask(&format!("GET /{bucket}?prefix=open%2Fset%2F"), &[], "").1;
        let listed = sizes(&page);
        let entries = project.list("open/set").collect().await.unwrap();
        assert_eq!([listed.len(), entries.len()], [10, 10]);
        for link in ["open/set/good", "open/set/twice"] {
            assert_eq!(project.read(link).await.unwrap(), bytes);
            assert_eq!(shell.run(&format!("cat keel://{name}/{link}")), bytes);
            assert_eq!(
                shell.script(&format!("keel cp keel://{name}/{link} got >&2; test ! -L got; cat got")),
                bytes
            );
            assert_eq!(gateway.ask(&format!("GET /{bucket}/{link}"), &[], ""), (200, bytes.into()));
            assert!(listed.contains(&(link, &bytes.len().to_string())), "{listed:?}");
            let entry = project.stat(link).await.unwrap();
            assert!(entries.contains(&entry) && entry.target.unwrap().entry.path == "open/store/b");
        }
        for link in UNREADABLE.map(|name| format!("open/set/{name}")) {
            assert_eq!(project.read(&link).await.unwrap_err().kind(), ErrorKind::Invalid, "{link}");
            shell.fails(&format!("cat keel://{name}/{link}"), 2, "is a link");
            let (status, why) = gateway.ask(&format!("GET /{bucket}/{link}"), &[], "");
            assert!(status == 409 && why.contains("is a link"), "{link}: {why}");
        }
        assert_eq!(gateway.status(&format!("GET /{bucket}?prefix=open%2Fset%2Ffolder%2F"), &[], ""), 409);
        assert_eq!(gateway.status(&format!("HEAD /{bucket}/open/set/dangling"), &[], ""), 200);
        assert_eq!(gateway.status(&format!("GET /{bucket}/open/set/good/none"), &[], ""), 404);
    }
    assert_eq!(gateway.status("GET /demo/open/set/good?versionId=1", &[], ""), 409);
    shell.run("snapshot create demo later");
    assert_eq!(gateway.status("PUT /demo/copy", &["x-amz-copy-source:demo.AT.later/open/set/good"], ""), 200);
    assert_eq!(gateway.copy_in_parts("demo.AT.later/open/set/good", "demo/joined", &[]), 200);
    assert_eq!(gateway.status("DELETE /demo/open/set/good", &[], ""), 204);
    assert_eq!(
        shell.run("cat keel://demo/copy keel://demo/joined keel://demo/open/store/b"),
        "other bytes\n".repeat(3)
    );
}

#[test]
fn where_its_file_can_be_deleted_a_link_is_listed_and_its_read_fails() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("project=demo; {TREE}"));
    let gateway = Gateway::start(&shell, "");
    let page = gateway.ask("GET /demo?prefix=open%2Fset%2F", &[], "").1;
    let listed = sizes(&page);
    assert_eq!(listed.len(), 10);
    // The file has 10 bytes, and so has the text of the first link.
    assert!(
        listed.contains(&("open/set/good", "11")) && listed.contains(&("open/set/twice", "4")),
        "{listed:?}"
    );
    for link in ["demo/open/set/good", "demo/open/set/twice"] {
        let (status, why) = gateway.ask(&format!("GET /{link}"), &[], "");
        assert!(status == 409 && why.contains("open/store/b") && why.contains("keel s3 --at 0s"), "{why}");
        assert_eq!(gateway.status(&format!("HEAD /{link}"), &[], ""), 200);
        assert_eq!(gateway.status("PUT /demo/copy", &[&format!("x-amz-copy-source:{link}")], ""), 409);
    }
    for link in UNREADABLE {
        let (status, why) = gateway.ask(&format!("GET /demo/open/set/{link}"), &[], "");
        assert!(status == 409 && why.contains("is a link"), "{link}: {why}");
    }
    assert_eq!(gateway.status("GET /demo?prefix=open%2Fset%2Ffolder%2F", &[], ""), 409);
    assert_eq!(gateway.status("HEAD /demo/open/set/dangling", &[], ""), 200);
    assert_eq!(gateway.status("GET /demo/open/set/good/none", &[], ""), 404);
}

#[test]
fn a_tool_that_wants_the_link_itself_gets_it() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("project=demo; {TREE}"));
    assert_eq!(
        Gateway::start(&shell, "--keep-links").ask("GET /demo/open/set/good", &[], "").1,
        "../store/b"
    );
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.status("PUT /demo/a.rclonelink", &["x-amz-meta-mode:0120777"], "secret"), 200);
    assert_eq!(gateway.ask("GET /demo/a.rclonelink", &[], "").1, "secret");
    assert_eq!(shell.script("keel sync keel://demo/open back >&2; readlink back/set/good"), "../store/b\n");
}

#[test]
fn no_link_leads_out_of_a_public_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("project=demo; {TREE}"));
    let gateway = Gateway::public(&shell, "keel://demo/open");
    assert!(gateway.unsigned("GET /demo/open/set/twice", &[]).1.ends_with("some rows\n"));
    for name in ["above", "above-none"] {
        let (status, answer) = gateway.unsigned(&format!("GET /demo/open/set/{name}"), &[]);
        assert!(status == 409 && answer.contains("outside the public folder"), "{answer}");
    }
    let own_size = "../../secret".len().to_string();
    assert_eq!(sizes(&gateway.unsigned("GET /demo?prefix=open/set/above", &[]).1)[0].1, own_size);
    assert!(gateway.unsigned("HEAD /demo/open/set/above", &[]).1.contains(&format!("length: {own_size}\r")));
}

#[test]
fn a_listing_shows_each_target_as_it_was_at_its_first_page() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir t; cd t; echo 1 | tee a > b; ln -s a c; ln -s b d; keel cp -r . keel://demo/t");
    let gateway = Gateway::public(&shell, "keel://demo/t");
    let first = gateway.unsigned("GET /demo?list-type=2&max-keys=2&prefix=t%2F", &[]).1;
    shell.script("echo much longer | keel cp - keel://demo/t/a; keel rm keel://demo/t/b");
    let token = element(&first, "NextContinuationToken").unwrap();
    let second =
        gateway.unsigned(&format!("GET /demo?continuation-token={token}&list-type=2&prefix=t%2F"), &[]).1;
    assert_eq!(elements(&second, "Key"), ["t/c", "t/d"]);
    assert_eq!(elements(&second, "Size"), elements(&first, "Size"));
    let etags = elements(&second, "ETag");
    assert_eq!(etags[0], etags[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_link_is_moved_or_copied_onto_its_own_file() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p t/store t/view; cd t; echo data > store/x; echo other > other; ln -s store latest
         ln -s ../store/x view/x; ln -s view/x twice; ln -s latest/x behind; keel cp -r ./ keel://demo/",
    );
    let project = following(&shell, "demo").await;
    for link in ["view/x", "twice", "behind"] {
        shell.fails(&format!("mv keel://demo/{link} keel://demo/store/x"), 2, "may not replace that file");
        let renamed = project.rename(link, "store/x", keel::Condition::Always).await;
        assert_eq!(renamed.unwrap_err().kind(), ErrorKind::Invalid);
    }
    for command in ["mv -r", "cp -r", "sync --force"] {
        shell.fails(&format!("{command} keel://demo/view keel://demo/store"), 2, "may not replace that file");
    }
    shell.run("mv keel://demo/twice keel://demo/other");
    assert_eq!(shell.run("cat keel://demo/store/x keel://demo/other"), "data\ndata\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_behind_a_link_passes_for_missing_or_for_all() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p t/v2/b; cd t; echo 1 > v2/b/x; ln -s v2 latest; keel cp -r ./ keel://demo/");
    let gateway = Gateway::start(&shell, "");
    let project = following(&shell, "demo").await;
    for command in ["ls", "stat", "log", "du", "verify", "rm -r"] {
        shell.fails(&format!("{command} keel://demo/latest/b"), 2, "is a link to the folder");
    }
    assert_eq!(shell.run("ls keel://demo/latest"), "latest\n");
    for _ in ["empty", "with a file that was saved there"] {
        for command in ["sync", "cp -r", "diff"] {
            shell.fails(
                &format!("{command} keel://demo/latest/b keel://demo/v2/b"),
                2,
                "is a link to the folder",
            );
        }
        for query in ["prefix=latest%2Fb%2F", "prefix=latest%2Fb%2F&versions="] {
            assert_eq!(gateway.status(&format!("GET /demo?{query}"), &[], ""), 409);
        }
        assert_eq!(project.list("latest/b").collect().await.unwrap_err().kind(), ErrorKind::Invalid);
        assert_eq!(gateway.status("PUT /demo/latest/b/new", &[], "new"), 200);
    }
    shell.run("rm -r --yes keel://demo/latest/b");
}

#[test]
fn no_history_is_listed_behind_what_was_a_link() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p t/store; echo x > t/store/x; ln -s store t/latest; keel cp -r t keel://demo/t; keel rm keel://demo/t/latest",
    );
    let gateway = Gateway::start(&shell, "");
    let (status, page) = gateway.ask("GET /demo?prefix=t%2Flatest%2F&versions=", &[], "");
    assert!(status >= 400 && page.contains("is a link in version 1"), "{page}");
    assert_eq!(
        elements(&gateway.ask("GET /demo?prefix=t%2Fstore%2Fx&versions=", &[], "").1, "Key"),
        ["t/store/x"]
    );
}
