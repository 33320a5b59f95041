//! Rules W27 and W30: a person's devices, and those that a lab's site holds.

use std::time::Duration;

use keel_proof::catalog::{Project, Record};
use keel_proof::charter::{Charter, SignIn, Tie};
use keel_proof::content::Content;
use keel_proof::device::{Device, DeviceInvitation, Host, INVITATION_LIFETIME, MOST_LIVE};
use keel_proof::group::Group;
use keel_proof::propagation::News;
use keel_proof::reconciliation::{Register, Registered};
use keel_proof::*;

use crate::ring::*;

const LAPTOP: u32 = 100;
const PHONE: u32 = 101;
const THIEF: u32 = 102;

fn private(founder: u32) -> Project {
    Project::new(RingId(1), "trial", SiteId(0), 1, public(founder), 0).into_private()
}

fn share(user: u32, right: Option<Right>) -> Op {
    Op::Share { grants: vec![(public(user), right)] }
}

impl Ring {
    fn device_of(&self, person: u32, inviter: u32, new: u32) -> Device {
        self.device_by_ticket(person, inviter, new, 1000 + new)
    }

    fn device_by_ticket(&self, person: u32, inviter: u32, new: u32, ticket: u32) -> Device {
        let (cluster, expires) = (self.rules.committee.cluster, self.time + INVITATION_LIFETIME);
        let invitation =
            DeviceInvitation::new(cluster, public(person), &key(inviter), public(ticket), expires);
        Device::new(invitation, &key(ticket), &key(new), "label".into())
    }

    fn admit(&mut self, device: Device) -> Outcome {
        self.run(THIEF, Key::new(ProjectId::CATALOG, ""), Op::AddDevice(device.into()))
    }

    fn add(&mut self, inviter: u32, new: u32) -> Outcome {
        self.admit(self.device_of(OWNER, inviter, new))
    }

    fn end(&mut self, author: u32, device: u32) -> Outcome {
        self.run(author, Key::new(ProjectId::CATALOG, ""), Op::EndDevice(public(device)))
    }

    fn rights<const N: usize>(&self, project: ProjectId, users: [u32; N]) -> [Option<Right>; N] {
        users.map(|user| self.tip.state.right(project, &public(user)).unwrap())
    }
}

fn with_laptop() -> [Ring; 2] {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    assert_eq!(catalog.add(OWNER, LAPTOP), DONE);
    ring.read_all_news_of(&catalog);
    [catalog, ring]
}

#[test]
fn w27_she_ends_her_first_key_and_keeps_every_right_until_she_is_revoked() {
    let [mut catalog, mut ring] = with_laptop();
    assert_eq!([catalog.end(LAPTOP, OWNER), catalog.end(LAPTOP, LAPTOP)], [DONE, INVALID]);
    assert_eq!([catalog.add(OWNER, THIEF), catalog.end(OWNER, LAPTOP)], [OUTDATED, DENIED]);
    assert_eq!([catalog.add(LAPTOP, OWNER), catalog.add(LAPTOP, PHONE)], [DENIED, DONE]);
    // A ring that reads the whole log late comes to the same.
    let mut late = Ring::with_project();
    for ring in [&mut ring, &mut late] {
        ring.read_all_news_of(&catalog);
        assert_eq!(
            ring.rights(project().id, [OWNER, LAPTOP, PHONE]),
            [None, Some(Right::Own), Some(Right::Own)]
        );
    }
    assert_eq!(ring.run(OWNER, file("a"), save(Condition::Always, b"a")), DENIED);
    assert_eq!(ring.run(PHONE, file("a"), save(Condition::Always, b"a")), saved(1));
    assert_eq!(ring.run(PHONE, file(""), share(GUEST, Some(Right::Own))), DONE);
    assert_eq!(ring.run(GUEST, file(""), share(OWNER, Some(Right::Read))), DONE);
    assert_eq!(ring.run(GUEST, file(""), share(PHONE, None)), INVALID);
    let revocations = |ring: &Ring| {
        let query = Query::Register { key: file(""), part: Register::Revocations, from: Vec::new() };
        ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0
    };
    assert_eq!(revocations(&ring), Found::Register { entries: vec![], next: None });

    let second = Record::Project(Project::new(RingId(1), "second", SiteId(0), 1, public(OWNER), 0));
    assert_eq!([OWNER, PHONE].map(|it| catalog.run(it, second.key(), create(&second))), [DENIED, saved(1)]);
    assert_eq!(catalog.publish(&[(1, user(OWNER, true))]), DONE);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(project().id, [LAPTOP, PHONE]), [None; 2]);
    assert_eq!(catalog.add(PHONE, THIEF), OUTDATED);
    let entries = vec![Registered::Revocation(public(OWNER))];
    assert_eq!(revocations(&ring), Found::Register { entries, next: None });
}

