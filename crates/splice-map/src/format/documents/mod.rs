//! Storage's own layouts of the documents that the API shares with the map.
//!
//! The serde code of an API type never reaches the disk, so its order and attributes are free to
//! change. A new field or variant of an API type does not compile until its layout here has it.

mod inventories;
mod loads;
mod moves;
mod nodes;
mod replicas;
mod replies;
mod services;
mod templates;

/// Encodes a document in its stored layout: `#[serde(with = "As::<Option<Stored>>")]`.
pub struct Stored;

/// Makes [`Stored`] encode `$document` as `$layout`, which is its serde `remote` definition.
macro_rules! register_layout {
    ($document:ty, $layout:ty) => {
        impl serde_with::SerializeAs<$document> for Stored {
            fn serialize_as<S: serde::Serializer>(
                document: &$document,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                <$layout>::serialize(document, serializer)
            }
        }

        impl<'de> serde_with::DeserializeAs<'de, $document> for Stored {
            fn deserialize_as<D: serde::Deserializer<'de>>(
                deserializer: D,
            ) -> Result<$document, D::Error> {
                <$layout>::deserialize(deserializer)
            }
        }
    };
}
use register_layout;
