//! Moves of programs that change their memory and files meanwhile. The oracle checks each of them.

use libtest_mimic::Trial;

use crate::build_trial;
use crate::busy::compile_program;
use crate::host::{Fault, Host};
use crate::python::{PORT, WITHOUT_RSEQ};

const MOVES_PER_SEED: u32 = 8;

pub fn list_trials() -> Vec<Trial> {
    let name = "memory::random_program_moves_exactly";
    vec![build_trial(name, random_program_moves_exactly).with_ignored_flag(true)]
}

fn random_program_moves_exactly() {
    let read_number =
        |name, default: u32| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first_seed = read_number("SPLICE_IMAGE_SEED", 1);
    let seed_count = read_number("SPLICE_IMAGE_MOVES", 16).div_ceil(MOVES_PER_SEED);
    let (_directory, path) = compile_program(include_bytes!("random_server.c"));
    for seed in first_seed..first_seed + seed_count {
        println!("seed {seed}");
        let mut host = Host::start(&["env", WITHOUT_RSEQ, &path, &seed.to_string()]);
        let key = host.connect(PORT);
        let mut check_pages = |host: &mut Host| {
            host.get_connection(key).send_line("");
            assert_eq!(host.get_connection(key).receive_line(), "checked");
        };
        for index in 0..MOVES_PER_SEED {
            if (seed + index) % 4 == 0 {
                host.try_move(Fault::ThawAfterStaging, &mut check_pages).unwrap();
            }
            host.min_round_count = (seed + index) % 7;
            match index % 2 {
                0 => host.try_move(Fault::None, &mut check_pages).unwrap(),
                _ => host.move_program(),
            }
            check_pages(&mut host);
        }
    }
}
