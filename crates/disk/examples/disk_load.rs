//! Measures disk servers, each in its own process, beside fio on the same files.
//!
//! `cargo run --release -p conclave-disk --example disk_load -- --help`

use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use conclave_disk::{
    Config, ControlClient, DataClient, DiskServer, Durability, Endpoint, FenceRecord, Priority,
    Settings, TRANSFER_MAX,
};
use conclave_runtime::{Instant, Runtime};
use conclave_transport::Credentials;
use conclave_types::{BLOCK_SIZE, ClusterId, DiskId, Epoch, Incarnation, Member, NodeId};
use futures::future::try_join_all;
use hdrhistogram::Histogram;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const MEMBER: Member = Member { node: NodeId(1), incarnation: Incarnation(1) };
const HOLE_BYTES: u64 = 1 << 30;
const CLOCK_TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Parser)]
struct Arguments {
    /// Where to put the files, which are removed afterwards.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 24)]
    disks: u16,
    /// The size of each file, which is written in full first.
    #[arg(long, default_value_t = 128)]
    mebibytes: u64,
    /// Requests outstanding on each disk.
    #[arg(long, default_value_t = 6)]
    depth: usize,
    /// How long each measurement lasts.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Leave out the comparison with fio.
    #[arg(long)]
    no_fio: bool,
    #[arg(long, hide = true)]
    serve: Option<u16>,
}

#[derive(Clone, Copy, Debug)]
enum Load {
    Read,
    Write,
    DurableWrite,
    /// Durable writes one after another into a hole, as in the first lap of a redo log.
    FirstWrite,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.serve {
        Some(disk) => Runtime::run(1, |runtime| serve(runtime, arguments, DiskId(disk)))?,
        None => Runtime::run(8, |runtime| measure_all(runtime, arguments))?,
    }
}

fn credentials() -> Credentials {
    Credentials::new(ClusterId(1), [7; 32])
}

async fn serve(runtime: Runtime, arguments: Arguments, disk: DiskId) -> Result<()> {
    let config = Config {
        disk,
        listen: "127.0.0.1:0".into(),
        path: arguments.directory.join((disk.0 - 1).to_string()),
        capacity: (arguments.mebibytes << 20) + HOLE_BYTES,
    };
    let settings = Settings::sharing_a_device(arguments.disks.into());
    let server = DiskServer::start(&runtime, &credentials(), config, &settings).await?;
    println!("{}", server.address());
    // Standard input closes when the parent ends, however it ends.
    let waiting =
        runtime.dedicated("parent").spawn_owned(async { std::io::stdin().read(&mut [0]) });
    waiting.await?.map(drop).context("lost the parent")
}

struct Disk {
    process: Child,
    control: ControlClient,
    data: DataClient,
}

async fn start(
    runtime: &Runtime,
    arguments: &Arguments,
    directory: &Path,
    id: u16,
) -> Result<Disk> {
    let mut process = Command::new(std::env::current_exe()?)
        .arg(format!("--serve={id}"))
        .arg(format!("--disks={}", arguments.disks))
        .arg(format!("--mebibytes={}", arguments.mebibytes))
        .arg(format!("--directory={}", directory.display()))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let output = BufReader::new(process.stdout.take().context("no output")?);
    let address = output.lines().next().context("a disk server did not start")??;
    let (endpoint, settings) = (Endpoint { disk: DiskId(id), address }, Settings::default());
    let control =
        ControlClient::new(&runtime.dedicated("beat"), &credentials(), endpoint.clone(), &settings);
    let boot = control.header().await?.boot;
    let record = FenceRecord { epoch: Epoch(1), members: vec![MEMBER], payload: Bytes::new() };
    control.fence(boot, record, true).await?;
    let data = DataClient::new(runtime, &credentials(), endpoint, MEMBER, boot, &settings);
    let filling = Bytes::from(vec![0x5a; TRANSFER_MAX]);
    for offset in (0..arguments.mebibytes << 20).step_by(TRANSFER_MAX) {
        data.write(offset, filling.clone(), Durability::Volatile, Priority::Background).await?;
    }
    data.flush(Priority::Background).await?;
    Ok(Disk { process, control, data })
}

async fn measure_all(runtime: Runtime, arguments: Arguments) -> Result<()> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let starting =
        (1..=arguments.disks).map(|id| start(&runtime, &arguments, directory.path(), id));
    let disks = try_join_all(starting).await?;

    println!("load          disks depth   I/O/s  of fio  p50 us  p99 us  CPU us/IO  beat p99.9 us");
    let all = disks.len();
    for (load, count, depth) in [
        (Load::Read, all, arguments.depth),
        (Load::Write, all, arguments.depth),
        (Load::DurableWrite, all, arguments.depth),
        (Load::DurableWrite, all, 1),
        (Load::DurableWrite, 1, 1),
        (Load::FirstWrite, all, 1),
        (Load::FirstWrite, 1, 1),
    ] {
        let arguments = Arguments { depth, disks: count as u16, ..arguments.clone() };
        let compare = !arguments.no_fio && !matches!(load, Load::FirstWrite);
        let reference = compare.then(|| fio(directory.path(), &arguments, load));
        measure(&runtime, &arguments, &disks[..count], load, reference.transpose()?).await?;
    }

    let (before, idle) = (cpu_time(&disks)?, Duration::from_secs(arguments.seconds));
    runtime.sleep(idle).await;
    println!("idle: {:.3} cores in all", (cpu_time(&disks)? - before).div_duration_f64(idle));
    let peaks = disks.iter().map(peak_memory_kibibytes).collect::<Result<Vec<_>>>()?;
    println!("largest peak memory: {} MiB", peaks.iter().max().unwrap_or(&0) / 1024);
    Ok(())
}

