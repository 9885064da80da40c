//! The losses after which a connection to a login service may lack a record.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::time::Duration;

use sodalis_collector::CountSink;
use sodalis_detect::Counts;
use sodalis_flow::FlowRecord;
use sodalis_protocol::LossCause::*;

use crate::support::*;

pub const SYN_ACK: u8 = 0x12;
pub const FIN_ACK: u8 = 0x11;

/// Returns one record of 15 packets for each of 20 SSH connections.
pub fn count_connections(tcp_flags: u8) -> Counts {
    count_records(&Vec::from_iter((0..20).map(|index| FlowRecord {
        src_addr: Ipv4Addr::new(45, 1, 2, 3).into(),
        dst_addr: Ipv4Addr::new(10, 0, 1, index).into(),
        protocol: Some(6),
        src_port: Some(50_000),
        dst_port: Some(22),
        tcp_flags: Some(tcp_flags),
        packets: Some(15),
        bytes: Some(1500),
        duration_millis: Some(4000),
        sampling_interval: NonZeroU32::new(1),
        ..FlowRecord::EMPTY
    })))
}

#[tokio::test(start_paused = true)]
async fn connections_across_a_loss_do_not_count_and_their_epoch_is_marked() {
    // The start and its window gap have passed by then.
    const START_INDEX: u64 = WINDOW_EPOCHS + 2;
    let causes =
        [CollectorUnreachable, CollectorStarted, TemplateLost, SocketFull, QueueFull, SequenceGap];
    for cause in causes.map(Some).into_iter().chain([None]) {
        for is_skipped in [false, true] {
            let gateway = TestGateway::start_with_detection(Default::default());
            let intake = &gateway.intake;
            for index in 0..=START_INDEX + 2 {
                let epoch = FIRST_EPOCH + index;
                intake.advance_watermark(LISTENER, epoch);
                match index.checked_sub(START_INDEX) {
                    Some(0) => intake.push_counts(epoch, count_connections(SYN_ACK)),
                    Some(1) => cause.into_iter().for_each(|it| intake.record_loss(epoch, it)),
                    Some(2) => intake.push_counts(epoch, count_connections(FIN_ACK)),
                    _ => {}
                }
                intake.advance_watermark(LISTENER, epoch + 1);
                tokio::time::sleep(Duration::from_secs(EPOCH_SECONDS)).await;
                gateway.set_epoch(epoch + 1);
                if is_skipped && index == START_INDEX + 1 {
                    continue;
                }
                let is_marked = !gateway.list_loss_causes(epoch).await.is_empty();
                if index == START_INDEX + 2 {
                    let has_vote = !intake.get_status().evidence.sources.is_empty();
                    assert_eq!(
                        [has_vote, is_marked],
                        [cause.is_none(), cause.is_some()],
                        "cause={cause:?} is_skipped={is_skipped}"
                    );
                }
            }
        }
    }
}
