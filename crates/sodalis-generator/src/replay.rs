//! Writes traffic as a replay directory.

use std::ops::Range;
use std::path::Path;
use std::{fs, io};

use ipnet::IpNet;
use rayon::prelude::*;

use crate::member::Member;
use crate::{ExportStatistics, Feed, FileSink, Generator, LogicalClock, Traffic, get_member_name};

impl Traffic {
    /// Writes `epochs` to `directory/members/<name>/`, in `collector_count` files a member.
    pub fn write_replay_directory(
        &self,
        directory: &Path,
        epochs: Range<u64>,
        collector_count: usize,
    ) -> io::Result<ExportStatistics> {
        let write_member = |member: &Member| {
            let member_directory = directory.join("members").join(get_member_name(member.index));
            fs::create_dir_all(&member_directory)?;
            let settings = format!(
                "address_space = {}\nunused_space = {}\n",
                format_prefixes(member.addresses.get_address_space()),
                format_prefixes(member.addresses.get_unused_space()),
            );
            fs::write(member_directory.join("member.toml"), settings)?;
            let mut statistics = ExportStatistics::default();
            for collector_index in 0..collector_count {
                let path_stem = member_directory.join(format!("collector-{}", collector_index + 1));
                let feed = Feed { member_index: member.index, collector_index, collector_count };
                let mut generator =
                    Generator::new(self, feed, FileSink::create_file(&path_stem, member.format)?);
                for epoch in epochs.clone() {
                    statistics += generator.export_epoch(epoch, &mut LogicalClock)?.statistics;
                }
                generator.into_sink().close_file()?;
            }
            Ok(statistics)
        };
        self.members.par_iter().map(write_member).sum()
    }
}

fn format_prefixes(prefixes: Vec<IpNet>) -> String {
    format!("{:?}", prefixes.iter().map(IpNet::to_string).collect::<Vec<_>>())
}
