//! The frames inside a TLS connection. Their module is private, so its source file is included.

#[allow(dead_code)]
#[path = "../../../crates/sodalis-net/src/tls/frame.rs"]
mod frame;

/// Stands in for the module that `frame` imports.
mod threads {
    pub enum Workload {
        Calls,
        Tunnel,
    }

    impl From<sodalis_base::rpc::Lane> for Workload {
        fn from(_: sodalis_base::rpc::Lane) -> Self {
            Self::Calls
        }
    }
}

use std::io;

use futures::FutureExt;
use sodalis_base::rpc::{Lane, encode_value};

use self::frame::{
    FrameHeader, FrameKind, Head, PartialMessage, Purpose, RequestSubject, Status, Window,
};

/// Replaces the quota, which a server checks before it allocates a message.
const MAX_MESSAGE_BYTES: usize = 1 << 16;

pub fn list_seeds() -> Vec<Vec<u8>> {
    let subject = RequestSubject { method: "group.echo.v1".into(), timeout_ms: 1000 };
    let status: Status = Err(crate::CallError::Invalid("cause".to_owned()));
    let frames = [
        (FrameKind::Open, 0, encode_value(&Purpose::Calls(Lane::Bulk))),
        (FrameKind::Window, 0, encode_value(&Window::default())),
        (FrameKind::Head, 0, encode_value(&Head { subject, part_lengths: vec![2, 0, 3] })),
        (FrameKind::Data, 0, vec![7; 5]),
        (FrameKind::Head, 1, encode_value(&Head { subject: status, part_lengths: vec![] })),
        (FrameKind::Ping, 0, Vec::new()),
    ];
    let mut stream = Vec::new();
    for (kind, call_id, payload) in frames {
        FrameHeader { kind, call_id, length: payload.len() }.encode_into(&mut stream);
        stream.extend(payload);
    }
    vec![stream]
}

pub fn read_frames(input: &[u8]) {
    _ = read_until_error(input).now_or_never().expect("a slice is always ready");
}

/// An even call id stands for a request, and an odd one for a response.
async fn read_until_error(mut input: &[u8]) -> io::Result<()> {
    fn start_message<T>(head: Head<T>) -> Option<PartialMessage> {
        (head.get_message_length() <= MAX_MESSAGE_BYTES).then(|| PartialMessage::new(&head))
    }
    let (input, mut message) = (&mut input, None::<PartialMessage>);
    loop {
        let header = FrameHeader::read_from(input).await?;
        match (header.kind, &mut message) {
            (FrameKind::Open, _) => drop(header.read_value::<Purpose>(input).await?),
            (FrameKind::Window, _) => _ = header.read_value::<Window>(input).await?,
            (FrameKind::Head, _) if header.call_id % 2 == 0 => {
                message = start_message::<RequestSubject>(header.read_value(input).await?);
            }
            (FrameKind::Head, _) => {
                message = start_message::<Status>(header.read_value(input).await?)
            }
            (FrameKind::Data, Some(message)) => message.read_data(&header, input).await?,
            _ => header.skip_payload(input).await?,
        }
        message.take_if(|message| message.is_complete()).map(PartialMessage::into_message);
    }
}
