//! `sodalis sample`.

use std::path::{Path, PathBuf};

use ipnet::IpNet;
use sodalis_host::{IfExists, write_private_file};
use sodalis_host::{parse_file, parse_private_file};
use sodalis_protocol::{Consortium, Digest};

use crate::administration::prefixes::PrefixArguments;
use crate::administration::sample::{check_sample_size, draw_sample};

#[derive(clap::Args)]
pub struct Arguments {
    /// All of the member's unused address space
    #[command(flatten)]
    unused_space: PrefixArguments,
    /// Accept space that is no larger than the sample, although probing then shows its size
    #[arg(long)]
    allow_whole_space: bool,
    /// The consortium's configuration, which sets the sample's size
    #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
    consortium: PathBuf,
    /// The member's key directory, which keeps the sample's seed
    #[arg(long, value_name = "DIR", default_value = "keys")]
    keys: PathBuf,
}

/// Prints the `unused_space` line of a gateway's configuration.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let consortium: Consortium = parse_file(&arguments.consortium, str::parse)?;
    let unused_space = arguments.unused_space.read_prefixes()?;
    let sample = draw_member_sample(
        &unused_space,
        &consortium,
        &arguments.keys,
        arguments.allow_whole_space,
    )?;
    println!("unused_space = {}", toml::Value::try_from(sample)?);
    Ok(())
}

/// Draws with the seed in `key_directory`, which the first call creates.
pub fn draw_member_sample(
    unused_space: &[IpNet],
    consortium: &Consortium,
    key_directory: &Path,
    allows_whole_space: bool,
) -> anyhow::Result<Vec<IpNet>> {
    let count = consortium.get_latest().monitored_prefix_count;
    if !allows_whole_space {
        check_sample_size(unused_space, count)?;
    }
    let seed_path = key_directory.join("sample.key");
    if !seed_path.exists() {
        write_private_file(
            &seed_path,
            &format!("{}\n", Digest::generate_random()),
            IfExists::Fail,
        )?;
    }
    let seed = parse_private_file(&seed_path, |text| {
        text.trim().parse().map_err(std::io::Error::other::<String>)
    })?;
    draw_sample(unused_space, count, seed)
}
