//! What `keel s3` and `keel web` share: the options for HTTPS.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use keel_s3::Tls;

use super::user::Options;
use crate::commands::user::exit::usage;

#[derive(clap::Args)]
pub struct GatewayArgs {
    /// Speak HTTPS, with the certificate chain in this PEM file. It is read again when it changes.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM.
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Serve plain HTTP beyond this machine, as to a proxy that adds HTTPS.
    #[arg(long, conflicts_with = "tls_cert")]
    no_tls: bool,
}

impl GatewayArgs {
    /// Prepares the process to be a gateway, and returns its settings. `risk` is what an eavesdropper could do if the
    /// gateway has no HTTPS. Must be called before the process starts any thread.
    pub fn prepare(&self, listen: SocketAddr, options: &Options, risk: &str) -> Result<keel_s3::Options> {
        hold_no_spare_memory();
        keel_server::log_to_stderr();
        // The usual limit of 1,024 files is reached before the listener is full, and only a full one makes strangers leave.
        keel_server::raise_file_limit();
        let tls = self.tls(listen, risk)?;
        Ok(keel_s3::Options {
            listen,
            tls,
            recency: options.recency(),
            patience: options.timeout,
            is_fresh_once: false,
        })
    }

    /// The files for HTTPS. They are needed if other machines can reach `listen`.
    fn tls(&self, listen: SocketAddr, risk: &str) -> Result<Option<Tls>> {
        let files = self.tls_cert.clone().zip(self.tls_key.clone());
        if files.is_none() && !self.no_tls && !listen.ip().to_canonical().is_loopback() {
            return usage(format!(
                "without HTTPS, anyone on the way to {listen} can {risk}; give --tls-cert and --tls-key, or --no-tls \
                 if only a proxy of yours can reach that address"
            ));
        }
        Ok(files.map(|(certificates, key)| Tls { certificates, key }))
    }
}

/// Has the allocator return freed pages at once, and use no huge ones. Either would add tens of MiB to a transfer,
/// which may hold only 60.
#[expect(unsafe_code, reason = "mimalloc has no safe way to set an option")]
fn hold_no_spare_memory() {
    keel_server::refuse_huge_pages();
    // SAFETY: this stores an integer in the allocator's table of options, before the gateway starts any thread.
    unsafe { mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_purge_delay, 0) };
}

#[cfg(test)]
mod tests {
    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe way to read an option")]
    fn a_gateway_returns_freed_memory_at_once() {
        super::hold_no_spare_memory();
        // SAFETY: this reads an integer that no other test writes.
        assert_eq!(unsafe { mimalloc::sys::mi_option_get(mimalloc::sys::mi_option_purge_delay) }, 0);
    }
}
