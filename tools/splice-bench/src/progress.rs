//! Progress output on stderr.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar of `length` steps. If stderr is not a terminal, it prints one line instead.
pub fn create_progress_bar(label: &'static str, length: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:<20} [{bar:40}] {human_pos}/{human_len}")
        .expect("the template is valid")
        .progress_chars("=> ");
    let bar = ProgressBar::new(length as u64);
    if bar.is_hidden() {
        eprintln!("{label}");
    }
    bar.with_style(style).with_message(label).with_finish(ProgressFinish::Abandon)
}
