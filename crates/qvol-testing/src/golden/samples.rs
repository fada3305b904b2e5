//! Generates values of a type from its `Deserialize` implementation, so that every variant and field
//! is covered without a list that someone must maintain.

use std::{
    collections::{BTreeMap, BTreeSet},
    vec,
};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, Visitor,
    value::StrDeserializer,
};

/// `Broadcast::host` is a string that must contain a `HostInfo`.
const HOST_JSON: &str =
    r#"{"name":"a","rack":"b","peer_address":"c","admin_address":"d","version":1}"#;

pub struct Sample<T> {
    pub value: T,
    /// Each field and variant in `value`, as `Owner.field:type` or `Enum::Variant`.
    pub elements: BTreeSet<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    Named,
    /// Lists have two items, which exposes a field at an item's end. Each boolean is also false once,
    /// which exposes two that are swapped.
    Positional,
}

/// Returns a sample for each variant at each path in `T`. Every option is `Some`, and no list is empty.
pub fn generate_samples<T: DeserializeOwned>(layout: Layout) -> Vec<Sample<T>> {
    let mut state = State { layout, pending_choices: vec![Choices::new()], ..State::EMPTY };
    let mut samples = Vec::new();
    while let Some(choices) = state.pending_choices.pop() {
        (state.choices, state.counter, state.elements) = (choices, 0, BTreeSet::new());
        let root = Generator { state: &mut state, path: String::new(), site: "root".to_owned() };
        match T::deserialize(root) {
            Ok(value) => samples.push(Sample { value, elements: state.elements.clone() }),
            Err(Error::DuplicateField(name)) => {
                let [previous, last] = state.last_fields;
                state.aliases.insert(if last.1 == name { previous } else { last });
                state.pending_choices.push(state.choices.clone());
            }
            Err(error) => panic!("cannot generate a sample with {:?}: {error}", state.choices),
        }
    }
    samples
}

/// The index of the variant at each path. It is 0 at all others.
type Choices = BTreeMap<String, usize>;
/// The name of a struct or variant, and that of one of its fields.
type Field = (&'static str, &'static str);

struct State {
    layout: Layout,
    choices: Choices,
    pending_choices: Vec<Choices>,
    explored_paths: BTreeSet<String>,
    /// Serde lists a field's alias as another field next to it.
    aliases: BTreeSet<Field>,
    last_fields: [Field; 2],
    /// Makes adjacent scalars differ.
    counter: u64,
    elements: BTreeSet<String>,
}

impl State {
    const EMPTY: Self = Self {
        layout: Layout::Named,
        choices: Choices::new(),
        pending_choices: Vec::new(),
        explored_paths: BTreeSet::new(),
        aliases: BTreeSet::new(),
        last_fields: [("", ""); 2],
        counter: 0,
        elements: BTreeSet::new(),
    };
}

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("duplicate field {0}")]
    DuplicateField(&'static str),
    #[error("{0}")]
    Custom(String),
}

impl de::Error for Error {
    fn custom<T: std::fmt::Display>(message: T) -> Self {
        Self::Custom(message.to_string())
    }

    fn duplicate_field(name: &'static str) -> Self {
        Self::DuplicateField(name)
    }
}

struct Generator<'a> {
    state: &'a mut State,
    /// From the root.
    path: String,
    /// From the nearest named type.
    site: String,
}

impl<'a> Generator<'a> {
    /// Returns the next value of the counter.
    fn record_type(&mut self, name: &str) -> u64 {
        self.state.elements.insert(format!("{}:{name}", self.site));
        self.state.counter += 1;
        self.state.counter
    }

    /// The first visit of a path queues its other variants.
    fn choose_variant(&mut self, variant_count: usize) -> usize {
        let state = &mut *self.state;
        if state.explored_paths.insert(self.path.clone()) {
            for index in 1..variant_count {
                let mut choices = state.choices.clone();
                choices.insert(self.path.clone(), index);
                state.pending_choices.push(choices);
            }
        }
        state.choices.get(&self.path).copied().unwrap_or(0)
    }

    fn get_list_length(&self) -> usize {
        1 + usize::from(self.state.layout == Layout::Positional)
    }

