//! Checks each request against the role of the caller's certificate.

use axum::{
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use qvol_transport::credentials::{Identity, Permission, Role};
use tracing::Instrument;

use crate::{ApiError, ApiResult, ErrorKind};

/// Of the line that names the caller of a change. No rate limit applies to it.
pub const AUDIT_LOG_TARGET: &str = "qvol_admin::audit";

/// The operations that change nothing, and use POST only for its body.
const READ_ONLY_POST_PATHS: [&str; 1] = ["/v1/ok-to-stop"];

/// Middleware around every route, so that a new route is closed to all but admins unless it is a GET.
/// Handlers find the identity in the request's extensions. Each change is logged with its caller.
pub async fn authorize_request(
    State(identity): State<Identity>,
    axum::Extension(serial): axum::Extension<crate::policy::CallerSerial>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (method, path) = (request.method(), request.uri().path());
    let permission = match *method {
        Method::GET | Method::HEAD => Permission::ReadStatus,
        Method::POST if READ_ONLY_POST_PATHS.contains(&path) => Permission::ReadStatus,
        // The handler also checks the command's action.
        Method::POST if is_command_path(path) => Permission::DeclareMigration,
        _ => Permission::Administer,
    };
    let Identity { role, name, tenant, .. } = &identity;
    check_permission(*role, permission, &format!("{method} {path}"))?;
    let mut span = tracing::Span::none();
    if permission != Permission::ReadStatus {
        let (serial, tenant) = (&*serial.0, tenant.map(tracing::field::display));
        // In JSON, the key `name` is the span's own.
        span = tracing::info_span!("caller", %role, certificate_name = name, tenant, serial);
        tracing::info!(target: AUDIT_LOG_TARGET, parent: &span, %method, uri = %request.uri(), "admin request");
    }
    request.extensions_mut().insert(identity);
    Ok(next.run(request).instrument(span).await)
}

fn is_command_path(path: &str) -> bool {
    matches!(Vec::from_iter(path.split('/'))[..], ["", "v1", "volumes", _, "commands"])
}

/// `operation` completes "may not ...".
pub fn check_permission(role: Role, permission: Permission, operation: &str) -> ApiResult<()> {
    if !role.has_permission(permission) {
        let message = format!(
            "a {role} certificate may not {operation}; use one of the role {} (see `qvol cert \
             issue`)",
            permission.format_roles()
        );
        return Err(ApiError { kind: ErrorKind::Forbidden, message, outcome: None });
    }
    Ok(())
}
