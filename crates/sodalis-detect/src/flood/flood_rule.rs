//! Applying the flood rule of one vector to a closed epoch.

use foldhash::{HashMap, HashSet};
use sodalis_sketch::{Attributes, Family, Parallelism, Prefix, Vector};

use crate::address::AddressFamily;
use crate::flood::address_shares::OrdinaryShares;
use crate::flood::bystanders::AddressPackets;
use crate::flood::fragments::{EpochTables, find_direct_sources};
use crate::flood::peers::{LEVEL_COUNT, Peers, get_level_index};
use crate::flood::senders::{Attribution, Sender, can_be_spoofed, is_spread};
use crate::flood::spoofed_hosts::mark_spoofed_hosts;
use crate::flood::surges::{Surge, VectorSurges};
use crate::report::output::{Output, PrefixVote};
use crate::scan::noise::{Depth, MIN_NOISE_RECORD_COUNT, RaisedZones, Tally};
use crate::scan::partition::{PARTITIONS_PER_TASK, count_rows};
use crate::scan::row::{Row, sum_counts, sum_estimated_packets};
use crate::scan::sorting::take_group;
use crate::scan::unused_space::table::Table;
use crate::scan::voter::{MIN_SCATTERED_SOURCE_COUNT, Voter};
use crate::secret::NoiseKey;
use crate::settings::Rules;

/// The most decoys that one destination adds to the light sources, or removes from them.
const MAX_DECOY_COUNT: f64 = 4096.0;

pub struct FloodRule<'a> {
    pub vector: Vector,
    pub rules: &'a Rules,
    /// One for each partition, or none.
    pub peers: &'a [Peers],
    pub ordinary_shares: &'a OrdinaryShares,
    pub noise_key: &'a NoiseKey,
    pub parallelism: Parallelism,
}

/// The heavy senders of some partitions to the surging destinations.
#[derive(Default)]
struct Survey<F: AddressFamily> {
    /// The rows of the senders that are not ordinary, without noise, in the order of their tables.
    rows: Vec<Row<F>>,
    /// The sources that are a [`Sender::Flow`].
    flow_sources: HashSet<u64>,
    /// The hosts of `rows` that stand out from noise only together with others.
    depths: HashMap<u64, Depth>,
    attributions: HashMap<u64, Attribution>,
    light_source_count: u64,
    zones: RaisedZones,
    /// Whether a row may stand for records to other addresses than its own.
    has_folded_rows: bool,
}

impl<F: AddressFamily> Survey<F> {
    fn attribute_rows(&mut self, rows: &[Row<F>], sender: Sender) {
        let mut parts: Vec<_> =
            rows.iter().map(|row| (row.get_destination_prefix(), row.estimated_packets)).collect();
        parts.sort_unstable_by_key(|part| part.0);
        let mut previous_region = None;
        let is_spread = is_spread(rows);
        for parts in parts.chunk_by(|a, b| a.0 == b.0) {
            let (prefix, packets) = (parts[0].0, parts.iter().map(|part| f64::from(part.1)).sum());
            let is_leading = previous_region.replace(prefix >> F::REGION_BITS) != previous_region;
            let attribution = self.attributions.entry(prefix).or_default();
            attribution.add_packets(sender, packets, is_leading, is_spread);
        }
    }
}

/// What the sources of one partition are judged by.
#[derive(Clone, Copy)]
struct SenderContext<'a, F: AddressFamily> {
    peers: Option<&'a Peers>,
    surges: &'a VectorSurges,
    /// The partition's sorted rows to any destination.
    all_rows: &'a [Row<F>],
}

