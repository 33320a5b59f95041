//! The files that people keep or pass on: certificates, citations and keys' backups.

use crate::harness::Cluster;
use crate::projects::Shell;

#[test]
fn a_cited_folder_may_have_its_citation_only_by_the_typed_name_and_with_no_other_text() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir d; echo 1 > d/a; keel cp -r d keel://demo/d; keel snapshot create keel://demo s
         keel certificate export keel://demo@s/d d/cert; keel certificate check d/cert --local ./d/; ln -s d/cert link",
    );
    shell.fails("certificate check link --local d", 7, "it has 2 files");
    for change in ["ln d/cert d/other", "rm d/other; echo 'import os' >> d/cert"] {
        shell.script(change);
        shell.fails("certificate check d/cert --local d", 7, "it has 2 files");
    }
}
