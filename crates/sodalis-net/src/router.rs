//! The serving side: authorization and dispatch.

use std::collections::BTreeMap;
use std::future::ready;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use sodalis_base::Party;
use sodalis_base::rpc::{Access, Rpc, decode_message, encode_message};
use tokio::time::{Instant, timeout_at};

use crate::{CallError, Caller, Message};

/// Limits a request from another party, not counting its attachments, because a body is decoded
/// in one step. The largest is a bulletin with a full window of seals of the largest consortium.
const MAX_FOREIGN_BODY_BYTES: usize = 32 << 20;

type ResponseFuture = BoxFuture<'static, Result<Message, CallError>>;
type Handler = Box<dyn Fn(Caller, Message) -> ResponseFuture + Send + Sync>;

/// The procedures that one process serves.
///
/// A handler is dropped at any `await` if its caller cancels, times out or disconnects. It must
/// spawn work that has to finish.
pub struct Router {
    own_party: Party,
    routes: BTreeMap<&'static str, (Access, Handler)>,
}

impl Router {
    pub fn new(own_party: Party) -> Self {
        Self { own_party, routes: BTreeMap::new() }
    }

    /// Serves `R` with `handler`, which receives a clone of `state`.
    pub fn add_route<R, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Caller, R) -> F + Send + Sync + 'static,
    ) where
        R: Rpc,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = Result<R::Response, CallError>> + Send + 'static,
    {
        self.add_route_with_attachments(state, move |state, caller, request: R, _| {
            handler(state, caller, request).map_ok(|response| (response, Vec::new()))
        });
    }

    /// Serves `R` with a `handler` that receives and returns attachments.
    pub fn add_route_with_attachments<R, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Caller, R, Vec<Bytes>) -> F + Send + Sync + 'static,
    ) where
        R: Rpc,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = Result<(R::Response, Vec<Bytes>), CallError>> + Send + 'static,
    {
        let state = state.clone();
        let handler: Handler =
            Box::new(move |caller, message| match decode_message(&message.body) {
                Ok(request) => handler(state.clone(), caller, request, message.attachments)
                    .map_ok(|(response, attachments)| Message {
                        body: encode_message(&response).into(),
                        attachments,
                    })
                    .boxed(),
                Err(error) => ready(Err(CallError::from_invalid_request(error))).boxed(),
            });
        #[cfg(feature = "catalog")]
        crate::catalog::add_procedure::<R>();
        let replaced = self.routes.insert(R::METHOD, (R::ACCESS, handler));
        assert!(replaced.is_none(), "method {} has two handlers", R::METHOD);
    }

    /// Authorizes `caller` for `method`, then runs its handler.
    pub async fn handle_request(
        &self,
        caller: Caller,
        method: &str,
        request: Message,
    ) -> Result<Message, CallError> {
        self.authorize_caller(&caller, method)?;
        let length = request.body.len();
        if caller.party != self.own_party && length > MAX_FOREIGN_BODY_BYTES {
            return Err(CallError::Invalid(format!(
                "a request body of {length} bytes exceeds the limit of {MAX_FOREIGN_BODY_BYTES}"
            )));
        }
        let (_, handler) = &self.routes[method];
        handler(caller, request).await
    }

    /// Like [`Self::handle_request`], but drops the handler at `deadline`, and starts none after it.
    pub async fn handle_until(
        &self,
        caller: Caller,
        method: &str,
        request: Message,
        deadline: Instant,
    ) -> Result<Message, CallError> {
        if Instant::now() < deadline
            && let Ok(result) =
                timeout_at(deadline, self.handle_request(caller, method, request)).await
        {
            return result;
        }
        Err(CallError::from_unavailability("the call's deadline has passed"))
    }

    pub(crate) fn authorize_caller(&self, caller: &Caller, method: &str) -> Result<(), CallError> {
        let Some((access, _)) = self.routes.get(method) else {
            return Err(CallError::Invalid(format!("unknown method {method:?}")));
        };
        let is_authorized = match access {
            Access::OwnParty => caller.party == self.own_party,
            Access::Groups => matches!(caller.party, Party::Group(_)),
            Access::Members => matches!(caller.party, Party::Member(_)),
            Access::Consortium => true,
        };
        if !is_authorized {
            return Err(CallError::Unauthorized(format!("{} may not call {method}", caller.party)));
        }
        Ok(())
    }

    pub(crate) fn get_own_party(&self) -> &Party {
        &self.own_party
    }
}
