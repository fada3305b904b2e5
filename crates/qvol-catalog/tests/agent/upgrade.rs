//! A store that an earlier release wrote.

use qvol_catalog::records::*;

use crate::{CONVERGENCE_TIME, cluster::*, from_secs};

#[test]
fn first_start_raises_the_format_version_so_that_earlier_releases_leave_the_store_alone() {
    let mut cluster = Cluster::new(3);
    cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.kill_hosts(0..3);
    let get_identity =
        |cluster: &Cluster| cluster.list_records::<Identity>(IDENTITY_KEY)[""].clone();
    let old = Identity { format_version: 1, ..get_identity(&cluster) };
    cluster.write_store(vec![(IDENTITY_KEY.into(), serde_json::to_string(&old).ok())]);
    cluster.start_host(1);
    cluster.run_for(from_secs(1));
    assert_eq!(get_identity(&cluster), Identity { format_version: 2, ..old });
    cluster.start_hosts(0..3);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
}

#[test]
fn create_that_the_first_release_placed_is_finished() {
    let mut cluster = Cluster::new(3);
    cluster.start_create(0, "disk", &[]);
    cluster.wait_until_placed();
    cluster.kill_hosts(0..3);
    let (key, text) = cluster.store.list_values(INTENT_PREFIX).next().unwrap();
    let (key, old_text) = (key.to_owned(), text.replace(r#","slot":0"#, ""));
    assert_ne!(old_text, text);
    cluster.write_store(vec![(key, Some(old_text))]);
    cluster.start_hosts(0..3);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
    assert!(cluster.list_volumes().contains_key("disk"));
}
