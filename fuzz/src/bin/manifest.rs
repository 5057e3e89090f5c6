//! The service files of `splice apply`. A byte order mark must not change the result.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/splice-cli/src/operator/listen_url.rs"]
mod listen_url;
#[path = "../../../crates/splice-cli/src/operator/manifest.rs"]
mod manifest;

use std::{fs, path::Path};

libfuzzer_sys::fuzz_target!(|text: &str| {
    let text = text.trim_start_matches('\u{feff}');
    for path in ["services.toml", "services.yaml", "services.json"].map(Path::new) {
        let [plain, marked] = ["", "\u{feff}"].map(|prefix| {
            fs::write(path, format!("{prefix}{text}")).unwrap();
            manifest::read_manifests(path).ok()
        });
        assert_eq!(plain, marked);
    }
});
