//! Declares a node's Prometheus metrics.

/// Defines `Metrics`, whose clones share their values. A field's name is the metric's name after
/// `prefix`, and its doc comment the help text.
#[macro_export]
macro_rules! define_metrics {
    (@value) => { Default::default() };
    (@value $value:expr) => { $value };
    (prefix = $prefix:literal; $(#[doc = $help:literal] $name:ident: $kind:ty $(= $value:expr)?,)*) => {
        /// Handles of all metrics.
        #[derive(Clone)]
        pub(crate) struct Metrics {
            $(#[doc = $help] pub(crate) $name: $kind,)*
        }

        impl Default for Metrics {
            fn default() -> Self {
                Self { $($name: $crate::define_metrics!(@value $($value)?),)* }
            }
        }

        impl Metrics {
            pub(crate) fn build_registry(&self) -> prometheus_client::registry::Registry {
                let mut registry = prometheus_client::registry::Registry::with_prefix($prefix);
                $(registry.register(
                    stringify!($name),
                    $help.trim().trim_end_matches('.'),
                    self.$name.clone(),
                );)*
                registry
            }
        }
    };
}
