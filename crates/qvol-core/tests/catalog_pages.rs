//! A gateway copies the catalog of another in pages.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use qvol_core::*;

const STEP: Duration = Duration::from_millis(100);

fn build_catalog(name_count: u64) -> CatalogCopy {
    let (mut volumes, mut duplicates, mut abandoned) = (vec![], BTreeMap::new(), BTreeMap::new());
    for index in 0..name_count {
        let name = format!("{index:0MAX_NAME_LENGTH$}");
        let location = VolumeLocation::new(VolumeId(!index), vec![NodeId(u64::MAX); 4]);
        if index % 7 == 1 || index < 3000 {
            duplicates.insert(name.clone(), vec![VolumeLocation::new(VolumeId(index), vec![])]);
        }
        if index % 50 == 1 || (5000..8000).contains(&index) {
            abandoned.insert(location.volume, AbandonedVolume { name, location });
        } else {
            volumes.push((name, location));
        }
    }
    CatalogCopy {
        volumes: volumes.into_iter().collect(),
        duplicates: Arc::new(duplicates),
        abandoned_volumes: Arc::new(abandoned),
        store_version: (1, name_count),
        ..CatalogCopy::default()
    }
}

fn start_gateway(role: Role, catalog: CatalogCopy) -> Gateway {
    Gateway::new(GatewayOptions {
        machine: Default::default(),
        role,
        settings: Settings::default(),
        seed: 1,
        start_time: Duration::ZERO,
        catalog,
        slots: Vec::new(),
    })
}

struct Pair {
    source: Gateway,
    receiver: Gateway,
    now: Duration,
    /// Counts the volumes in the pages that were sent.
    sent_volume_count: usize,
    rng: fastrand::Rng,
}

impl Pair {
    fn new(role: Role, catalog: CatalogCopy) -> Self {
        let source = start_gateway(Role::Host(HostInfo::new("source".into(), "".into())), catalog);
        let hosts = source.get_catalog().hosts.clone();
        let receiver = start_gateway(role, CatalogCopy { hosts, ..CatalogCopy::default() });
        let rng = fastrand::Rng::with_seed(0);
        Self { source, receiver, now: Duration::ZERO, sent_volume_count: 0, rng }
    }

    /// Loses a tenth of the messages, and duplicates another.
    fn run_step(&mut self) {
        self.now += STEP;
        let Self { source, receiver, .. } = self;
        let mut gateways = [receiver, source];
        for _ in 0..2 {
            let [sender, peer] = &mut gateways;
            sender.set_time(self.now);
            sender.poll();
            while let Some(event) = sender.pop_event() {
                let Event::Send { message, .. } = event else { continue };
                if let Message::Catalog(page) = &message {
                    let CatalogCopy { volumes, duplicates, abandoned_volumes, .. } = &page.catalog;
                    let counts = [volumes.len(), duplicates.len(), abandoned_volumes.len()];
                    assert!(counts.iter().all(|it| *it <= MAX_PAGE_NAME_COUNT), "{counts:?}");
                    assert!(message.estimate_bytes() < MAX_MESSAGE_BYTES);
                    self.sent_volume_count += volumes.len();
                }
                for _ in 0..[0, 2].get(self.rng.usize(..10)).copied().unwrap_or(1) {
                    peer.handle_message(sender.get_id().into(), message.clone());
                }
            }
            gateways.reverse();
        }
    }

    fn has_copy(&self) -> bool {
        let (copy, source) = (self.receiver.get_catalog(), self.source.get_catalog());
        copy.store_version == source.store_version
            && *copy == CatalogCopy { hosts: copy.hosts.clone(), ..source.clone() }
    }
}

fn build_frontend_role() -> Role {
    Role::Frontend { id: NodeId(NodeId::FRONTEND_BIT), preferred_controller: None }
}

#[test]
fn a_catalog_of_any_size_arrives_whole_over_a_lossy_link() {
    for name_count in [1, 1024, 1025, 110_000] {
        for role in [Role::Host(HostInfo::new("new".into(), "".into())), build_frontend_role()] {
            let mut pair = Pair::new(role, build_catalog(name_count));
            while pair.receiver.get_catalog().volumes.is_empty() {
                assert!(pair.now < Duration::from_secs(600), "{name_count} names never arrived");
                pair.run_step();
            }
            assert!(pair.has_copy(), "the copy of {name_count} names differs");
        }
    }
}

#[test]
fn a_frontend_follows_a_changing_catalog_at_a_rate_that_is_independent_of_its_size() {
    const DURATION_SECONDS: usize = 120;
    for name_count in [2000, 30_000] {
        let mut catalog = build_catalog(name_count);
        let mut pair = Pair::new(build_frontend_role(), catalog.clone());
        for index in 0..DURATION_SECONDS {
            let location = VolumeLocation::new(VolumeId(index as u64), Vec::new());
            catalog.volumes.insert("changing".into(), location);
            pair.source.start_call(0, Call::SetCatalog(catalog.clone()), STEP);
            (0..10).for_each(|_| pair.run_step());
        }
        // The first copy is not delayed, and the link repeats some pages.
        let max_count = (name_count as usize + 1000 * DURATION_SECONDS) * 3 / 2;
        assert!(pair.sent_volume_count <= max_count, "{}", pair.sent_volume_count);
        (0..1200).for_each(|_| pair.run_step());
        assert!(pair.has_copy(), "the copy of {name_count} names differs");
    }
}
