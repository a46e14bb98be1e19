//! A page's body in a message or a log: a mask of the lines that are not all zeros, and those lines.

use crate::page::{BODY_SIZE, Body};

const LINE_SIZE: usize = 64;

pub(crate) const SIZE_MAX: usize = size_of::<u64>() + BODY_SIZE;

pub(crate) fn append(buffer: &mut Vec<u8>, body: &Body) {
    let mask_at = buffer.len();
    let mut mask = 0u64;
    buffer.reserve(SIZE_MAX);
    buffer.extend(mask.to_le_bytes());
    for (index, line) in body.chunks(LINE_SIZE).enumerate() {
        if line.iter().fold(0, |all, byte| all | byte) != 0 {
            mask |= 1 << index;
            buffer.extend_from_slice(line);
        }
    }
    buffer[mask_at..][..size_of::<u64>()].copy_from_slice(&mask.to_le_bytes());
}

/// Whether it has exactly the lines that its mask names.
pub(crate) fn is_whole(image: &[u8]) -> bool {
    length(image) == Some(image.len())
}

/// The length of the image at the start of `bytes`, by its mask.
pub(crate) fn length(bytes: &[u8]) -> Option<usize> {
    let mask = u64::from_le_bytes(*bytes.first_chunk()?);
    let named = (0..BODY_SIZE).step_by(LINE_SIZE).enumerate();
    let named = named.filter(|(index, _)| mask & (1 << index) != 0);
    Some(size_of::<u64>() + named.map(|(_, start)| LINE_SIZE.min(BODY_SIZE - start)).sum::<usize>())
}

pub(crate) fn unpack(image: &[u8], body: &mut Body) {
    let (mask, mut lines) = image.split_first_chunk().expect("an image begins with its mask");
    let mask = u64::from_le_bytes(*mask);
    for (index, line) in body.chunks_mut(LINE_SIZE).enumerate() {
        if mask & (1 << index) == 0 {
            line.fill(0);
        } else {
            line.copy_from_slice(lines.split_off(..line.len()).expect("an image has its lines"));
        }
    }
    assert!(lines.is_empty(), "an image ends with its last line");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::BLANK;

    #[test]
    fn an_image_leaves_out_zeros_and_loses_nothing() {
        for offset in [0, 63, 64, 2000, BODY_SIZE - 1] {
            let mut body = BLANK;
            body[offset] = 1;
            let mut image = Vec::new();
            append(&mut image, &body);
            assert!(image.len() <= 8 + LINE_SIZE);
            let mut unpacked = [0xAA; BODY_SIZE];
            unpack(&image, &mut unpacked);
            assert_eq!(unpacked, body);
        }
    }
}