#[test]
fn w27_an_invitation_adds_one_new_key_in_time_and_only_to_its_signers_person() {
    let mut catalog = Ring::catalog();
    assert_eq!(catalog.admit(catalog.device_of(OWNER, GUEST, LAPTOP)), OUTDATED);
    assert_eq!([catalog.add(OWNER, GUEST), catalog.end(GUEST, OWNER)], [DENIED, DONE]);
    let relabelled = Device { label: "other".into(), ..catalog.device_of(OWNER, OWNER, LAPTOP) };
    assert_eq!(catalog.admit(relabelled), INVALID);
    let [first, second] = [LAPTOP, THIEF].map(|new| catalog.device_by_ticket(OWNER, OWNER, new, 999));
    assert_eq!([catalog.admit(first), catalog.admit(second)], [DONE, OUTDATED]);
    assert_eq!(catalog.admit(catalog.device_of(GUEST, GUEST, LAPTOP)), DENIED);
    assert_eq!(catalog.publish(&[(0, user(LAPTOP, false))]), INVALID);

    let late = catalog.device_of(OWNER, OWNER, PHONE);
    catalog.wait(INVITATION_LIFETIME + Duration::from_secs(1));
    assert_eq!(catalog.admit(late), OUTDATED);
    for new in 2..=MOST_LIVE as u32 {
        let expected = if new < MOST_LIVE as u32 { DONE } else { Outcome::Refused(Refusal::Quota) };
        assert_eq!(catalog.add(LAPTOP, 200 + new), expected);
    }
}

#[test]
fn w27_a_stolen_catalog_gives_nobody_a_device() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let by_another = catalog.device_of(OWNER, GUEST, THIEF);
    let mut unsigned = catalog.device_of(OWNER, GUEST, PHONE);
    unsigned.invitation.inviter = public(OWNER);
    let mut state = catalog.tip.state.change();
    for (path, device) in [("a", by_another), ("b", unsigned)] {
        state.add_news(Epoch(0), path, &News::Device(device.into())).unwrap();
    }
    catalog.set_state(state.finish().unwrap());
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(project().id, [THIEF, PHONE, OWNER]), [None, None, Some(Right::Own)]);
}

#[test]
fn w27_a_private_project_knows_each_device_by_itself() {
    let [mut catalog, mut ring] = with_laptop();
    let [in_her_name, record] = [OWNER, LAPTOP].map(|founder| Record::Project(private(founder)));
    assert_eq!(catalog.run(LAPTOP, in_her_name.key(), create(&in_her_name)), DENIED);
    assert_eq!(catalog.run(LAPTOP, record.key(), create(&record)), saved(1));
    let (id, first) = (private(LAPTOP).id, Key::new(private(LAPTOP).id, ""));
    assert_eq!(ring.run(LAPTOP, first.clone(), Op::Import(catalog.fact(&record).into())), DONE);
    assert_eq!(ring.rights(id, [OWNER, LAPTOP]), [None, Some(Right::Own)]);
    assert_eq!(ring.run(LAPTOP, first.clone(), share(OWNER, Some(Right::Read))), DONE);

    assert_eq!([catalog.add(OWNER, PHONE), catalog.end(LAPTOP, OWNER)], [DONE; 2]);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(id, [OWNER, PHONE]), [None; 2]);
    let query = Query::Members { key: first, from: PublicKey([0; 32]) };
    let found = ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0;
    assert!(matches!(found, Found::Members { revoked, .. } if revoked == [public(OWNER)]));
    assert_eq!(catalog.publish(&[(1, user(OWNER, true))]), DONE);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(id, [LAPTOP]), [None]);
}

