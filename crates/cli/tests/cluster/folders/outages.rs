//! What the commands read while there is no quorum.

use crate::harness::{Cluster, RING};
use crate::projects::Shell;

#[test]
fn a_private_project_is_shown_without_a_quorum_if_the_user_allows_that() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create trial --private; keel project show trial");
    cluster.kill(&RING[2..]);
    for option in ["--max-stale 1h", "--newest"] {
        assert!(shell.run(&format!("project show trial --timeout 60 {option}")).contains("1 hold its key"));
    }
}
