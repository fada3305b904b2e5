//! How a failed command reports: a message on standard error, and an exit code for its kind.

use std::process::ExitCode;

use qvol_admin::{ApiError, ErrorKind};
use serde_json::json;

/// For an error that has no [`ErrorKind`], such as a local file's or a failed check's.
const OTHER_KIND: (&str, u8) = ("failed", 1);

fn get_exit_code(kind: ErrorKind) -> u8 {
    match kind {
        // As for clap's usage errors.
        ErrorKind::Invalid => 2,
        ErrorKind::Forbidden => 3,
        ErrorKind::NotFound => 4,
        ErrorKind::Refused => 5,
        ErrorKind::Unavailable => 6,
    }
}

/// Reads the arguments themselves, because the error may be that they do not parse.
fn is_json_requested() -> bool {
    std::env::args_os().take_while(|it| it != "--").any(|it| it == "--json")
}

/// An [`ApiError`] anywhere in the chain of `error` gives it its kind.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    let message = format!("{error:#}");
    let (report, exit_code) = match error.chain().find_map(|it| it.downcast_ref::<ApiError>()) {
        Some(cause) => {
            (json!(ApiError { message: message.clone(), ..*cause }), get_exit_code(cause.kind))
        }
        None => (json!({ "kind": OTHER_KIND.0, "message": message }), OTHER_KIND.1),
    };
    match is_json_requested() {
        true => eprintln!("{report}"),
        false => eprintln!("error: {message}"),
    }
    exit_code.into()
}

/// Also prints the help and the version, which clap returns as errors.
pub fn report_usage_error(error: &clap::Error) -> ExitCode {
    if !(error.use_stderr() && is_json_requested()) {
        error.exit();
    }
    let text = error.to_string();
    report_error(&ApiError::invalid(text.trim_start_matches("error: ").trim_end()).into())
}
