//! What is signed or stored, as well as sent.

use keel_proof::balance::*;
use keel_proof::call::{Action, Call, Effect};
use keel_proof::catalog::{Announcement, Invitation, Project, Record, Restoration, User};
use keel_proof::citation::Citation;
use keel_proof::device::{Device, DeviceInvitation, Devices};
use keel_proof::group::{Group, Inviter, Membership};
use keel_proof::propagation::{News, ProjectChange, Watermark};
use keel_proof::provided::{Guard, Names, Stamp};
use keel_proof::publication::{Publication, Publish, Stage};
use keel_proof::reconciliation::{Reconciled, Reconciliation, RegisteredProject, Repair};
use keel_proof::removal::*;
use keel_proof::snapshot::{At, Cite, Cited, Snapshot, SnapshotId, SnapshotTotals, TakeSnapshot};
use keel_proof::state::{Chore, ChoreKind};
use keel_proof::upload::{Upload, UploadId};
use keel_proof::*;

use crate::Pins;
use crate::samples::*;

const UPLOAD: UploadId = UploadId { begun: TIME, request: 1 };
const MEMBERSHIP: Membership = Membership { group: PublicKey([7; 32]), user: USER, is_member: true };

fn device() -> Box<Device> {
    let invitation =
        DeviceInvitation { person: USER, inviter: USER, ticket: USER, expires: TIME, signature: SIGNATURE };
    let charter = charter::Charter { lab: USER, group: "lab".into(), site: USER, signature: SIGNATURE };
    let sign_in = charter::SignIn { charter, account: Hash([7; 32]), name: "ada@lab".into() };
    let host = Some(device::Host::SignsIn(sign_in.into()));
    Box::new(Device { invitation, offer: OFFER, label: "label".into(), host, signature: SIGNATURE })
}

pub fn pin(pins: &mut Pins) {
    requests(pins);
    calls(pins);
    state(pins);
    administration(pins);
    balancing(pins);
    agreement(pins);
    extensions(pins);
}

