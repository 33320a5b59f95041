//! A listener's certificate, which is read again whenever its files change.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use keel_client::Error;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::AnyError;

/// The PEM files of a certificate chain and its private key.
#[derive(Clone)]
pub struct Tls {
    pub certificates: PathBuf,
    pub key: PathBuf,
}

/// The inode, the length and the time of the last change of each file.
type Stamps = [Option<(u64, u64, i64, i64)>; 2];

pub(crate) struct Renewing {
    files: Tls,
    /// As they were just before the last attempt to read the files.
    stamps: Stamps,
    acceptor: TlsAcceptor,
}

impl Renewing {
    pub fn new(files: &Tls) -> Result<Self, Error> {
        Ok(Self { stamps: files.stamps(), acceptor: files.acceptor()?, files: files.clone() })
    }

    /// The acceptor for a new connection. While the files cannot be used, as when only one of them has been renewed,
    /// it is the last good one.
    pub fn acceptor(&mut self) -> TlsAcceptor {
        let stamps = self.files.stamps();
        if std::mem::replace(&mut self.stamps, stamps) != stamps {
            match self.files.acceptor() {
                Ok(acceptor) => self.acceptor = acceptor,
                Err(error) => tracing::warn!("{error}; the earlier certificate stays in use"),
            }
        }
        self.acceptor.clone()
    }
}

impl Tls {
    /// The host names in the certificate, without the wildcards.
    pub fn names(&self) -> Result<Vec<String>, Error> {
        let read = || -> Result<_, AnyError> {
            let certificate = CertificateDer::from_pem_file(&self.certificates)?;
            let certificate = webpki::EndEntityCert::try_from(&certificate)?;
            Ok(certificate.valid_dns_names().filter(|name| !name.contains('*')).map(String::from).collect())
        };
        let what = format!("cannot read {}", self.certificates.display());
        read().map_err(io::Error::other).map_err(Error::io(what))
    }

    fn stamps(&self) -> Stamps {
        let stamp = |file: fs::Metadata| (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
        [&self.certificates, &self.key].map(|path| fs::metadata(path).ok().map(stamp))
    }

    fn acceptor(&self) -> Result<TlsAcceptor, Error> {
        let load = || -> Result<_, AnyError> {
            let chain = CertificateDer::pem_file_iter(&self.certificates)?.collect::<Result<_, _>>()?;
            let key = PrivateKeyDer::from_pem_file(&self.key)?;
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            let config = rustls::ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?;
            Ok(config.with_no_client_auth().with_single_cert(chain, key)?)
        };
        let what = format!("cannot use {} with {}", self.certificates.display(), self.key.display());
        load().map(|config| Arc::new(config).into()).map_err(io::Error::other).map_err(Error::io(what))
    }
}
