//! The `conclave` command.

mod allocator;
mod archive;
mod backup;
mod check;
mod disks;
mod files;
mod finalize;
mod import;
mod init;
mod instances;
mod local;
mod log;
mod memory_keeper;
mod scrub;
mod secrets;
mod serve;
mod service;
mod sites;
mod standby;
mod status;
mod table;
mod top;
mod upgrade;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use conclave_instance::{Deployment, Directory, Settings, UnfinishedRestore, admin};
use conclave_runtime::Runtime;
use conclave_types::NodeId;

/// Makes a terminal forget the line of progress that it shows.
const ERASE_LINE: &str = "\r\x1b[K";

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// A shared-disk database cluster that speaks PostgreSQL's protocol.
///
/// To try it on this machine: `conclave up --detach`, then `eval "$(conclave env)"` and `psql`.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 done; 1 failed, with no effect; 2 wrong usage; 3 outcome unknown."
)]
struct Arguments {
    /// The directory that holds cluster.toml and the secrets.
    #[arg(long, global = true, env = "CONCLAVE_DIR", default_value = "conclave-data")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine, making it first if the directory is new.
    Up {
        #[command(flatten)]
        shape: init::Shape,
        /// Return once every instance serves, and leave the cluster running.
        #[arg(long)]
        detach: bool,
    },
    /// Stop what `up` started.
    Down,
    /// Write a new cluster's configuration and secrets, and start nothing.
    Init(init::Shape),
    /// Run one disk server.
    Disk(serve::DiskArguments),
    /// Add, replace or remove disks of a running cluster, or rebalance them.
    Disks(disks::Arguments),
    /// Make the running, blank disks into a disk group with an empty database.
    Format {
        /// Throw away what an unfinished `restore` has put on the disks.
        #[arg(long)]
        discard_restore: bool,
    },
    /// Run one instance. SIGTERM drains it; Ctrl-C stops it at once.
    Instance(serve::InstanceArguments),
    /// Add, remove or restart instances of a running cluster.
    #[command(subcommand)]
    Instances(instances::Command),
    /// Stretch a running cluster over sites, or open a site that has lost most votes.
    #[command(subcommand)]
    Sites(sites::Command),
    /// Show who is in the cluster, and the state of each disk.
    Status {
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Watch the rate, the latency, what requests wait for, the busiest keys and the disks' queues.
    Top(top::Arguments),
    /// Print the variables that point PostgreSQL's clients at the cluster, for `eval`.
    Env {
        /// The instance to connect to. The default is the first.
        #[arg(long, value_name = "ID")]
        instance: Option<u16>,
    },
    /// Verify the disk group and the database of a running cluster.
    Check(check::Arguments),
    /// Read every copy of everything now, and repair those that are damaged.
    ///
    /// This also happens in the background, more slowly. If this command is interrupted the scrub
    /// goes on, and running it again follows the same one.
    Scrub(scrub::Arguments),
    /// Copy the running database, as it is at one instant, into a directory or to S3.
    ///
    /// A directory that holds backups gets one more, which stores only what is new. If it
    /// is interrupted, run it again: it goes on from where it was, but copies the pages anew if the
    /// redo since then has left the logs.
    Backup(backup::Arguments),
    /// Keep copying every commit to where the backups are, so that any moment can be restored.
    ///
    /// It runs until it is stopped, and takes a backup itself whenever it has none to build on. Run
    /// again, it goes on from where it was.
    Archive(archive::Arguments),
    /// List the backups in a directory, or remove old ones. This needs no cluster.
    Backups(backup::Listing),
    /// Read all of a backup and its archive, and say whether it can be restored. This needs no cluster.
    VerifyBackup(backup::Choice),
    /// Put a backup on a new cluster's blank disks, in place of `format`.
    ///
    /// Make the cluster with `init`, in any shape that has room. Disk servers of this machine are
    /// started if need be. If it is interrupted, run it again, and it goes on from where it was.
    Restore(backup::Choice),
    /// Move a live PostgreSQL database into this empty cluster: copy it, follow it, compare and switch.
    ///
    /// If it is interrupted, run it again, and it goes on from where it was. A second run takes the
    /// first one's place.
    Import(conclave_import::Options),
    /// Keep a second cluster up to date, read from it, and let it take the first one's place.
    #[command(subcommand)]
    Standby(standby::Command),
    /// After `down`, bring the disks of a release before 0.5 to a level that this release serves.
    ///
    /// Disk servers of this machine are started if need be. If it is interrupted, run it again. Until
    /// it has succeeded the old release can still use the disks, and afterwards it cannot.
    Upgrade {
        #[command(subcommand)]
        step: Option<finalize::Step>,
    },
    /// Change the certificates, the cluster key or the administrator's password, while all serves.
    #[command(subcommand)]
    Secrets(secrets::Command),
    /// Work with the storage manager's files.
    Fs(files::Arguments),
    /// Load and run the settlement workload, check the books, and report rate and latency.
    Bench(Box<conclave_bench::Options>),
    /// Print a script that makes a shell complete these commands.
    Completions {
        /// The shell that will read it.
        shell: clap_complete::Shell,
    },
}

/// A mistake in the arguments that only shows once they have been parsed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct WrongUsage(String);

fn main() -> ExitCode {
    let Arguments { dir, command } = Arguments::parse();
    let Err(error) = run(&Directory::new(dir), command) else { return ExitCode::SUCCESS };
    // Whoever was reading the output has seen all that they wanted.
    if error.downcast_ref().is_none_or(|it: &io::Error| it.kind() != io::ErrorKind::BrokenPipe) {
        eprintln!("{}", explain(&error));
    }
    ExitCode::from(match error.downcast_ref() {
        Some(admin::Error::Unknown(_)) => 3,
        _ if matches!(error.downcast_ref(), Some(conclave_upgrade::Error::Unsettled(_))) => 3,
        _ if error.is::<WrongUsage>() => 2,
        _ => 1,
    })
}

/// The error and its causes on one line, leaving out those that it already quotes.
fn explain(error: &anyhow::Error) -> String {
    error.chain().map(ToString::to_string).fold("conclave".into(), |line, cause| {
        if line.ends_with(&cause) { line } else { format!("{line}: {cause}") }
    })
}

fn run(directory: &Directory, command: Command) -> Result<()> {
    serve::raise_open_file_limit();
    match command {
        Command::Up { shape, detach } => {
            block_on(async |it| local::up(it, directory, &shape, detach).await)
        }
        Command::Down => block_on(async |runtime| local::down(runtime, directory).await),
        Command::Init(shape) => block_on(async |runtime| init::run(runtime, directory, &shape)),
        Command::Disk(arguments) => serve::disk(directory, arguments),
        Command::Format { discard_restore } => {
            block_on(async |runtime| format(runtime, directory, discard_restore).await)
        }
        Command::Disks(arguments) => {
            block_on(async |it| disks::run(it, directory, arguments).await)
        }
        Command::Instance(arguments) => {
            if let Err(error) = memory_keeper::outlive_this_process() {
                eprintln!(
                    "conclave: a crash of this instance will be noticed a little late: {error}"
                );
            }
            serve::instance(directory, &arguments)
        }
        Command::Status { json } => block_on(async |it| status::run(it, directory, json).await),
        Command::Top(arguments) => block_on(async |it| top::run(it, directory, arguments).await),
        Command::Instances(it) => block_on(async |runtime| it.run(runtime, directory).await),
        Command::Sites(command) => block_on(async |it| sites::run(it, directory, command).await),
        Command::Env { instance } => print_environment(directory, instance),
        Command::Check(arguments) => {
            block_on(async |it| check::run(it, directory, arguments).await)
        }
        Command::Backup(arguments) => backup::back_up(directory, arguments),
        Command::Archive(arguments) => archive::run(directory, &arguments),
        Command::Backups(listing) => backup::list(&listing),
        Command::VerifyBackup(choice) => backup::verify(&choice),
        Command::Restore(choice) => backup::restore(directory, &choice),
        Command::Import(options) => import::run(directory, options),
        Command::Standby(command) => standby::run(directory, &command),
        Command::Upgrade { step: None } => upgrade::run(directory),
        Command::Scrub(arguments) => {
            block_on(async |it| scrub::run(it, directory, arguments).await)
        }
        Command::Upgrade { step: Some(finalize::Step::Finalize) } => {
            block_on(async |it| finalize::run(it, directory).await)
        }
        Command::Secrets(command) => {
            block_on(async |it| secrets::run(it, directory, command).await)
        }
        Command::Fs(arguments) => block_on(async |it| files::run(it, directory, arguments).await),
        Command::Bench(options) => conclave_bench::run(*options, || bench_target(directory)),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn block_on(command: impl AsyncFnOnce(&Runtime) -> Result<()>) -> Result<()> {
    Runtime::run(1, async |runtime| command(&runtime).await)?
}

async fn format(runtime: &Runtime, directory: &Directory, discard_restore: bool) -> Result<()> {
    let deployment = directory.load()?;
    init::check_votes(&deployment.config)?;
    let settings = Settings::of(&deployment.config, &deployment.config.instances[0]);
    let restore =
        if discard_restore { UnfinishedRestore::Discard } else { UnfinishedRestore::Refuse };
    conclave_instance::format_over(runtime, &deployment, &settings, restore).await?;
    print(format_args!("Formatted {} disks.\n", deployment.config.disks.len()))
}

fn print_environment(directory: &Directory, instance: Option<u16>) -> Result<()> {
    let deployment = directory.load()?;
    let instance = match instance {
        Some(id) => {
            deployment.config.instance(NodeId(id)).ok_or_else(|| no_such("instance", id))?
        }
        None => &deployment.config.instances[0],
    };
    let mut variables = deployment.client_variables(&instance.sql).to_vec();
    if deployment.config.tls {
        let authority = std::path::absolute(directory.authority_path())?;
        variables.push(("PGSSLMODE", "verify-full".into()));
        variables.push(("PGSSLROOTCERT", authority.to_string_lossy().into()));
    }
    let assignments =
        Vec::from_iter(variables.iter().map(|(name, value)| format!("{name}={}", quoted(value))));
    print(format_args!("export {}\n", assignments.join(" ")))?;
    // What was exported for a cluster with TLS would keep clients out of this one.
    let demands_tls = std::env::var("PGSSLMODE")
        .is_ok_and(|mode| matches!(&*mode, "require" | "verify-ca" | "verify-full"));
    if demands_tls && !deployment.config.tls {
        print("unset PGSSLMODE PGSSLROOTCERT\n")?;
    }
    Ok(())
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "conclave", &mut script);
    print(String::from_utf8(script)?)
}

fn bench_target(directory: &Directory) -> Result<conclave_bench::Target> {
    let Deployment { config, password, .. } = directory.load()?;
    let hosts = config.instances.iter().map(|instance| instance.sql.to_string()).collect();
    let authority = config.tls.then(|| directory.authority_path());
    let (user, database) = (config.user, config.database);
    Ok(conclave_bench::Target { hosts, user, password, database, authority })
}

fn no_such(kind: &str, id: u16) -> WrongUsage {
    WrongUsage(format!("there is no {kind} {id} in cluster.toml"))
}

/// `word` as a shell would have to be given it.
fn quoted(word: &str) -> String {
    match word.chars().all(|it| it.is_ascii_alphanumeric() || "_-.:/".contains(it)) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

/// Unlike `print!`, this does not panic when the reader has gone.
fn print(text: impl std::fmt::Display) -> Result<()> {
    Ok(write!(io::stdout(), "{text}")?)
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    print(serde_json::to_string_pretty(value)? + "\n")
}
