//! A disk server's metrics and readiness.

use std::io;
use std::time::Duration;

use conclave_disk::Header;
use conclave_runtime::Runtime;
use conclave_transport::Credentials;

use super::exposition::{Exposition, seconds};
use super::http::{self, Subject};
use crate::config::Address;

/// By now the cluster has given the disk up.
const STALL_LIMIT: Duration = Duration::from_secs(2);

/// Answers at `address`, for as long as `runtime`'s scope lasts, with what `header` then says.
pub fn serve_disk(
    runtime: &Runtime,
    address: &Address,
    credentials: &Credentials,
    header: impl Fn() -> Header + Send + Sync + 'static,
) -> io::Result<()> {
    http::serve(
        runtime,
        address,
        Disk { runtime: runtime.clone(), credentials: credentials.clone(), header },
    )
}

struct Disk<F> {
    runtime: Runtime,
    credentials: Credentials,
    header: F,
}

impl<F: Fn() -> Header + Send + Sync + 'static> Subject for Disk<F> {
    fn is_ready(&self) -> Result<(), String> {
        match (self.header)() {
            Header { epoch: None, .. } => Err("blank".into()),
            Header { open: false, .. } => Err("waiting to be taken into the group".into()),
            header if header.stalled_for >= STALL_LIMIT => Err("the device is stuck".into()),
            _ => Ok(()),
        }
    }

    #[rustfmt::skip]
    async fn metrics(&self) -> String {
        let Header { disk, capacity, epoch, refused_writes, stalled_for, counters, .. } = (self.header)();
        let mut page = Exposition::new(&self.runtime, &self.credentials, "disk", disk.0);
        page.one("conclave_disk_ready", "Whether it serves data.", u8::from(self.is_ready().is_ok()));
        page.one("conclave_disk_epoch", "The epoch whose fence it enforces.", epoch.unwrap_or_default());
        page.one("conclave_disk_capacity_bytes", "Room for data.", capacity);
        page.one("conclave_disk_reads_total", "Reads done.", counters.reads);
        page.one("conclave_disk_writes_total", "Writes done.", counters.writes);
        page.one("conclave_disk_read_bytes_total", "Bytes read.", counters.bytes_read);
        page.one("conclave_disk_written_bytes_total", "Bytes written.", counters.bytes_written);
        page.one("conclave_disk_device_seconds_total", "Time at the device. Its rate is the mean queue.", seconds(counters.device_microseconds));
        page.one("conclave_disk_operations_in_flight", "Operations at the device now.", counters.in_flight);
        page.one("conclave_disk_stalled_seconds", "How long the device has had work and finished none.", stalled_for.as_secs_f64());
        page.one("conclave_disk_device_errors_total", "Operations that the device failed.", counters.device_errors);
        page.one("conclave_disk_refused_writes_total", "Writes of evicted instances that were turned away.", refused_writes);
        page.finish()
    }
}