#[test]
fn w27_a_later_ring_waits_to_hear_of_the_device_that_signed_a_change() {
    let (mut catalog, mut first) = (Ring::catalog(), Ring::with_project());
    assert_eq!(first.run(OWNER, file(""), share(GUEST, Some(Right::Read))), DONE);
    assert_eq!(first.split(Some("m")), DONE);
    let mut second = first.child_ring();
    assert_eq!(catalog.add(OWNER, LAPTOP), DONE);
    first.read_all_news_of(&catalog);
    assert_eq!(first.run(LAPTOP, file(""), share(GUEST, None)), DONE);

    let change = first.change_after(0).unwrap();
    assert_eq!(second.vouch(IDENTITY, 0, &change), OUTDATED);
    // The first ring has judged the device, whatever has become of it since.
    assert_eq!(catalog.end(OWNER, LAPTOP), DONE);
    assert_eq!(second.run(GUEST, file("m"), catalog.news_after(0)), DONE);
    second.follow_log_of(&first);
    assert_eq!((second.watermark(), second.rights(project().id, [GUEST])), (first.watermark(), [None]));
}

#[test]
fn w27_a_device_that_a_recovery_lost_has_no_right_until_it_adds_itself_again() {
    let (mut catalog, mut recovered, mut ring) = (Ring::catalog(), Ring::catalog(), Ring::with_project());
    let [laptop, phone] = [LAPTOP, PHONE].map(|new| catalog.device_of(OWNER, OWNER, new));
    assert_eq!([catalog.admit(laptop.clone()), catalog.admit(phone.clone())], [DONE; 2]);
    assert_eq!(catalog.end(LAPTOP, OWNER), DONE);
    ring.read_all_news_of(&catalog);
    recovered.recover_lossily();
    // The catalog has lost the end of the first key, and the ring has not.
    assert_eq!(recovered.add(OWNER, THIEF), DONE);
    ring.read_all_news_of(&recovered);
    assert_eq!(ring.rights(project().id, [OWNER, LAPTOP, PHONE, THIEF]), [None; 4]);

    assert_eq!([recovered.admit(laptop), recovered.end(LAPTOP, PHONE)], [DONE; 2]);
    assert_eq!(recovered.admit(phone), DENIED);
    ring.read_all_news_of(&recovered);
    assert_eq!(
        ring.rights(project().id, [OWNER, LAPTOP, PHONE, THIEF]),
        [None, Some(Right::Own), None, None]
    );

    // DV8. Whoever finds the used invitation later gains nothing by the recovery.
    recovered.wait(2 * INVITATION_LIFETIME);
    assert_eq!(recovered.admit(catalog.device_by_ticket(OWNER, OWNER, 200, 1000 + PHONE)), OUTDATED);
}

const SITE: u32 = 110;
const NEXT_SITE: u32 = 111;
const LAB: u32 = 112;
const HELD: u32 = 113;
const ADA: Hash = Hash([1; 32]);

fn lab(invitations: u32) -> Record {
    Record::Group(Group { name: "lab".into(), managers: [SITE, NEXT_SITE].map(public).into(), invitations })
}

impl Ring {
    fn charter(&self, lab: u32, site: u32) -> Charter {
        Charter::new(self.rules.committee.cluster, &key(lab), "lab".into(), public(site))
    }

