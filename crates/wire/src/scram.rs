//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), without channel binding.

use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use conclave_runtime::Runtime;
use ring::{digest, hmac, pbkdf2};

pub(crate) const MECHANISM: &str = "SCRAM-SHA-256";
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).expect("it is not zero");
const SALT_BYTES: usize = 16;

type Key = [u8; 32];

/// What is kept of a password: enough to check a proof, but not to make one.
#[derive(Clone)]
pub(crate) struct Verifier {
    iterations: NonZeroU32,
    salt: Vec<u8>,
    stored_key: Key,
    server_key: Key,
}

fn sign(key: &[u8], message: &[u8]) -> Key {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message)
        .as_ref()
        .try_into()
        .expect("SHA-256 gives 32 bytes")
}

fn hash(bytes: &[u8]) -> Key {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64.decode(text).ok()?.try_into().ok()
}

fn random_bytes(runtime: &Runtime) -> Vec<u8> {
    (0..SALT_BYTES / 8).flat_map(|_| runtime.random().to_le_bytes()).collect()
}

/// The same each time and on every instance, as a role's is, so that it does not tell who exists.
/// Anyone is shown it, so it must not depend on any password.
fn salt_of(user: &str, salt_key: &Key) -> Vec<u8> {
    sign(salt_key, user.as_bytes())[..SALT_BYTES].to_vec()
}

pub(crate) fn nonce(runtime: &Runtime) -> String {
    BASE64.encode(random_bytes(runtime))
}

impl Verifier {
    /// For the administrator, whose verifier each instance makes for itself.
    pub fn new(user: &str, password: &str, salt_key: &Key) -> Self {
        Self::salted(password, salt_of(user, salt_key))
    }

    fn salted(password: &str, salt: Vec<u8>) -> Self {
        let password = conclave_value::prepare_password(password);
        let mut salted = Key::default();
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            ITERATIONS,
            &salt,
            password.as_bytes(),
            &mut salted,
        );
        Self {
            iterations: ITERATIONS,
            salt,
            stored_key: hash(&sign(&salted, b"Client Key")),
            server_key: sign(&salted, b"Server Key"),
        }
    }

    /// Reads `SCRAM-SHA-256$iterations:salt$stored key:server key`.
    pub fn parse(text: &str) -> Option<Self> {
        let [MECHANISM, iterations, salt, stored_key, server_key] =
            text.split(['$', ':']).collect::<Vec<_>>()[..]
        else {
            return None;
        };
        Some(Self {
            iterations: iterations.parse().ok()?,
            salt: BASE64.decode(salt).ok()?,
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// One that no password matches, for a user who does not exist.
    pub fn decoy(user: &str, salt_key: &Key) -> Self {
        let salt = salt_of(user, salt_key);
        Self {
            iterations: ITERATIONS,
            salt,
            stored_key: Key::default(),
            server_key: Key::default(),
        }
    }
}

/// An exchange between the server's challenge and the client's proof.
pub(crate) struct Exchange {
    verifier: Verifier,
    client_first_bare: String,
    pub challenge: String,
    /// What the client's final message must be, but for its proof.
    expected_final: String,
}

impl Exchange {
    /// `None` if the client's first message is malformed.
    pub fn begin(verifier: Verifier, client_first: &str, server_nonce: &str) -> Option<Self> {
        let (header, bare) = client_first
            .split_at_checked(3)
            .filter(|(header, _)| matches!(*header, "n,," | "y,,"))?;
        let client_nonce = bare.strip_prefix("n=")?.split(',').nth(1)?.strip_prefix("r=")?;
        let nonce = format!("{client_nonce}{server_nonce}");
        Some(Self {
            client_first_bare: bare.into(),
            challenge: format!(
                "r={nonce},s={},i={}",
                BASE64.encode(&verifier.salt),
                verifier.iterations
            ),
            expected_final: format!("c={},r={nonce}", BASE64.encode(header)),
            verifier,
        })
    }

    /// The server's own proof, if the client's is right.
    pub fn finish(self, client_final: &str) -> Option<String> {
        let proof =
            decode_key(client_final.strip_prefix(&self.expected_final)?.strip_prefix(",p=")?)?;
        let transcript =
            format!("{},{},{}", self.client_first_bare, self.challenge, self.expected_final);
        let signature = sign(&self.verifier.stored_key, transcript.as_bytes());
        let client_key: Key = std::array::from_fn(|index| proof[index] ^ signature[index]);
        // These are hashes that the client cannot steer, so the time to compare them tells nothing.
        (hash(&client_key) == self.verifier.stored_key).then(|| {
            format!("v={}", BASE64.encode(sign(&self.verifier.server_key, transcript.as_bytes())))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example of RFC 7677.
    fn answer(password: &str) -> Option<String> {
        let verifier =
            Verifier::salted(password, BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap());
        let server_nonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let exchange = Exchange::begin(verifier, "n,,n=user,r=rOprNGfwEbeRWgbNEkqO", server_nonce)?;
        exchange.finish(&format!("c=biws,r=rOprNGfwEbeRWgbNEkqO{server_nonce},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="))
    }

    #[test]
    fn only_the_right_password_is_accepted() {
        assert_eq!(answer("pencil").unwrap(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert_eq!(answer("pen"), None);
    }

    #[test]
    fn fuzz_exchanges() {
        let verifier =
            Verifier::salted("pencil", BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap());
        let nonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let sound = format!(
            "n,,n=user,r=rOprNGfwEbeRWgbNEkqO c=biws,r=rOprNGfwEbeRWgbNEkqO{nonce},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="
        );
        conclave_simulator::fuzz("SCRAM exchanges", &[sound.as_bytes()], |input| {
            let text = String::from_utf8_lossy(input);
            let (first, last) = text.split_once(' ')?;
            Exchange::begin(verifier.clone(), first, nonce)?.finish(last)?;
            assert_eq!(text, sound, "only the true proof is accepted");
            Some(input.to_vec())
        });
    }

    #[test]
    fn fuzz_verifiers() {
        let key = BASE64.encode([7; 32]);
        let sound = format!("{MECHANISM}$4096:c2FsdA==${key}:{key}");
        conclave_simulator::fuzz("SCRAM verifiers", &[sound.as_bytes()], |input| {
            Verifier::parse(&String::from_utf8_lossy(input)).map(|_| input.to_vec())
        });
    }
}
