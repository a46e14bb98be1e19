//! Trying the way that blocks take to a disk, which can fail or work apart from that of heartbeats.

use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::Runtime;
use conclave_transport::{Connection, Credentials, Purpose};

use super::{Dialer, Endpoint};
use crate::protocol::Opening;
use crate::{Error, Settings};

/// A connection to one disk's data path that moves no blocks. It works while the disk is closed, and
/// for a node that is no member.
pub struct DataProbe {
    dialer: Dialer,
    connection: Option<Connection>,
}

impl DataProbe {
    pub fn new(
        runtime: &Runtime,
        credentials: &Credentials,
        endpoint: &Endpoint,
        settings: &Settings,
    ) -> Self {
        let dialer = Dialer::new(runtime, credentials, endpoint, Purpose::DiskData, settings);
        Self { dialer, connection: None }
    }

    /// Has the threads that serve blocks echo a long message. It waits while the disk is unreachable.
    pub async fn sound(&mut self) -> Result<(), Error> {
        self.sound_with(async |connection| connection.sound().await).await
    }

    /// The same with a short message, if there is a connection. That shows any delay, and is no burden to a narrow link.
    pub async fn sound_briefly(&mut self) -> Result<(), Error> {
        self.sound_with(async |connection| {
            connection.writer.send(&Bytes::new()).await?;
            connection.reader.next().await.map(drop)
        })
        .await
    }

    async fn sound_with(
        &mut self,
        exchange: impl AsyncFnOnce(&mut Connection) -> Result<(), conclave_transport::Error>,
    ) -> Result<(), Error> {
        let Some(mut kept) = self.connection.take() else { return self.sound_anew().await };
        let (runtime, patience) = (self.dialer.runtime.clone(), self.dialer.settings.data_silence);
        // After a cut, a new connection works long before the old one sends again.
        let rival = async {
            runtime.sleep(patience).await;
            self.sound_anew().await
        };
        tokio::select! {
            biased;
            outcome = exchange(&mut kept) => outcome?,
            Ok(()) = rival => return Ok(()),
        }
        self.connection = Some(kept);
        Ok(())
    }

    /// Has them echo a burst, and returns how long that took. It fails if that is longer than `patience`.
    pub async fn time_a_burst(&mut self, patience: Duration) -> Result<Duration, Error> {
        self.sound().await?;
        let mut connection = self.connection.take().expect("it has just been sounded");
        let (runtime, began) = (&self.dialer.runtime, self.dialer.runtime.now());
        runtime.timeout(patience, connection.sound_in_a_burst()).await.or(Err(Error::Silent))??;
        self.connection = Some(connection);
        Ok(runtime.now() - began)
    }

    /// Has the device take half a megabyte in a few durable writes, which do not cross the network, and returns how long that took.
    /// It asks for no more once `patience` has run out. It needs level 7.
    pub async fn time_writes(&mut self, patience: Duration) -> Result<Duration, Error> {
        const WRITES: usize = 3;
        let (opening, runtime) = (Opening::Trial(self.dialer.disk), self.dialer.runtime.clone());
        let greet = move |mut connection: Connection| async move {
            connection.writer.send(&opening).await.map(|()| connection)
        };
        let mut connection = self.dialer.dial_and(greet).await?;
        let began = runtime.now();
        let writes = async {
            // All at once, or a distant disk would fail for the round trips.
            for _ in 0..WRITES {
                connection.writer.send(&()).await?;
            }
            for _ in 0..WRITES {
                connection.reader.receive::<()>().await?;
            }
            Ok::<_, conclave_transport::Error>(())
        };
        runtime.timeout(patience, writes).await.or(Err(Error::Silent))??;
        Ok(runtime.now() - began)
    }

    async fn sound_anew(&mut self) -> Result<(), Error> {
        let opening = Opening::Probe(self.dialer.disk);
        let greet = move |mut connection: Connection| async move {
            connection.writer.send(&opening).await?;
            connection.sound().await.map(|()| connection)
        };
        self.connection = Some(self.dialer.dial_and(greet).await?);
        Ok(())
    }
}