fn requests(pins: &mut Pins) {
    let condition = Condition::Version(NUMBER);
    pins.variants([
        Op::Save { condition, content: CONTENT, metadata: metadata() },
        Op::Delete { condition },
        Op::Share { grants: vec![(USER, Some(Right::Own))] },
        Op::Import(Box::new(fact())),
        Op::Order(Box::new(order())),
        Op::Rekey { epoch: EPOCH, voting: OFFER },
        Op::Join { proven_order: proven_order(), epoch: EPOCH, voting: OFFER },
        Op::FollowCatalog(epoch_changes()),
        Op::Announce { ring: RING, epoch_changes: epoch_changes() },
        Op::Enrol(OFFER),
        Op::Call(Box::new(Call { token: Some(HASH), alias: Some(HASH), action: Action::Cancel })),
        Op::Configure(vec![Setting::Quota(Some(1))]),
        Op::Erase(NUMBER),
        Op::Freeze(History::Erase),
        Op::Split(proven_order()),
        Op::NextKeys(vec![OFFER]),
        Op::Appoint(vec![order()]),
        Op::ConfigureRings(
            vec![Setting::Quota(Some(2))],
            first_rules::QuotaShares { quota: 2, shares: vec![("m".into(), 1)] },
        ),
        Op::Vouch {
            after: 1,
            change: ProjectChange { number: 2, time: TIME, request: blob(), result: Hash([7; 32]) },
        },
        Op::Remove(freeze_proof()),
        Op::CancelRemoval(freeze_proof()),
        Op::SetOwner(proven_order()),
        Op::Move(vec![Move {
            from: "a".into(),
            version: NUMBER,
            content: CONTENT,
            to: "b".into(),
            replaces: NUMBER,
            path_tag: Some(HASH),
        }]),
        Op::AppendToKeyring { position: 1, entry: blob(), grants: vec![(USER, Some(Right::Own))] },
        Op::Invite(Box::new(invitation())),
        Op::SetMember(MEMBERSHIP),
        Op::SetCap(proven_order()),
        Op::Observe(Box::new(observation())),
        Op::ImportNews { after: 1, answer: Box::new(answer()) },
        Op::VouchForCatalog(Box::new(committee())),
        Op::SetMember(MEMBERSHIP).guarded(keel_proof::guard::Moment { epoch: EPOCH, height: Height(3) }),
        Op::GiveRoom(Box::new(first_rules::GiveRoom {
            limit: first_rules::Limit::Quota,
            keep: 1,
            to: fact(),
        })),
        Op::TakeRoom(Box::new(first_rules::TakeRoom {
            limit: first_rules::Limit::Cap,
            from: fact(),
            transfers: (answer().certificate, answer().proof),
        })),
        Op::HoldRoom(room::HoldRoom { request: RequestKey { expires: TIME, id: RequestId(HASH) }, bytes: 1 }),
        Op::Foretell(proven_order()),
        Op::RaiseRules { epoch: EPOCH, ruleset: Ruleset::V1 },
        Op::Close(freeze_proof()),
        Op::Settle(Box::new(Settlement {
            project: PROJECT,
            standing: (answer().certificate, answer().proof),
            restores: Some(restored_project()),
        })),
        Op::GiveCredit(Box::new(room::GiveCredit { keep: 1, to: fact() })),
        Op::ShowAccount(Box::new(room::ShowAccount {
            from: fact(),
            account: (answer().certificate, answer().proof),
        })),
        Op::TakeSnapshot(Box::new(TakeSnapshot {
            name: "name".into(),
            eras: vec![("path".into(), keel_proof::Era(3))],
        })),
        Op::RemoveSnapshot("name".into()),
        Op::Cite(Box::new(Cite { snapshot: snapshot_id(), folder: "path/".into(), files: 2, digest: HASH })),
        Op::BeginPublication,
        Op::Stage(Box::new(Stage {
            publication: RequestId(HASH),
            content: Some(CONTENT),
            metadata: metadata(),
        })),
        Op::Publish(Publish { publication: RequestId(HASH), changes: 2, era: keel_proof::Era(3) }),
        Op::AbandonPublication(RequestId(HASH)),
        Op::Save { condition: Condition::Always, content: CONTENT, metadata: metadata() }
            .extending(keel_proof::content::CommonStart { old: CONTENT, indexes: vec![vec![1, 2].into()] }),
        Op::MoveAnchor(proven_order()),
        Op::ConfirmSnapshot { snapshot: snapshot_id().into(), is_one_instant: true },
        Op::Attest(Box::new(Attested::Cited {
            snapshot: "name".into(),
            folder: "path/".into(),
            cited: Cited { taken: TIME, author: USER, time: TIME, files: 2, digest: HASH },
        })),
        Op::RetireSnapshotNames(vec!["name".into()]),
        Op::VouchForLoss(TIME, TIME),
        Op::KeepName(ProjectId(9), Some(RING)),
        Op::Delete { condition: Condition::Always }
            .after(Some(RequestKey { expires: TIME, id: RequestId(HASH) })),
        Op::Recover { owner: USER, enrolment: Box::new(fact()) },
        Op::ConfirmMembers { eras: vec![("path".into(), keel_proof::Era(3))] },
        Op::ConfirmPlainProjects(proven_order()),
        Op::Delete { condition: Condition::Always }.provided(vec![Guard::NothingBelow("path".into())]),
        Op::ClearName("path".into()),
        Op::AddDevice(device()),
        Op::EndDevice(USER),
        Op::EndPerson(USER),
        Op::Grant(Box::new(grant::GrantChange {
            who: USER,
            folder: "path/".into(),
            right: Some(Right::Add),
            until: Some(TIME),
            link: Some(grant::Link { bytes_left: 9 }),
        })),
        Op::DeleteFiles(vec![Deletion { path: "path".into(), version: VersionNumber(3) }]),
        Op::Bundled(Box::new(keel_proof::bundle::Bundled {
            nonce: 1,
            folder_bytes: 2,
            op: Op::Delete { condition: Condition::Absent },
        })),
        Op::Lease(Box::new(lease::LeaseChange {
            path: "path".into(),
            kind: lease::LeaseKind::Shared,
            holder: lease::Holder(1),
            serial: 2,
            want: lease::Want::End,
        })),
        Op::RaiseLevel(proven_order()),
        Op::MadeUp,
    ]);
    pins.variants([lease::LeaseKind::Exclusive, lease::LeaseKind::Shared]);
    pins.variants([lease::Want::Take, lease::Want::Renew, lease::Want::End]);
    pins.variants([lease::Rival::File, lease::Rival::Folder]);
    pins.structure(lease::Lease {
        kind: lease::LeaseKind::Shared,
        author: USER,
        holder: lease::Holder(1),
        serial: 2,
        until: TIME,
    });
    pins.variants([
        Guard::Path("path".into(), Condition::Absent),
        Guard::NothingBelow("path".into()),
        Guard::Leased("path".into()),
        Guard::Unleased("path".into()),
    ]);
    pins.variants([Names::Any, Names::Tree, Names::Cleared(Stamp(1))]);
    pins.variants([
        News::Revoked(USER),
        News::Membership(MEMBERSHIP, NUMBER),
        News::Removal(Removal::begin(PROJECT, 1)),
        News::Recovered(EPOCH),
        News::Reopens(RING, keel_proof::Era(3)),
        News::Restored(PROJECT, 1),
        News::Device(device()),
        News::DeviceEnded { person: USER, key: USER },
    ]);
    pins.structure(Watermark { number: 1, differs: true });
    pins.variants([History::MustBeEmpty, History::Erase, History::Keep, History::EraseFiles]);
    pins.structure(Closure { attempt: 1, owners: Some(2) });
    pins.variants([Progress::FrozenBelow("path".into()), Progress::Committed, Progress::Closed]);
    pins.variants([
        Setting::KeepSeconds(Some(1)),
        Setting::KeepVersions(Some(1)),
        Setting::Quota(Some(1)),
        Setting::Versioning(Versioning::Enabled),
        Setting::SplitByName(true),
    ]);
    pins.variants([Condition::Always, Condition::Absent, condition]);
    pins.variants([
        Query::Latest(key()),
        Query::Version(key(), NUMBER),
        Query::History { key: key(), before: Some(NUMBER), limit: 1 },
        Query::List {
            prefix: key(),
            from: "from".into(),
            delimiter: Some("/".into()),
            deleted: true,
            limit: 1,
        },
        Query::Outcome(REQUEST),
        Query::Right(PROJECT, USER),
        Query::Ledger(key()),
        Query::Takeovers(key()),
        Query::Parts { key: key(), upload: UPLOAD, from: 2, limit: 3 },
        Query::Uploads { prefix: key(), from: ("from".into(), UPLOAD) },
        Query::Members { key: key(), from: USER },
        Query::Keyring { key: key(), from: 1 },
        Query::Watermarks(key()),
        Query::News { after: 1 },
        Query::NextChange { project: PROJECT, after: 1 },
        Query::Transfers(key(), first_rules::Limit::Cap),
        Query::ListAt {
            prefix: key(),
            from: "from".into(),
            delimiter: None,
            deleted: true,
            limit: 1,
            moment: keel_proof::state::Moment { time: TIME, height: keel_proof::Height(7), serial: 8 },
        },
        Query::Standing(key(), USER),
        Query::RightUnderFirstRules(PROJECT, USER),
        Query::Account(key()),
        Query::Timeline(key()),
        Query::Register { key: key(), part: keel_proof::reconciliation::Register::Projects, from: vec![1] },
        Query::Earlier(key(), At::Time(TIME)),
        Query::ListEarlier {
            prefix: key(),
            from: "from".into(),
            delimiter: Some("/".into()),
            deleted: true,
            limit: 2,
            at: At::Time(TIME),
        },
        Query::Snapshots { key: key(), from: "from".into(), limit: 2 },
        Query::Cited { project: PROJECT, snapshot: "name".into(), folder: "path/".into() },
        Query::Feed(Box::new(keel_proof::state::FeedQuery {
            may_wait: false,
            prefix: key(),
            from: "from".into(),
            until: Some("until".into()),
            since: Some(keel_proof::state::Position { height: HEIGHT, serial: 9, mark: Default::default() }),
        })),
        Query::IsConfirmed(key()),
        Query::IsSuspended(PROJECT, USER),
        Query::Grants { key: Key::new(PROJECT, "path"), from: USER },
        Query::OwnProjects(key()),
        Query::GrantsOf(key(), USER),
        Query::Leases(key()),
        Query::LatestForLink(key(), USER),
        Query::ListForLink {
            prefix: key(),
            from: "from".into(),
            delimiter: Some("/".into()),
            limit: 9,
            moment: None,
            link: USER,
        },
    ]);
    pins.structure(keel_proof::state::Loss {
        era: keel_proof::Era(3),
        time: TIME,
        are_plain_confirmed: true,
    });
    pins.variants([
        keel_proof::state::Confirmed::In(keel_proof::Era(3)),
        keel_proof::state::Confirmed::Awaited,
    ]);
    snapshots(pins);
}

