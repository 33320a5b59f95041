//! Every command agrees on which versions of a file are kept, and on which was current last.

use crate::harness::Cluster;
use crate::projects::Shell;
use crate::s3::Gateway;

#[test]
fn a_restore_brings_back_the_version_that_was_current_last() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let versioning =
        |status| format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
    for (line, body) in [
        ("PUT /demo?versioning=", &*versioning("Enabled")),
        ("PUT /demo/d/f", "good"),
        ("PUT /demo?versioning=", &versioning("Suspended")),
        ("PUT /demo/d/f", "bad-1"),
        ("PUT /demo/d/f", "bad-2"),
        ("DELETE /demo/d/f?versionId=null", ""),
    ] {
        assert!(gateway.status(line, &[], body) < 300, "{line}");
    }
    shell.run("rm keel://demo/d/f");
    assert_eq!(shell.json("ls --deleted keel://demo/d/", "last_kept"), [1]);
    shell.run("restore keel://demo/d/f");
    assert_eq!(shell.run("cat keel://demo/d/f"), "good");
}
