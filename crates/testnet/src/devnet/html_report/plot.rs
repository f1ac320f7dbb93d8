//! Line plots as standalone SVG documents.

use std::ops::Range;

use plotters::prelude::*;

pub const DESKTOP_WIDTH: i32 = 720;
/// Text keeps its size when a phone shows a plot of this width.
pub const PHONE_WIDTH: i32 = 400;
const HEIGHT_WITHOUT_LEGEND: i32 = 302;
const LEGEND_ROW_HEIGHT: i32 = 18;
const LEGEND_CHARACTER_WIDTH: f64 = 6.5;
const FONT: &str = "sans-serif";
/// Okabe and Ito's palette, whose colors differ under color blindness too.
const COLORS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(86, 180, 233), RGBColor(213, 94, 0), RGBColor(230, 159, 0)];
const FAULT_COLOR: RGBColor = RGBColor(204, 51, 64);
const GRID_COLOR: RGBColor = RGBColor(228, 232, 238);
/// A line with more points has no markers.
const MAX_MARKER_COUNT: usize = 16;
const MAX_Y_LABEL_COUNT: usize = 6;

pub struct Line {
    pub label: &'static str,
    /// A point with an infinite coordinate leaves a gap.
    pub points: Vec<(f64, f64)>,
}

#[derive(Default)]
pub struct Plot {
    /// The stem of its file name.
    pub name: &'static str,
    pub title: &'static str,
    pub x_label: &'static str,
    pub y_label: &'static str,
    pub lines: Vec<Line>,
    /// Shaded ranges of the x axis, with their labels.
    pub faults: Vec<(String, Range<f64>)>,
    /// Whether the y axis starts at the lowest value instead of zero.
    pub has_y_offset: bool,
}

fn is_finite(point: &(f64, f64)) -> bool {
    point.0.is_finite() && point.1.is_finite()
}

/// Returns a range that covers `values` and is at least 1 long.
fn compute_extent(values: impl Iterator<Item = f64> + Clone) -> Range<f64> {
    let start = values.clone().reduce(f64::min).unwrap_or(0.0);
    start..values.fold(start + 1.0, f64::max)
}

fn format_tick(value: &f64) -> String {
    ((value * 100.0).round() / 100.0).to_string()
}

impl Plot {
    fn iter_points(&self) -> impl Iterator<Item = (f64, f64)> + Clone {
        self.lines.iter().flat_map(|line| &line.points).copied().filter(is_finite)
    }

    pub fn has_points(&self) -> bool {
        self.iter_points().next().is_some()
    }

    /// Returns the offset of each line's legend entry. Entries wrap at `width`.
    fn lay_out_legend(&self, width: i32) -> Vec<(i32, i32)> {
        let (mut x, mut y) = (0, 0);
        let lay_out_entry = |line: &Line| {
            let entry_width = 34 + (LEGEND_CHARACTER_WIDTH * line.label.len() as f64) as i32;
            if x + entry_width > width {
                (x, y) = (0, y + LEGEND_ROW_HEIGHT);
            }
            x += entry_width;
            (x - entry_width, y)
        };
        self.lines.iter().map(lay_out_entry).collect()
    }

    pub fn render_svg(&self, width: i32) -> anyhow::Result<String> {
        let legend = self.lay_out_legend(width);
        let legend_height = legend.last().map_or(0, |(_, y)| y + LEGEND_ROW_HEIGHT);
        let size = (width as u32, (HEIGHT_WITHOUT_LEGEND + legend_height) as u32);
        let x_range = compute_extent(self.iter_points().map(|(x, _)| x));
        let origin = (!self.has_y_offset).then_some(0.0);
        let y_range = compute_extent(self.iter_points().map(|(_, y)| y).chain(origin));
        // The space above the lines holds the fault labels.
        let y_range = y_range.start..y_range.end + (y_range.end - y_range.start) * 0.12;
        let mut svg = String::new();
        let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        area.fill(&WHITE)?;
        area.draw(&Text::new(self.title, (12, 10), (FONT, 19, FontStyle::Bold)))?;
        let mut chart = ChartBuilder::on(&area)
            .margin_top(40 + legend_height)
            .margin_right(20)
            .x_label_area_size(42)
            .y_label_area_size(66)
            .build_cartesian_2d(x_range.clone(), y_range.clone())?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID_COLOR)
            .axis_style(BLACK.mix(0.4))
            // At most one label per unit, since many of the values are counts.
            .y_labels(MAX_Y_LABEL_COUNT.min((y_range.end - y_range.start) as usize + 1))
            .x_labels(width as usize / 70)
            .x_label_formatter(&format_tick)
            .y_label_formatter(&format_tick)
            .label_style((FONT, 15))
            .x_desc(self.x_label)
            .y_desc(self.y_label)
            .draw()?;
        let mut label_end_x = 0;
        for (label, range) in &self.faults {
            let (start, end) = (range.start.max(x_range.start), range.end.min(x_range.end));
            if start <= end {
                let corners = [(start, y_range.end), (end, y_range.start)];
                let style = (FONT, 13).into_font().color(&FAULT_COLOR);
                let text = EmptyElement::at(corners[0]) + Text::new(label.clone(), (3, 3), style);
                chart
                    .plotting_area()
                    .draw(&Rectangle::new(corners, FAULT_COLOR.mix(0.1).filled()))?;
                let (x, _) = chart.backend_coord(&corners[0]);
                if x >= label_end_x {
                    chart.plotting_area().draw(&text)?;
                    label_end_x = x + (LEGEND_CHARACTER_WIDTH * label.len() as f64) as i32;
                }
            }
        }
        for ((line, color), (x, y)) in self.lines.iter().zip(COLORS.iter().cycle()).zip(legend) {
            for points in line.points.split(|point| !is_finite(point)) {
                let has_markers = points.len() == 1 || line.points.len() <= MAX_MARKER_COUNT;
                let series =
                    LineSeries::new(points.iter().copied(), color.filled().stroke_width(2));
                chart.draw_series(series.point_size(if has_markers { 2 } else { 0 }))?;
            }
            area.draw(&Rectangle::new([(x + 12, y + 40), (x + 26, y + 44)], color.filled()))?;
            area.draw(&Text::new(line.label, (x + 31, y + 37), (FONT, 15)))?;
        }
        area.present()?;
        drop((chart, area));
        Ok(svg)
    }
}
