//! The rule for login connections allows for a member's public faults, and shows nothing of its other losses.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::time::Duration;

use sodalis_collector::CountSink;
use sodalis_detect::Counts;
use sodalis_flow::FlowRecord;
use sodalis_protocol::LossCause::{self, *};

use crate::support::*;

const SYN_ACK: u8 = 0x12;
const FIN_ACK: u8 = 0x11;

/// Returns one record of 15 packets for each of 20 SSH connections.
fn count_connections(tcp_flags: u8, end_unix_millis: u64) -> Counts {
    count_records(&Vec::from_iter((0..20).map(|index| FlowRecord {
        src_addr: Ipv4Addr::new(45, 1, 2, 3).into(),
        dst_addr: Ipv4Addr::new(10, 0, 1, index).into(),
        protocol: Some(6),
        src_port: Some(50_000),
        dst_port: Some(22),
        tcp_flags: Some(tcp_flags),
        packets: Some(15),
        bytes: Some(1500),
        end_unix_millis,
        duration_millis: Some(4000),
        sampling_interval: NonZeroU32::new(1),
        ..FlowRecord::EMPTY
    })))
}

struct Votes {
    has_source: bool,
    is_incomplete: bool,
}

/// Returns the votes of the epoch after `loss`, in which the connections that span it end.
async fn collect_votes(loss: Option<LossCause>, has_connections: bool) -> Votes {
    const START_INDEX: u64 = WINDOW_EPOCHS + 2;
    let gateway = TestGateway::start_with_detection(Default::default());
    let (intake, mut is_incomplete) = (&gateway.intake, false);
    for index in 0..=START_INDEX + 2 {
        let epoch = FIRST_EPOCH + index;
        intake.advance_watermark(LISTENER, epoch);
        match index.checked_sub(START_INDEX) {
            Some(0) if has_connections => intake.push_counts(epoch, count_connections(SYN_ACK, 0)),
            Some(1) => loss.into_iter().for_each(|it| intake.record_loss(epoch, it)),
            Some(2) if has_connections => intake.push_counts(epoch, count_connections(FIN_ACK, 0)),
            _ => {}
        }
        intake.advance_watermark(LISTENER, epoch + 1);
        tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
        gateway.set_epoch(epoch + 1);
        is_incomplete = intake.close_epoch(epoch).await.report.activity.is_incomplete;
    }
    Votes { has_source: !intake.get_status().evidence.sources.is_empty(), is_incomplete }
}

/// The connections are the prober's, and none of their records is lost.
#[tokio::test(start_paused = true)]
async fn split_connections_do_not_show_an_overflow_to_their_sender() {
    for loss in [None, Some(SocketFull), Some(QueueFull), Some(SequenceGap)] {
        assert!(collect_votes(loss, true).await.has_source, "the listing shows {loss:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn incomplete_reports_does_not_show_the_connections_across_a_sequence_gap() {
    assert_eq!(
        collect_votes(Some(SequenceGap), true).await.is_incomplete,
        collect_votes(Some(SequenceGap), false).await.is_incomplete,
        "incomplete_reports shows the connections"
    );
}

/// Returns whether connections whose two records are 20 s apart ever get a vote. `loss` is `loss_offset` epochs
/// after the first record.
async fn has_vote_despite_gap(loss: LossCause, loss_offset: i64) -> bool {
    const START_INDEX: u64 = WINDOW_EPOCHS + 2;
    let gateway = TestGateway::start_with_detection(Default::default());
    let (intake, mut has_vote) = (&gateway.intake, false);
    for index in 0..START_INDEX + WINDOW_EPOCHS {
        let epoch = FIRST_EPOCH + index;
        intake.advance_watermark(LISTENER, epoch);
        if index == START_INDEX {
            intake.push_counts(epoch, count_connections(SYN_ACK, 10_000));
        } else if index == START_INDEX + 2 {
            intake.push_counts(epoch, count_connections(FIN_ACK, 30_000));
        } else if index == START_INDEX.saturating_add_signed(loss_offset) {
            intake.record_loss(epoch, loss);
        }
        intake.advance_watermark(LISTENER, epoch + 1);
        tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
        gateway.set_epoch(epoch + 1);
        intake.close_epoch(epoch).await;
        has_vote |= !intake.get_status().evidence.sources.is_empty();
    }
    has_vote
}

#[tokio::test(start_paused = true)]
async fn connections_with_a_gap_do_not_count_across_a_public_fault() {
    assert!(!has_vote_despite_gap(CollectorSuspended, 1).await);
    assert!(has_vote_despite_gap(CollectorSuspended, -1).await);
    for loss in [SocketFull, QueueFull, SequenceGap, MissingTemplate] {
        assert!(has_vote_despite_gap(loss, 1).await, "the listing shows {loss:?}");
    }
}
