//! Bounds the memory that unfinished requests and responses hold, however many clients are slow.

use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use sodalis_net::http::MAX_CONNECTION_COUNT;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::{ApiError, ApiResult};

/// Holds 18 different blocklists of 50,000 entries in JSON. Results have a limit of their own.
const BUDGET_BYTES: usize = 256 << 20;
/// Smaller values are bounded by [`MAX_CONNECTION_COUNT`] instead, so they are never refused.
const MAX_UNCHARGED_BYTES: usize = 64 << 10;
/// The limit of axum's extractors.
const MAX_REQUEST_BODY_BYTES: usize = 2 << 20;
/// Leaves connections for requests that end.
const MAX_STREAM_COUNT: usize = MAX_CONNECTION_COUNT / 2;

#[derive(Clone)]
pub struct Budget {
    bytes: Arc<Semaphore>,
    streams: Arc<Semaphore>,
}

/// A value whose size counts against the budget until it is dropped.
pub struct Charged<T> {
    pub value: T,
    _permit: OwnedSemaphorePermit,
}

/// The values that responses hold, so that clients who request the same one share it.
pub struct SharedValues<K, T>(Mutex<Vec<(K, Weak<Charged<T>>)>>);

struct BodyOwner(Arc<Charged<Bytes>>);

impl Default for Budget {
    fn default() -> Self {
        let [bytes, streams] =
            [BUDGET_BYTES, MAX_STREAM_COUNT].map(|count| Arc::new(Semaphore::new(count)));
        Self { bytes, streams }
    }
}

impl Budget {
    /// A value that exceeds the whole budget takes all of it.
    pub fn charge_value<T>(&self, value: T, byte_count: usize) -> ApiResult<Arc<Charged<T>>> {
        let charge =
            if byte_count > MAX_UNCHARGED_BYTES { byte_count.min(BUDGET_BYTES) } else { 0 };
        let permit = self.bytes.clone().try_acquire_many_owned(charge as u32).map_err(|_| {
            let mib = BUDGET_BYTES >> 20;
            ApiError::from_unavailability(format!(
                "unfinished requests and responses hold the limit of {mib} MiB"
            ))
        })?;
        Ok(Arc::new(Charged { value, _permit: permit }))
    }

    pub fn charge_bytes(&self, bytes: impl Into<Bytes>) -> ApiResult<Arc<Charged<Bytes>>> {
        let bytes = bytes.into();
        self.charge_value(bytes.clone(), bytes.len())
    }

    /// Admits a response that has no end.
    pub fn admit_stream(&self) -> ApiResult<OwnedSemaphorePermit> {
        self.streams.clone().try_acquire_owned().map_err(|_| {
            ApiError::from_unavailability(format!(
                "the limit of {MAX_STREAM_COUNT} streams is reached"
            ))
        })
    }
}

impl Charged<Bytes> {
    pub fn into_body(self: Arc<Self>) -> Body {
        Bytes::from_owner(BodyOwner(self)).into()
    }
}

impl AsRef<[u8]> for BodyOwner {
    fn as_ref(&self) -> &[u8] {
        &self.0.value
    }
}

impl<K, T> Default for SharedValues<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq, T> SharedValues<K, T> {
    pub fn find_value(&self, key: &K) -> Option<Arc<Charged<T>>> {
        let mut values = self.0.lock();
        values.retain(|(_, value)| value.strong_count() > 0);
        values.iter().find(|(other, _)| other == key)?.1.upgrade()
    }

    pub fn find_or_create(
        &self,
        key: K,
        create_value: impl FnOnce() -> ApiResult<Arc<Charged<T>>>,
    ) -> ApiResult<Arc<Charged<T>>> {
        match self.find_value(&key) {
            Some(value) => Ok(value),
            None => {
                create_value().inspect(|value| self.0.lock().push((key, Arc::downgrade(value))))
            }
        }
    }
}

/// Middleware that charges a request's body before the handler buffers it.
pub async fn charge_request(
    State(budget): State<Budget>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let length = request.headers().get(header::CONTENT_LENGTH);
    let byte_count = match length.and_then(|value| value.to_str().ok()?.parse().ok()) {
        Some(length) => MAX_REQUEST_BODY_BYTES.min(length),
        None if request.body().is_end_stream() => 0,
        None => MAX_REQUEST_BODY_BYTES,
    };
    match budget.charge_value((), byte_count) {
        Ok(_charge) => Ok(next.run(request).await),
        Err(error) => {
            // A client that is still sending would otherwise get a reset instead of the error.
            let chunks = request.into_body().into_data_stream();
            let _ = chunks.try_for_each(async |_| Ok(())).await;
            Err(error)
        }
    }
}

/// Middleware that charges each body which is in memory as a whole.
pub async fn charge_response(
    State(budget): State<Budget>,
    response: Response,
) -> ApiResult<Response> {
    if response.size_hint().exact().is_none_or(|length| length <= MAX_UNCHARGED_BYTES as u64) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let bytes =
        axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::from_unavailability)?;
    Ok(Response::from_parts(head, budget.charge_bytes(bytes)?.into_body()))
}

#[cfg(test)]
mod tests {
    use axum::middleware::from_fn_with_state;
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn request_body_beyond_the_budget_is_refused() {
        let budget = Budget::default();
        let handler = post(async |_: Bytes| ());
        let handler = handler.route_layer(from_fn_with_state(budget.clone(), charge_request));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = axum::Router::new().route("/", handler);
        tokio::spawn(sodalis_net::http::accept_connections(listener, router));
        let fetch_status = async |rest: &str| {
            let mut socket = TcpStream::connect(address).await.unwrap();
            let request = format!("POST / HTTP/1.1\r\nConnection: close\r\n{rest}");
            socket.write_all(request.as_bytes()).await.unwrap();
            let mut response = String::new();
            socket.read_to_string(&mut response).await.unwrap();
            response.split(' ').nth(1).unwrap().to_owned()
        };
        let format_body =
            |length| format!("Content-Length: {length}\r\n\r\n{}", " ".repeat(length));
        let chunked = "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n";

        let charge = budget.charge_value((), BUDGET_BYTES - 1_000_000).unwrap();
        assert_eq!(fetch_status(&format_body(2_000_000)).await, "503");
        assert_eq!(fetch_status(chunked).await, "503");
        assert_eq!(fetch_status(&format_body(1_000_000)).await, "200");
        assert_eq!(fetch_status("\r\n").await, "200");
        drop(charge);
        assert_eq!(fetch_status(&format_body(2_000_000)).await, "200");
    }

    #[test]
    fn equal_requests_share_one_charge_and_others_are_refused_until_it_ends() {
        let (budget, values) = (Budget::default(), SharedValues::default());
        let request =
            |key| values.find_or_create(key, || budget.charge_value((), BUDGET_BYTES)).ok();
        let holders = [request(1), request(1)];
        assert!(holders.iter().all(Option::is_some) && request(2).is_none());
        assert!(budget.charge_value((), MAX_UNCHARGED_BYTES).is_ok());
        drop(holders);
        assert!(request(2).is_some());
    }
}