    fn into_children(self, labels: impl IntoIterator<Item = impl ToString>) -> Children<'a> {
        let labels = Vec::from_iter(labels.into_iter().map(|label| label.to_string()));
        Children { parent: self, labels: labels.into_iter(), fields: None }
    }

    fn into_fields(self, owner: &'static str, names: &[&'static str]) -> Children<'a> {
        let fields = names.iter().map(|name| (owner, *name));
        let fields = Vec::from_iter(fields.filter(|field| !self.state.aliases.contains(field)));
        let children = self.into_children(fields.iter().map(|field| field.1));
        Children { fields: Some(fields.into_iter()), ..children }
    }
}

/// Each value is `base` plus a counter below `modulus`.
macro_rules! generate_numbers {
    ($($method:ident $visit:ident $type:ident: $base:expr, $modulus:expr;)+) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(($base + self.record_type(stringify!($type)) % $modulus) as $type)
        }
    )+};
}

impl<'de> Deserializer<'de> for Generator<'_> {
    type Error = Error;

    generate_numbers! {
        deserialize_u8 visit_u8 u8: 1, 23;
        deserialize_u16 visit_u16 u16: 300, 9000;
        deserialize_u32 visit_u32 u32: 300, 9000;
        deserialize_u64 visit_u64 u64: 70_000, u64::MAX;
        deserialize_i32 visit_i32 i32: 300, 9000;
        deserialize_i64 visit_i64 i64: 70_000, u64::MAX;
        deserialize_f32 visit_f32 f32: 1, 9000;
        deserialize_f64 visit_f64 f64: 1, 9000;
    }

    serde::forward_to_deserialize_any!(i8 i16 char unit_struct identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::Custom(format!("the type at {} is not supported", self.path)))
    }

    fn deserialize_unit<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.record_type("unit");
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let value = self.state.layout == Layout::Named || self.choose_variant(2) == 0;
        self.record_type(if value { "true" } else { "false" });
        visitor.visit_bool(value)
    }

    fn deserialize_str<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let text = format!("t{}", self.record_type("string"));
        visitor.visit_str(if self.site == "Broadcast.host" { HOST_JSON } else { &text })
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bytes(format!("b{}", self.record_type("bytes")).as_bytes())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.record_type("option");
        // A recursive type ends at its first repetition.
        match self.path.matches(&format!("/{}/", self.site)).count() {
            0 => visitor.visit_some(self),
            _ => visitor.visit_none(),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let labels = vec!["item"; self.get_list_length()];
        visitor.visit_seq(self.into_children(labels))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        /// A longer tuple is an array, such as an id, whose items are one element.
        const MAX_TUPLE_LENGTH: usize = 7;
        let labels =
            (0..length).map(|index| if length > MAX_TUPLE_LENGTH { length } else { index });
        visitor.visit_seq(self.into_children(labels))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let labels = ["key", "value"].repeat(self.get_list_length());
        visitor.visit_map(self.into_children(labels))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.record_type(name);
        self.site = name.to_owned();
        visitor.visit_map(self.into_fields(name, fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.record_type(name);
        let variant = variants[self.choose_variant(variants.len())];
        self.site = format!("{name}::{variant}");
        self.path = format!("{}/{}", self.path, self.site);
        self.state.elements.insert(self.site.clone());
        visitor.visit_enum(Variant { generator: self, name: variant })
    }
}

/// The items of a list, tuple, map or struct.
struct Children<'a> {
    parent: Generator<'a>,
    labels: vec::IntoIter<String>,
    /// The keys of a struct.
    fields: Option<vec::IntoIter<Field>>,
}

impl<'de> de::SeqAccess<'de> for Children<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(label) = self.labels.next() else { return Ok(None) };
        let site = format!("{}.{label}", self.parent.site);
        let path = format!("{}/{site}", self.parent.path);
        seed.deserialize(Generator { state: self.parent.state, path, site }).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Children<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(fields) = &mut self.fields else {
            return de::SeqAccess::next_element_seed(self, seed);
        };
        let previous = self.parent.state.last_fields[1];
        let Some(field) = fields.next() else { return Ok(None) };
        self.parent.state.last_fields = [previous, field];
        seed.deserialize(field.1.into_deserializer()).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let last_fields = self.parent.state.last_fields;
        let value = de::SeqAccess::next_element_seed(self, seed)?;
        self.parent.state.last_fields = last_fields;
        Ok(value.expect("each key has a value"))
    }
}

struct Variant<'a> {
    generator: Generator<'a>,
    name: &'static str,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(StrDeserializer::<Error>::new(self.name))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.generator)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.generator.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_map(self.generator.into_fields(self.name, fields))
    }
}