    fn hosted(&self, person: PublicKey, inviter: u32, new: u32, host: Option<Host>) -> Device {
        let (cluster, expires) = (self.rules.committee.cluster, self.time + INVITATION_LIFETIME);
        let invitation = DeviceInvitation::new(cluster, person, &key(inviter), public(1000 + new), expires);
        Device::hosted(invitation, &key(1000 + new), &key(new), "label".into(), host)
    }

    fn signed_in(&self, site: u32, account: Hash, new: u32) -> Device {
        let charter = self.charter(LAB, site);
        self.hosted(charter.person(account), site, new, signs_in(charter, account))
    }
}

fn signs_in(charter: Charter, account: Hash) -> Option<Host> {
    Some(Host::SignsIn(SignIn { charter, account, name: "ada@lab".into() }.into()))
}

/// The site has enrolled Ada, who is an owner of the project. The lab may enrol nobody more.
fn with_ada() -> (Ring, Ring, PublicKey) {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    assert_eq!(catalog.publish(&[(0, user(SITE, false)), (0, user(NEXT_SITE, false)), (0, lab(1))]), DONE);
    assert_eq!(catalog.admit(catalog.signed_in(SITE, ADA, HELD)), DONE);
    let ada = catalog.charter(LAB, SITE).person(ADA);
    assert_eq!(ring.run(OWNER, file(""), Op::Share { grants: vec![(ada, Some(Right::Own))] }), DONE);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(project().id, [HELD, SITE]), [Some(Right::Own), None]);
    (catalog, ring, ada)
}

#[test]
fn w30_revoking_a_site_ends_all_that_it_let_in_and_the_next_site_finds_the_same_people() {
    let (mut catalog, mut ring, ada) = with_ada();
    assert_eq!(catalog.admit(catalog.hosted(ada, HELD, LAPTOP, None)), DONE);
    assert_eq!(catalog.admit(catalog.hosted(ada, LAPTOP, THIEF, None)), DONE);
    let escape = catalog.hosted(ada, THIEF, 200, Some(Host::Invited(public(NEXT_SITE))));
    assert_eq!(catalog.admit(escape.clone()), DENIED);
    let mut state = catalog.tip.state.change();
    state.add_news(Epoch(0), "stolen", &News::Device(escape.into())).unwrap();
    catalog.set_state(state.finish().unwrap());
    // The owner has a key of her own, and lets the site hold a second.
    assert_eq!(
        catalog.admit(catalog.hosted(public(OWNER), OWNER, PHONE, Some(Host::Invited(public(SITE))))),
        DONE
    );
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(project().id, [HELD, LAPTOP, THIEF, PHONE]), [Some(Right::Own); 4]);

    assert_eq!(catalog.publish(&[(1, user(SITE, true))]), DONE);
    assert_eq!([catalog.end(THIEF, HELD), catalog.end(OWNER, OWNER)], [DENIED, INVALID]);
    assert_eq!(catalog.admit(catalog.hosted(ada, THIEF, 201, None)), OUTDATED);
    assert_eq!(catalog.admit(catalog.signed_in(SITE, ADA, 202)), DENIED);
    assert_eq!(catalog.admit(catalog.signed_in(NEXT_SITE, ADA, 203)), DONE);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(project().id, [HELD, LAPTOP, THIEF, PHONE, 200]), [None; 5]);
    assert_eq!(ring.rights(project().id, [OWNER, 203]), [Some(Right::Own); 2]);
}

