//! SVG plots of JSON reports.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use plotters::{
    coord::{
        Shift,
        ranged1d::{AsRangedCoord, ValueFormatter},
    },
    prelude::*,
};
use serde::Deserialize;

use crate::{
    BenchError,
    report::{statistics::Summary, table::format_number},
    workload::Action,
};

const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
const FONT: (&str, u32) = ("sans-serif", 16);
const WIDTH: u32 = 960;
const PANEL_HEIGHT: u32 = 280;
/// A longer series is drawn as a line only.
const MAX_MARKED_POINT_COUNT: usize = 200;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type DrawingResult = Result<(), DrawingAreaErrorKind<std::io::Error>>;

/// The parts of a JSON report that are plotted.
#[derive(Deserialize)]
struct ReportData {
    workload: String,
    duration_s: f64,
    reads: OperationData,
    commits: OperationData,
    events: Vec<EventData>,
    #[serde(default)]
    trends: Vec<TrendData>,
}

#[derive(Deserialize)]
struct TrendData {
    quantity: String,
    subject: String,
    points: Vec<(f64, f64)>,
}

#[derive(Deserialize)]
struct OperationData {
    latency_ms: Summary,
    seconds: Vec<SecondData>,
}

#[derive(Deserialize)]
struct SecondData {
    completed_count: u64,
    latency_ms: Summary,
}

#[derive(Deserialize)]
struct EventData {
    action: Action,
    actions: Vec<ActionData>,
}

#[derive(Deserialize)]
struct ActionData {
    start_s: f64,
    end_s: f64,
}

struct Panel<'a> {
    x_label: &'a str,
    y_label: &'a str,
    is_logarithmic: bool,
    series: Vec<(String, Vec<(f64, f64)>)>,
    /// Ranges of x with a grey background.
    shaded_ranges: Vec<(f64, f64)>,
}

/// Plots latency and throughput per second. Server actions and outages are shaded.
pub(crate) fn plot_timeline(report_path: &Path) -> Result<String, BenchError> {
    let report = read_report(report_path)?;
    let node_events = report.events.iter().filter(|event| !event.action.is_database_action());
    let actions = node_events.flat_map(|event| &event.actions);
    let shaded_ranges = Vec::from_iter(actions.map(|action| (action.start_s, action.end_s)));
    let list_points = |operations: &OperationData, get_value: fn(&SecondData) -> Option<f64>| {
        let points = operations.seconds.iter().zip(0..);
        points
            .filter_map(|(second, index)| Some((f64::from(index) + 0.5, get_value(second)?)))
            .collect()
    };
    let create_panel = |y_label, is_logarithmic, series| {
        let shaded_ranges = shaded_ranges.clone();
        Panel { x_label: "time, s", y_label, is_logarithmic, series, shaded_ranges }
    };
    let list_latencies = |operations| {
        vec![
            ("p50".to_owned(), list_points(operations, |second| second.latency_ms.p50)),
            ("p99".to_owned(), list_points(operations, |second| second.latency_ms.p99)),
            ("max".to_owned(), list_points(operations, |second| second.latency_ms.max)),
        ]
    };
    let rates =
        [("reads", &report.reads), ("commits", &report.commits)].map(|(name, operations)| {
            (name.to_owned(), list_points(operations, |second| Some(second.completed_count as f64)))
        });
    let panels = [
        create_panel("read latency, ms", true, list_latencies(&report.reads)),
        create_panel("commit latency, ms", true, list_latencies(&report.commits)),
        create_panel("completed per second", false, rates.into()),
    ];
    let suffix = if shaded_ranges.is_empty() { "" } else { " (grey: server actions and outages)" };
    Ok(render_panels(&format!("{}{suffix}", report.workload), &panels))
}

/// Plots each quantity of the report's trends in a panel.
pub(crate) fn plot_trends(report_path: &Path) -> Result<String, BenchError> {
    let report = read_report(report_path)?;
    let panels = report.trends.chunk_by(|a, b| a.quantity == b.quantity).map(|trends| Panel {
        x_label: "time, s",
        y_label: &trends[0].quantity,
        is_logarithmic: trends[0].quantity.ends_with(", ms"),
        series: trends.iter().map(|trend| (trend.subject.clone(), trend.points.clone())).collect(),
        shaded_ranges: Vec::new(),
    });
    Ok(render_panels(&report.workload, &Vec::from_iter(panels)))
}

