//! Hashes and digests, among them those of the extension pgcrypto.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Digest;

use super::*;

pub(super) static TABLES: &[&[Function]] = &[DIGESTS];

static DIGESTS: &[Function] = overloads! {
    "hashtext"(text: Text) -> Int4 = jenkins(text.as_bytes(), 0) as i32;
    "hashtextextended"(text: Text, seed: Int8) -> Int8 = jenkins(text.as_bytes(), seed.cast_unsigned()).cast_signed();
    "hashint4"(number: Int4) -> Int4 = jenkins(&(number as i32).to_le_bytes(), 0) as i32;
    "hashint8"(number: Int8) -> Int4 = jenkins(&((number ^ number >> 32 ^ number >> 63) as i32).to_le_bytes(), 0) as i32;
    "uuid_hash"(bytes: Uuid) -> Int4 = jenkins(&bytes, 0) as i32;
    "sha224"(bytes: Bytea) -> Bytea = sha2::Sha224::digest(bytes);
    "sha256"(bytes: Bytea) -> Bytea = sha2::Sha256::digest(bytes);
    "sha384"(bytes: Bytea) -> Bytea = sha2::Sha384::digest(bytes);
    "sha512"(bytes: Bytea) -> Bytea = sha2::Sha512::digest(bytes);
    "digest"(text: Text, method: Text) -> Bytea = digest(text.as_bytes(), None, method)?;
    "digest"(bytes: Bytea, method: Text) -> Bytea = digest(bytes, None, method)?;
    "hmac"(text: Text, key: Text, method: Text) -> Bytea = digest(text.as_bytes(), Some(key.as_bytes()), method)?;
    "hmac"(bytes: Bytea, key: Bytea, method: Text) -> Bytea = digest(bytes, Some(key), method)?;
};

fn digest(bytes: &[u8], key: Option<&[u8]>, method: &str) -> Result<Vec<u8>> {
    macro_rules! by {
        ($hash:ty) => {
            match key.map(|key| Hmac::<$hash>::new_from_slice(key).expect("any length will do")) {
                Some(keyed) => keyed.chain_update(bytes).finalize().into_bytes().to_vec(),
                None => <$hash>::digest(bytes).to_vec(),
            }
        };
    }
    Ok(match &*method.to_ascii_lowercase() {
        "md5" => by!(md5::Md5),
        "sha1" => by!(sha1::Sha1),
        "sha224" => by!(sha2::Sha224),
        "sha256" => by!(sha2::Sha256),
        "sha384" => by!(sha2::Sha384),
        "sha512" => by!(sha2::Sha512),
        _ => return Err(SqlError::unsupported(format_args!("the digest \"{method}\""))),
    })
}

/// Bob Jenkins's lookup3, with the start and the tail that give PostgreSQL's values on a little-endian machine.
fn jenkins(bytes: &[u8], seed: u64) -> u64 {
    fn add(state: &mut [u32; 3], block: &[u8; 12]) {
        let words = block.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        state.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
    }
    fn mix(state: &mut [u32; 3]) {
        for turn in [4, 6, 8, 16, 19, 4] {
            let [a, b, c] = *state;
            *state = [b, c.wrapping_add(b), a.wrapping_sub(c) ^ c.rotate_left(turn)];
        }
    }
    let mut state = [(bytes.len() as u32).wrapping_add(0x9e37_79b9 + 3_923_095); 3];
    if seed != 0 {
        add(
            &mut state,
            u128::from(seed.rotate_left(32)).to_le_bytes().first_chunk().expect("it is longer"),
        );
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks();
    for block in blocks {
        add(&mut state, block);
        mix(&mut state);
    }
    // The lowest byte of the last word stays empty.
    let mut last = [0; 12];
    rest.iter().enumerate().for_each(|(at, byte)| last[at + at / 8] = *byte);
    add(&mut state, &last);
    for turn in [14, 11, 25, 16, 4, 14, 24] {
        let [a, b, c] = state;
        state = [b, (c ^ b).wrapping_sub(b.rotate_left(turn)), a];
    }
    u64::from(state[0]) << 32 | u64::from(state[1])
}
