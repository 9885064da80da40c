//! `sodalis decode`: prints a flow file's records.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::PathBuf;

use indicatif::{ProgressBar, ProgressStyle};
use sodalis_flow::{ExporterPolicy, FlowFile};

#[derive(clap::Args)]
pub struct Arguments {
    /// An .ipfix, .pcap, .pcapng, .csv (nfdump) or .jsonl (goflow2) file, optionally compressed.
    file: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut file = FlowFile::open_path(&arguments.file, ExporterPolicy::default())?;
    let result = print_records(&mut file);
    let io_error = result.as_ref().err().and_then(|error| error.downcast_ref::<io::Error>());
    if io_error.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return Ok(());
    }
    let exporters = file.get_exporter_health();
    if result.is_ok() && exporters.iter().all(|exporter| exporter.counters.records == 0) {
        eprintln!(
            "warning: {}: no flow record; templates, options and sFlow counter samples are not printed",
            arguments.file.display()
        );
    }
    for exporter in exporters {
        let name = match exporter.address {
            address if address.is_unspecified() => arguments.file.display().to_string(),
            address => format!("exporter {address}"),
        };
        exporter.list_warnings().iter().for_each(|warning| eprintln!("warning: {name}: {warning}"));
    }
    result
}

fn print_records(file: &mut FlowFile) -> anyhow::Result<()> {
    // On a terminal, the records themselves show progress.
    let progress = match io::stdout().is_terminal() {
        true => ProgressBar::hidden(),
        false => ProgressBar::new(file.get_progress().1),
    };
    progress.set_style(ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes} {eta}")?);
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    let mut records = Vec::new();
    while file.read_batch(&mut records)? {
        for record in &records {
            serde_json::to_writer(&mut output, record).map_err(io::Error::from)?;
            output.write_all(b"\n")?;
        }
        progress.set_position(file.get_progress().0);
    }
    Ok(output.flush()?)
}
