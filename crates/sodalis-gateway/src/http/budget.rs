//! Bounds the memory that unfinished responses hold, however many clients read slowly.

use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::{ApiError, ApiResult};
use super::server::MAX_CONNECTION_COUNT;

/// Holds two decoded results of 1.1M sources, and three blocklists in JSON.
const BUDGET_BYTES: usize = 256 << 20;
/// Smaller values are bounded by [`MAX_CONNECTION_COUNT`] instead, so they are never refused.
const MAX_UNCHARGED_BYTES: usize = 64 << 10;
/// Leaves connections for requests that end.
const MAX_STREAM_COUNT: usize = MAX_CONNECTION_COUNT * 3 / 4;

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
                "unfinished responses hold the limit of {mib} MiB"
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
    use super::*;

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
