//! Links over real sockets on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use keel_machine::Peer;
use keel_machine::admission::Account;
use keel_proof::{Administrators, ClusterId, Directory, Epoch, Hash, Layout, Role, SecretKey};
use keel_proof::{Server, ServerId, Site, SiteId, Time};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Lane, Message, Tag, VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::accept::ACCEPTS_IN_A_ROW;
use crate::hello::Hello;
use crate::{
    Arrival, Deferred, Dialer, Dialled, Endpoint, Frame, Inbox, LinkError, LinkEvent, Network, Refusal, Wan,
    random_key,
};

/// Four servers that are all listed at one address, where the first listens.
struct Cluster {
    directory: Arc<Directory>,
    keys: Vec<SecretKey>,
}

/// Sends a client's messages back, and passes on those of servers.
struct Echo {
    network: Arc<Network>,
    from_servers: UnboundedSender<(Peer, Message)>,
}

impl Inbox for Echo {
    fn deliver(&self, Arrival { from, message, .. }: Arrival) -> Option<Deferred> {
        match from {
            Peer::Client(_) => drop(self.network.send(from, &message)),
            Peer::Server(_) => drop(self.from_servers.send((from, *message))),
        }
        None
    }
}

impl Cluster {
    fn new() -> (Self, crate::Listener) {
        let listener = crate::listen("127.0.0.1:0").unwrap();
        let keys: Vec<_> = (0..4).map(|_| random_key()).collect();
        let site = |id: u16| Site { id: SiteId(id), name: id.to_string(), round_trips_ms: vec![] };
        let server = |id: u16| Server {
            id: ServerId(id.into()),
            name: id.to_string(),
            site: SiteId(id),
            role: Role::Primary,
            address: listener.local_addr().unwrap().to_string(),
            identity: keys[usize::from(id)].public(),
        };
        let layout = Layout {
            name: "test".into(),
            time: Time(0),
            administrators: Administrators { keys: [random_key().public()].into(), threshold: 1 },
            sites: (0..4).map(site).collect(),
            servers: (0..4).map(server).collect(),
            voting: (0..4)
                .map(|id| (ServerId(id), keel_proof::VotingKeys::make(|_| random_key()).public()))
                .collect(),
        };
        (Self { directory: Arc::new(Directory::new(layout.found().unwrap()).unwrap()), keys }, listener)
    }

    fn server(&self, id: u32) -> &Server {
        &self.directory.servers[&ServerId(id)]
    }

    fn network(&self, id: u32, wan: Option<Arc<dyn Wan>>) -> Arc<Network> {
        let endpoint = Endpoint::server(self.directory.cluster, &self.keys[id as usize], self.server(id));
        Arc::new(Network::new(endpoint, self.directory.clone(), wan))
    }

    fn serve(
        &self,
        listener: crate::Listener,
        wan: Option<Arc<dyn Wan>>,
    ) -> (Arc<Network>, UnboundedReceiver<(Peer, Message)>) {
        let (network, (from_servers, received)) = (self.network(0, wan), unbounded_channel());
        network.serve(listener, Arc::new(Echo { network: network.clone(), from_servers }));
        (network, received)
    }

    fn client(&self) -> Caller {
        Caller::new(&Endpoint::client(self.directory.cluster, &random_key(), SiteId(1)), self.server(0))
    }
}

struct Caller {
    link: Dialled,
    events: UnboundedReceiver<LinkEvent>,
}

impl Caller {
    fn new(from: &Endpoint, to: &Server) -> Self {
        let (sender, events) = unbounded_channel();
        Self { link: from.link(to, Lane::Batches, move |event| drop(sender.send(event))), events }
    }

    async fn next(&mut self) -> Result<Message, LinkError> {
        loop {
            match tokio::time::timeout(Duration::from_secs(30), self.events.recv()).await.unwrap().unwrap() {
                LinkEvent::Up => {}
                LinkEvent::Message(message) => return Ok(message),
                LinkEvent::Down(error) => return Err(error),
            }
        }
    }

    async fn ask(&mut self, tag: u64) -> Result<Message, LinkError> {
        self.link.send(&message(tag, 0));
        self.next().await
    }
}

