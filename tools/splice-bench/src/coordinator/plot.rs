//! A plot of the probes' lateness over time.

use plotters::prelude::*;

use super::{TimelinePoint, TrafficReport};
use crate::telemetry::Percentiles;

const IMAGE_SIZE: (u32, u32) = (960, 420);
const MIN_LATENESS_MS: f64 = 0.1;
const MOVING_COLOR: RGBColor = RGBColor(213, 94, 0);
const STATIONARY_COLOR: RGBColor = RGBColor(0, 114, 178);

/// Returns an SVG image of the median and p99 lateness of moving and stationary services.
pub fn render_timeline(report: &TrafficReport, title: &str) -> String {
    let mut svg = String::new();
    draw_timeline(&report.timeline, title, &mut svg).expect("drawing into a string cannot fail");
    svg
}

fn draw_timeline(timeline: &[TimelinePoint], title: &str, svg: &mut String) -> anyhow::Result<()> {
    let area = SVGBackend::with_string(svg, IMAGE_SIZE).into_drawing_area();
    area.fill(&WHITE)?;
    let end_s = timeline.last().map_or(0.0, |point| point.time_s).max(1.0);
    let peaks = timeline.iter().map(|point| point.moving.p99_ms.max(point.stationary.p99_ms));
    let lateness_axis = (MIN_LATENESS_MS..3.0 * peaks.fold(10.0, f64::max)).log_scale();
    let mut chart = (ChartBuilder::on(&area).caption(title, ("sans-serif", 20)).margin(12))
        .x_label_area_size(44)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..end_s, lateness_axis)?;
    (chart.configure_mesh().light_line_style(TRANSPARENT).label_style(("sans-serif", 15)))
        .x_desc("Scheduled send time (s)")
        .y_desc("Probe lateness (ms)")
        .draw()?;
    for (is_moving, name, color) in
        [(false, "other services", STATIONARY_COLOR), (true, "moving services", MOVING_COLOR)]
    {
        for (is_p99, statistic, opacity) in [(true, "p99", 1.0), (false, "median", 0.4)] {
            let style = color.mix(opacity).stroke_width(1);
            let get_value = |point: &TimelinePoint| {
                let Percentiles { sample_count, p50_ms, p99_ms, .. } =
                    if is_moving { point.moving } else { point.stationary };
                (sample_count > 0).then_some(if is_p99 { p99_ms } else { p50_ms })
            };
            let lines =
                list_segments(timeline, get_value).map(|line| PathElement::new(line, style));
            (chart.draw_series(lines)?.label(format!("{name}, {statistic}")))
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
    }
    (chart.configure_series_labels().position(SeriesLabelPosition::LowerRight))
        .label_font(("sans-serif", 15))
        .background_style(WHITE.mix(0.85))
        .draw()?;
    Ok(area.present()?)
}

/// Returns each run of consecutive points that have a value.
fn list_segments(
    timeline: &[TimelinePoint],
    get_value: impl Fn(&TimelinePoint) -> Option<f64> + Copy,
) -> impl Iterator<Item = Vec<(f64, f64)>> {
    let get_coordinates =
        move |point: &TimelinePoint| Some((point.time_s, get_value(point)?.max(MIN_LATENESS_MS)));
    (timeline.split(move |point| get_value(point).is_none()))
        .filter(|points| !points.is_empty())
        .map(move |points| points.iter().filter_map(get_coordinates).collect())
}
