//! No server tells anything to a user who may not read, and a right in one project gives no access to another.

use keel_client::{Paging, Recency, User, WHOLE};
use keel_net::random_key;
use keel_proof::catalog::{self, Project, Record};
use keel_proof::content::{Content, split};
use keel_proof::*;
use keel_wire::reply::Reply;

use super::attacker::Attacker;
use super::outcome;
use crate::harness::{Cluster, PATIENCE};

const SECRET: &str = "the-secret-name";

/// Asks every server every question about the demo project. None may name its files or hand over bytes.
async fn learns_nothing(attacker: &Attacker, user: &SecretKey, floor: Height) {
    let key = attacker.key(SECRET);
    let queries = [
        Query::Latest(key.clone()),
        Query::Version(key.clone(), VersionNumber(1)),
        Query::History { key: key.clone(), before: None, limit: 9 },
        Query::List {
            prefix: attacker.key(""),
            from: String::new(),
            delimiter: None,
            deleted: true,
            limit: 9,
        },
        Query::ListAt {
            prefix: attacker.key(""),
            from: String::new(),
            delimiter: None,
            deleted: true,
            limit: 9,
            moment: keel_proof::state::Moment {
                serial: 0,
                time: keel_proof::Time(u64::MAX),
                height: Default::default(),
            },
        },
        Query::Right(attacker.project, attacker.owner.key()),
        Query::Members { key: key.clone(), from: keel_proof::PublicKey([0; 32]) },
        Query::Keyring { key: Key::new(attacker.project, ""), from: 0 },
        Query::Takeovers(key.clone()),
        Query::Leases(key.clone()),
        Query::Grants { key: key.clone(), from: keel_proof::PublicKey([0; 32]) },
        Query::Feed(Box::new(keel_proof::state::FeedQuery {
            may_wait: false,
            prefix: attacker.key(""),
            from: String::new(),
            until: None,
            since: None,
        })),
        Query::Standing(key.clone(), attacker.owner.key()),
        Query::RightUnderFirstRules(attacker.project, attacker.owner.key()),
        Query::Parts { key: key.clone(), upload: Default::default(), from: 1, limit: 9 },
        Query::Uploads { prefix: attacker.key(""), from: Default::default() },
        Query::NextChange { project: key.project, after: 0 },
        Query::Ledger(key.clone()),
        Query::Account(key.clone()),
        Query::Timeline(key),
    ];
    for server in attacker.directory.servers.values() {
        for query in &queries {
            let read = attacker.read(attacker.delegation(user), "", |read| {
                (read.query, read.floor.height) = (query.clone(), floor)
            });
            let reply = attacker.ask(server, &read).await;
            assert!(matches!(reply, Reply::Denied { .. } | Reply::Declined(_)), "{query:?}: {reply:?}");
            assert!(!shows_the_secret(&encode(&reply)), "{query:?}");
        }
    }
}

fn shows_the_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
}

async fn cannot_write(attacker: &Attacker, user: &SecretKey) {
    let update = attacker.save(user, "trespass", vec![1], |_| {});
    let home = attacker.members().next().unwrap();
    assert_eq!(outcome(attacker, home, &update).await, Outcome::Refused(Refusal::Denied));
}

async fn share(owner: &User, project: ProjectId, user: &SecretKey, right: Option<Right>) -> Height {
    let shared = owner.share(project, vec![(user.public(), right)]).await.unwrap();
    shared.saved().map(|_| shared.certificate.header.height).unwrap()
}

/// Revokes a user, as `keel admin revoke` does. Returns the height from which the demo project's ring knows of it.
async fn revoke(cluster: &Cluster, attacker: &Attacker, user: &SecretKey) -> Height {
    let administrator = cluster.profile().key().clone();
    let record = Record::User(catalog::User { key: user.public(), name: "gone".into(), revoked: true });
    let order =
        Order::new(attacker.directory.cluster, Command::Publish(vec![(VersionNumber(0), record.clone())]));
    attacker.owner.order(order.signed_by(&administrator)).await.unwrap().saved().unwrap();
    let fact = attacker.owner.prove(record.key(), Recency::Fresh).await.unwrap();
    attacker.owner.import(fact, &keel_proof::KeyRange::born_in(attacker.project.born_in())).await.unwrap();
    attacker.owner.ledger(attacker.project, Recency::Fresh).await.unwrap().certificate.header.height
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_a_reader_a_former_member_and_a_revoked_user_are_refused() {
    let cluster = Cluster::start();
    let attacker = &Attacker::join(&cluster).await;
    attacker.owner.save(&attacker.key(SECRET), SECRET.into(), Condition::Always).await.unwrap();
    let (stranger, reader) = (random_key(), random_key());
    learns_nothing(attacker, &stranger, Height(0)).await;
    cannot_write(attacker, &stranger).await;

    share(&attacker.owner, attacker.project, &reader, Some(Right::Read)).await;
    cannot_write(attacker, &reader).await;
    let unshared = share(&attacker.owner, attacker.project, &reader, None).await;
    learns_nothing(attacker, &reader, unshared).await;

    let revoked = revoke(&cluster, attacker, &attacker.writer).await;
    learns_nothing(attacker, &attacker.writer, revoked).await;
    cannot_write(attacker, &attacker.writer).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_project_of_the_same_ring_gives_no_names_and_no_chunks_of_another() {
    let cluster = Cluster::start();
    let attacker = &Attacker::join(&cluster).await;
    let (owner, neighbour) = (&attacker.owner, random_key());
    let large = SECRET.repeat(10_000).into_bytes();
    owner.save(&attacker.key(SECRET), SECRET.into(), Condition::Always).await.unwrap();
    owner.save(&attacker.key("large"), large.clone().into(), Condition::Always).await.unwrap();
    let next_door =
        Project::new(attacker.committee.ring, "next-door", owner.client().site(), 1, owner.key(), 0);
    let next_door = owner.found_project(next_door).await.unwrap().id;
    let shared = share(owner, next_door, &neighbour, Some(Right::Own)).await;
    learns_nothing(attacker, &neighbour, shared).await;

    let (user, own) = (owner.client().user(neighbour).with_patience(PATIENCE), Key::new(next_door, "own"));
    let saved = user.save(&own, "x".into(), Condition::Always).await.unwrap();
    let listed = user.list(&Key::new(next_door, ""), Paging::starting_at(""), Recency::Fresh).await.unwrap();
    assert!(!shows_the_secret(&encode(&(saved.proof, listed.proof))));

    // Knowing the hashes, the neighbour asks through either project, and claims them for a file of their own.
    let brief = user.with_patience(std::time::Duration::from_secs(2));
    for content in [Content::of_chunk(SECRET.as_bytes()), split(large.into()).0] {
        for through in [&own, &attacker.key(SECRET)] {
            assert!(brief.fetch(through, content, WHOLE).await.is_err());
        }
        assert!(brief.stage_copy(&own, content, &own).await.is_err());
    }
}
