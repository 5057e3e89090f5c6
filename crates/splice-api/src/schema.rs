//! OpenAPI schemas of the structs that serialize as strings.

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{RefOr, Schema},
};

use crate::{AddressPool, ListenUrl};

macro_rules! implement_string_schema {
    ($($name:ty),*) => {$(
        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                String::schema()
            }
        }

        impl ToSchema for $name {}
    )*};
}

implement_string_schema!(AddressPool, ListenUrl);
