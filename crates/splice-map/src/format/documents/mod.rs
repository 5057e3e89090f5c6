//! Storage's own layouts of the documents that the API shares with the map.
//!
//! The serde code of an API type never reaches the disk, so its order and attributes are free to
//! change. A new field or variant of an API type does not compile until its layout here has it.

mod inventories;
mod loads;
mod moves;
mod nodes;
mod outbound;
mod replicas;
mod replies;
mod services;
mod templates;

/// Encodes a document in its stored layout: `#[serde(with = "As::<Option<Stored>>")]`.
pub struct Stored;

/// Makes [`Stored`] encode each named API type with these fields or variants, in this order.
macro_rules! define_layouts {
    ($($(#[$attribute:meta])* $keyword:ident $document:ident $body:tt)*) => {$(
        const _: () = {
            type Document = $document;

            // The layout shadows the type's name, by which `variants.rs` identifies an enum.
            const _: () = {
                #[derive(serde::Serialize, serde::Deserialize)]
                #[serde(remote = "Document")]
                $(#[$attribute])*
                $keyword $document $body

                impl serde_with::SerializeAs<Document> for Stored {
                    fn serialize_as<S: serde::Serializer>(
                        document: &Document,
                        serializer: S,
                    ) -> Result<S::Ok, S::Error> {
                        $document::serialize(document, serializer)
                    }
                }

                impl<'de> serde_with::DeserializeAs<'de, Document> for Stored {
                    fn deserialize_as<D: serde::Deserializer<'de>>(
                        deserializer: D,
                    ) -> Result<Document, D::Error> {
                        $document::deserialize(deserializer)
                    }
                }
            };
        };
    )*};
}
use define_layouts;