fn message(tag: u64, bytes: usize) -> Message {
    Message::Reply(Tag(tag), Reply::Declined(Declined::Invalid(Epoch(0), "x".repeat(bytes))))
}

#[tokio::test]
async fn messages_of_any_size_come_back_whole_and_in_order() {
    for wan in [None, Some(Arc::new(Far::default()) as Arc<dyn Wan>)] {
        let (cluster, listener) = Cluster::new();
        let (network, _) = cluster.serve(listener, wan);
        let mut client = cluster.client();
        let sent: Vec<_> =
            (0..2000).map(|tag| message(tag, if tag % 500 == 7 { 3 << 20 } else { 100 })).collect();
        assert!(sent.iter().all(|message| client.link.send(message)));
        for message in sent {
            assert!(client.next().await == Ok(message));
        }
        assert!(network.meter().received() > 12 << 20);
    }
}

#[tokio::test]
async fn a_server_is_known_by_its_key() {
    let (cluster, listener) = Cluster::new();
    let (_network, mut received) = cluster.serve(listener, None);
    let sender = cluster.network(2, None);
    sender.send(Peer::Server(ServerId(0)), &message(1, 0));
    assert_eq!(received.recv().await, Some((Peer::Server(ServerId(2)), message(1, 0))));

    let impostor = Endpoint::server(cluster.directory.cluster, &cluster.keys[3], cluster.server(2));
    let refused = Caller::new(&impostor, cluster.server(0)).ask(2).await;
    assert_eq!(refused, Err(Refusal::Stranger(ServerId(2)).into()));
    assert!(received.is_empty());
}

#[tokio::test]
async fn a_dialer_is_told_what_is_wrong() {
    let (cluster, listener) = Cluster::new();
    let (network, _) = cluster.serve(listener, None);
    let ours = Endpoint::client(cluster.directory.cluster, &random_key(), SiteId(0));
    assert_eq!(Caller::new(&ours, cluster.server(1)).ask(1).await, Err(LinkError::WrongKey));

    let foreign = Endpoint::client(ClusterId(Hash::default()), &random_key(), SiteId(0));
    let refused = Caller::new(&foreign, cluster.server(0)).ask(1).await;
    assert_eq!(refused, Err(Refusal::Cluster(cluster.directory.cluster).into()));

    let (sender, events) = unbounded_channel();
    let dialer = Dialer { site: SiteId(0), server: None };
    let hello = Hello {
        version: VERSION + 2,
        cluster: cluster.directory.cluster,
        lane: Lane::Votes,
        stripe: 0,
        dialer,
        is_stamped: false,
    };
    let link = Dialled::spawn(&ours, cluster.server(0), hello, move |event| drop(sender.send(event)));
    let refused = Caller { link, events }.ask(1).await;
    assert_eq!(refused, Err(Refusal::Version { server: VERSION, dialer: VERSION + 2 }.into()));

    network.limit_clients(0, 0);
    assert_eq!(cluster.client().ask(1).await, Err(Refusal::Full.into()));
}

#[tokio::test]
async fn a_link_reports_that_it_is_down_and_comes_back() {
    let (cluster, listener) = Cluster::new();
    drop(listener);
    let mut client = cluster.client();
    assert_eq!(client.ask(1).await, Err(LinkError::NotListening));
    assert!(client.link.is_down());

    let _server = cluster.serve(crate::listen(&cluster.server(0).address).unwrap(), None);
    while client.ask(1).await.is_err() {}
    assert!(!client.link.is_down());
}

