//! Changes of a project's settings and rights, in one ring and in several.

use keel_proof::*;

use crate::ring::*;

#[test]
fn changing_one_setting_leaves_the_others_as_they_are() {
    let mut ring = Ring::with_project();
    for change in [Setting::KeepVersions(Some(3)), Setting::Quota(Some(9)), Setting::KeepSeconds(None)] {
        assert_eq!(ring.run(OWNER, file(""), Op::Configure(vec![change])), DONE);
    }
    let Settings { keep_seconds, keep_versions, quota, .. } = ring.counted().settings;
    assert_eq!((keep_seconds, keep_versions, quota), (None, Some(3), Some(9)));
}

#[test]
fn only_a_projects_first_ring_decides_on_its_settings_and_rights() {
    let mut lower = Ring::with_project();
    assert_eq!(lower.split(Some("m")), DONE);
    let mut upper = lower.child_ring();
    for op in [Op::Configure(Vec::new()), Op::Share { grants: vec![(public(GUEST), Some(Right::Read))] }] {
        assert_eq!(upper.run(OWNER, file("m"), op.clone()), INVALID);
        assert_eq!(lower.run(OWNER, file(""), op), DONE);
    }
}
