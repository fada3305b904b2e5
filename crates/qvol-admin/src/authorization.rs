//! Checks each request against the role of the caller's certificate.

use axum::{
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use qvol_transport::credentials::{Permission, Role};

use crate::{ApiError, ApiResult, ErrorKind};

/// The operations that change nothing, and use POST only for its body.
const READ_ONLY_POST_PATHS: [&str; 1] = ["/v1/ok-to-stop"];

/// Middleware around every route, so that a new route is closed to all but admins unless it is a GET.
/// Handlers find the role in the request's extensions.
pub async fn authorize_request(
    State(role): State<Role>,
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
    check_permission(role, permission, &format!("{method} {path}"))?;
    request.extensions_mut().insert(role);
    Ok(next.run(request).await)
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