fn snapshot_id() -> SnapshotId {
    SnapshotId { name: "name".into(), request: RequestId(HASH) }
}

fn snapshots(pins: &mut Pins) {
    let (id, folder) = (RequestId(HASH), || "path/".to_owned());
    pins.variants([At::Time(TIME), At::Snapshot(snapshot_id())]);
    pins.structure(Snapshot {
        id: snapshot_id(),
        author: USER,
        time: TIME,
        height: HEIGHT,
        serial: 8,
        timing: keel_proof::snapshot::Timing::Unrecorded,
    });
    pins.structure(Cited { taken: Time(1), author: USER, time: TIME, files: 2, digest: HASH });
    let totals =
        SnapshotTotals { count: 1, pinned_versions: 2, pinned_bytes: 3, written: HEIGHT, passes_due: 2 };
    pins.line("Ledger+snapshots", &Ledger { snapshots: totals, is_publishing: true, ..Ledger::default() });
    pins.structure(Publication {
        id,
        author: USER,
        folder: folder(),
        touched: TIME,
        changes: 1,
        bytes: 2,
        record_bytes: 3,
        counted_records: 4,
    });
    let records = keel_proof::records::RecordBytes(1);
    pins.line("Ledger+records", &Ledger { records, shared_bytes: 2, ..Ledger::default() });
    pins.structure(keel_proof::overlap::Overlap { of: keel_proof::VersionNumber(1), with: NUMBER, bytes: 3 });
    pins.structure(Chore { due: TIME, project: PROJECT, kind: ChoreKind::EndIdlePublications });
    pins.variants([
        ChoreKind::Unpin(None),
        ChoreKind::EndIdlePublications,
        ChoreKind::MoveOldDeletes(folder()),
        ChoreKind::DropOldLeases(keel_proof::state::LeaseWalk::all_under(keel_proof::Ruleset::V3)),
        ChoreKind::LowerRecoveryKeys(keel_proof::state::KeyringWalk::from_the_end()),
    ]);
    pins.structure(Citation {
        founding: founding(),
        project: fact(),
        ring: Some(fact()),
        request: None,
        snapshot: "name".into(),
        folder: folder(),
        id: HASH,
        salt: Some(HASH),
        answer: answer(),
    });
}

