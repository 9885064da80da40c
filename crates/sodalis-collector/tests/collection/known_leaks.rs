//! What the rule for login connections shows of a member's losses. Each test is expected to fail.

use std::time::Duration;

use sodalis_collector::CountSink;
use sodalis_protocol::LossCause::{self, SequenceGap, SocketFull};

use crate::logins::{FIN_ACK, SYN_ACK, count_connections};
use crate::support::*;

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
            Some(0) if has_connections => intake.push_counts(epoch, count_connections(SYN_ACK)),
            Some(1) => loss.into_iter().for_each(|it| intake.record_loss(epoch, it)),
            Some(2) if has_connections => intake.push_counts(epoch, count_connections(FIN_ACK)),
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
#[should_panic(expected = "the prober's listing shows the overflow")]
async fn split_connections_do_not_show_an_overflow_to_their_sender() {
    assert_eq!(
        collect_votes(Some(SocketFull), true).await.has_source,
        collect_votes(None, true).await.has_source,
        "the prober's listing shows the overflow"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "incomplete_reports shows the connections")]
async fn incomplete_reports_does_not_show_the_connections_across_a_sequence_gap() {
    assert_eq!(
        collect_votes(Some(SequenceGap), true).await.is_incomplete,
        collect_votes(Some(SequenceGap), false).await.is_incomplete,
        "incomplete_reports shows the connections"
    );
}
