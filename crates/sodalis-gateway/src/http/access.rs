//! Who may call the API.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::task::Poll;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{FutureExt, StreamExt, stream};
use rand::distr::{Alphanumeric, SampleString};
use sodalis_host::{Disk, write_durably};
use subtle::ConstantTimeEq;
use tokio::sync::watch;
use zeroize::Zeroizing;

use super::api::Api;
use super::error::ApiError;
use crate::config::{DEFAULT_TOKEN_FILE, GatewayConfig};

const DEFAULT_READ_TOKEN_FILE: &str = "api-read-token";
const MIN_TOKEN_LENGTH: usize = 16;
/// 190 bits.
const GENERATED_TOKEN_LENGTH: usize = 32;

/// The secret that API clients present.
pub struct ApiToken(Zeroizing<String>);

#[derive(Debug, thiserror::Error)]
#[error("an API token is one line of at least {MIN_TOKEN_LENGTH} visible ASCII characters")]
pub struct TokenError;

impl FromStr for ApiToken {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let token = text.trim_start_matches('\u{feff}').trim();
        if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(TokenError);
        }
        Ok(Self(Zeroizing::new(token.to_owned())))
    }
}

pub struct ApiTokens {
    full: ApiToken,
    /// It permits only `GET` and `HEAD`.
    read_only: ApiToken,
}

impl ApiTokens {
    /// Returns the tokens that `config` requires, and creates the default files if they are absent.
    /// `disk` is the data directory, which the caller has locked.
    pub fn load_or_create(config: &GatewayConfig, disk: &dyn Disk) -> anyhow::Result<Option<Self>> {
        if config.allow_unauthenticated_api {
            return Ok(None);
        }
        let load_token = |configured_path: Option<&Path>, default_file: &str| {
            let default_path = config.data_directory.join(default_file);
            if configured_path.is_none() && !default_path.try_exists()? {
                let token = Alphanumeric.sample_string(&mut rand::rng(), GENERATED_TOKEN_LENGTH);
                write_durably(disk, default_file, &[Zeroizing::new(token).as_bytes(), b"\n"])?;
                tracing::info!("created the API token in {}", default_path.display());
            }
            ApiToken::read_file(configured_path.unwrap_or(&default_path))
        };
        let full = load_token(config.api_token_file.as_deref(), DEFAULT_TOKEN_FILE)?;
        let read_only = load_token(config.api_read_token_file.as_deref(), DEFAULT_READ_TOKEN_FILE)?;
        Self::new(full, read_only).map(Some)
    }

    /// Fails if [`Self::load_or_create`] would refuse the existing files. Creates none.
    pub fn check_files(config: &GatewayConfig) -> anyhow::Result<()> {
        if config.allow_unauthenticated_api {
            return Ok(());
        }
        let read_token = |configured_path: &Option<PathBuf>, default_file| {
            let default_path = Some(config.data_directory.join(default_file));
            let path = configured_path.clone().or_else(|| default_path.filter(|it| it.exists()));
            path.as_deref().map(ApiToken::read_file).transpose()
        };
        let full = read_token(&config.api_token_file, DEFAULT_TOKEN_FILE)?;
        let read_only = read_token(&config.api_read_token_file, DEFAULT_READ_TOKEN_FILE)?;
        full.zip(read_only).map_or(Ok(()), |(full, read_only)| Self::new(full, read_only).map(drop))
    }

    fn new(full: ApiToken, read_only: ApiToken) -> anyhow::Result<Self> {
        anyhow::ensure!(
            full.0 != read_only.0,
            "api_token_file and api_read_token_file have the same token"
        );
        Ok(Self { full, read_only })
    }

    fn accepts_secret(&self, secret: &[u8]) -> bool {
        self.full.matches_secret(secret) | self.read_only.matches_secret(secret)
    }
}

impl ApiToken {
    /// Fails if other users have access to the file.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        sodalis_host::parse_private_file(path, str::parse)
    }

    /// Returns the value of an `Authorization` header.
    pub fn format_authorization(&self) -> String {
        format!("Bearer {}", self.0.as_str())
    }

    fn matches_secret(&self, secret: &[u8]) -> bool {
        secret.trim_ascii().ct_eq(self.0.as_bytes()).into()
    }
}

