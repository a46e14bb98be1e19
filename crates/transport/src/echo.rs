//! Trying whether a connection carries what real work would send.

use std::convert::Infallible;

use bytes::Bytes;

use crate::{Connection, Error};

/// More than the largest packet, since a path with a wrong MTU lets small ones through.
static PADDING: [u8; 10 << 10] = [0; _];

impl Connection {
    /// Sends a long frame, and waits until the other end's [`Connection::echo`] has sent it back.
    pub async fn sound(&mut self) -> Result<(), Error> {
        self.writer.send(&Bytes::from_static(&PADDING)).await?;
        self.reader.next().await.map(drop)
    }

    /// The same with half a megabyte, whose time shows the speed of the path.
    pub async fn sound_in_a_burst(&mut self) -> Result<(), Error> {
        const FRAMES: usize = 50;
        let send = async {
            for _ in 0..FRAMES {
                self.writer.send(&Bytes::from_static(&PADDING)).await?;
            }
            Ok::<_, Error>(())
        };
        let receive = async {
            for _ in 0..FRAMES {
                self.reader.next().await?;
            }
            Ok(())
        };
        tokio::try_join!(biased; send, receive).map(drop)
    }

    /// Sends back all that comes.
    pub async fn echo(mut self) -> Result<Infallible, Error> {
        loop {
            let padding: Bytes = self.reader.receive().await?;
            self.writer.send(&padding).await?;
        }
    }
}
