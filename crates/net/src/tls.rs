//! TLS 1.3 with raw Ed25519 public keys (RFC 7250). There are no certificates and no authorities.
//!
//! A dialer accepts only the key that the directory lists. An acceptor lets any key finish the
//! handshake, and then decides by that key whether it is talking to a server or to a client.

use std::io;
use std::sync::{Arc, LazyLock};

use keel_proof::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName};
use rustls::{Error, PeerIncompatible, ServerConfig, SignatureScheme, version::TLS13};

use crate::session::Session;

/// The DER that precedes an Ed25519 key's 32 bytes (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| Arc::new(aws_lc_rs::default_provider()));

/// Our own key, in the form that rustls needs.
pub(crate) struct Credentials(Arc<CertifiedKey>);

impl Credentials {
    pub fn new(key: &SecretKey) -> Self {
        let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, &key.seed()].concat());
        let signer = PROVIDER.key_provider.load_private_key(secret.into()).expect("any seed is a key");
        let public = [PUBLIC_PREFIX, &key.public().0].concat();
        Self(Arc::new(CertifiedKey::new(vec![public.into()], signer)))
    }

    pub fn connector(&self, pinned: PublicKey) -> Arc<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pinned(pinned)))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.0.clone())));
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Arc::new(config)
    }

    pub fn acceptor(&self) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(AnyKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.0.clone())));
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

pub(crate) fn dial(connector: &Arc<ClientConfig>) -> io::Result<Box<Session>> {
    // rustls requires a name for the server. It is neither sent nor checked.
    let name = std::net::Ipv4Addr::UNSPECIFIED.into();
    rustls::ClientConnection::new(Arc::clone(connector), name).map(Session::new).map_err(io::Error::other)
}

pub(crate) fn accept(acceptor: &Arc<ServerConfig>) -> io::Result<Box<Session>> {
    rustls::ServerConnection::new(Arc::clone(acceptor)).map(Session::new).map_err(io::Error::other)
}

/// The key that the other end of a finished handshake holds.
pub(crate) fn peer_key(connection: &CommonState) -> Option<PublicKey> {
    parse(connection.peer_certificates()?.first()?)
}

fn parse(der: &CertificateDer<'_>) -> Option<PublicKey> {
    der.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(PublicKey)
}

/// The methods that both verifiers share, which check that the peer holds the key that it presented.
macro_rules! verifies_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct Pinned(PublicKey);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let pinned = parse(key) == Some(self.0);
        pinned.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    verifies_raw_ed25519!();
}

#[derive(Debug)]
struct AnyKey;

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse(key).map(|_| ClientCertVerified::assertion()).ok_or(CertificateError::BadEncoding.into())
    }

    verifies_raw_ed25519!();
}
