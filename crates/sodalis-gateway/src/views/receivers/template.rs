//! Renders the body of a request from the `template` of a webhook.

use anyhow::{Context, anyhow, ensure};
use bytes::BufMut;
use minijinja::value::Serde;
use minijinja::{Environment, ErrorKind, Output, State, Value, context};
use serde::de::IgnoredAny;
use serde_json::json;
use sodalis_history::{Event, EventType};

use super::message::EventMessage;
use super::sentences::{describe_event, join_sentences};
use crate::views::EventHeader;

const TEMPLATE_NAME: &str = "template";
const VARIABLES: [&str; 4] = ["member", "text", "events", "compacted"];
/// For one body. A request has up to about 3,000 events, so each may take thousands of instructions.
const MAX_INSTRUCTION_COUNT: u64 = 10_000_000;
const MAX_BODY_BYTES: usize = 16 << 20;

pub struct BodyTemplate {
    environment: Box<Environment<'static>>,
    uses_compacted: bool,
}

impl BodyTemplate {
    /// Also renders an event of each of `types`, so that a mistake shows before the first flood.
    pub fn compile_source(source: &str, types: &[EventType]) -> anyhow::Result<Self> {
        let mut environment = Environment::new();
        environment.set_formatter(write_escaped);
        environment.set_fuel(Some(MAX_INSTRUCTION_COUNT));
        environment.add_template_owned(TEMPLATE_NAME, source.to_owned())?;
        let names = environment.get_template(TEMPLATE_NAME)?.undeclared_variables(false);
        let uses_compacted = names.contains("compacted");
        for name in names {
            ensure!(
                VARIABLES.contains(&&*name) || environment.globals().any(|it| it.0 == name),
                "template uses the variable {name}, expected one of {}",
                VARIABLES.join(", ")
            );
        }
        let template = Self { environment: Box::new(environment), uses_compacted };
        let all_events = Vec::from_iter(types.iter().map(|&it| create_sample_event(it)));
        for events in all_events.chunks(1).chain([&[&all_events[..]; 2].concat()[..]]) {
            let message =
                EventMessage { member: "m01".parse()?, has_gap: false, events: events.to_vec() };
            template.render_body(&message)?;
        }
        Ok(template)
    }

    /// Renders `message` without the events on which the template fails, which would otherwise hold up
    /// all later ones. Passes a description of each to `report_omission`.
    pub fn render_valid_events(
        &self,
        message: &EventMessage,
        mut report_omission: impl FnMut(String),
    ) -> anyhow::Result<Option<String>> {
        self.render_body(message).or_else(|_| {
            let mut valid = EventMessage { events: Vec::new(), ..message.clone() };
            for event in &message.events {
                let (member, events) = (message.member.clone(), vec![event.clone()]);
                match self.render_body(&EventMessage { member, events, has_gap: message.has_gap }) {
                    Ok(_) => valid.events.push(event.clone()),
                    Err(error) => {
                        let EventHeader { id, .. } = serde_json::from_str(event)?;
                        report_omission(format!("event {id} was skipped: {error:#}"));
                    }
                }
            }
            match self.render_body(&valid) {
                Err(error) if valid.events.is_empty() => {
                    report_omission(format!("the notice of lost events was skipped: {error:#}"));
                    Ok(None)
                }
                body => body,
            }
        })
    }

    /// Returns `None` if there is nothing to send: no event and no gap that the template can state, or a blank body.
    pub fn render_body(&self, message: &EventMessage) -> anyhow::Result<Option<String>> {
        let EventMessage { member, has_gap, events } = message;
        if events.is_empty() && !(*has_gap && self.uses_compacted) {
            return Ok(None);
        }
        let events: Vec<Event> =
            events.iter().map(|line| serde_json::from_str(line)).collect::<Result<_, _>>()?;
        let sentences = events.iter().map(describe_event);
        // Chat services refuse an empty text.
        let text = match events.len() {
            0 => "Some events were lost.".to_owned(),
            event_count => join_sentences(sentences, event_count),
        };
        let variables = context! {
            member => member.to_string(),
            text,
            events => Value::from(Serde(&events)),
            compacted => *has_gap,
        };
        let mut output = Vec::new().limit(MAX_BODY_BYTES).writer();
        let template = self.environment.get_template(TEMPLATE_NAME)?;
        template.render_captured_to(variables, &mut output).map_err(describe_error)?;
        let body = String::from_utf8(output.into_inner().into_inner())?;
        if body.trim().is_empty() {
            return Ok(None);
        }
        serde_json::from_str::<IgnoredAny>(&body)
            .context("the body that template renders is not JSON; put each text between quotes")?;
        Ok(Some(body))
    }
}

