//! `/v1/collectors`.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use sodalis_intake::RemovalError;
use sodalis_protocol::Name;

use super::error::{ApiError, ApiResult};
use crate::MaterializedViews;

pub async fn remove_collector(
    State(views): State<Arc<MaterializedViews>>,
    Path(name): Path<Name>,
) -> ApiResult<StatusCode> {
    views.intake.remove_collector(&name).map_err(|error| match error {
        RemovalError::Unknown(_) => ApiError::from_missing_resource(error.to_string()),
        RemovalError::Running(_) => ApiError(StatusCode::CONFLICT, error.to_string()),
    })?;
    Ok(StatusCode::NO_CONTENT)
}
