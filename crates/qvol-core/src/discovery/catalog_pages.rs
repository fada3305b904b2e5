//! Copies a catalog from peers in pages, each of which holds a range of names.

use std::{ops::Bound, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::CatalogCopy;

/// Of each kind of name in one page. A name has at most 17 locations.
pub const MAX_PAGE_NAME_COUNT: usize = 1024;

/// The volumes of a catalog from `first_name` up to `next_name`, or to the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogPage {
    pub catalog: CatalogCopy,
    pub first_name: String,
    pub next_name: Option<String>,
}

impl CatalogPage {
    /// The page has neither the hosts nor the policy of `source`.
    pub fn new(source: &CatalogCopy, first_name: String) -> Self {
        let first = Bound::Included(first_name.as_str());
        let abandoned = source.abandoned_volumes.iter().filter(|(_, it)| it.name >= first_name);
        let mut abandoned = Vec::from_iter(abandoned);
        abandoned.sort_unstable_by_key(|(_, it)| &it.name);
        let rest = (first, Bound::Unbounded);
        let limits = [
            source.volumes.range::<_, str>(rest).nth(MAX_PAGE_NAME_COUNT).map(|it| it.0),
            source.duplicates.range::<str, _>(rest).nth(MAX_PAGE_NAME_COUNT).map(|it| it.0),
            abandoned.get(MAX_PAGE_NAME_COUNT).map(|(_, it)| &it.name),
        ];
        let next_name = limits.into_iter().flatten().min().cloned();
        abandoned.retain(|(_, it)| next_name.as_ref().is_none_or(|next| it.name < *next));
        let range = (first, next_name.as_deref().map_or(Bound::Unbounded, Bound::Excluded));
        let catalog = CatalogCopy {
            volumes: source.volumes.range::<_, str>(range).map(clone_entry).collect(),
            duplicates: Arc::new(
                source.duplicates.range::<str, _>(range).map(clone_entry).collect(),
            ),
            abandoned_volumes: Arc::new(abandoned.into_iter().map(clone_entry).collect()),
            store_version: source.store_version,
            ..CatalogCopy::default()
        };
        Self { catalog, first_name, next_name }
    }
}

fn clone_entry<K: Clone, V: Clone>((key, value): (&K, &V)) -> (K, V) {
    (key.clone(), value.clone())
}

/// The pages received so far. Any peer can send the next, and no reader sees a partial catalog.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct CatalogDownload {
    catalog: CatalogCopy,
    /// Empty unless a download is in progress.
    next_name: String,
}

impl CatalogDownload {
    pub fn get_next_name(&self) -> Option<&String> {
        Some(&self.next_name).filter(|name| !name.is_empty())
    }

    pub fn is_next_page(&self, page: &CatalogPage) -> bool {
        page.first_name == self.next_name
            && page.next_name.as_ref().is_none_or(|next_name| *next_name > page.first_name)
    }

    /// Adds the next page. Returns the catalog if that was the last.
    pub fn add_page(&mut self, page: CatalogPage) -> Option<CatalogCopy> {
        let CatalogCopy { volumes, duplicates, abandoned_volumes, store_version, .. } =
            page.catalog;
        let catalog = &mut self.catalog;
        catalog.volumes.extend(volumes);
        Arc::make_mut(&mut catalog.duplicates).extend(Arc::unwrap_or_clone(duplicates));
        Arc::make_mut(&mut catalog.abandoned_volumes)
            .extend(Arc::unwrap_or_clone(abandoned_volumes));
        catalog.store_version = catalog.store_version.max(store_version);
        self.next_name = page.next_name.unwrap_or_default();
        self.next_name.is_empty().then(|| std::mem::take(catalog))
    }
}
