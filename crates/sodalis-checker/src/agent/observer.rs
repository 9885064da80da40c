//! Records what one gateway answers.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

use super::Agent;
use super::consumer::Consumer;
use crate::cluster::{Process, get_expiry_seconds};
use crate::history::{Endpoint, Entry, Event, Observation, Submission};
use crate::http::HttpClient;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long after its close an epoch's submission is polled, and the last result is awaited.
const RESULT_TIMEOUT_MS: u64 = 40_000;

/// The newest answer for one epoch.
struct PolledAnswer {
    submission: Submission,
    /// The start of the last later request that got the same answer.
    repeat_ms: Option<u64>,
}

pub struct Observer {
    agent: Arc<Agent>,
    member: String,
    client: HttpClient,
    last_streamed_epoch: AtomicU64,
    is_finished: AtomicBool,
    /// Locked during each poll and the final read, so that the answers are recorded in their order.
    answers: Mutex<BTreeMap<u64, PolledAnswer>>,
    /// Locked during each poll, so that no list is newer than the final read.
    consumer: Mutex<Consumer>,
}

impl Observer {
    /// Starts the threads that follow the stream, and poll the submissions and the blocklist.
    pub fn start_threads(agent: Arc<Agent>, gateway: &Process) -> Result<Arc<Self>> {
        let expiry_ms = get_expiry_seconds(&gateway.load_config()?) * 1000;
        let observer = Arc::new(Self {
            member: gateway.name.clone(),
            client: HttpClient::new(gateway),
            last_streamed_epoch: AtomicU64::new(agent.first_epoch - 1),
            is_finished: AtomicBool::new(false),
            answers: Mutex::default(),
            consumer: Mutex::new(Consumer::new(agent.clone(), gateway, expiry_ms)),
            agent,
        });
        observer.spawn_loop(Self::follow_stream);
        observer.spawn_loop(Self::poll_submissions);
        observer.spawn_loop(Self::poll_blocklist);
        Ok(observer)
    }

    /// Waits for the result of `last_epoch`, and reads all results and submissions again.
    pub fn finish_run(&self, last_epoch: u64) -> Result<()> {
        let recorder = &self.agent.recorder;
        let deadline_ms = recorder.get_time_ms() + RESULT_TIMEOUT_MS;
        while self.last_streamed_epoch.load(Ordering::Relaxed) < last_epoch
            && recorder.get_time_ms() < deadline_ms
        {
            thread::sleep(POLL_INTERVAL);
        }
        self.is_finished.store(true, Ordering::Relaxed);
        self.consumer.lock().expect("no poll has panicked").poll_gateway()?;
        let after = self.agent.first_epoch - 1;
        // The check reports the results that a gateway fails to list.
        if let Ok(reader) = self.client.open_stream(&format!("/v1/epochs?after={after}"), after) {
            for line in reader.lines().map_while(Result::ok) {
                self.record_result(Endpoint::List, &line)?;
            }
        }
        let _answers = self.answers.lock().expect("no poll has panicked");
        for epoch in self.agent.first_epoch..=last_epoch {
            if let Some(submission) = self.fetch_submission(epoch)? {
                self.record_submission(submission)?;
            }
        }
        recorder.record_event(&Event::End { member: self.member.clone(), last_epoch })
    }

    fn spawn_loop(self: &Arc<Self>, mut step: impl FnMut(&Self) -> Result<()> + Send + 'static) {
        let observer = self.clone();
        thread::spawn(move || {
            while !observer.is_finished.load(Ordering::Relaxed) {
                if let Err(error) = step(&observer) {
                    eprintln!("{}: {error:#}", observer.member);
                }
                thread::sleep(POLL_INTERVAL);
            }
        });
    }

    /// Polls about once an epoch. The random delay spreads the polls over the gateways and the epoch.
    fn poll_blocklist(&self) -> Result<()> {
        let epoch_ms = self.agent.workload.epoch_ms;
        thread::sleep(Duration::from_millis(rand::random_range(0..2 * epoch_ms)));
        let mut consumer = self.consumer.lock().expect("the final read has not panicked");
        if self.is_finished.load(Ordering::Relaxed) { Ok(()) } else { consumer.poll_gateway() }
    }

