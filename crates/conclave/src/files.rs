//! `conclave fs`.

use std::io::{self, BufWriter, Read, Seek, Write};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use conclave_instance::Directory;
use conclave_instance::admin::{Error, Session, TRANSFER_MAX};
use conclave_instance::config::ByteSize;
use conclave_runtime::Runtime;
use conclave_storage::{FileMap, Kind};
use conclave_types::NodeId;
use serde::{Serialize, Serializer};

use crate::print;
use crate::table::table;

/// Input beyond this much waits in a temporary file.
const INPUT_MEMORY_BYTES: usize = 256 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The instance to go through. The default is any.
    #[arg(long, global = true, value_name = "ID")]
    instance: Option<u16>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the files.
    Ls {
        /// With the copies of every extent.
        #[arg(long)]
        json: bool,
    },
    /// Make a file of zeros.
    Create {
        name: String,
        size: ByteSize,
        /// How many copies to keep, each in a different failure group.
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=3))]
        copies: u8,
    },
    /// Grow a file to SIZE.
    Extend { name: String, size: ByteSize },
    /// Shrink a file to SIZE.
    Truncate { name: String, size: ByteSize },
    /// Delete a file.
    Rm { name: String },
    /// Write standard input at OFFSET.
    Write { name: String, offset: ByteSize },
    /// Copy LENGTH bytes at OFFSET to standard output.
    Read { name: String, offset: ByteSize, length: ByteSize },
}

pub async fn run(runtime: &Runtime, directory: &Directory, arguments: Arguments) -> Result<()> {
    let mut session =
        Session::attach(runtime, &directory.load()?, arguments.instance.map(NodeId)).await?;
    match arguments.command {
        Command::Ls { json: true } => list_as_json(&session.list().await?),
        Command::Ls { json: false } => list(&session.list().await?),
        Command::Create { name, size, copies } => Ok(session.create(name, size.0, copies).await?),
        Command::Extend { name, size } => Ok(session.extend(name, size.0).await?),
        Command::Truncate { name, size } => Ok(session.truncate(name, size.0).await?),
        Command::Rm { name } => Ok(session.delete(name).await?),
        Command::Write { name, offset } => write(&mut session, name, offset.0).await,
        Command::Read { name, offset, length } => {
            read(&mut session, name, offset.0, length.0).await
        }
    }
}

fn list(files: &[Arc<FileMap>]) -> Result<()> {
    let row = |file: &Arc<FileMap>| {
        let kind = format!("{:?}", file.options.kind).to_lowercase();
        [file.name.clone(), format!("{:#}", ByteSize(file.size)), file.copies().to_string(), kind]
    };
    print(table(["NAME", "SIZE", "COPIES", "KIND"], files.iter().map(row)))
}

fn list_as_json(files: &[Arc<FileMap>]) -> Result<()> {
    #[derive(Serialize)]
    struct Entry<'a> {
        name: &'a str,
        size: u64,
        kind: Kind,
        #[serde(serialize_with = "stream_extents")]
        extents: &'a FileMap,
    }

    /// There may be millions, so they are never all in memory.
    fn stream_extents<S: Serializer>(file: &FileMap, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(file.extents())
    }

    let entries = files.iter().map(|it| Entry {
        name: &it.name,
        size: it.size,
        kind: it.options.kind,
        extents: it,
    });
    let mut output = BufWriter::new(io::stdout().lock());
    serde_json::to_writer(&mut output, &entries.collect::<Vec<_>>()).map_err(io::Error::from)?;
    output.write_all(b"\n")?;
    Ok(output.flush()?)
}

async fn read(session: &mut Session, name: String, offset: u64, length: u64) -> Result<()> {
    let size = session.open(name.clone()).await?;
    let mut output = io::stdout();
    for (offset, length) in pieces(&name, size, offset, length)? {
        output.write_all(&session.read(offset, length).await?)?;
    }
    Ok(output.flush()?)
}

async fn write(session: &mut Session, name: String, offset: u64) -> Result<()> {
    let size = session.open(name.clone()).await?;
    // All of the input is taken first, so that a write past the end changes nothing.
    let mut input = tempfile::spooled_tempfile(INPUT_MEMORY_BYTES);
    let length = io::copy(&mut io::stdin().take(size.saturating_sub(offset) + 1), &mut input)
        .context("cannot take in standard input")?;
    input.rewind()?;
    for (at, length) in pieces(&name, size, offset, length)? {
        let mut data = vec![0; length];
        let written = match input.read_exact(&mut data) {
            Ok(()) => session.write(at, data.into()).await,
            Err(error) => Err(Error::Failed(error.to_string())),
        };
        written.map_err(|error| match error {
            Error::Failed(why) if at > offset => {
                Error::Unknown(format!("only a part was written: {why}"))
            }
            error => error,
        })?;
    }
    Ok(())
}

/// Splits a range of a file into requests, which meet only at multiples of their greatest size.
fn pieces(
    name: &str,
    size: u64,
    offset: u64,
    length: u64,
) -> Result<impl Iterator<Item = (u64, usize)>> {
    let Some(end) = offset.checked_add(length).filter(|&end| end <= size) else {
        bail!("that goes past the end of {name:?}, whose size is {size}");
    };
    let after = move |start: u64| (start + 1).next_multiple_of(TRANSFER_MAX as u64).min(end);
    let starts = std::iter::successors(Some(offset), move |&start| Some(after(start)));
    Ok(starts
        .take_while(move |&start| start < end)
        .map(move |start| (start, (after(start) - start) as usize)))
}
