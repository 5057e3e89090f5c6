//! The messages that services send unprompted: game ticks, and the posts of other gateways' clients.

use crate::{
    random::{Domain, Random},
    time::Micros,
};

/// Sigma of the log-normal rates of chat rooms.
const WEIGHT_SIGMA: f64 = 1.0;

/// When each room gets a message in one step. The generator and the backends derive the same times
/// from it, so a lost message shows.
#[derive(Debug, Default, Clone, Copy)]
pub struct RoomSchedule {
    pub start: Micros,
    pub duration: Micros,
    /// The time between ticks, or the mean time between the broadcasts of a room of weight 1.
    pub interval: Micros,
    /// Rooms with this or a higher number are idle.
    pub active_room_count: u64,
    pub seed: u64,
    /// Rooms get periodic ticks instead of Poisson broadcasts.
    pub is_periodic: bool,
}

impl RoomSchedule {
    pub const WORD_COUNT: usize = 6;

    pub fn from_words(words: [u64; Self::WORD_COUNT]) -> Self {
        let [start, duration, interval, active_room_count, seed, is_periodic] = words;
        Self { start, duration, interval, active_room_count, seed, is_periodic: is_periodic != 0 }
    }

    pub fn to_words(self) -> [u64; Self::WORD_COUNT] {
        let Self { start, duration, interval, active_room_count, seed, is_periodic } = self;
        [start, duration, interval, active_room_count, seed, is_periodic.into()]
    }

    pub fn is_active(&self, room: u16) -> bool {
        u64::from(room) < self.active_room_count
    }

    pub fn list_due_times(self, room: u16) -> impl Iterator<Item = Micros> {
        let mut random = Random::new(self.seed, Domain::Room, &[room.into()]);
        let (weight, mut position) = (get_room_weight(room), 0.0);
        if self.is_periodic {
            position -= random.draw_fraction();
        }
        std::iter::from_fn(move || {
            position +=
                if self.is_periodic { 1.0 } else { random.draw_standard_exponential() / weight };
            let offset = (position * self.interval as f64) as Micros;
            (self.is_active(room) && offset < self.duration).then(|| self.start + offset)
        })
    }
}

/// Returns the rate of broadcasts in `room`, relative to other rooms.
pub fn get_room_weight(room: u16) -> f64 {
    (WEIGHT_SIGMA * Random::new(room.into(), Domain::Room, &[]).draw_normal()).exp()
}