fn restored_project() -> Project {
    let restored = Some(Restoration { first_name: "first".into(), closed_in: 3 });
    Project { id: PROJECT, name: "name".into(), home: SITE, faults: 1, owner: USER, salt: 2, restored }
}

fn invitation() -> Invitation {
    let inviter = Some(Inviter { group: MEMBERSHIP.group, manager: USER });
    Invitation { ticket: USER, name: "name".into(), expires: TIME, inviter, appointment: Some(HASH) }
}

fn freeze_proof() -> Box<FreezeProof> {
    let evidence = (answer().certificate, answer().proof);
    Box::new(FreezeProof { project: PROJECT, ledger: evidence.clone(), right: evidence })
}

fn calls(pins: &mut Pins) {
    let (condition, content) = (Condition::Absent, CONTENT);
    pins.variants([
        Action::Save { condition, content, metadata: metadata(), completes: Some(UPLOAD) },
        Action::Delete { condition },
        Action::Erase(NUMBER),
        Action::RollBack { latest: NUMBER, to: VersionNumber(1) },
        Action::BeginUpload { metadata: metadata() },
        Action::SavePart { upload: UPLOAD, number: 2, content, metadata: metadata() },
        Action::AbortUpload(UPLOAD),
        Action::Configure(Setting::Versioning(Versioning::Enabled)),
        Action::Recall,
        Action::Cancel,
        Action::DeleteUnversioned { condition },
        Action::CompleteFromPart {
            condition,
            content,
            metadata: metadata(),
            upload: UPLOAD,
            number: 2,
            saved_by: REQUEST.id,
        },
    ]);
    pins.variants([
        Effect::Version { number: NUMBER, versioning: Versioning::Enabled, time: TIME },
        Effect::Erased { was_delete: true },
        Effect::UploadBegun(UPLOAD),
        Effect::PartSaved(TIME),
        Effect::UploadAborted,
        Effect::Configured,
        Effect::Nothing,
        Effect::Cancelled,
    ]);
    pins.variants([Versioning::Never, Versioning::Enabled, Versioning::Suspended]);
    pins.structure(Upload { id: UPLOAD, author: USER, metadata: metadata(), bytes: 2, parts: 3 });
}

