//! `/v1/own-sources`: the released hosts in the member's address space, for its abuse desk.

mod activity_period;

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use serde_json::json;
use sodalis_blocklist::Format;
use sodalis_history::{PrefixReleases, RangeReleases};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Flag, FlagSet};

pub use self::activity_period::OwnHost;
use super::api::Api;
use super::error::{ApiError, ApiResult};
use super::explain::use_history;
use super::search::{FilteredQuery, parse_time_parameter};
use super::streaming::{JSON_LINES, stream_response};
use super::xarf::Reporter;

const CHUNK_ROW_COUNT: usize = 256;
const CSV_HEADER: [&str; 10] = [
    "prefix",
    "first_seen",
    "last_seen",
    "epoch_count",
    "min_members",
    "min_packets",
    "kinds",
    "vectors",
    "services",
    "last_active_after",
];

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OwnSourceQuery {
    since: Option<String>,
    format: ExportFormat,
    /// The email address in X-ARF reports.
    contact: Option<String>,
    offset: usize,
    limit: Option<usize>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ExportFormat {
    #[default]
    Json,
    Csv,
    Xarf,
}

pub async fn export_own_sources(
    State(api): State<Api>,
    FilteredQuery(filter, query): FilteredQuery<OwnSourceQuery>,
) -> ApiResult<Response> {
    let (views, format) = (api.views.clone(), query.format);
    let reporter = Reporter::new(&views.gateway.member, query.contact.as_deref())
        .map_err(ApiError::from_invalid_request)?;
    let since = parse_time_parameter("since", query.since.as_deref(), &views.gateway)?;
    let first_epoch = since.map_or(Epoch(0), |time| {
        let unix_millis = time.as_millisecond().try_into().unwrap_or(0);
        views.gateway.get_consortium().get_epoch_at(unix_millis)
    });
    let (store, space) = (views.store.clone(), views.own_sources.get_address_space());
    let list_hosts = move || store.addresses.list_hosts(&space, first_epoch);
    let read = async {
        views.gateway.run_api_job(list_hosts).await.map_err(ApiError::from_unavailability)
    };
    let RangeReleases { searched, missing, hosts } = use_history(&api, read).await?;

    let candidates = filter.select_range(&hosts, |host| host.prefix).iter();
    let policy = views.blocklist.get_policy();
    let mut find_origin = policy.enrichment.create_lookup();
    let is_match = |host: &&PrefixReleases| {
        filter.policy.matches_evidence(&host.releases.counts.evidence)
            && (!filter.policy.has_origin_condition()
                || filter.policy.matches_origin(find_origin(host.prefix)))
    };
    let matches = Vec::from_iter(candidates.filter(is_match));
    let match_count = matches.len();
    let page = matches.into_iter().skip(query.offset).take(query.limit.unwrap_or(usize::MAX));
    let hosts = OwnHost::from_rows(page.copied().collect(), &views.gateway).await;
    let byte_count = size_of_val(&hosts[..]);
    let hosts = api.budget.charge_value(hosts, byte_count)?;
    let (content_type, head, tail) = match format {
        ExportFormat::Json => {
            let (since, searched, missing) = (json!(since), json!(searched), json!(missing));
            let head = format!(
                r#"{{"since":{since},"searched":{searched},"missing":{missing},"match_count":{match_count},"sources":["#
            );
            ("application/json", head, "]}\n")
        }
        ExportFormat::Csv => (Format::Csv.get_content_type(), CSV_HEADER.join(",") + "\r\n", ""),
        ExportFormat::Xarf => (JSON_LINES, String::new(), ""),
    };
    Ok(stream_response(content_type, |body| async move {
        body.send_bytes(head).await?;
        for (index, hosts) in hosts.value.chunks(CHUNK_ROW_COUNT).enumerate() {
            let mut chunk = Vec::new();
            match format {
                ExportFormat::Json => write_json_rows(&mut chunk, hosts, index == 0)?,
                ExportFormat::Csv => write_csv_rows(&mut chunk, hosts)?,
                ExportFormat::Xarf => reporter.write_reports(&mut chunk, hosts)?,
            }
            body.send_bytes(chunk).await?;
        }
        Ok(body.send_bytes(tail).await?)
    }))
}

fn write_json_rows(
    output: &mut Vec<u8>,
    hosts: &[OwnHost],
    is_first_chunk: bool,
) -> serde_json::Result<()> {
    hosts.iter().enumerate().try_for_each(|(index, host)| {
        output.extend((index > 0 || !is_first_chunk).then_some(b','));
        serde_json::to_writer(&mut *output, host)
    })
}

/// Every field is a number, an address, a time or fixed names, so none can start a formula.
fn write_csv_rows(output: &mut Vec<u8>, hosts: &[OwnHost]) -> csv::Result<()> {
    fn join_names<F: Flag>(flags: FlagSet<F>) -> String {
        Vec::from_iter(flags.iter_flags().map(F::get_name)).join(" ")
    }
    let mut writer =
        csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
    for OwnHost { row: PrefixReleases { prefix, releases }, last_active_after, .. } in hosts {
        let evidence = releases.counts.evidence;
        writer.serialize((
            (prefix, releases.first_seen, releases.last_seen, releases.counts.epoch_count),
            (evidence.min_members, evidence.min_packets),
            (
                join_names(evidence.kinds),
                join_names(evidence.vectors),
                join_names(evidence.services),
            ),
            last_active_after,
        ))?;
    }
    Ok(writer.flush()?)
}