#[tokio::test]
async fn garbage_and_silent_connections_keep_nobody_out() {
    let (cluster, listener) = Cluster::new();
    let _server = cluster.serve(listener, None);
    let address = &cluster.server(0).address;
    let mut garbage = TcpStream::connect(address).await.unwrap();
    garbage.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _closed = garbage.read_to_end(&mut Vec::new()).await;
    let mut silent = Vec::new();
    for _ in 0..100 {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    assert_eq!(cluster.client().ask(1).await, Ok(message(1, 0)));
}

#[tokio::test]
async fn a_crowd_is_accepted_no_faster_than_handshakes_are_made() {
    let (cluster, listener) = Cluster::new();
    let connect = |_| std::net::TcpStream::connect(&cluster.server(0).address).unwrap();
    let crowd = Vec::from_iter((0..3 * ACCEPTS_IN_A_ROW).map(connect));
    let (server, _) = cluster.serve(listener, None);
    // This stands for a handshake that is always ready to go on.
    let watch = async move {
        let mut accepted = 0;
        while accepted < crowd.len() as u64 {
            tokio::spawn(async {}).await.unwrap();
            let before = std::mem::replace(&mut accepted, server.meter().connections());
            assert!(accepted - before <= ACCEPTS_IN_A_ROW);
        }
    };
    tokio::spawn(watch).await.unwrap();
    assert_eq!(cluster.client().ask(1).await, Ok(message(1, 0)));
}

#[tokio::test]
async fn an_oversized_or_malformed_frame_ends_only_its_own_connection() {
    let (cluster, listener) = Cluster::new();
    let _server = cluster.serve(listener, None);
    let mut bystander = cluster.client();
    for frame in [b"\xff\xff\xff\xff".as_slice(), b"\x02\0\0\0\xff\xff", b"\0\0\0\0"] {
        let mut hostile = cluster.client();
        hostile.link.send_frame(Frame::raw(frame));
        assert_eq!(hostile.next().await, Err(LinkError::Closed));
        assert_eq!(bystander.ask(1).await, Ok(message(1, 0)));
    }
}

#[tokio::test]
async fn primaries_open_the_window_for_batches_with_padding_that_is_never_delivered() {
    is_padded(Lane::Batches, 1 << 20, 1).await;
}

#[tokio::test]
async fn primaries_open_the_window_for_a_small_files_chunk_too() {
    is_padded(Lane::Bulk, 300 << 10, 2).await;
}

async fn is_padded(lane: Lane, bytes: u64, connections: u64) {
    let (cluster, listener) = Cluster::new();
    let (network, mut received) = cluster.serve(listener, None);
    let sender = cluster.network(2, None);
    sender.warm(ServerId(0), lane);
    let padded = async {
        while network.meter().received() < bytes {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), padded).await.unwrap();
    sender.send(Peer::Server(ServerId(0)), &message(1, 0));
    assert_eq!(received.recv().await, Some((Peer::Server(ServerId(2)), message(1, 0))));
    assert_eq!(network.meter().connections(), connections);
}

#[tokio::test]
async fn padding_beyond_the_allowance_ends_the_connection() {
    let (cluster, listener) = Cluster::new();
    let _server = cluster.serve(listener, None);
    let endpoint = Endpoint::server(cluster.directory.cluster, &cluster.keys[2], cluster.server(2));
    for (mut caller, frames) in [(cluster.client(), 1), (Caller::new(&endpoint, cluster.server(0)), 100)] {
        assert!((0..frames).all(|_| caller.link.send_frame(crate::padding::frame(10))));
        assert_eq!(caller.next().await, Err(LinkError::Closed));
    }
}

#[tokio::test]
async fn a_server_that_is_removed_loses_the_connections_that_it_dialled() {
    let (cluster, listener) = Cluster::new();
    let (network, mut received) = cluster.serve(listener, None);
    let endpoint = Endpoint::server(cluster.directory.cluster, &cluster.keys[2], cluster.server(2));
    let mut removed = Caller::new(&endpoint, cluster.server(0));
    removed.link.send(&message(1, 0));
    received.recv().await.unwrap();

    let mut directory = (*cluster.directory).clone();
    directory.servers.remove(&ServerId(2));
    network.set_directory(Arc::new(directory));
    assert_eq!(removed.next().await, Err(LinkError::Closed));
    assert_eq!(removed.ask(2).await, Err(Refusal::Stranger(ServerId(2)).into()));
}

#[tokio::test]
async fn strangers_cannot_take_every_place_for_a_connection() {
    let (cluster, listener) = Cluster::new();
    let (network, _) = cluster.serve(listener, None);
    network.limit_clients(100, 1 << 20);
    let mut hoard = Vec::new();
    for _ in 0..150 {
        assert_eq!(hoard.push_mut(cluster.client()).ask(1).await, Ok(message(1, 0)));
    }
    assert!(network.clients() < 50, "strangers lose their places long before the table is full");
}

#[tokio::test]
async fn a_connection_that_moves_to_a_helper_and_back_loses_and_reorders_nothing() {
    let (cluster, listener) = Cluster::new();
    let (network, (moves, mut moved)) = (cluster.network(0, None), unbounded_channel());
    let mut sockets = network.take_sockets().unwrap();
    network.serve(listener, Arc::new(Echo { network: network.clone(), from_servers: unbounded_channel().0 }));
    std::thread::spawn(move || {
        for pass in 0.. {
            sockets.wait(Some(Instant::now() + Duration::from_millis(10)));
            sockets.read();
            sockets.write();
            let is_under_way = network.meter().sent() > 1 << 20 && pass % 3 == 0;
            if is_under_way && sockets.give_all_away() > 0 && moves.send(()).is_err() {
                return;
            }
        }
    });
    let mut client = cluster.client();
    for _ in 0..2 {
        let sent =
            Vec::from_iter((0..2000).map(|tag| message(tag, if tag % 100 == 7 { 1 << 20 } else { 100 })));
        assert!(sent.iter().all(|message| client.link.send(message)));
        for message in sent {
            assert!(client.next().await == Ok(message));
        }
        // The second move shows that the connection had come back.
        tokio::time::timeout(Duration::from_secs(60), moved.recv()).await.unwrap();
    }
    assert_eq!(client.ask(1).await, Ok(message(1, 0)));
}

/// Takes only as many messages of strangers as it is allowed to. The sender of `known_tag` is no stranger.
struct Rationed {
    allowed: AtomicUsize,
    known_tag: AtomicUsize,
    /// The highest tag that it has been shown.
    seen: AtomicUsize,
    taken: UnboundedSender<usize>,
}

fn tag_of(arrival: &Arrival) -> usize {
    let Message::Reply(Tag(tag @ 1..), _) = *arrival.message else { panic!("this message is poison") };
    tag as usize
}

impl Inbox for Rationed {
    fn deliver(&self, arrival: Arrival) -> Option<Deferred> {
        let payer = self.payer(&arrival);
        if payer == Account::Strangers
            && self.allowed.fetch_update(SeqCst, SeqCst, |n| n.checked_sub(1)).is_err()
        {
            return Some(Deferred { arrival, payer, wait: None });
        }
        self.taken.send(tag_of(&arrival)).unwrap();
        None
    }

    fn payer(&self, arrival: &Arrival) -> Account {
        self.seen.fetch_max(tag_of(arrival), SeqCst);
        if tag_of(arrival) == self.known_tag.load(SeqCst) { Account::Newcomers } else { Account::Strangers }
    }
}

fn serve_rationed(cluster: &Cluster, listener: crate::Listener) -> (Arc<Rationed>, UnboundedReceiver<usize>) {
    let ((taken, tags), [allowed, known_tag, seen]) = (unbounded_channel(), [0; 3].map(AtomicUsize::new));
    let inbox = Arc::new(Rationed { allowed, known_tag, seen, taken });
    cluster.network(0, None).serve(listener, inbox.clone());
    (inbox, tags)
}

#[tokio::test]
async fn an_accounts_connections_wait_in_line_until_their_sender_is_recognised() {
    let (cluster, listener) = Cluster::new();
    let (inbox, mut tags) = serve_rationed(&cluster, listener);
    let mut next =
        async || tokio::time::timeout(Duration::from_secs(30), tags.recv()).await.unwrap().unwrap();
    let clients = [1, 2, 3, 4].map(|tag| (tag, cluster.client()));
    for (tag, client) in &clients {
        assert!((0..100).all(|_| client.link.send(&message(*tag as u64, 0))));
        while inbox.seen.load(SeqCst) < *tag {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    inbox.known_tag.store(4, SeqCst);
    for _ in 0..100 {
        assert_eq!(next().await, 4);
    }
    inbox.allowed.store(3, SeqCst);
    assert_eq!([next().await, next().await, next().await], [1, 2, 3]);
}

/// Reports each message that it is shown, and whether it took it. It takes none of server 1 while that is throttled.
struct Throttling(AtomicBool, UnboundedSender<(Peer, bool)>);

impl Inbox for Throttling {
    fn deliver(&self, arrival: Arrival) -> Option<Deferred> {
        let is_taken = arrival.from != Peer::Server(ServerId(1)) || !self.0.load(SeqCst);
        _ = self.1.send((arrival.from, is_taken && *arrival.message == outsized()));
        (!is_taken).then(|| Deferred { payer: self.payer(&arrival), arrival, wait: None })
    }
}

/// A message that fits a frame, and takes more than one once it is decoded.
fn outsized() -> Message {
    use keel_wire::reads::{ToMirror, ToReads};
    let message = ToMirror::Nodes { root: Hash::default(), nodes: vec![Default::default(); 130_000] };
    Message::Reads(ToReads::Mirror { ring: keel_proof::RingId(1), message })
}

#[tokio::test]
async fn a_throttled_primarys_outsized_message_holds_up_no_others_and_is_not_lost() {
    assert!(outsized().memory_bytes() > keel_wire::FRAME_BYTES);
    let ((cluster, listener), (sender, mut shown)) = (Cluster::new(), unbounded_channel());
    let endpoint = Endpoint::server(cluster.directory.cluster, &cluster.keys[0], cluster.server(0));
    let buffers = crate::Buffers { arriving: 16 << 20, ..Default::default() };
    let server = Arc::new(Network::new(endpoint, cluster.directory.clone(), None).with_buffers(buffers));
    let inbox = Arc::new(Throttling(AtomicBool::new(true), sender));
    server.serve(listener, inbox.clone());
    let mut wait_for = async |id, is_taken| {
        let seen = async { while shown.recv().await != Some((Peer::Server(ServerId(id)), is_taken)) {} };
        tokio::time::timeout(Duration::from_secs(60), seen).await.unwrap();
    };
    let senders = [1, 2].map(|id| (id, cluster.network(id, None)));
    for (id, network) in &senders {
        network.send(Peer::Server(ServerId(0)), &outsized());
        wait_for(*id, *id == 2).await;
    }
    inbox.0.store(false, SeqCst);
    wait_for(1, true).await;
}

#[tokio::test]
async fn a_panic_over_a_message_ends_only_its_own_connection() {
    let (cluster, listener) = Cluster::new();
    let (inbox, mut tags) = serve_rationed(&cluster, listener);
    inbox.allowed.store(2, SeqCst);
    let bystander = cluster.client();
    for tag in [1, 2] {
        bystander.link.send(&message(tag as u64, 0));
        assert_eq!(tokio::time::timeout(Duration::from_secs(30), tags.recv()).await, Ok(Some(tag)));
        assert_eq!(cluster.client().ask(0).await, Err(LinkError::Closed));
    }
}

#[derive(Default)]
struct Far {
    cut: AtomicBool,
    lost: AtomicUsize,
}

const ONE_WAY: Duration = Duration::from_millis(15);

impl Wan for Far {
    fn delay(&self, dialer: Dialer) -> Option<Duration> {
        assert_eq!(dialer, Dialer { site: SiteId(1), server: None });
        let cut = self.cut.load(SeqCst);
        self.lost.fetch_add(cut.into(), SeqCst);
        (!cut).then_some(ONE_WAY)
    }
}

#[tokio::test]
async fn the_wide_area_is_never_early_and_loses_what_is_cut_off() {
    let (cluster, listener) = Cluster::new();
    let far = Arc::new(Far::default());
    let _server = cluster.serve(listener, Some(far.clone()));
    let mut client = cluster.client();
    let mut round_trips = Vec::new();
    for tag in 0..21 {
        let start = Instant::now();
        assert_eq!(client.ask(tag).await, Ok(message(tag, 0)));
        round_trips.push(start.elapsed());
    }
    assert!(round_trips[0] >= 6 * ONE_WAY, "the first pays for the handshakes");
    assert!(round_trips.iter().all(|round_trip| *round_trip >= 2 * ONE_WAY));

    far.cut.store(true, SeqCst);
    client.link.send(&message(100, 0));
    while far.lost.load(SeqCst) == 0 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    far.cut.store(false, SeqCst);
    assert_eq!(client.ask(101).await, Ok(message(101, 0)));
}

struct Steady(Duration);

impl Wan for Steady {
    fn delay(&self, _: Dialer) -> Option<Duration> {
        Some(self.0)
    }

    fn is_steady(&self, _: Dialer) -> bool {
        true
    }
}

fn stamping_client(cluster: &Cluster) -> Caller {
    let mut endpoint = Endpoint::client(cluster.directory.cluster, &random_key(), SiteId(1));
    endpoint.is_stamping = true;
    Caller::new(&endpoint, cluster.server(0))
}

#[tokio::test]
async fn a_server_in_service_refuses_stamps() {
    let (cluster, listener) = Cluster::new();
    let _server = cluster.serve(listener, None);
    assert_eq!(stamping_client(&cluster).ask(1).await, Err(Refusal::Malformed.into()));
}

#[tokio::test]
async fn stamped_frames_come_back_whole_in_order_and_never_early() {
    let far = Arc::new(Far::default()) as Arc<dyn Wan>;
    for wan in [far, Arc::new(Steady(ONE_WAY)), Arc::new(Steady(Duration::ZERO))] {
        let one_way = wan.delay(Dialer { site: SiteId(1), server: None }).unwrap();
        let (cluster, listener) = Cluster::new();
        let _server = cluster.serve(listener, Some(wan));
        let mut client = stamping_client(&cluster);
        client.ask(0).await.unwrap();
        let Caller { link, mut events } = client;
        let nth = |tag| message(tag, if tag % 50 == 7 { 3 << 20 } else { tag as usize * 150 });
        let (times, mut sent) = unbounded_channel();
        let send = async {
            for tag in 0..200 {
                times.send(Instant::now()).unwrap();
                assert!(link.send(&nth(tag)));
                // The pauses let frames find the line both empty and not.
                if tag % 3 == 0 {
                    tokio::time::sleep(Duration::from_millis(tag % 25)).await;
                }
            }
        };
        let receive = async {
            for tag in 0..200 {
                let event = tokio::time::timeout(Duration::from_secs(30), events.recv()).await.unwrap();
                assert!(matches!(event, Some(LinkEvent::Message(message)) if message == nth(tag)));
                assert!(sent.recv().await.unwrap().elapsed() >= 2 * one_way);
            }
        };
        tokio::join!(send, receive);
    }
}

/// Reports when each frame from the dialer was sent.
struct SendingTimes(UnboundedSender<Instant>);

impl Wan for SendingTimes {
    fn delay(&self, _: Dialer) -> Option<Duration> {
        Some(ONE_WAY)
    }

    fn queue(&self, _: Dialer, direction: crate::Direction, _: usize, sent: Instant) -> crate::Queueing {
        if direction == crate::Direction::FromDialer {
            self.0.send(sent).unwrap();
        }
        crate::Queueing::default()
    }
}

/// The server reads nothing until it has waited for the handshakes.
#[tokio::test]
async fn the_delay_of_a_stamped_frame_runs_from_its_writing_however_late_it_is_read() {
    let ((cluster, listener), (times, mut sent)) = (Cluster::new(), unbounded_channel());
    let _server = cluster.serve(listener, Some(Arc::new(SendingTimes(times))));
    let mut endpoint = Endpoint::client(cluster.directory.cluster, &random_key(), SiteId(1));
    endpoint.is_stamping = true;
    let (client, queued) = (Caller::new(&endpoint, cluster.server(0)), Instant::now());
    client.link.send(&message(1, 0));
    while endpoint.meter().sent() == 0 {
        tokio::task::yield_now().await;
    }
    tokio::time::sleep(ONE_WAY).await;
    let written = Instant::now();
    assert!((queued..written).contains(&sent.recv().await.unwrap()));
}
