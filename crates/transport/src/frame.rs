//! Frames: a 32-bit little-endian length, then that many bytes.

use bytes::{Buf, Bytes, BytesMut};
use conclave_runtime::{ReadHalf, Stream, WriteHalf};
use conclave_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsStream;

use crate::Error;

/// The longest frame that a new connection accepts. See [`FrameReader::set_limit`].
pub const DEFAULT_FRAME_LIMIT: usize = 2 << 20;

const LENGTH_BYTES: usize = size_of::<u32>();

/// How much one system call may read, and so how many small frames it can bring.
const READ_CHUNK_BYTES: usize = 64 << 10;

/// Appends one frame to `buffer`. `fill` appends the frame's contents, and leaves the rest alone.
pub fn append_frame(buffer: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; LENGTH_BYTES]);
    fill(buffer);
    let length = u32::try_from(buffer.len() - start - LENGTH_BYTES).expect("a frame under 4 GiB");
    buffer[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// An authenticated connection. It closes when both halves have been dropped.
pub struct Connection {
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Connection {
    pub(crate) fn plain(stream: Stream) -> Self {
        let (source, sink) = stream.into_split();
        Self::over(source, sink)
    }

    pub(crate) fn encrypted(stream: TlsStream<Stream>) -> Self {
        let (source, sink) = tokio::io::split(stream);
        Self::over(Box::new(source), Box::new(sink))
    }

    fn over(source: ReadHalf, sink: WriteHalf) -> Self {
        let reader = FrameReader { source, buffer: BytesMut::new(), limit: DEFAULT_FRAME_LIMIT };
        Self { reader, writer: FrameWriter { sink } }
    }
}

/// The receiving half of a connection.
pub struct FrameReader {
    source: ReadHalf,
    buffer: BytesMut,
    limit: usize,
}

impl FrameReader {
    /// Frames longer than `bytes` will fail the connection.
    pub fn set_limit(&mut self, bytes: usize) {
        self.limit = bytes;
    }

    /// The next frame. It shares its memory with its neighbours, so copy what is kept for long.
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Bytes, Error> {
        loop {
            if let Some(frame) = self.try_next()? {
                return Ok(frame);
            }
            let missing = self.next_length()?.map_or(0, |n| LENGTH_BYTES + n - self.buffer.len());
            if self.buffer.capacity() - self.buffer.len() < missing.max(READ_CHUNK_BYTES / 4) {
                self.buffer.reserve(missing.max(READ_CHUNK_BYTES));
            }
            if self.source.read_buf(&mut self.buffer).await? == 0 {
                return Err(Error::Closed);
            }
        }
    }

    /// The next frame, if all of it has been read already.
    pub fn try_next(&mut self) -> Result<Option<Bytes>, Error> {
        match self.next_length()? {
            Some(length) if self.buffer.len() >= LENGTH_BYTES + length => {
                self.buffer.advance(LENGTH_BYTES);
                Ok(Some(self.buffer.split_to(length).freeze()))
            }
            _ => Ok(None),
        }
    }

    /// Decodes the next frame.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        Ok(codec::decode(&self.next().await?)?)
    }

    fn next_length(&self) -> Result<Option<usize>, Error> {
        let Some(prefix) = self.buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*prefix) as usize;
        if length > self.limit {
            return Err(Error::TooLarge { length, limit: self.limit });
        }
        Ok(Some(length))
    }
}

/// The sending half of a connection. A write that is dropped part-way spoils the connection.
pub struct FrameWriter {
    sink: WriteHalf,
}

impl FrameWriter {
    /// Sends any number of frames made by [`append_frame`].
    pub async fn write_frames(&mut self, frames: &[u8]) -> Result<(), Error> {
        self.sink.write_all(frames).await?;
        Ok(self.sink.flush().await?)
    }

    /// Encodes `message` and sends it as one frame.
    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), Error> {
        let mut frame = Vec::new();
        append_frame(&mut frame, |buffer| codec::encode_into(message, buffer));
        self.write_frames(&frame).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_frames() {
        const LIMIT: usize = 40;
        conclave_simulator::fuzz("frames", &[b"\x02\0\0\0ab\0\0\0\0\x01\0\0\0c"], |input| {
            let source = Box::new(tokio::io::empty());
            let mut reader = FrameReader { source, buffer: input.into(), limit: LIMIT };
            let mut delivered = Vec::new();
            while let Ok(Some(frame)) = reader.try_next() {
                assert!(frame.len() <= LIMIT);
                append_frame(&mut delivered, |buffer| buffer.extend_from_slice(&frame));
            }
            assert!(input.starts_with(&delivered));
            (!delivered.is_empty()).then_some(delivered)
        });
    }
}