/// The fields that the second rules have added.
fn extensions(pins: &mut Pins) {
    let (ruleset, era) = (Ruleset::V1, Era(5));
    pins.line("Header+", &Header { ruleset, era, term: Term(6), ..header() });
    pins.line("Committee+", &Committee { ruleset, era, ..committee() });
    let (level, tail) = (Ruleset(4), keel_proof::Tail::new([8, 9]));
    pins.line("Header++", &Header { ruleset: level, tail: tail.clone(), ..header() });
    pins.line("Committee++", &Committee { ruleset: level, tail, ..committee() });
    pins.line("Record::Project+", &Record::Project(restored_project()));
    pins.line("RingPlan+", &RingPlan { ruleset, ..plan() });
    let (request, content, stack) = (RequestId(HASH), Some(CONTENT), StackInfo::default());
    let (number, author, metadata) = (NUMBER, USER, metadata());
    pins.line(
        "Version+",
        &Version { number, author, request, time: TIME, content, born: HEIGHT, metadata, stack },
    );
}

fn state(pins: &mut Pins) {
    let (request, content) = (RequestId(HASH), Some(CONTENT));
    pins.structure(Version {
        number: NUMBER,
        author: USER,
        request,
        time: TIME,
        content,
        metadata: metadata(),
        stack: StackInfo {
            last_current_as: VersionNumber(0),
            is_inherited: false,
            versioning: Versioning::Enabled,
            earlier_null: Some(VersionNumber(1)),
            restores: Some(Restored { number: VersionNumber(3), time: TIME }),
            replaced_again: Some(TIME),
        },
        born: Default::default(),
    });
    pins.structure(Ledger {
        snapshots: Default::default(),
        is_publishing: false,
        records: Default::default(),
        shared_bytes: 0,
        correction: None,
        settings: SETTINGS,
        cap: Cap { bytes: Some(11), reserved: 12, order_expires: TIME },
        removal_attempt: 9,
        frozen: true,
        files: 4,
        live_bytes: 5,
        old_versions: 6,
        old_bytes: 7,
        upload_records: 10,
        next_sweep: Some(TIME),
        share: None,
    });
    let (recount, part) = (room::Recount { number: 1, time: TIME }, room::PartName::first(PROJECT));
    pins.variants([room::Standing::Open, room::Standing::Closed, room::Standing::InDoubt]);
    pins.structure(Ledger {
        share: Some(room::Share { recount, standing: room::Standing::Closed, bytes: -2 }),
        ..Ledger::default()
    });
    pins.structure(room::Books {
        count: Some(room::Count { range: range(), bytes: 1 }),
        routes: [(part, room::Route { given: 2, taken: 3 })].into(),
        for_child: 4,
        counts: [(part, (5, Some(part)))].into(),
        heard: [(part, Era(6))].into(),
    });
    pins.structure(Settings { split_by_name: true, ..SETTINGS });
    pins.structure(Limits { period_s: 10, split_by_name: true, ..Limits::default() });
    pins.structure(Split { ring: RING, range: range(), at: None, by_name: true, expires: TIME });
    pins.structure(Takeover { order: HASH, owner: USER, time: TIME });
    pins.variants([Right::Read, Right::Write, Right::Own, Right::Recover, Right::Add, Right::Guest]);
    pins.variants([
        Outcome::Saved(NUMBER),
        Outcome::Conflict { latest: NUMBER, live: true },
        Outcome::Absent(NUMBER),
        Outcome::Refused(Refusal::Quota),
        Outcome::Applied(Effect::Nothing),
        Outcome::Repeated(Effect::Nothing),
    ]);
    use Refusal::*;
    pins.variants([
        NoProject,
        Denied,
        Quota,
        Outdated,
        Invalid,
        Latest,
        NotEmpty,
        HasHistory,
        Frozen,
        Cancelled,
        NoUpload,
        SpansRings,
        Overtaken,
        TooOften,
        TooManyVersions,
        Provisional,
        InSnapshot,
        HasSnapshots,
        SnapshotNameUsed,
        NoSnapshot,
        TooMuchToPublish,
        ProjectNameKept,
        Shedding,
        Early,
        Unconfirmed,
        Refusal::Guard,
        Clash(keel_proof::provided::Clash { path: 1, name_bytes: 2 }),
        Uncleared(Stamp(1)),
        LinkFull,
        Leased(lease::Rival::File),
        Lapsed,
        TooManyLeases,
        LeadsOut,
        Later(7),
    ]);
}