impl FloodRule<'_> {
    /// Decides which of `surges` are floods, and votes on the sources of the rows that `tables` and
    /// the probes in `other_tables` have for those.
    pub fn apply_to_tables<F: AddressFamily>(
        &self,
        tables: &mut [Table<F>],
        other_tables: EpochTables<F>,
        surges: &mut VectorSurges,
        output: &mut Output,
    ) {
        let &Self { vector, rules, .. } = self;
        let (probes, has_probes) = (other_tables.probes, surges.has_probes());
        let row_count = count_rows(tables) + if has_probes { count_rows(probes) } else { 0 };
        let parallelism = self.parallelism.limit_to_elements(row_count);
        parallelism
            .map_tasks(tables.iter_mut(), |table| table.drop_scattered_rows(std::iter::empty()));
        // Most surges are fluctuations of ordinary traffic, which this quicker test shows.
        let min_packets = surges.get_min_heavy_packets();
        if min_packets > 0.0 && !has_probes {
            let packets = parallelism
                .map_tasks(tables.iter_mut().enumerate(), |(partition, table)| {
                    self.sum_unusual_packets(table, self.peers.get(partition))
                });
            if (packets.iter().sum::<u64>() as f64) < min_packets {
                return;
            }
        }
        let low_bits =
            surges.prefixes.keys().fold(0u128, |bits, prefix| bits | 1 << (prefix % 128));
        let select_rows = |(table, probes): (&mut Table<F>, &Table<F>)| {
            let is_surging = |row: &Row<F>| {
                let prefix = row.get_destination_prefix();
                low_bits >> (prefix % 128) & 1 == 1 && surges.prefixes.contains_key(&prefix)
            };
            table.sort_rows();
            let mut table = table.select_rows(has_probes.then_some(probes), vector, is_surging);
            if vector == Vector::Udp && !rules.has_baselines() {
                table.drop_streams();
            }
            table
        };
        // Only the plain rule needs all copies at once. Otherwise each reuses the last one's memory.
        let copies = (!rules.has_baselines())
            .then(|| parallelism.map_tasks(tables.iter_mut().zip(probes), select_rows));
        // Ordinary clients are among the noise records, so a prober could count them against a limit.
        let is_noisy = copies.as_ref().is_none_or(|copies| self.has_noise_records(copies));
        let tasks = tables.chunks_mut(PARTITIONS_PER_TASK).enumerate();
        let mut surveys = parallelism.map_tasks(tasks, |(task_index, tables)| {
            let mut survey = Survey::default();
            for (partition, table) in (task_index * PARTITIONS_PER_TASK..).zip(tables) {
                let copy = match &copies {
                    Some(copies) => &copies[partition],
                    None => &select_rows((table, &probes[partition])),
                };
                let (peers, all_rows) = (self.peers.get(partition), table.get_rows());
                let context = SenderContext { peers, surges, all_rows };
                self.survey_table(copy, context, is_noisy, &mut survey);
            }
            survey
        });
        let (mut light_source_count, mut zones) = (0, RaisedZones::default());
        for survey in &surveys {
            light_source_count += survey.light_source_count;
            zones.merge_zones(survey.zones);
            for (prefix, &attribution) in &survey.attributions {
                let surge =
                    surges.prefixes.get_mut(prefix).expect("only rows of surges are selected");
                surge.attribution.add_attribution(attribution);
            }
        }
        surges.decide_floods::<F>(vector, rules);
        if !surges.prefixes.values().any(Surge::is_flooded) {
            return;
        }
        let parallelism =
            parallelism.limit_to_elements(surveys.iter().map(|survey| survey.rows.len()).sum());
        let has_addresses = rules.has_baselines() && surveys.iter().all(|it| !it.has_folded_rows);
        let address_packets = parallelism.map_tasks(surveys.iter_mut(), |survey| {
            survey.rows.retain(|row| {
                let surge = &surges.prefixes[&row.get_destination_prefix()];
                surge.is_flooded()
                    && (surge.has_converging_flows
                        || !survey.flow_sources.contains(&row.get_source()))
            });
            AddressPackets::from_rows(if has_addresses { &survey.rows[..] } else { &[] })
        });
        let address_packets = (address_packets.into_iter())
            .fold(AddressPackets::default(), AddressPackets::merge_packets);
        let light_targets =
            address_packets.find_light_targets(tables, surges, self.ordinary_shares);
        let untargeted_addresses =
            address_packets.find_untargeted_addresses(surges, &light_targets);
        let outputs = parallelism.map_tasks(surveys.into_iter(), |mut survey| {
            survey.rows.retain(|row| !untargeted_addresses.contains(&{ row.destination }));
            let direct_sources = match vector {
                Vector::Fragment => find_direct_sources(&survey.rows, other_tables, surges),
                _ => HashMap::default(),
            };
            self.vote_on_survey(survey, &direct_sources)
        });
        outputs.into_iter().for_each(|task_output| output.merge_output(task_output));
        let is_scattered = light_source_count as f64 + self.draw_decoy_count(surges)
            >= MIN_SCATTERED_SOURCE_COUNT as f64;
        let is_spoofed = match rules.has_baselines() {
            true => surges.has_spoofed_flood() && (is_scattered || zones.source_count > 0),
            false => is_noisy || is_scattered,
        };
        if is_spoofed {
            output.report.activity.spoofed_floods.insert_flag(vector);
        }
        output.evidence.add_noise_floor(Some(vector), zones);
    }

    /// Returns the packets of the heavy sources in `table` that are above their usual counts.
    fn sum_unusual_packets<F: AddressFamily>(
        &self,
        table: &mut Table<F>,
        peers: Option<&Peers>,
    ) -> u64 {
        table.sort_rows();
        let sources = table.get_rows().chunk_by(|a, b| a.get_source() == b.get_source());
        let is_unusual = |rows: &&[Row<F>]| {
            let count = sum_counts(rows);
            count >= self.rules.get_flood_min_count()
                && peers.and_then(|peers| peers.find_peer(0, rows[0].get_source())).is_none_or(
                    |peer| {
                        !peer.is_usual_count(count)
                            || peer.is_heavy_in_new_regions(rows, self.rules)
                    },
                )
        };
        sources.filter(is_unusual).map(sum_estimated_packets).sum()
    }

    /// Returns the secret offset on the light sources of `surges`, which include ordinary clients.
    /// Each destination has its own, so no choice of destinations cancels it or averages it out.
    fn draw_decoy_count(&self, surges: &VectorSurges) -> f64 {
        let prefixes = surges.prefixes.keys().filter(|_| self.rules.flood_noise_packets > 0.0);
        let draw = |&prefix| 2.0 * self.noise_key.draw_constant(prefix, self.vector) - 1.0;
        MAX_DECOY_COUNT * prefixes.map(draw).sum::<f64>()
    }

    fn has_noise_records<F: AddressFamily>(&self, tables: &[Table<F>]) -> bool {
        let mut remaining_count = MIN_NOISE_RECORD_COUNT;
        tables.iter().any(|table| {
            remaining_count -= table.count_noise_records(self.rules.get_flood_min_count());
            remaining_count <= 0.0
        })
    }

    fn survey_table<F: AddressFamily>(
        &self,
        table: &Table<F>,
        context: SenderContext<F>,
        is_noisy: bool,
        survey: &mut Survey<F>,
    ) {
        let threshold = self.rules.get_flood_min_count();
        // Under the plain rule, light sources add up in the IPv6 levels above them.
        let keeps_light_sources = F::FAMILY == Family::Ipv6 && !self.rules.has_baselines();
        survey.light_source_count += table.dropped_source_count;
        survey.has_folded_rows |= table.has_folded_rows;
        table.visit_blocks(|rows, tallies| {
            // Most blocks that are left after a shrink need no floor, which is the slow part.
            if table.has_dropped_noise() && !keeps_light_sources {
                let mut sources = rows.chunk_by(|a, b| a.get_source() == b.get_source());
                if survey.zones.source_count > 0 && sources.all(|rows| sum_counts(rows) < threshold)
                {
                    return;
                }
            }
            if is_noisy && let Some(noise) = table.estimate_noise(tallies) {
                survey.zones.merge_zones(noise.mark_noise::<F>(tallies, threshold));
            }
            for tallies in
                tallies.chunk_by_mut(|a, b| F::get_source(a.host) == F::get_source(b.host))
            {
                if self.rules.has_baselines() && can_be_spoofed(self.vector) {
                    mark_spoofed_hosts::<F>(tallies);
                }
                let tallies = tallies.iter().filter(|tally| tally.depth != Depth::Noise);
                let is_light = tallies.clone().map(|tally| tally.count).sum::<u64>() < threshold;
                survey.light_source_count += u64::from(is_light);
                if is_light && !keeps_light_sources {
                    continue;
                }
                let start = survey.rows.len();
                for tally @ &Tally { host, depth, .. } in tallies {
                    survey.rows.extend_from_slice(&rows[tally.get_row_range()]);
                    if depth != Depth::Host {
                        survey.depths.insert(host, depth);
                    }
                }
                if self.rules.has_baselines() {
                    self.attribute_source(survey, start, context, table.has_folded_rows);
                }
            }
        });
    }

    /// Judges the source of the survey's rows from index `start` on, and removes its ordinary rows.
    fn attribute_source<F: AddressFamily>(
        &self,
        survey: &mut Survey<F>,
        start: usize,
        context: SenderContext<F>,
        is_folded: bool,
    ) {
        let is_heavy = |rows: &[Row<F>]| {
            sum_counts(rows) >= self.rules.get_flood_min_count()
                && sum_estimated_packets(rows) >= self.rules.flood_min_source_packets
        };
        let source_rows = survey.rows.split_off(start);
        if !is_heavy(&source_rows) {
            return;
        }
        self.add_new_rows(survey, &source_rows, 0, context);
        let rows = survey.rows.split_off(start);
        if !is_heavy(&rows) {
            return;
        }
        let (is_initial, _) = context.surges.describe_rows(&rows);
        let sender = Sender::from_rows(&rows, self.vector, is_folded, is_initial);
        survey.attribute_rows(&rows, sender);
        if sender == Sender::Flow {
            survey.flow_sources.insert(rows[0].get_source());
        }
        if matches!(sender, Sender::Flooder | Sender::Flow) {
            survey.rows.extend(rows);
        }
    }

    /// Appends those of the `rows` of one prefix at `level` that neither it nor a longer prefix
    /// usually sends, and attributes the others.
    fn add_new_rows<F: AddressFamily>(
        &self,
        survey: &mut Survey<F>,
        rows: &[Row<F>],
        level: usize,
        context: SenderContext<F>,
    ) {
        let get_index = |row: &Row<F>| get_level_index::<F>(row.get_host(), level);
        let index = get_index(&rows[0]);
        let Some(mut peer) = context.peers.and_then(|peers| peers.find_peer(level, index)) else {
            return survey.rows.extend_from_slice(rows);
        };
        let (is_initial, period_epochs) = context.surges.describe_rows(rows);
        if is_initial {
            peer = peer.without_initial_count();
        }
        let (count, mut new_rows) = (sum_counts(rows), rows.to_vec());
        if peer.is_usual_count(count) {
            if !peer.is_heavy_in_new_regions(rows, self.rules) {
                let fraction = peer.get_excess_fraction(count, period_epochs);
                let sender = match peer.has_resumed(count, period_epochs) {
                    true => Sender::Resumed(fraction),
                    false => Sender::Ordinary(fraction),
                };
                return survey.attribute_rows(rows, sender);
            }
            new_rows.retain(|row| peer.is_new_region(row));
            let start = context.all_rows.partition_point(|row| get_index(row) < index);
            let all_rows = take_group(&mut &context.all_rows[start..], index, get_index);
            if sum_counts(all_rows) >= count && peer.is_rerouted(all_rows, period_epochs) {
                return survey.attribute_rows(&new_rows, Sender::Resumed(1.0));
            }
        }
        if level + 1 == LEVEL_COUNT {
            return survey.rows.append(&mut new_rows);
        }
        let get_child = |row: &Row<F>| get_level_index::<F>(row.get_host(), level + 1);
        for rows in new_rows.chunk_by(|a, b| get_child(a) == get_child(b)) {
            self.add_new_rows(survey, rows, level + 1, context);
        }
    }

    fn vote_on_survey<F: AddressFamily>(
        &self,
        survey: Survey<F>,
        direct_sources: &HashMap<u64, Vector>,
    ) -> Output {
        // The voter counts the light sources of `survey.rows` again, so it gets the others' number
        // only where that decides. With baselines it never does, because it includes ordinary clients.
        let is_scattered =
            self.rules.has_baselines() || survey.light_source_count >= MIN_SCATTERED_SOURCE_COUNT;
        let mut voter = Voter::new(
            Some(self.vector),
            self.rules.get_flood_min_count(),
            if is_scattered { MIN_SCATTERED_SOURCE_COUNT } else { 0 },
        );
        let mut output = Output::default();
        Table::from_sorted_rows(survey.rows).visit_blocks(|rows, tallies| {
            for tally in &mut *tallies {
                tally.depth = survey.depths.get(&tally.host).copied().unwrap_or(Depth::Host);
            }
            voter.add_block(tallies, rows, &mut output, |group| {
                let packets = group.list_rows(rows).map(|row| u64::from(row.estimated_packets));
                packets.sum::<u64>() >= self.rules.flood_min_source_packets
            });
        });
        let mut votes = voter.finish_votes();
        if !direct_sources.is_empty() {
            self.relabel_direct_sources(direct_sources, &mut votes, &mut output);
        }
        output.add_votes(&votes);
        output
    }

    /// Gives the fragments of a direct flood's sources its vector. [`Vector::Fragment`] would make them
    /// reflectors, which are not blocked.
    fn relabel_direct_sources(
        &self,
        direct_sources: &HashMap<u64, Vector>,
        votes: &mut [PrefixVote],
        output: &mut Output,
    ) {
        let find_vector = |prefix: Prefix| {
            let source = Prefix::list_containing(prefix.to_network().addr())
                .find(|it| it.level.is_source() && it.level <= prefix.level);
            direct_sources.get(&source?.index).copied()
        };
        let own_bits = Attributes::default().with_vectors([self.vector].into_iter().collect());
        for vote in votes {
            if let Some(vector) = find_vector(vote.prefix) {
                vote.attributes =
                    Attributes::from_bits(vote.attributes.to_bits() & !own_bits.to_bits())
                        .with_vectors([vector].into_iter().collect());
            }
        }
        for source in &mut output.evidence.sources {
            source.vector =
                Prefix::from_network(source.prefix).and_then(find_vector).or(source.vector);
        }
    }
}
