//! `keel admin invite` and `keel group invite`, with several names.

use std::fs;

use crate::harness::{fails, succeeds};
use crate::site_by_site::Installation;

#[test]
fn a_list_is_invited_under_one_signature_or_not_at_all() {
    let cluster = Installation::running();
    let names = Vec::from_iter((0..120).map(|number| format!("zoë {number}")));
    let as_a_spreadsheet_saves_it = format!("\u{feff}{}\r\n\r\nzoë 0\r\n", names.join("\r\n"));
    fs::write(
        cluster.path("names"),
        Vec::from_iter(as_a_spreadsheet_saves_it.encode_utf16().flat_map(u16::to_le_bytes)),
    )
    .unwrap();
    fs::create_dir(cluster.path("out")).unwrap();
    cluster.order_signed_by(&["bo"], &["invite", "--list", "names", "--out", "out"]);
    assert_eq!(fs::read_dir(cluster.path("out")).unwrap().count(), names.len());
    succeeds(&mut cluster.keel("zoe", &["login", "out/zoë 119.invite"]));

    for (list, code, why) in [
        ("ada\nAda\n", 2, "is in the list"),
        ("ada\nzoë 119\n", 1, "zoë 119 is enrolled already"),
        ("ada\nbea,bea@lab\n", 2, "line 2 of names"),
        ("ada\n../bea\n", 2, "cannot name a file"),
    ] {
        fs::write(cluster.path("names"), list).unwrap();
        fails(&mut cluster.order(&["invite", "--list", "names"]), code, why);
    }
    assert!(!succeeds(&mut cluster.admin(&["users"])).contains("ada"));

    succeeds(&mut cluster.order(&["group", "lab", "--manager", "zoë 119", "--invitations", "5"]));
    succeeds(&mut cluster.keel("zoe", &["group", "invite", "lab", "ada", "bea"]));
    for person in ["ada", "bea"] {
        succeeds(&mut cluster.keel(person, &["login", &format!("{person}@lab.invite")]));
    }
}