fn administration(pins: &mut Pins) {
    let (name, cuts) =
        (|| "name".to_owned(), vec![Cut { epoch: EPOCH, height: HEIGHT, view: VIEW, name: Some(7) }]);
    let project =
        Project { id: PROJECT, name: name(), home: SITE, faults: 1, owner: USER, salt: 2, restored: None };
    pins.variants([
        Record::Administrators(administrators()),
        Record::Site(site()),
        Record::Server(server()),
        Record::Ring(plan()),
        Record::User(User { key: USER, name: name(), revoked: true }),
        Record::Project(project.clone()),
        Record::Departure(server()),
        Record::Announcement(Box::new(Announcement { committee: committee(), cuts })),
        Record::Rotation { generation: 1, order: blob() },
        Record::Invitation(invitation().into()),
        Record::Removal(Removal::begin(PROJECT, 1)),
        Record::Group(Group { name: name(), managers: [USER].into(), invitations: 3 }),
        Record::Membership(MEMBERSHIP),
        Record::Policy(Box::new(policy())),
        Record::PolicyOrder(blob()),
        Record::Decision(Box::new(decision())),
        Record::Nomination(keel_proof::catalog::Nomination {
            appointment: Some(HASH),
            nominees: administrators(),
        }),
        Record::PrivateByDefault(true),
        Record::Reconciled(Reconciled { passed_over: [RING].into() }),
        Record::Device(device()),
        Record::Devices(Devices {
            person: USER,
            live: [USER].into(),
            added: 1,
            sponsor: Some(USER),
            sites: [(USER, USER)].into(),
        }),
        Record::Turn(keel_proof::catalog::Turn { holder: USER, servers: [SERVER].into(), until: TIME }),
    ]);
    let to = vec![NextMember { server: SERVER, site: SITE, identity: USER }];
    pins.variants([
        Command::Publish(vec![(NUMBER, Record::Departure(server()))]),
        Command::ChangeMembers(MemberChange {
            ring: RING,
            seating: Some(HASH),
            from: vec![SERVER],
            to,
            expires: TIME,
        }),
        Command::Fence { ring: RING, epoch: EPOCH },
        Command::Recover { last: Box::new(header()), next: Box::new(committee()), position: Some(POSITION) },
        Command::Split(Split { ring: RING, range: range(), at: Some(key()), by_name: false, expires: TIME }),
        Command::SetOwner(SetOwner { project: project.clone(), owner: USER, expires: TIME, submitter: USER }),
        Command::SetCap(SetCap { project, bytes: Some(2), shares: vec![(range(), 1)], expires: TIME }),
        Command::Reserve(Box::new(keel_proof::Reservation {
            attempt: 1,
            is_firm: true,
            last: header(),
            next: committee(),
            position: None,
            may_lose_saves: false,
        })),
        Command::Reconcile(Reconciliation {
            era: keel_proof::Era(3),
            repairs: vec![Repair {
                path: name(),
                replaces: NUMBER,
                versions: vec![None, Some(Record::Site(site()))],
            }],
        }),
        Command::MoveAnchor(RING),
        Command::ConfirmPlainProjects { ring: RING, era: keel_proof::Era(3) },
        Command::FoundingPolicy {
            document: HASH,
            catalog: keel_proof::RingPlan {
                ring: RING,
                appointment: None,
                ruleset: keel_proof::Ruleset::V3,
                members: committee().members,
            },
        },
        Command::RaiseLevel(Ruleset(4)),
    ]);
    pins.structure(keel_proof::Anchor { epoch: keel_proof::Epoch(3), digest: HASH });
    pins.structure(RegisteredProject {
        closed_in: Some(1),
        is_open: true,
        ..RegisteredProject::new(PROJECT)
    });
    pins.variants([Role::Primary, Role::Secondary]);
    let Answer { epoch_changes, certificate, proof } = answer();
    let layouts = vec![LayoutProof { epoch_changes, pages: vec![(certificate, proof)] }];
    pins.structure(DirectoryFile { founding: founding(), layouts, introductions: Vec::new() });
    let (founding, answer) = (founding(), answer());
    pins.structure(SaveProof {
        founding,
        project: fact(),
        ring: Some(fact()),
        request: None,
        chunks: Vec::new(),
        path: name(),
        number: NUMBER,
        answer,
    });
}