/// Plots latency against the read rate, with one point per report. The reports in one directory
/// form one line, which has the directory's name.
pub(crate) fn plot_load(report_paths: &[PathBuf]) -> Result<String, BenchError> {
    let mut lines = BTreeMap::<String, Vec<ReportData>>::new();
    let mut title = String::new();
    for path in report_paths {
        let name = path.parent().and_then(Path::file_name).unwrap_or_default();
        let report = read_report(path)?;
        title.clone_from(&report.workload);
        lines.entry(name.display().to_string()).or_default().push(report);
    }
    let create_panel = |y_label, get_latency: fn(&ReportData) -> Summary| {
        let mut series = Vec::new();
        for (name, reports) in &lines {
            let list_points = |get_value: fn(Summary) -> Option<f64>| {
                let mut points = Vec::from_iter(reports.iter().filter_map(|report| {
                    let rate = report.reads.latency_ms.count as f64 / report.duration_s;
                    Some((rate, get_value(get_latency(report))?))
                }));
                points.sort_by(|a, b| a.0.total_cmp(&b.0));
                points
            };
            series.push((format!("{name} p50"), list_points(|latency| latency.p50)));
            series.push((format!("{name} p99"), list_points(|latency| latency.p99)));
        }
        let x_label = "reads sent per second";
        Panel { x_label, y_label, is_logarithmic: true, series, shaded_ranges: Vec::new() }
    };
    let panels = [
        create_panel("read latency, ms", |report| report.reads.latency_ms),
        create_panel("commit latency, ms", |report| report.commits.latency_ms),
    ];
    Ok(render_panels(&title, &panels))
}

fn read_report(path: &Path) -> Result<ReportData, BenchError> {
    let report = fs::read(path).and_then(|json| Ok(serde_json::from_slice(&json)?));
    report.map_err(BenchError::for_system(format!("read the report {}", path.display())))
}

/// Stacks the panels that have points.
fn render_panels(title: &str, panels: &[Panel<'_>]) -> String {
    let panels = Vec::from_iter(panels.iter().filter(|panel| panel.list_points().next().is_some()));
    let mut svg = String::new();
    let draw = |root: Area<'_>| -> DrawingResult {
        root.fill(&WHITE)?;
        let areas = root.titled(title, (FONT.0, 20))?.split_evenly((panels.len(), 1));
        for (panel, area) in panels.iter().zip(&areas) {
            let values = || panel.list_points().map(|(_, y)| y);
            let max = values().fold(1e-3, f64::max);
            if panel.is_logarithmic {
                let min = values().fold(max, f64::min).max(1e-3);
                panel.draw(area, (min / 2.0..max * 2.0).log_scale())?;
            } else {
                panel.draw(area, 0.0..max * 1.1)?;
            }
        }
        root.present()
    };
    let size = (WIDTH, 30 + PANEL_HEIGHT * panels.len() as u32);
    draw(SVGBackend::with_string(&mut svg, size).into_drawing_area())
        .expect("a string accepts any drawing");
    svg
}

impl Panel<'_> {
    fn list_points(&self) -> impl Iterator<Item = (f64, f64)> {
        self.series.iter().flat_map(|(_, points)| points.iter().copied())
    }

    fn draw<Range>(&self, area: &Area<'_>, y_range: Range) -> DrawingResult
    where
        Range: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        // The legend goes in the space to the right of the last point.
        let x_end = self.list_points().map(|(x, _)| x).fold(1.0, f64::max) * 1.2;
        let mut chart = ChartBuilder::on(area)
            .margin(10)
            .x_label_area_size(40)
            .y_label_area_size(80)
            .build_cartesian_2d(0.0..x_end, y_range)?;
        let y_range = chart.y_range();
        let format_label = |value: &f64| match value.fract() == 0.0 {
            true => value.to_string(),
            false => {
                format_number(Some(*value)).trim_end_matches('0').trim_end_matches('.').to_owned()
            }
        };
        (chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.1))
            .label_style(FONT))
        .x_desc(self.x_label)
        .y_desc(self.y_label)
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .y_labels(8)
        .draw()?;
        chart.draw_series(self.shaded_ranges.iter().map(|&(start, end)| {
            Rectangle::new([(start, y_range.start), (end, y_range.end)], BLACK.mix(0.12).filled())
        }))?;
        for ((name, points), color) in self.series.iter().zip(COLORS.iter().cycle()) {
            let line = LineSeries::new(points.iter().copied(), color.filled().stroke_width(2));
            let draw_sample =
                move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2));
            let point_size = if points.len() <= MAX_MARKED_POINT_COUNT { 2 } else { 0 };
            chart.draw_series(line.point_size(point_size))?.label(name).legend(draw_sample);
        }
        (chart.configure_series_labels().position(SeriesLabelPosition::UpperRight).label_font(FONT))
            .background_style(WHITE.mix(0.8))
            .draw()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plots_escape_names_and_omit_panels_without_points() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report.json");
        let latency = serde_json::json!({"count": 9, "p50": 0.1, "p99": 2.0, "max": 30.0});
        let report = serde_json::json!({
            "workload": "<b>",
            "duration_s": 1,
            "reads": {"latency_ms": latency, "seconds": [{"completed_count": 9, "latency_ms": latency}]},
            "commits": {"latency_ms": {"count": 0}, "seconds": []},
            "events": [{"action": "kill", "actions": [{"start_s": 0.1, "end_s": 0.2}]}],
        });
        fs::write(&path, report.to_string()).unwrap();
        for svg in [plot_timeline(&path).unwrap(), plot_load(&[path]).unwrap()] {
            assert!(svg.contains("&lt;b&gt;") && svg.contains("read latency"));
            assert!(!svg.contains("commit latency"));
        }
    }
}
