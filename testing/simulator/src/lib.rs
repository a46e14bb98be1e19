//! Runs a whole cluster, and its faults, on one thread from one seed.
//!
//! The production code runs unchanged: each simulated [`Process`] is given a
//! [`conclave_runtime::Runtime`] whose clock, sockets and devices lead here.
//!
//! ```
//! use std::time::Duration;
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//!
//! conclave_simulator::simulate(0..10, |world| async move {
//!     let server = world.process("server");
//!     server.start(|runtime| async move {
//!         let listener = runtime.listen("server:7").unwrap();
//!         while let Ok((mut stream, _)) = listener.accept().await {
//!             let _ = stream.write_u8(42).await;
//!         }
//!     });
//!     world.sleep(Duration::from_millis(100)).await;
//!     server.kill();
//!     assert!(world.runtime().connect("server:7").await.is_err());
//!     world.heal_and_demand(Duration::from_secs(1), async {
//!         world.sleep(Duration::from_millis(100)).await;
//!         let mut stream = world.runtime().connect("server:7").await.unwrap();
//!         assert_eq!(stream.read_u8().await.unwrap(), 42);
//!     })
//!     .await;
//! });
//! ```
//!
//! | variable | effect on [`simulate`] |
//! |---|---|
//! | `CONCLAVE_SEEDS=17` or `=0..20000` | runs these seeds instead of the test's own |
//! | `CONCLAVE_LOG=debug` | prints the logs that pass this filter, with simulated time and process |
//! | `CONCLAVE_THREADS=8` | runs this many seeds at once |
//!
//! # Invariants
//!
//! 1. A run is a function of its seed. Every choice (which ready task runs, how long a packet or a
//!    write takes, what a power cut keeps) comes from one generator. [`simulate`] checks this by
//!    running some seeds twice and comparing a hash of every poll and every byte sent or stored.
//! 2. A killed process has no further effect. Its tasks' destructors run, as they would not in life,
//!    but its sockets and devices are already shut to them.
//! 3. Nothing is promised that the real thing does not promise. A stream delivers a prefix of what
//!    was written, in order. A device keeps a sector of 512 bytes whole, and keeps it through a power cut only if
//!    it was written durably or flushed. A timer is never early by its own process's clock.
//! 4. Code under test never runs while the simulator's lock is held, so faults can be injected from
//!    anywhere, including a checker.
//!
//! What it cannot find: tasks change places only at an `await`, so a race between two threads inside
//! synchronous code needs a test with real threads.

mod budget;
mod device;
mod executor;
mod fuzz;
mod host;
mod mayhem;
mod medium;
mod network;
mod process;
mod seeds;
mod socket;
mod state;
mod world;

pub use budget::{Budget, DiskFault, Outcome};
pub use device::{BlocksWritten, DeviceFailure, DeviceSpeed, Drive};
pub use executor::Simulation;
pub use fuzz::fuzz;
pub use mayhem::{Fault, Mayhem};
pub use medium::Snapshot;
pub use network::{LinkQuality, NetworkPath};
pub use process::Process;
pub use seeds::{Coverage, catch_bug, catch_bug_by, simulate};
pub use world::{Origin, Probe, Settings, World};
