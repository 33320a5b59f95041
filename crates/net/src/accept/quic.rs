//! Accepts other servers' QUIC connections. Their frames pass the same reader and budgets as those of TCP.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use keel_machine::Peer;
use keel_proof::ServerId;
use keel_wire::{FRAME_BYTES, Lane};
use quinn::{Connection, Incoming, RecvStream};
use rustls::pki_types::CertificateDer;
use tokio::io::AsyncReadExt;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::reader::Reader;
use super::{Acceptor, HANDSHAKES, answer};
use crate::dial::HANDSHAKE;
use crate::hello::{GREETING_BYTES, Hello};
use crate::outbox::Outbox;
use crate::quic::failed;
use crate::strands::STRANDS;
use crate::{Inbox, LinkError, Refusal, frame, tls};

impl<I: Inbox> Acceptor<I> {
    pub async fn run_quic(self: Arc<Self>, udp: quinn::Endpoint) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
        while let Some(incoming) = udp.accept().await {
            let Ok(place) = Arc::clone(&handshakes).try_acquire_owned() else { continue };
            let (acceptor, address) = (Arc::clone(&self), incoming.remote_address());
            tokio::spawn(async move {
                let attend = async {
                    let (connection, server) = timeout(HANDSHAKE, acceptor.greet(incoming)).await??;
                    drop(place);
                    acceptor.read_streams(connection, server).await
                };
                let Err(error) = attend.await;
                acceptor.log(address, &error);
            });
        }
    }

    async fn greet(&self, incoming: Incoming) -> Result<(Connection, ServerId), LinkError> {
        let connection = incoming.await.map_err(failed)?;
        let chain = connection.peer_identity().and_then(|it| it.downcast::<Vec<CertificateDer>>().ok());
        let key = chain.and_then(|chain| tls::parse(chain.first()?)).ok_or(LinkError::Garbage)?;
        let (mut ours, mut theirs) = connection.accept_bi().await.map_err(failed)?;
        let greeting = frame::read(&mut theirs, GREETING_BYTES).await?;
        let hello = Hello::check(&greeting, &key, &self.directory.read())?;
        let server = hello.dialer.server.ok_or(Refusal::Malformed)?;
        answer(Ok(())).write_to(&mut ours).await?;
        Ok((connection, server))
    }

    async fn read_streams(
        self: &Arc<Self>,
        connection: Connection,
        server: ServerId,
    ) -> Result<Infallible, LinkError> {
        let (lease, mut replaced) = oneshot::channel();
        self.servers.lock().insert((server, Lane::Votes, STRANDS), lease);
        if !self.directory.read().servers.contains_key(&server) {
            return Err(Refusal::Stranger(server).into());
        }
        let (_counted, mut readers) = (self.meter.count_connection(), JoinSet::new());
        loop {
            tokio::select! {
                // A stream ends before its last frame is delivered, so QUIC's own limit does not bound the readers.
                stream = connection.accept_uni(), if readers.len() < READERS => {
                    readers.spawn(Arc::clone(self).read_stream(stream.map_err(|_| LinkError::Closed)?, server));
                }
                Some(ended) = readers.join_next() => match ended.map_err(failed)? {
                    Err(LinkError::Closed) => {}
                    ended => return ended,
                },
                _ = &mut replaced => return Err(LinkError::Closed),
            }
        }
    }

    async fn read_stream(
        self: Arc<Self>,
        mut stream: RecvStream,
        server: ServerId,
    ) -> Result<Infallible, LinkError> {
        let lane = frame::decode(&[stream.read_u8().await?])?;
        let (inbox, arriving, meter) = (&*self.inbox, &self.arriving, &*self.meter);
        let (from, outbox, used) = (Peer::Server(server), &Outbox::default(), &AtomicBool::new(true));
        let reader = Reader {
            stream,
            from,
            lane,
            most_frame_bytes: FRAME_BYTES,
            inbox,
            outbox,
            arriving,
            meter,
            used,
        };
        reader.deliver_all(None).await
    }
}

/// For one connection.
const READERS: usize = 1024;
