//! The certificate that clients are shown.

use std::sync::Arc;

use conclave_runtime::Stream;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

#[derive(Clone)]
pub struct Tls(tokio_rustls::TlsAcceptor);

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("not valid PEM: {0}")]
    Pem(#[from] pem::Error),
    #[error("unusable certificate or key: {0}")]
    Identity(#[from] rustls::Error),
}

impl Tls {
    pub fn from_pem(certificate_chain: &[u8], key: &[u8]) -> Result<Self, TlsError> {
        let chain = CertificateDer::pem_slice_iter(certificate_chain).collect::<Result<_, _>>()?;
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
        Ok(Self(Arc::new(config).into()))
    }

    pub(crate) async fn accept(&self, stream: Stream) -> std::io::Result<Stream> {
        let (reader, writer) = tokio::io::split(self.0.accept(stream).await?);
        Ok(Stream::from_halves(Box::new(reader), Box::new(writer)))
    }
}