/// Returns the request's bearer token, or else the header that CrowdSec bouncers send, or else its
/// Basic password. That comes last, because it may be meant for a reverse proxy.
fn find_secret(request: &Request) -> Option<Vec<u8>> {
    let get_header = |name: &str| request.headers().get(name)?.to_str().ok();
    let get_credentials = |expected_scheme: &str| {
        let (scheme, credentials) = get_header("authorization")?.split_once(' ')?;
        scheme.eq_ignore_ascii_case(expected_scheme).then_some(credentials)
    };
    if let Some(token) = get_credentials("bearer").or_else(|| get_header("x-api-key")) {
        return Some(token.into());
    }
    // A browser adds its cached Basic credentials to the requests of other web sites too.
    let credentials = get_credentials("basic").filter(|_| request.method().is_safe())?;
    let user_and_password = BASE64_STANDARD.decode(credentials.trim()).ok()?;
    user_and_password.splitn(2, |&byte| byte == b':').nth(1).map(Vec::from)
}

/// Requires a token. Without any, the server is on loopback, and requires a loopback `Host`: a web
/// page could otherwise read the API through a DNS name that it rebinds to 127.0.0.1.
pub async fn check_access(State(api): State<Api>, request: Request, next: Next) -> Response {
    let secret = Zeroizing::new(find_secret(&request).unwrap_or_default());
    let replacements = api.views.reloader.api_tokens.subscribe();
    let tokens = replacements.borrow().clone();
    let is_reload = request.method() == Method::POST && request.uri().path() == "/v1/reload";
    match tokens {
        _ if request.uri().path() == "/healthz" => next.run(request).await,
        Some(tokens)
            if is_reload
                && !tokens.full.matches_secret(&secret)
                && is_next_token(&api, &secret).await =>
        {
            next.run(request).await
        }
        Some(tokens) if tokens.read_only.matches_secret(&secret) => {
            if request.method().is_safe() {
                return abort_at_revocation(next.run(request).await, secret, replacements);
            }
            let cause = "this token is read-only; changes need the one in api_token_file";
            ApiError(StatusCode::FORBIDDEN, cause.to_owned()).into_response()
        }
        Some(tokens) if !tokens.full.matches_secret(&secret) => {
            let cause = "send 'Authorization: Bearer TOKEN'; the token is in api_token_file, by \
                         default api-token in data_directory, and a new one needs a reload";
            let error = ApiError(StatusCode::UNAUTHORIZED, cause.to_owned());
            // Some firewalls send Basic credentials only after that challenge. On the dashboard's
            // paths, it would make the browser ask for a password.
            let challenge = match request.uri().path() {
                "/v1/blocklist" => r#"Basic realm="sodalis", Bearer"#,
                _ => "Bearer",
            };
            ([(header::WWW_AUTHENTICATE, challenge)], error).into_response()
        }
        None if !has_loopback_host(request.headers()) => {
            let cause = "without a token, Host must be localhost or a loopback address";
            ApiError(StatusCode::FORBIDDEN, cause.to_owned()).into_response()
        }
        _ => abort_at_revocation(next.run(request).await, secret, replacements),
    }
}

/// Returns whether a reload would make `secret` the full token. `sodalis reload` knows no other.
async fn is_next_token(api: &Api, secret: &[u8]) -> bool {
    let (views, guard) = (api.views.clone(), api.token_lock.clone().lock_owned().await);
    let read_token = move || {
        let (_guard, reloader) = (guard, &views.reloader);
        let config = GatewayConfig::read_file(&reloader.start_config.path).ok();
        let path = config.and_then(|it| it.find_token_path());
        let path = path.or_else(|| reloader.token_path.lock().clone());
        ApiToken::read_file(&path?).ok()
    };
    let token = api.main_runtime.spawn_blocking(read_token).await;
    token.is_ok_and(|token| token.is_some_and(|token| token.matches_secret(secret)))
}

/// Makes a streamed body fail once a reload has replaced `secret`, because a stream may never end.
fn abort_at_revocation(
    response: Response,
    secret: Zeroizing<Vec<u8>>,
    mut tokens: watch::Receiver<Option<Arc<ApiTokens>>>,
) -> Response {
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let revocation = async move {
        let is_revoked = |tokens: &Option<Arc<ApiTokens>>| {
            tokens.as_ref().is_some_and(|it| !it.accepts_secret(&secret))
        };
        drop(tokens.wait_for(is_revoked).await);
    };
    let mut revocation = Box::pin(revocation.fuse());
    response.map(|body| {
        let mut chunks = Box::pin(body.into_data_stream());
        Body::from_stream(stream::poll_fn(move |context| match revocation.as_mut().poll(context) {
            Poll::Ready(()) => Poll::Ready(Some(Err(axum::Error::new("the token was replaced")))),
            Poll::Pending => chunks.poll_next_unpin(context),
        }))
    })
}

fn has_loopback_host(headers: &HeaderMap) -> bool {
    // Browsers always send the header.
    let Some(value) = headers.get(header::HOST) else { return true };
    Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|a: IpAddr| a.is_loopback())
    })
}
