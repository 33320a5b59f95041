//! Times echoes over eight links on loopback, through the delay line that the lab uses.
//!
//! `cargo run --release -p keel-net --example echo -- ECHOES_PER_S ONE_WAY_MS SECONDS`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_net::{Arrival, Deferred, Dialer, Endpoint, Inbox, LinkEvent, Network, Wan, random_key};
use keel_proof::{Administrators, Directory, Layout, Role, SecretKey, Server, ServerId, Site, SiteId, Time};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Lane, Message, Tag};
use parking_lot::Mutex;

const LINKS: usize = 8;
const WARM_UP: Duration = Duration::from_secs(1);

struct Echo(Arc<Network>);

impl Inbox for Echo {
    fn deliver(&self, Arrival { from, message, .. }: Arrival) -> Option<Deferred> {
        self.0.send(from, &message);
        None
    }
}

struct Fixed(Duration);

impl Wan for Fixed {
    fn delay(&self, _: Dialer) -> Option<Duration> {
        Some(self.0)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [rate, one_way_ms, seconds] = numbers[..] else {
        Err("usage: echo ECHOES_PER_S ONE_WAY_MS SECONDS")?
    };
    let one_way = Duration::from_millis(one_way_ms);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).enable_all().build()?;
    let _entered = runtime.enter();

    let (listener, identity) = (keel_net::listen("127.0.0.1:0")?, random_key());
    let directory = Arc::new(directory(&identity, listener.local_addr()?.to_string()));
    let server = &directory.servers[&ServerId(0)];
    let endpoint = Endpoint::server(directory.cluster, &identity, server);
    let network = Arc::new(Network::new(endpoint, directory.clone(), Some(Arc::new(Fixed(one_way)))));
    network.serve(listener, Arc::new(Echo(network.clone())));

    // A tag is the time of sending. This holds when each echo came back, and how long it took.
    let (start, echoes) = (Instant::now() + WARM_UP, Arc::new(Mutex::new(Vec::new())));
    let client = Endpoint::client(directory.cluster, &random_key(), SiteId(1));
    let links = [(); LINKS].map(|()| {
        let echoes = echoes.clone();
        client.link(server, Lane::Batches, move |event| {
            if let LinkEvent::Message(Message::Reply(Tag(sent), _)) = event {
                echoes.lock().push((start.elapsed(), start.elapsed() - Duration::from_nanos(sent)));
            }
        })
    });
    links.iter().for_each(|link| link.warm());
    for (count, link) in (0..rate * seconds).zip(links.iter().cycle()) {
        std::thread::sleep((start + Duration::from_secs(count) / rate as u32).duration_since(Instant::now()));
        link.send(&Message::Reply(Tag(start.elapsed().as_nanos() as u64), Reply::Declined(Declined::Busy)));
    }
    std::thread::sleep(2 * one_way + WARM_UP);

    let echoes = echoes.lock();
    let silence = echoes.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap_or_default();
    let mut late: Vec<_> = echoes.iter().map(|(_, took)| *took - 2 * one_way).collect();
    late.sort();
    let (median, p99) = (late[late.len() / 2], late[late.len() * 99 / 100]);
    println!(
        "{} echoes; late by {median:.2?} at the median, {p99:.2?} at p99; longest silence {silence:.2?}",
        late.len()
    );
    Ok(())
}

/// The least that makes a cluster. Only the first server exists.
fn directory(identity: &SecretKey, address: String) -> Directory {
    let (mut sites, mut servers, mut voting) = (Vec::new(), Vec::new(), BTreeMap::new());
    for number in 0..4 {
        let (id, site, name) = (ServerId(number.into()), SiteId(number), number.to_string());
        let identity = if number == 0 { identity.public() } else { random_key().public() };
        sites.push(Site { id: site, name: name.clone(), round_trips_ms: Vec::new() });
        servers.push(Server { id, name, site, role: Role::Primary, address: address.clone(), identity });
        voting.insert(id, keel_proof::VotingKeys::make(|_| random_key()).public());
    }
    let administrators = Administrators { keys: [identity.public()].into(), threshold: 1 };
    let founding =
        Layout { name: "echo".into(), time: Time(0), administrators, sites, servers, voting }.found();
    founding.and_then(Directory::new).expect("the layout is sound")
}
