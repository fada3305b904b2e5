//! Runs many seeds in parallel.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;

use crate::{Plan, Summary, run_plan};

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

/// Runs the plan of each seed on rayon's pool, and returns the results in the order of `seeds`.
pub fn run_seeds(
    seeds: &[u64],
    build_plan: impl Fn(u64) -> Plan + Sync,
) -> Vec<Result<Summary, Failure>> {
    let run_seed = |&seed: &u64| {
        catch_unwind(AssertUnwindSafe(|| run_plan(build_plan(seed)))).map_err(|payload| {
            let text = payload.downcast_ref::<&str>().map(ToString::to_string);
            Failure {
                seed,
                message: payload.downcast_ref::<String>().cloned().or(text).unwrap_or_default(),
            }
        })
    };
    seeds.par_iter().with_max_len(1).map(run_seed).collect()
}