const LOAD: Load = Load { updates_per_s: 1, bytes: 2 };

fn balancing(pins: &mut Pins) {
    let member_change = MemberChange {
        ring: RING,
        seating: Some(HASH),
        from: vec![SERVER],
        to: vec![MEMBER.into()],
        expires: TIME,
    };
    pins.variants([decision().change, Change::Seat(member_change.clone())]);
    pins.variants([Reason::TooBusy, Reason::TooLarge, Reason::UnevenLoad, Reason::DeadServer]);
    pins.variants([Status::Open, Status::Done, Status::Abandoned]);
    pins.structure(DecisionProof::new(Command::ChangeMembers(member_change), answer()));
}

fn policy() -> Policy {
    let limits = Limits {
        split_by_name: false,
        period_s: 1,
        ring_updates_per_s: 2,
        ring_bytes: 3,
        most_rings: 4,
        at_once: 5,
        rest_s: 6,
        replace_after_s: Some(7),
    };
    Policy { catalog: committee(), paused: true, limits, except: [SERVER].into() }
}

fn observation() -> Observation {
    let rings = [(RING, Measurement { epoch: EPOCH, load: LOAD })].into();
    Observation {
        rings,
        free_bytes: [(SERVER, 3)].into(),
        silent: [SERVER].into(),
        long_histories: [SERVER].into(),
    }
}

fn decision() -> Decision {
    let change = Change::Split(Split { ring: RING, range: range(), at: None, by_name: false, expires: TIME });
    Decision { change, reason: Reason::TooLarge, load: LOAD, time: TIME, status: Status::Abandoned }
}

fn agreement(pins: &mut Pins) {
    let claim = Claim::Vote(Phase::Commit, VOTE_TARGET);
    pins.variants([
        claim,
        Claim::ViewChange { view: VIEW, lock: Some(VOTE_TARGET) },
        Claim::Fresh { nonce: HASH, position: POSITION },
        Claim::Receipt { project: PROJECT, content: CONTENT, expires: TIME },
    ]);
    pins.structure(Statement { cluster: CLUSTER, ring: RING, epoch: EPOCH, claim, era: Default::default() });
    pins.variants([Phase::Prepare, Phase::Commit]);
    pins.variants(epoch_changes().into_iter().chain([EpochChange::Recovery(proven_order())]));
}
