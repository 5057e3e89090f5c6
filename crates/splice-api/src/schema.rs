//! OpenAPI schemas of the structs that serialize as strings.

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{RefOr, Schema},
};

use crate::AddressPool;

impl PartialSchema for AddressPool {
    fn schema() -> RefOr<Schema> {
        String::schema()
    }
}

impl ToSchema for AddressPool {}