async fn measure(
    runtime: &Runtime,
    arguments: &Arguments,
    disks: &[Disk],
    load: Load,
    fio_rate: Option<f64>,
) -> Result<()> {
    let (cpu_before, until) =
        (cpu_time(disks)?, runtime.now() + Duration::from_secs(arguments.seconds));
    let blocks = (arguments.mebibytes << 20) / BLOCK_SIZE as u64;
    let drivers = disks.iter().flat_map(|disk| vec![disk.data.clone(); arguments.depth]);
    let drivers =
        drivers.map(|data| runtime.spawn_owned(drive(runtime.clone(), data, load, blocks, until)));
    let drivers: Vec<_> = drivers.collect();
    let beater = runtime.dedicated("beat");
    let beats = disks.iter().take(5).map(|disk| beat(beater.clone(), disk.control.clone(), until));
    let beats: Vec<_> = beats.map(|beating| beater.spawn_owned(beating)).collect();
    let (latency, beats) =
        (merge(try_join_all(drivers).await?)?, merge(try_join_all(beats).await?)?);

    let rate = latency.len() as f64 / arguments.seconds as f64;
    let cpu = (cpu_time(disks)? - cpu_before).as_micros() as f64 / latency.len() as f64;
    let share = fio_rate.map_or("-".into(), |fio| format!("{:.0}%", 100.0 * rate / fio));
    println!(
        "{:13} {:5} {:5} {rate:7.0} {share:>7} {:7} {:7} {cpu:10.1} {:14}",
        format!("{load:?}"),
        disks.len(),
        arguments.depth,
        latency.value_at_quantile(0.5),
        latency.value_at_quantile(0.99),
        beats.value_at_quantile(0.999),
    );
    Ok(())
}

type Micros = Histogram<u64>;

async fn drive(
    runtime: Runtime,
    data: DataClient,
    load: Load,
    blocks: u64,
    until: Instant,
) -> Result<Micros> {
    let (mut latency, block) = (Micros::new(2)?, Bytes::from(vec![0xa5; BLOCK_SIZE]));
    if let Load::FirstWrite = load {
        data.zero(blocks * BLOCK_SIZE as u64, HOLE_BYTES, Priority::Background).await?;
    }
    while runtime.now() < until {
        let number = match load {
            Load::FirstWrite => blocks + latency.len(),
            _ => runtime.random_in(0..blocks),
        };
        let (offset, sent) = (number * BLOCK_SIZE as u64, runtime.now());
        let write = |durability| data.write(offset, block.clone(), durability, Priority::Redo);
        match load {
            Load::Read => drop(data.read(offset, BLOCK_SIZE, Priority::Read).await?),
            Load::Write => write(Durability::Volatile).await?,
            Load::DurableWrite | Load::FirstWrite => write(Durability::Durable).await?,
        }
        latency.record((runtime.now() - sent).as_micros() as u64)?;
    }
    Ok(latency)
}

async fn beat(runtime: Runtime, control: ControlClient, until: Instant) -> Result<Micros> {
    let mut latency = Micros::new(2)?;
    while runtime.now() < until {
        let sent = runtime.now();
        control.beat(MEMBER, Bytes::from_static(&[0; 128])).await?;
        latency.record((runtime.now() - sent).as_micros() as u64)?;
        runtime.sleep(Duration::from_millis(5)).await;
    }
    Ok(latency)
}

fn merge(parts: Vec<Result<Micros>>) -> Result<Micros> {
    let mut all = Micros::new(2)?;
    for part in parts {
        all.add(part?)?;
    }
    Ok(all)
}

/// What fio gets from the same files, with direct I/O at the same depth.
fn fio(directory: &Path, arguments: &Arguments, load: Load) -> Result<f64> {
    let (pattern, side, sync) = match load {
        Load::Read => ("randread", "read", "none"),
        Load::Write => ("randwrite", "write", "none"),
        Load::DurableWrite | Load::FirstWrite => ("randwrite", "write", "dsync"),
    };
    let Arguments { disks, mebibytes, depth, seconds, .. } = arguments;
    let options = format!(
        "--name=reference --filename_format=$jobnum --numjobs={disks} --offset=1M --size={mebibytes}M \
         --bs=4k --rw={pattern} --sync={sync} --direct=1 --ioengine=io_uring --iodepth={depth} \
         --time_based --runtime={seconds} --group_reporting --output-format=json"
    );
    let output = Command::new("fio").args(options.split(' ')).current_dir(directory).output();
    let output = output.context("cannot run fio; install it, or pass --no-fio")?;
    ensure!(output.status.success(), "fio failed: {}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    report["jobs"][0][side]["iops"].as_f64().context("fio reported no rate")
}

/// The user and system time of the servers, together.
fn cpu_time(disks: &[Disk]) -> Result<Duration> {
    let mut ticks = 0;
    for disk in disks {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", disk.process.id()))?;
        for field in stat.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2) {
            ticks += field.parse::<u32>()?;
        }
    }
    Ok(CLOCK_TICK * ticks)
}

fn peak_memory_kibibytes(disk: &Disk) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", disk.process.id()))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}