fn describe_error(error: minijinja::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::OutOfFuel => anyhow!("template runs over {MAX_INSTRUCTION_COUNT} instructions"),
        ErrorKind::WriteFailure => anyhow!("template renders over {MAX_BODY_BYTES} bytes"),
        _ => error.into(),
    }
}

/// Writes a number, a Boolean or `none` as JSON, and any other value as the inside of a JSON string.
/// The result of `tojson` is marked as safe, and stays as it is.
fn write_escaped(
    output: &mut Output,
    _: &mut State,
    value: &Value,
) -> Result<(), minijinja::Error> {
    use minijinja::value::ValueKind::{Bool, None, Number};
    let text = match value.kind() {
        _ if value.is_safe() => value.to_string(),
        // `json!` would panic on an integer of over 64 bits.
        Bool | None | Number => serde_json::to_string(value).map_err(|_| std::fmt::Error)?,
        _ => {
            let quoted = json!(value.to_string()).to_string();
            quoted[1..quoted.len() - 1].to_owned()
        }
    };
    Ok(output.write_str(&text)?)
}

/// Has the fields of all types. Those of other types are dropped when it is parsed.
fn create_sample_event(event_type: EventType) -> String {
    let time = "2027-01-15T08:00:00Z";
    let event = json!({
        "id": 1, "time": time, "epoch": 1, "type": event_type,
        "prefix": "192.0.2.1/32", "action": "block", "reason": "expired", "spoofable": true,
        "reflector": false, "first_epoch": 1, "last_epoch": 1, "since": time, "expires": time,
        "min_members": 3, "min_packets": 1, "kinds": ["scan"], "vectors": [], "services": ["ssh"],
        "vector": "ntp", "min_packets_per_second": 1, "spoofed": false, "shared": false,
        "destination": "192.0.2.0/24", "first_seen": time, "last_seen": time,
        "packets_per_second": 1, "bits_per_second": 1,
        "peak_packets_per_second": 1, "peak_bits_per_second": 1,
    });
    event.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn render_events(source: &str, event_count: usize) -> Option<serde_json::Value> {
        let events = vec![create_sample_event(EventType::OwnFloodStarted); event_count];
        let message = EventMessage { member: "m01".parse().unwrap(), has_gap: false, events };
        let template = BodyTemplate::compile_source(source, &EventType::ALL).unwrap();
        template.render_body(&message).unwrap().map(|body| body.parse().unwrap())
    }

    #[test]
    fn template_that_exceeds_a_limit_is_refused() {
        for (body, expected) in [
            ("{% for j in range(200) %}{% endfor %}", "template runs over 10000000 instructions"),
            ("{{ ' ' * 200 }}", "template renders over 16777216 bytes"),
        ] {
            let source = format!("{{% for i in range(99999) %}}{body}{{% endfor %}}");
            let result = BodyTemplate::compile_source(&source, &[EventType::OwnFloodStarted]);
            assert_eq!(result.map(drop).unwrap_err().to_string(), expected);
        }
    }

    #[test]
    fn notice_of_lost_events_has_a_text() {
        let source = r#"["{{ text }}", {{ compacted }}]"#;
        let template = BodyTemplate::compile_source(source, &[EventType::OwnFloodStarted]).unwrap();
        let message =
            EventMessage { member: "m01".parse().unwrap(), has_gap: true, events: Vec::new() };
        let body = template.render_body(&message).unwrap();
        assert_eq!(body.unwrap(), r#"["Some events were lost.", true]"#);
    }

    #[test]
    fn integer_of_over_64_bits_is_written_in_full() {
        assert_eq!(render_events(r#""{{ 2 ** 64 }}""#, 1), Some(json!("18446744073709551616")));
    }

    #[test]
    fn values_stay_inside_their_json_string() {
        let source =
            r#"["{{ '", "\\' }}", {{ compacted }}, {{ events[0].id }}, {{ [member] | tojson }}]"#;
        assert_eq!(render_events(source, 1), Some(json!(["\", \"\\", false, 1, ["m01"]])));
    }

    #[test]
    fn text_of_many_events_is_short_and_a_blank_body_is_not_sent() {
        let body = render_events(r#""{{ text }}""#, 2000).unwrap();
        let text = body.as_str().unwrap();
        assert!(text.len() < 2000 && text.ends_with("\nAnd 1992 more."), "{text}");
        assert_eq!(render_events("{% if compacted %}{}{% endif %}\n", 1), None);
    }
}
