//! `POST /v1/snapshot`, from which `sodalis backup` copies the store. The method keeps the read-only
//! token from reading the member's own reports.

use std::io::{self, BufWriter, Write};

use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;

use super::Api;
use super::error::{ApiError, ApiResult};
use super::streaming::{BodySender, stream_response};

const CHUNK_BYTES: usize = 64 << 10;

/// Sends from a blocking thread.
struct BodyWriter(BodySender);

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        futures::executor::block_on(self.0.send_bytes(Bytes::copy_from_slice(bytes)))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub async fn create_snapshot(State(api): State<Api>) -> ApiResult<Response> {
    let guard = (api.snapshot_lock.clone().try_lock_owned())
        .map_err(|_| ApiError::from_unavailability("another snapshot is being sent"))?;
    Ok(stream_response("application/octet-stream", |body| async move {
        let store = api.frontend.store.clone();
        let write = move || {
            let _guard = guard;
            store.write_snapshot(&mut BufWriter::with_capacity(CHUNK_BYTES, BodyWriter(body)))
        };
        api.frontend.gateway.host.run_blocking(write).await
    }))
}