#[test]
fn w30_a_site_needs_its_labs_charter_its_groups_office_and_an_allowance() {
    let (mut catalog, mut ring, ada) = with_ada();
    assert_eq!(
        catalog.admit(catalog.signed_in(SITE, Hash([2; 32]), PHONE)),
        Outcome::Refused(Refusal::Quota)
    );
    assert_eq!(catalog.admit(catalog.signed_in(GUEST, ADA, PHONE)), DENIED);

    let unsigned = Charter { lab: public(LAB), ..catalog.charter(THIEF, NEXT_SITE) };
    let forgeries = [
        (ada, unsigned),
        (ada, catalog.charter(THIEF, NEXT_SITE)),
        (ada, catalog.charter(LAB, SITE)),
        (public(OWNER), catalog.charter(LAB, NEXT_SITE)),
    ];
    for (new, (person, charter)) in (200..).zip(forgeries) {
        let device = catalog.hosted(person, NEXT_SITE, new, signs_in(charter, ADA));
        assert_eq!(catalog.admit(device.clone()), INVALID);
        let mut state = catalog.tip.state.change();
        state.add_news(Epoch(0), &format!("stolen/{new}"), &News::Device(device.into())).unwrap();
        catalog.set_state(state.finish().unwrap());
    }
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.rights(project().id, [200, 201, 202, 203]), [None; 4]);

    assert_eq!(catalog.run(NEXT_SITE, Key::new(ProjectId::CATALOG, ""), Op::EndPerson(ada)), DONE);
    assert_eq!(catalog.admit(catalog.signed_in(SITE, ADA, PHONE)), DENIED);
}

fn tie(catalog: &mut Ring, author: u32, condition: Condition, tie: &Tie) -> Outcome {
    let (content, metadata) = (Content::of_chunk(&[]), tie.to_metadata());
    catalog.run(author, tie.key(), Op::Save { condition, content, metadata })
}

#[test]
fn w30_an_account_belongs_to_one_person_for_good() {
    const VERA: Hash = Hash([2; 32]);
    let lab_under = |ruleset| {
        let mut catalog = Ring::catalog_under(ruleset);
        let records = [(0, user(SITE, false)), (0, user(NEXT_SITE, false)), (0, lab(5))];
        assert_eq!(catalog.publish(&records), DONE);
        let hers = Tie { charter: catalog.charter(LAB, SITE), account: VERA, person: public(OWNER) };
        (catalog, hers)
    };
    let (mut catalog, hers) = lab_under(Ruleset::V3);
    assert_eq!(tie(&mut catalog, SITE, Condition::Absent, &hers), DENIED);
    assert_eq!(catalog.admit(catalog.signed_in(SITE, VERA, PHONE)), DONE);

    let (mut catalog, hers) = lab_under(Ruleset::V4);
    assert_eq!(catalog.admit(catalog.signed_in(SITE, ADA, HELD)), DONE);
    let unsigned = Charter { lab: public(LAB), ..catalog.charter(THIEF, SITE) };
    let refused = [
        (NEXT_SITE, hers.clone(), DENIED),
        (GUEST, Tie { charter: catalog.charter(LAB, GUEST), ..hers.clone() }, DENIED),
        (SITE, Tie { charter: unsigned, ..hers.clone() }, INVALID),
        (SITE, Tie { account: ADA, ..hers.clone() }, DENIED),
        (SITE, Tie { person: public(THIEF), ..hers.clone() }, INVALID),
    ];
    for (author, flawed, outcome) in refused {
        assert_eq!(tie(&mut catalog, author, Condition::Absent, &flawed), outcome, "{flawed:?}");
    }
    assert_eq!(tie(&mut catalog, SITE, Condition::Absent, &hers), saved(1));

    let other = Tie { charter: catalog.charter(LAB, NEXT_SITE), account: VERA, person: public(GUEST) };
    assert_eq!(tie(&mut catalog, NEXT_SITE, Condition::Always, &other), DENIED);
    assert!(matches!(tie(&mut catalog, NEXT_SITE, Condition::Absent, &other), Outcome::Conflict { .. }));
    assert_eq!(catalog.run(SITE, hers.key(), Op::Delete { condition: Condition::Always }), DENIED);
    assert_eq!(catalog.admit(catalog.signed_in(NEXT_SITE, VERA, PHONE)), DENIED);
}
