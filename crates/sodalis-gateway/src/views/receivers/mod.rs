//! The receivers of `[[webhooks]]`. Alertmanager gets the current alerts, and the others get the
//! event log.

mod alertmanager;
mod context;
mod delivery;
mod http;
mod message;
mod sentences;
mod settings;
mod syslog;
mod template;

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use self::context::ReceiverContext;
pub use self::context::WebhookHealth;
use self::delivery::{EventDelivery, EventSink};
use self::http::HttpEndpoint;
use self::settings::Format;
pub use self::settings::WebhookSettings;
use super::MaterializedViews;
use crate::GatewayConfig;
use crate::metrics::add_metric;

pub struct Receivers {
    current: watch::Sender<Arc<[Receiver]>>,
    failing_gauges: Family<[(&'static str, String); 1], Gauge>,
}

/// Receivers whose settings and token files have been read, and that do not run yet.
pub struct PreparedReceivers(Arc<[Receiver]>);

struct Receiver {
    kind: ReceiverKind,
    health: Mutex<WebhookHealth>,
}

enum ReceiverKind {
    Events(EventDelivery),
    Alerts(alertmanager::Alertmanager),
}

impl PreparedReceivers {
    pub fn from_config(config: &GatewayConfig) -> anyhow::Result<Self> {
        let create_receiver = |(settings, number): (&WebhookSettings, usize)| {
            let create_delivery =
                |sink| ReceiverKind::Events(EventDelivery::new(sink, settings, &config.webhooks));
            let kind = match (settings.format, settings.compile_template()?) {
                (Format::Json, template) => {
                    create_delivery(EventSink::Http(HttpEndpoint::new(settings)?, template))
                }
                (Format::Syslog, _) => {
                    create_delivery(EventSink::Syslog(syslog::SyslogServer::new(settings)?))
                }
                (Format::Alertmanager, _) => {
                    ReceiverKind::Alerts(alertmanager::Alertmanager::new(settings)?)
                }
            };
            let name = format!("{number} ({})", settings.parse_url()?.host().unwrap_or_default());
            Ok(Receiver {
                kind,
                health: Mutex::new(WebhookHealth { name, error: None, checked: None }),
            })
        };
        let receivers = config.webhooks.iter().zip(1..).map(create_receiver);
        receivers.collect::<anyhow::Result<_>>().map(Self)
    }
}

impl Receivers {
    pub fn new(PreparedReceivers(receivers): PreparedReceivers, registry: &mut Registry) -> Self {
        Self {
            current: watch::Sender::new(receivers),
            failing_gauges: add_metric(
                registry,
                "webhook_failing",
                "Whether a webhook's last delivery failed",
            ),
        }
    }

    pub fn list_health(&self) -> Vec<WebhookHealth> {
        self.current.borrow().iter().map(|receiver| receiver.health.lock().clone()).collect()
    }
}

impl MaterializedViews {
    /// Stops the running receivers. Each new one continues at the stored position of its `url` and
    /// `types`, so it may repeat a request that was in progress.
    pub fn replace_receivers(&self, PreparedReceivers(receivers): PreparedReceivers) {
        self.receivers.current.send_replace(receivers);
    }

    pub(super) async fn run_receivers(&self) -> Infallible {
        let Receivers { current, failing_gauges } = &self.receivers;
        let mut replacements = current.subscribe();
        loop {
            let receivers = replacements.borrow_and_update().clone();
            failing_gauges.clear();
            let tasks = receivers.iter().map(async |Receiver { kind, health }| {
                let labels = [("webhook", health.lock().name.clone())];
                let failing_gauge = failing_gauges.get_or_create_owned(&labels);
                let Self { gateway, events, own_floods, own_sources, .. } = self;
                let context = ReceiverContext {
                    gateway,
                    events,
                    own_floods,
                    own_sources,
                    health,
                    failing_gauge,
                };
                match kind {
                    ReceiverKind::Events(it) => it.deliver_events(&context).await,
                    ReceiverKind::Alerts(it) => it.deliver_alerts(&context).await,
                }
            });
            let tasks = join_all(tasks);
            tokio::select! {
                biased;
                _ = replacements.changed() => {}
                Some(never) = async { tasks.await.pop() } => return never,
            }
        }
    }
}
