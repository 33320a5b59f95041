use keel_proof::ServerId;

use super::*;
use crate::world::event_queue::EventQueue;

const DELAY: Duration = Duration::from_millis(25);
const MB: u64 = 1_000_000;

/// The links between primaries, each at a site of its own. The messages are numbers.
struct Bench {
    links: Links<u32>,
    event_queue: EventQueue<Step>,
    /// The messages in order of arrival, each with its time of arrival in milliseconds.
    arrived: Vec<(u32, u128)>,
}

impl Bench {
    fn new(primary_mbit_s: Option<u64>, loss_percent: f64) -> Self {
        let site = SiteLink { mbit_s: None, loss_percent };
        let links = Links::new(Capacity { primary_mbit_s, site, ..Capacity::default() }, SeededRng::new(0));
        Self { links, event_queue: EventQueue::new(), arrived: Vec::new() }
    }

    fn send(&mut self, [from, to]: [u16; 2], lane: Lane, bytes: u64, number: u32) -> bool {
        let end = |n: u16| End { node: Node::Server(ServerId(n.into())), site: SiteId(n), is_primary: true };
        let (route, mut out) = (Route { from: end(from), to: end(to), lane, delay: DELAY }, Vec::new());
        let is_taken = self.links.send(self.event_queue.now, route, bytes, number, &mut out);
        self.note(out);
        is_taken
    }

    fn run_for(&mut self, seconds: u64) {
        let limit = self.event_queue.now + Duration::from_secs(seconds);
        while let Some(step) = self.event_queue.next(limit) {
            let mut out = Vec::new();
            self.links.resume(self.event_queue.now, step, &mut out);
            self.note(out);
        }
    }

    fn note(&mut self, out: Vec<Outcome<u32>>) {
        for outcome in out {
            match outcome {
                Outcome::Later(delay, step) => self.event_queue.after(delay, step),
                Outcome::Arrived(number) => self.arrived.push((number, self.event_queue.now.as_millis())),
                Outcome::Measured(..) | Outcome::Probed(..) => {}
            }
        }
    }

    fn arrival_ms(&self, number: u32) -> u128 {
        self.arrived.iter().find(|(arrived, _)| *arrived == number).expect("it arrived").1
    }
}

/// 10 MB take 8.4 s at 10 Mbit/s, with their headers.
#[test]
fn connections_share_a_link_equally_in_either_direction() {
    for routes in [[[0, 1], [0, 2]], [[1, 0], [2, 0]]] {
        let mut bench = Bench::new(Some(10), 0.0);
        bench.send(routes[0], Lane::Votes, 5 * MB, 0);
        bench.send(routes[1], Lane::Votes, 5 * MB, 1);
        bench.run_for(20);
        assert!(bench.arrived.iter().all(|(_, ms)| (8300..8700).contains(ms)), "{:?}", bench.arrived);
        assert_eq!(bench.arrived.len(), 2);
    }
}

/// With no slow start, the connection that sends first gets a small lead.
#[test]
fn padded_connections_share_a_link_within_2_percent() {
    for routes in [[[0, 1], [0, 2]], [[1, 0], [2, 0]]] {
        let mut bench = Bench::new(Some(10), 0.0);
        bench.send(routes[0], Lane::Batches, 5 * MB, 0);
        bench.send(routes[1], Lane::Batches, 5 * MB, 1);
        bench.run_for(20);
        let [(_, first), (_, last)] = bench.arrived[..] else { panic!("{:?}", bench.arrived) };
        assert!((8300..8700).contains(&last) && last - first < last / 50, "{:?}", bench.arrived);
    }
}

#[test]
fn a_vote_waits_for_a_full_queue_but_not_for_another_lanes_backlog() {
    let mut bench = Bench::new(Some(100), 0.0);
    bench.send([0, 1], Lane::Batches, 50 * MB, 0);
    bench.run_for(1);
    bench.send([0, 1], Lane::Votes, 200, 1);
    bench.send([0, 1], Lane::Batches, 200, 2);
    bench.run_for(10);
    // 100 ms in the queue, 25 on the way, and a round trip for the packet that the full queue drops.
    assert!((1175..1180).contains(&bench.arrival_ms(1)), "{:?}", bench.arrived);
    assert!(bench.arrival_ms(2) > 4000);
}

/// Windows of 10, 20, 40, 80, 160, 320 and 640 packets carry a megabyte in seven flights.
#[test]
fn a_connection_starts_slowly_unless_it_is_padded_and_keeps_its_window_while_idle() {
    for (lane, first) in [(Lane::Votes, 325), (Lane::Batches, 75)] {
        let mut bench = Bench::new(None, 0.0);
        bench.send([0, 1], lane, MB, 0);
        bench.run_for(10);
        bench.send([0, 1], lane, MB, 1);
        bench.run_for(10);
        assert_eq!(bench.arrived, [(0, first), (1, 10_025)]);
    }
}

#[test]
fn a_lost_packet_costs_a_round_trip_and_keeps_the_order() {
    let mut bench = Bench::new(None, 10.0);
    for second in 0..100 {
        (0..2).for_each(|nth| _ = bench.send([0, 1], Lane::Votes, 200, 2 * second + nth));
        bench.run_for(1);
    }
    assert!(bench.arrived.iter().map(|(number, _)| *number).eq(0..200));
    let took = |ms| bench.arrived.iter().filter(|(_, at)| at % 1000 == ms).count();
    assert!(took(25) > 150 && took(75) > 15, "{:?}", bench.arrived);
}

#[test]
fn a_full_outbox_drops_messages_and_a_broken_connection_loses_them() {
    let mut bench = Bench::new(Some(100), 0.0);
    assert_eq!((0..100).filter(|number| bench.send([0, 1], Lane::Batches, MB, *number)).count(), 67);
    bench.links.disconnect(Node::Server(ServerId(1)));
    bench.send([0, 1], Lane::Batches, MB, 100);
    bench.run_for(10);
    assert!(matches!(bench.arrived[..], [(100, _)]));
}
