//! A server that acknowledges everything at once, to measure how much the bench itself can drive.
//!
//! ```text
//! cargo run --release --example null_server 127.0.0.1:5999 &
//! time conclave bench --url postgres://127.0.0.1:5999 --steps run --rate 200000
//! ```

use std::io;

use conclave_runtime::{Runtime, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

const THREADS: usize = 6;
const LOGGED_IN: &[u8] = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I";
const NO_SUCH_TABLE: &[u8] = b"E\0\0\0\x0cC42P01\0\0";
const READY: &[u8] = b"Z\0\0\0\x05I";

fn main() -> io::Result<()> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:5999".into());
    Runtime::run(THREADS, |runtime| async move {
        let listener = runtime.listen(&address)?;
        loop {
            let (stream, _) = listener.accept().await?;
            runtime.spawn(async move { drop(serve(BufReader::new(stream)).await) });
        }
    })?
}

async fn serve(mut stream: BufReader<Stream>) -> io::Result<()> {
    let mut body = Vec::new();
    read_body(&mut stream, &mut body).await?;
    stream.write_all(LOGGED_IN).await?;
    loop {
        let tag = stream.read_u8().await?;
        read_body(&mut stream, &mut body).await?;
        if tag == b'Q' && body.ends_with(b"bench_ledger\0") {
            stream.write_all(NO_SUCH_TABLE).await?;
        }
        if matches!(tag, b'Q' | b'S') {
            stream.write_all(READY).await?;
        }
    }
}

async fn read_body(stream: &mut BufReader<Stream>, body: &mut Vec<u8>) -> io::Result<()> {
    body.resize((stream.read_u32().await? as usize).saturating_sub(4), 0);
    stream.read_exact(body).await.map(drop)
}
