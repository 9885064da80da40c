//! `sodalis sample`.

use std::path::PathBuf;

use ipnet::IpNet;
use sodalis_host::{parse_file, parse_private_file};
use sodalis_protocol::{Consortium, Digest};

use crate::administration::sample::draw_sample;
use crate::administration::{IfExists, write_private_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// All of the member's unused address space
    #[arg(required = true, value_name = "PREFIX", value_delimiter = ',')]
    unused_space: Vec<IpNet>,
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
    let seed_path = arguments.keys.join("sample.key");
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
    let count = consortium.get_latest().monitored_prefix_count;
    let sample = draw_sample(&arguments.unused_space, count, seed)?;
    println!("unused_space = {}", toml::Value::try_from(sample)?);
    Ok(())
}
