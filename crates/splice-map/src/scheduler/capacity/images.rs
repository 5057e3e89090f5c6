//! The rules by which a target refuses a process image, as far as heartbeats show them.

use splice_api::{AgentHeartbeat, CpuFeatures};

use crate::scheduler::liveness::Observation;
use crate::service::ServiceRecord;

/// Why a host cannot continue an image. The text follows the host's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error("lacks the CPU features {0}")]
    MissingFeatures(CpuFeatures),
    #[error(
        "has the registers of {0}, for which the dynamic linker has reserved no space on the \
         program's first CPU; start the service with --env LD_BIND_NOW=1"
    )]
    ExcludedFeatures(CpuFeatures),
    #[error("saves the CPU's registers in another layout than the source")]
    RegisterLayout,
    #[error("runs services as root, unlike the source")]
    RootUser,
    #[error("does not run services as root, unlike the source")]
    OtherUser,
}

/// What a host has reported. A host is fit in whatever it has not, which the target checks itself.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Platform {
    cpu_features: Option<CpuFeatures>,
    is_root_user: Option<bool>,
    lacks_image_support: bool,
    register_offsets: [u16; 2],
}

impl From<AgentHeartbeat> for Platform {
    fn from(load: AgentHeartbeat) -> Self {
        let AgentHeartbeat {
            cpu_features,
            is_root_user,
            lacks_image_support,
            register_offsets,
            ..
        } = load;
        Self { cpu_features, is_root_user, lacks_image_support, register_offsets }
    }
}

/// The default is that of a service which is no image, and fits every host.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct ImageRules {
    is_image: bool,
    required: Platform,
    excluded_features: CpuFeatures,
}

impl ImageRules {
    pub fn new(observation: &Observation, service: &ServiceRecord) -> Self {
        let requirements = observation.get_requirements(service);
        let holder = service.get_holder().filter(|it| it.moves_as_image || requirements.is_some());
        let Some(holder) = holder else { return Self::default() };
        let requirements = requirements.unwrap_or_default();
        let mut required =
            Platform::from(observation.get_host_load(&holder.host).unwrap_or_default());
        // The requirements can be absent, or still be those of the previous host.
        required.cpu_features =
            Some(requirements.cpu_features.add_all(required.cpu_features.unwrap_or_default()));
        Self { is_image: true, required, excluded_features: requirements.excluded_cpu_features }
    }

    pub fn check_host(&self, host: Platform) -> Result<(), Mismatch> {
        if let Some((required, features)) = self.required.cpu_features.zip(host.cpu_features) {
            if let Some(missing) = required.find_missing(features) {
                return Err(Mismatch::MissingFeatures(missing));
            }
            if let Some(excluded) = self.excluded_features.find_common(features) {
                return Err(Mismatch::ExcludedFeatures(excluded));
            }
        }
        let mut offsets = self.required.register_offsets.into_iter().zip(host.register_offsets);
        if offsets.any(|(required, own)| required != own && required != 0 && own != 0) {
            return Err(Mismatch::RegisterLayout);
        }
        match self.required.is_root_user.zip(host.is_root_user) {
            Some((false, true)) => Err(Mismatch::RootUser),
            Some((true, false)) => Err(Mismatch::OtherUser),
            _ => Ok(()),
        }
    }

    /// Returns whether `host` would refuse the image, or restart it from its declared state.
    pub fn is_unsupported(&self, host: Platform) -> bool {
        self.is_image && host.lacks_image_support
    }

    /// Returns whether the image could not return from `host`, because that has more features.
    pub fn is_irreversible(&self, host: Platform) -> bool {
        let pair = self.required.cpu_features.zip(host.cpu_features);
        pair.is_some_and(|(required, features)| features.find_missing(required).is_some())
    }
}
