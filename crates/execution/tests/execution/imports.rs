use std::sync::Arc;
use std::time::Duration;

use keel_proof::catalog::{Fact, Record};
use keel_proof::*;

use crate::ring::*;

fn project_fact(catalog: &Ring) -> Fact {
    catalog.fact(&Record::Project(project()))
}

#[test]
fn importing_a_project_again_does_not_bring_back_its_first_owner() {
    let mut ring = Ring::with_project();
    let grants = vec![(public(GUEST), Some(Right::Own)), (public(OWNER), None)];
    assert_eq!(ring.run(OWNER, file(""), Op::Share { grants }), DONE);
    assert_eq!(ring.import(project_fact(&Ring::catalog())), DONE);
    assert_eq!(ring.tip.state.right(project().id, &public(OWNER)), Ok(None));
}

#[test]
fn a_revocation_is_ordered_with_the_writes_and_is_for_good() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let enrolled = catalog.fact(&user(OWNER, false));
    assert_eq!(catalog.publish(&[(1, user(OWNER, true))]), DONE);
    assert_eq!(ring.run(OWNER, file("a"), save(Condition::Always, b"a")), saved(1));
    assert_eq!(ring.import(catalog.fact(&user(OWNER, true))), DONE);
    assert_eq!(ring.import(enrolled), INVALID);
    assert_eq!(ring.run(OWNER, file("a"), save(Condition::Always, b"b")), DENIED);
    assert_eq!(ring.tip.state.right(project().id, &public(OWNER)), Ok(None));
}

#[test]
fn a_fact_must_carry_its_whole_proof() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::new(RingId(1)));
    catalog.rekey(50);
    catalog.commit(catalog.draft());
    let good = project_fact(&catalog);
    let tamperings: [fn(&mut Fact); 4] = [
        |fact| fact.answer.proof.0.clear(),
        |fact| Arc::make_mut(&mut fact.answer.certificate.0).view = View(0),
        |fact| fact.answer.epoch_changes.clear(),
        |fact| fact.path.push('x'),
    ];
    for tamper in tamperings {
        let mut fact = good.clone();
        tamper(&mut fact);
        assert_eq!(ring.import(fact), INVALID);
    }
    assert_eq!(ring.tip.state.right(project().id, &public(OWNER)), Ok(None));
    assert_eq!(ring.import(good), DONE);
}

#[test]
fn an_epoch_of_the_catalog_that_is_known_to_have_ended_proves_nothing() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::new(RingId(1)));
    catalog.rekey(50);
    let old = project_fact(&catalog);
    assert_eq!(ring.import(old.clone()), DONE);
    catalog.commit(catalog.draft());
    assert_eq!(ring.import(project_fact(&catalog)), DONE);
    assert_eq!(ring.import(old), OUTDATED);
}

#[test]
fn execution_does_not_depend_on_what_a_server_has_heard_of_the_catalog() {
    let mut ring = Ring::new(RingId(1));
    let directory = Arc::make_mut(&mut ring.rules.directory);
    directory.rings.clear();
    directory.administrators.keys.clear();
    assert_eq!(ring.import(project_fact(&Ring::catalog())), DONE);
    assert_eq!(ring.tip.header, Ring::with_project().tip.header);
}

#[test]
fn a_project_is_imported_only_where_it_belongs() {
    let op = Op::Import(project_fact(&Ring::catalog()).into());
    for ring in [RingId::CATALOG, RingId(1)] {
        assert_eq!(Ring::new(ring).run(OWNER, Key::new(ProjectId::first_in(ring), ""), op.clone()), INVALID);
    }
}

#[test]
fn a_liar_in_the_catalog_cannot_stop_imports_by_forcing_epochs() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::new(RingId(1)));
    for voting in 100..300 {
        catalog.wait(Duration::from_secs(7 * 24 * 3600));
        assert_eq!(catalog.rekey(voting), DONE);
    }
    let fact = project_fact(&catalog);
    assert!(encode(&fact).len() > 2 * limits::ENTRY_BYTES);
    let ops = fact.into_imports();
    assert_eq!(ring.run(GUEST, file(""), ops[1].clone()), INVALID);
    for op in ops.iter().chain(&ops) {
        assert_eq!(ring.run(GUEST, file(""), op.clone()), DONE);
    }
    assert_eq!(ring.tip.state.right(project().id, &public(OWNER)), Ok(Some(Right::Own)));
}
