//! The rate of plain TCP streams, with BBR and the kernel's own buffers.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, SockRef, Socket, Type};

use crate::congestion::use_congestion_control;

const BLOCK_BYTES: usize = 1 << 20;

/// A stream on which nothing moves for this long has failed.
const SILENCE: Duration = Duration::from_secs(60);

/// The direction of the bytes, as seen from the dialer, which sends this as its first byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    Up,
    Down,
}

/// "BBR", or "non-BBR" where the kernel refuses BBR and the streams keep its default.
pub fn congestion_control() -> &'static str {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None);
    if socket.and_then(|socket| use_congestion_control(&socket, "bbr")).is_ok() { "BBR" } else { "non-BBR" }
}

/// The total bytes a second over this many streams, including their slow start.
pub fn rate(address: &str, streams: usize, flow: Flow, lasting: Duration) -> io::Result<f64> {
    let began = Instant::now();
    let goes_on = || began.elapsed() < lasting;
    let one_stream = || {
        let mut stream = prepare(TcpStream::connect(address)?)?;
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
        let threads: Vec<_> = (0..streams).map(|_| scope.spawn(one_stream)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a stream does not panic")).sum()
    });
    Ok(bytes? as f64 / began.elapsed().as_secs_f64())
}

pub(super) fn respond(listener: &TcpListener) {
    for stream in listener.incoming().flatten() {
        // A stream that gets no thread is closed.
        let _ = thread::Builder::new().spawn(move || {
            let (mut stream, mut flow) = (prepare(stream)?, [0]);
            stream.read_exact(&mut flow)?;
            if flow == [Flow::Down as u8] { fill(&stream, || true) } else { drain(&stream, || true) }
        });
    }
}

fn prepare(stream: TcpStream) -> io::Result<TcpStream> {
    use_congestion_control(&SockRef::from(&stream), "bbr").ok();
    stream.set_read_timeout(Some(SILENCE))?;
    stream.set_write_timeout(Some(SILENCE))?;
    Ok(stream)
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
        thread::spawn(move || respond(&listener));
        for flow in [Flow::Up, Flow::Down] {
            assert!(rate(&address, 2, flow, Duration::from_millis(50)).unwrap().is_finite());
        }
    }
}