    /// Follows one connection. An unreachable gateway is no error.
    fn follow_stream(&self) -> Result<()> {
        if let Ok(text) = self.client.fetch_text("/v1/epochs/latest") {
            self.record_result(Endpoint::Latest, &text)?;
        }
        let last_epoch = self.last_streamed_epoch.load(Ordering::Relaxed);
        let Ok(reader) = self.client.open_stream("/v1/stream", last_epoch) else { return Ok(()) };
        let mut data = None;
        for line in reader.lines().map_while(Result::ok) {
            if self.is_finished.load(Ordering::Relaxed) {
                break;
            } else if let Some(text) = line.strip_prefix("data:") {
                data = Some(text.to_owned());
            } else if let Some(text) = data.take_if(|_| line.is_empty()) {
                let epoch = self.record_result(Endpoint::Stream, &text)?;
                self.last_streamed_epoch.store(epoch, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    fn record_result(&self, endpoint: Endpoint, text: &str) -> Result<u64> {
        let recorder = &self.agent.recorder;
        let time_ms = recorder.get_time_ms();
        let digest = blake3::hash(text.trim().as_bytes()).to_hex()[..32].to_owned();
        let mut entry: Box<Entry> = serde_json::from_str(text).context("malformed result")?;
        let epoch = entry.epoch;
        let mut recorded_digests = self.agent.recorded_digests.lock();
        if recorded_digests.insert(digest.clone()) {
            let mut fields: serde_json::Map<_, _> = serde_json::from_str(text)?;
            fields.remove("signatures");
            entry.content_digest = Some(blake3::hash(&serde_json::to_vec(&fields)?).to_string());
            recorder.record_event(&Event::Entry { digest: digest.clone(), entry })?;
        }
        let member = self.member.clone();
        recorder.record_event(&Event::Observation(Observation {
            time_ms,
            member,
            endpoint,
            epoch,
            digest,
        }))?;
        Ok(epoch)
    }

    /// Records each change of the submissions of closed epochs, until their results arrive.
    /// The last answer in each state is recorded too, as the evidence of what a disk copy lacked.
    fn poll_submissions(&self) -> Result<()> {
        let mut answers = self.answers.lock().expect("the final read has not panicked");
        if self.is_finished.load(Ordering::Relaxed) {
            return Ok(());
        }
        let time_ms = self.agent.recorder.get_time_ms();
        let epoch_ms = self.agent.workload.epoch_ms;
        let last_streamed_epoch = self.last_streamed_epoch.load(Ordering::Relaxed);
        let oldest_epoch = last_streamed_epoch.max((time_ms - RESULT_TIMEOUT_MS) / epoch_ms);
        for epoch in oldest_epoch..time_ms / epoch_ms {
            let request_ms = self.agent.recorder.get_time_ms();
            let Some(submission) = self.fetch_submission(epoch)? else { continue };
            if let Some(answer) = answers.get_mut(&epoch)
                && answer.submission == submission
            {
                answer.repeat_ms = Some(request_ms);
                continue;
            }
            let answer = PolledAnswer { submission: submission.clone(), repeat_ms: None };
            if let Some(previous) = answers.insert(epoch, answer)
                && let Some(time_ms) = previous.repeat_ms
                && previous.submission.state != submission.state
            {
                let event = Event::Submission(Submission { time_ms, ..previous.submission });
                self.agent.recorder.record_event(&event)?;
            }
            self.record_submission(submission)?;
        }
        Ok(())
    }

    fn fetch_submission(&self, epoch: u64) -> Result<Option<Submission>> {
        let text = self.client.fetch_text(&format!("/v1/submissions/{epoch}")).ok();
        text.map(|text| {
            serde_json::from_str(&text).with_context(|| format!("malformed submission {text}"))
        })
        .transpose()
    }

    fn record_submission(&self, submission: Submission) -> Result<()> {
        let time_ms = self.agent.recorder.get_time_ms();
        self.agent.recorder.record_event(&Event::Submission(Submission { time_ms, ..submission }))
    }
}
