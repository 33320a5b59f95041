//! Plain TCP streams to and from a server's machine, with BBR and the kernel's own buffers: what the path
//! carries when Keel is not in the way. `--wan builtin` does not touch them.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use socket2::{Domain, SockRef, Socket, Type};

use super::{at_node, at_site};
use crate::plan::{Plan, Seat};

const BLOCK_BYTES: usize = 1 << 20;
const BBR: &[u8] = b"bbr";

/// A dialer's first byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    Up,
    Down,
}

/// Listens beside each of this machine's servers, until the process ends.
pub async fn listen(plan: &'static Plan) -> Result<()> {
    for seat in plan.local_servers() {
        let address = plan.beside(seat).listen_address(&plan.setup);
        let bind = async move || TcpListener::bind(&address).context(format!("cannot listen on {address}"));
        let listener = at_node(plan, seat.node(&plan.setup), bind).await?;
        thread::spawn(move || accept(&listener));
    }
    Ok(())
}

/// Bytes a second, over this many streams between a user at `site` and the machine of `server`.
pub async fn rate(
    plan: &'static Plan,
    (site, server): (usize, &Seat),
    (streams, flow): (usize, Flow),
    lasting: Duration,
) -> Result<f64> {
    let address = plan.beside(server).address(&plan.setup);
    let measure =
        async move || measure(&address, streams, flow, lasting).context(format!("TCP to {address}"));
    at_site(plan, site, measure).await
}

/// What this machine's streams use, in a word.
pub fn congestion_control() -> &'static str {
    let probe = Socket::new(Domain::IPV4, Type::STREAM, None);
    if probe.and_then(|socket| socket.set_tcp_congestion(BBR)).is_ok() { "BBR" } else { "non-BBR" }
}

/// A kernel that refuses BBR keeps its default, and [`congestion_control`] says so.
fn prefer_bbr(stream: &TcpStream) {
    SockRef::from(stream).set_tcp_congestion(BBR).ok();
}

fn accept(listener: &TcpListener) {
    for mut stream in listener.incoming().flatten() {
        thread::spawn(move || {
            prefer_bbr(&stream);
            let mut flow = [0];
            stream.read_exact(&mut flow)?;
            if flow == [Flow::Up as u8] { drain(&stream, || true) } else { fill(&stream, || true) }
        });
    }
}

fn measure(address: &str, streams: usize, flow: Flow, lasting: Duration) -> io::Result<f64> {
    let began = Instant::now();
    let goes_on = || began.elapsed() < lasting;
    let one = || {
        let mut stream = TcpStream::connect(address)?;
        prefer_bbr(&stream);
        stream.write_all(&[flow as u8])?;
        if flow == Flow::Down {
            return drain(&stream, goes_on);
        }
        let sent = fill(&stream, goes_on)?;
        // The other end closes once it has read everything.
        stream.shutdown(Shutdown::Write)?;
        drain(&stream, || true).map(|_| sent)
    };
    let bytes: io::Result<u64> = thread::scope(|scope| {
        let threads: Vec<_> = (0..streams).map(|_| scope.spawn(one)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a stream does not panic")).sum()
    });
    Ok(bytes? as f64 / began.elapsed().as_secs_f64())
}

fn fill(mut stream: &TcpStream, goes_on: impl Fn() -> bool) -> io::Result<u64> {
    let (block, mut sent) = (vec![1; BLOCK_BYTES], 0);
    while goes_on() {
        sent += stream.write(&block)? as u64;
    }
    Ok(sent)
}

fn drain(mut stream: &TcpStream, goes_on: impl Fn() -> bool) -> io::Result<u64> {
    let (mut block, mut received) = (vec![0; BLOCK_BYTES], 0);
    while goes_on()
        && let bytes @ 1.. = stream.read(&mut block)?
    {
        received += bytes as u64;
    }
    Ok(received)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_flow_either_way_and_end() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || accept(&listener));
        for flow in [Flow::Up, Flow::Down] {
            assert!(measure(&address, 2, flow, Duration::from_millis(50)).unwrap().is_finite());
        }
    }
}
