//! The part of a checkpoint that can grow without a new format version.
//!
//! It is JSON. A version ignores the fields that it does not know, and drops them at its next checkpoint.
//! So a field that must not be dropped comes with a [`Feature`], which makes such a version refuse the disk.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::ReplicaId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{replica::Replica, tree_layers::TreeLayers};
use crate::{
    mutation::{Mutation, ReplicaMutation},
    state::State,
};

/// Something that a version must implement to open the disk. It is listed only while it is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Feature {
    /// Some blocks are still in the files of the sparse layout.
    Import,
    /// Some trees have several versions of a block.
    Layers,
}

/// What a checkpoint stores for one replica's root, beside the pointer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RootFields {
    /// From this block on, the sparse files hold versions that the tree may lack.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub import_cursor: Option<u64>,
    /// The pages after the cursor that nothing refers to, and whose blocks may not be punched yet.
    #[serde(skip_serializing_if = "RangeSet::is_empty")]
    pub discarded_pages: RangeSet<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Extensions {
    pub features: BTreeSet<Feature>,
    /// Only for the roots that have a field.
    pub roots: BTreeMap<ReplicaId, RootFields>,
    /// Only for the trees that are not flat.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub layers: BTreeMap<ReplicaId, TreeLayers>,
    /// The blocks of the spilled payloads, in the order of their entries. See [`super::tails`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tail_addresses: Vec<std::ops::Range<u64>>,
}

impl Extensions {
    /// Returns those of a checkpoint of `state`.
    pub fn new(state: &State<Replica>) -> Self {
        let roots = BTreeMap::from_iter(state.replicas.keys().filter_map(|&id| {
            let source = state.get_replica(id)?.source.as_ref()?;
            let discarded_pages = source.discarded_pages.clone();
            Some((id, RootFields { import_cursor: Some(source.cursor), discarded_pages }))
        }));
        Self {
            features: BTreeSet::from_iter((!roots.is_empty()).then_some(Feature::Import)),
            roots,
            ..Self::default()
        }
    }

    /// Adds what belongs to the current roots of `state`, which a write-back has replaced since [`Self::new`].
    pub fn insert_layers(&mut self, state: &State<Replica>) {
        let trees = state.replicas.iter().map(|(id, replica)| (*id, replica.get_tree_layers()));
        self.layers =
            trees.filter(|(_, it)| !it.is_flat()).map(|(id, it)| (id, it.clone())).collect();
        self.features.extend((!self.layers.is_empty()).then_some(Feature::Layers));
    }

    /// Completes `state`, which the mutations of the same checkpoint have built.
    pub fn restore(&self, state: &mut State<Replica>) {
        for (&id, layers) in &self.layers {
            state.replicas.entry(id).and_modify(|replica| replica.restore_layers(layers.clone()));
        }
        for (&id, fields) in &self.roots {
            if let Some(cursor) = fields.import_cursor {
                state.apply(Mutation::Replica(id, ReplicaMutation::AdvanceImport(cursor)), 0);
            }
            if let Some(source) = state.replicas.get_mut(&id).and_then(|it| it.source.as_mut()) {
                source.discarded_pages.clone_from(&fields.discarded_pages);
            }
        }
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        serde_json::to_writer(bytes, self).expect("every key is a string");
    }

    /// `bytes` are empty in a checkpoint of version 3 or 5.
    pub fn decode(bytes: &[u8]) -> serde_json::Result<Self> {
        if bytes.is_empty() { Ok(Self::default()) } else { serde_json::from_slice(bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_fields_are_ignored_and_known_ones_are_kept() {
        let text = r#"{"features": ["import"], "hint": 1,
            "roots": {"0000000000000007": {"import_cursor": 256, "hint": [2]}}}"#;
        let extensions = Extensions::decode(text.as_bytes()).unwrap();
        assert_eq!(extensions.roots[&ReplicaId(7)].import_cursor, Some(256));
        let mut bytes = Vec::new();
        extensions.append_to(&mut bytes);
        assert_eq!(Extensions::decode(&bytes).unwrap(), extensions);
    }

    #[test]
    fn unknown_feature_is_an_error_that_names_it() {
        let error = Extensions::decode(br#"{"features": ["compression"]}"#).unwrap_err();
        assert!(error.to_string().contains("compression"), "{error}");
    }
}
