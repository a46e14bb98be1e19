//! Requests to S3. `rusty-s3` signs them and `ureq` sends them.
//!
//! All settings come from the environment. No other host than the endpoint is ever asked for anything.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use conclave_runtime::Runtime;
use md5::{Digest, Md5};
use parking_lot::RwLock;
use rusty_s3::{Credentials, S3Action, UrlStyle};
use ureq::http::{Method, Request};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

use super::keys::Keys;
use super::variable;

const SIGNATURE_LIFE: Duration = Duration::from_mins(15);
const ATTEMPTS: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// A request is given up after this long, and a second more for so many bytes.
const PATIENCE: Duration = Duration::from_secs(10);
const BYTES_PER_SECOND_MIN: u64 = 256 << 10;

/// A header that makes a write depend on what is there.
pub(super) type Condition = (&'static str, String);

#[derive(Clone)]
pub(super) enum Call {
    List {
        after: Option<String>,
    },
    Get(Option<Range<u64>>),
    /// It fails with [`ErrorKind::AlreadyExists`] unless the condition holds.
    Put(Bytes, Option<Condition>),
    Delete,
}

pub(super) struct Reply {
    pub body: Bytes,
    pub tag: String,
}

/// That an object is still as it was `seen`, or still absent.
pub(super) fn unchanged(seen: Option<Reply>) -> Condition {
    seen.map_or(("if-none-match", "*".into()), |it| ("if-match", it.tag))
}

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Client {
    pub runtime: Runtime,
    agent: ureq::Agent,
    account: Arc<(rusty_s3::Bucket, Keys)>,
    prefix: Arc<str>,
    /// Held for reading while a request is under way.
    is_open: Arc<RwLock<bool>>,
}

impl Client {
    pub fn from_environment(runtime: &Runtime, name: &str, prefix: &str) -> io::Result<Self> {
        let keys = Keys::from_environment()?;
        let region = variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]);
        let (endpoint, style) =
            match (variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]), &region) {
                (Some(endpoint), _) => (endpoint, UrlStyle::Path),
                (None, Some(region)) => {
                    // No certificate covers a host's name with further dots.
                    let style =
                        if name.contains('.') { UrlStyle::Path } else { UrlStyle::VirtualHost };
                    (format!("https://s3.{region}.amazonaws.com"), style)
                }
                (None, None) => {
                    return Err(io::Error::other("set AWS_REGION, or AWS_ENDPOINT_URL"));
                }
            };
        let unfit =
            || io::Error::other("the endpoint must be a URL that begins with https:// or http://");
        let region = region.unwrap_or_else(|| "us-east-1".into());
        let bucket = rusty_s3::Bucket::new(
            endpoint.parse().map_err(|_| unfit())?,
            style,
            name.to_owned(),
            region,
        );
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, but builds anywhere")]
        let provider = rustls::crypto::ring::default_provider();
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider.into())
            .root_certs(trusted_roots()?);
        let config =
            ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None);
        Ok(Self {
            runtime: runtime.clone(),
            agent: config.max_idle_connections_per_host(10).tls_config(tls.build()).build().into(),
            account: Arc::new((bucket.map_err(|_| unfit())?, keys)),
            prefix: prefix.into(),
            is_open: Arc::new(true.into()),
        })
    }

    pub async fn call(&self, name: &str, call: Call) -> io::Result<Reply> {
        self.call_while(name, call, || async { Ok(()) }).await
    }

    /// An object's tag and at most its first `length` bytes, if it is there.
    pub async fn find(&self, name: &str, length: Option<u64>) -> io::Result<Option<Reply>> {
        let found = match self.call(name, Call::Get(length.map(|length| 0..length))).await {
            // An empty object has no range.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                self.call(name, Call::Get(None)).await
            }
            found => found,
        };
        match found {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Repeats it a few times if it meets a trouble that may pass, each time only if it `is_allowed`.
    pub async fn call_while<F: Future<Output = io::Result<()>>>(
        &self,
        name: &str,
        call: Call,
        is_allowed: impl Fn() -> F,
    ) -> io::Result<Reply> {
        let mut pauses = (0..ATTEMPTS - 1).map(|attempt| FIRST_PAUSE * (1 << attempt));
        loop {
            is_allowed().await?;
            let (client, name, call) = (self.clone(), name.to_owned(), call.clone());
            let send = move || {
                let is_open = client.is_open.read();
                if *is_open { client.send(&name, call) } else { Err(ErrorKind::Interrupted.into()) }
            };
            match (tokio::task::spawn_blocking(send).await?, pauses.next()) {
                (Err(error), Some(pause)) if error.kind() == ErrorKind::ResourceBusy => {
                    self.runtime.sleep(pause).await
                }
                (outcome, _) => return outcome,
            }
        }
    }

    /// Blocks the thread until the calls under way have ended, and refuses further ones.
    pub fn close(&self) {
        *self.is_open.write() = false;
    }

    /// Tries once, and blocks the thread meanwhile.
    pub fn send(&self, name: &str, call: Call) -> io::Result<Reply> {
        let key = format!("{}{name}", self.prefix);
        let failure = |kind, why: &str| {
            io::Error::new(kind, format!("s3://{}/{key}: {why}", self.account.0.name()))
        };
        // Whoever has a signed URL can repeat its request, so no message may show one.
        let unsent = |error: ureq::Error| {
            failure(
                ErrorKind::ResourceBusy,
                error.to_string().split('?').next().unwrap_or_default(),
            )
        };
        // The file may be in the middle of its renewal.
        let credentials = self.account.1.current();
        let credentials = credentials.map_err(|it| io::Error::new(ErrorKind::ResourceBusy, it))?;
        let (request, bytes) = self.request(&key, &call, &credentials);
        let patience = PATIENCE + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
        let request = self.agent.configure_request(request.map_err(|it| unsent(it.into()))?);
        let mut response =
            self.agent.run(request.timeout_global(Some(patience)).build()).map_err(unsent)?;
        let body = response
            .body_mut()
            .with_config()
            .limit(bytes + (16 << 20))
            .read_to_vec()
            .map_err(unsent)?;
        let tag = response
            .headers()
            .get("etag")
            .and_then(|it| it.to_str().ok())
            .unwrap_or_default()
            .to_owned();
        if response.status().is_success() {
            return Ok(Reply { body: body.into(), tag });
        }
        let text = String::from_utf8_lossy(&body);
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
        let kind = match response.status().as_u16() {
            400 if matches!(code, Some("RequestTimeout" | "BadDigest")) => ErrorKind::ResourceBusy,
            400 | 403 if self.account.1.may_be_renewed() && code.is_some_and(is_of_credentials) => {
                ErrorKind::ResourceBusy
            }
            401 | 403 => ErrorKind::PermissionDenied,
            // The object that the condition names has been deleted.
            404 if matches!(call, Call::Put(_, Some(_))) && code == Some("NoSuchKey") => {
                ErrorKind::AlreadyExists
            }
            404 => ErrorKind::NotFound,
            412 => ErrorKind::AlreadyExists,
            416 => ErrorKind::UnexpectedEof,
            408 | 409 | 429 | 500 | 502.. => ErrorKind::ResourceBusy,
            _ => ErrorKind::InvalidInput,
        };
        Err(failure(kind, &format!("{} ({})", response.status(), code.unwrap_or("no code"))))
    }

    /// Also returns how many bytes of an object it moves.
    fn request<'a>(
        &self,
        key: &str,
        call: &'a Call,
        credentials: &Credentials,
    ) -> (ureq::http::Result<Request<&'a [u8]>>, u64) {
        let (bucket, credentials) = (&self.account.0, Some(credentials));
        let (mut request, mut body, mut bytes) = (Request::builder(), &[][..], 0);
        let (method, url) = match call {
            Call::List { after } => {
                let mut list = bucket.list_objects_v2(credentials);
                list.with_prefix(key);
                list.with_delimiter("/");
                if let Some(token) = after {
                    list.with_continuation_token(token);
                }
                (Method::GET, list.sign(SIGNATURE_LIFE))
            }
            Call::Get(range) => {
                if let Some(Range { start, end }) = range {
                    (request, bytes) = (
                        request.header("range", format!("bytes={start}-{}", end - 1)),
                        end - start,
                    );
                }
                (Method::GET, bucket.get_object(credentials, key).sign(SIGNATURE_LIFE))
            }
            Call::Put(contents, condition) => {
                let mut put = bucket.put_object(credentials, key);
                // A bucket with Object Lock takes no upload without a checksum.
                let checksum = ("content-md5", BASE64_STANDARD.encode(Md5::digest(contents)));
                for (header, value) in condition.iter().chain([&checksum]) {
                    put.headers_mut().insert(*header, value.clone());
                    request = request.header(*header, value);
                }
                (body, bytes) = (contents, contents.len() as u64);
                (Method::PUT, put.sign(SIGNATURE_LIFE))
            }
            Call::Delete => {
                (Method::DELETE, bucket.delete_object(credentials, key).sign(SIGNATURE_LIFE))
            }
        };
        (request.method(method).uri(url.as_str()).body(body), bytes)
    }
}

/// These are the answers to a file of credentials that is half renewed, or renewed late.
fn is_of_credentials(code: &str) -> bool {
    ["InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "ExpiredToken"].contains(&code)
}

fn trusted_roots() -> io::Result<RootCerts> {
    let Some(path) = variable(&["AWS_CA_BUNDLE"]) else { return Ok(RootCerts::WebPki) };
    let text =
        std::fs::read(&path).map_err(|error| io::Error::other(format!("{path}: {error}")))?;
    let certificates = parse_pem(&text).filter_map(|item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    });
    Ok(certificates.into())
}
