//! Bounds the memory of a value that a peer has encoded. One byte of a list can decode to a large element,
//! so the size of the encoding is no useful bound.

use std::{cell::Cell, fmt};

use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// For lists, maps and boxes. Strings and data take no more than their encoding, and are not counted.
pub const MAX_DECODED_BYTES: usize = 64 << 20;
/// The first element of a collection allocates room for up to this many.
const MIN_CAPACITY: usize = 16;
/// `imbl` reserves whatever length the encoding claims, before it has read an element.
const MAX_RESERVED_COUNT: usize = 1024;

/// The bytes that one message has used of [`MAX_DECODED_BYTES`].
#[derive(Default)]
pub struct DecodeBudget(Cell<usize>);

impl DecodeBudget {
    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        &self,
        deserializer: D,
    ) -> Result<T, D::Error> {
        let (inline_bytes, element_count) = (size_of::<T>(), None);
        T::deserialize(Metered { inner: deserializer, budget: self, inline_bytes, element_count })
    }

    pub fn is_exceeded(&self) -> bool {
        self.0.get() > MAX_DECODED_BYTES
    }

    #[inline]
    pub fn charge_bytes<E: Error>(&self, bytes: usize) -> Result<(), E> {
        self.0.set(self.0.get().saturating_add(bytes));
        match self.is_exceeded() {
            true => Err(E::custom("the decoded message exceeds MAX_DECODED_BYTES")),
            false => Ok(()),
        }
    }
}

/// Wraps each of serde's objects, and passes the budget on to those that it creates.
struct Metered<'a, T> {
    inner: T,
    budget: &'a DecodeBudget,
    /// The room that the value has in its parent. A larger value is boxed.
    inline_bytes: usize,
    /// `Some` for a collection. The fields of a struct or tuple are inline.
    element_count: Option<usize>,
}

impl<'a, T> Metered<'a, T> {
    #[inline]
    fn wrap<U>(&self, inner: U) -> Metered<'a, U> {
        let Self { budget, inline_bytes, element_count, .. } = *self;
        Metered { inner, budget, inline_bytes, element_count }
    }

    #[inline]
    fn wrap_seed<'de, S: DeserializeSeed<'de>>(&self, inner: S) -> Metered<'a, S> {
        Metered { inline_bytes: size_of::<S::Value>(), element_count: None, ..self.wrap(inner) }
    }

    /// Charges for a `V` that a collection holds: an element, a key or a key's value.
    #[inline]
    fn charge_element<V, E: Error>(&self) -> Result<(), E> {
        match self.element_count {
            None => Ok(()),
            Some(0) => self.budget.charge_bytes(MIN_CAPACITY * size_of::<V>()),
            Some(_) => self.budget.charge_bytes(size_of::<V>()),
        }
    }

    #[inline]
    fn count_element(&mut self) {
        self.element_count = self.element_count.map(|count| count + 1);
    }
}

macro_rules! forward_deserialize {
    ($element_count:expr => $($method:ident($($argument:ident: $type:ty),*))+) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(
            mut self,
            $($argument: $type,)*
            visitor: V,
        ) -> Result<V::Value, D::Error> {
            if size_of::<V::Value>() > self.inline_bytes {
                self.inline_bytes = size_of::<V::Value>();
                self.budget.charge_bytes(self.inline_bytes)?;
            }
            let visitor = Metered { element_count: $element_count, ..self.wrap(visitor) };
            self.inner.$method($($argument,)* visitor)
        }
    )+};
}

/// These values contain no others.
macro_rules! forward_deserialize_leaf {
    ($($method:ident)+) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
            self.inner.$method(visitor)
        }
    )+};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    forward_deserialize! { Some(0) => deserialize_any() deserialize_seq() deserialize_map() }
    forward_deserialize! { None =>
        deserialize_option()
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names)
        deserialize_enum(name: &'static str, variants: Names)
        deserialize_unit_struct(name: &'static str)
    }
    forward_deserialize_leaf! {
        deserialize_bool deserialize_char deserialize_f32 deserialize_f64 deserialize_unit
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
        deserialize_str deserialize_string deserialize_bytes deserialize_byte_buf
        deserialize_identifier deserialize_ignored_any
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! forward_visit {
    ($($method:ident($($value:ident: $type:ty)?))+) => {$(
        #[inline]
        fn $method<E: Error>(self, $($value: $type)?) -> Result<V::Value, E> {
            self.inner.$method($($value)?)
        }
    )+};
}

macro_rules! forward_visit_nested {
    ($($method:ident($access:ident))+) => {$(
        #[inline]
        fn $method<A: $access<'de>>(self, access: A) -> Result<V::Value, A::Error> {
            let access = self.wrap(access);
            self.inner.$method(access)
        }
    )+};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    // Serde's defaults lead the other methods to these.
    forward_visit! {
        visit_none() visit_unit() visit_bool(value: bool) visit_f64(value: f64)
        visit_i64(value: i64) visit_u64(value: u64) visit_str(value: &str) visit_bytes(value: &[u8])
    }
    forward_visit_nested! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        let deserializer = self.wrap(deserializer);
        self.inner.deserialize(deserializer)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let element = self.inner.next_element_seed(self.wrap_seed(seed))?;
        if element.is_some() {
            self.charge_element::<S::Value, _>()?;
            self.count_element();
        }
        Ok(element)
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint().map(|length| length.min(MAX_RESERVED_COUNT))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(self.wrap_seed(seed))?;
        if key.is_some() {
            self.charge_element::<S::Value, _>()?;
        }
        Ok(key)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.charge_element::<S::Value, _>()?;
        self.count_element();
        self.inner.next_value_seed(self.wrap_seed(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint().map(|length| length.min(MAX_RESERVED_COUNT))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'a, A> {
    type Error = A::Error;
    type Variant = Metered<'a, A::Variant>;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let context = self.wrap(());
        let (name, variant) = self.inner.variant_seed(seed)?;
        Ok((name, context.wrap(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap_seed(seed);
        self.inner.newtype_variant_seed(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        let visitor = self.wrap(visitor);
        self.inner.tuple_variant(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        let visitor = self.wrap(visitor);
        self.inner.struct_variant(fields, visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Serialize, de::DeserializeOwned};

    use super::*;

    fn measure_charge<T: Serialize + DeserializeOwned + PartialEq + fmt::Debug>(value: T) -> usize {
        let (encoding, budget) = (minicbor_serde::to_vec(&value).unwrap(), DecodeBudget::default());
        let decoded = budget.deserialize::<T, _>(&mut minicbor_serde::Deserializer::new(&encoding));
        assert_eq!(decoded.unwrap(), value);
        budget.0.get()
    }

    #[test]
    fn collections_and_boxes_are_charged_and_inline_fields_are_not() {
        let range = 1_u64..2;
        assert_eq!(measure_charge((range.clone(), Some(range.clone()), Vec::<u64>::new())), 0);
        assert_eq!(measure_charge(Some(Box::new(range.clone()))), 16);
        assert_eq!(measure_charge(vec![range; 3]), (MIN_CAPACITY + 2) * 16);
        assert_eq!(
            measure_charge(BTreeMap::from([(1_u32, 2_u64), (3, 4)])),
            (MIN_CAPACITY + 1) * 12
        );
    }
}
