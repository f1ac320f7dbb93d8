//! Renders `report.json` as one HTML page without external resources, or as SVG files.

mod data;
mod plot;

use std::ops::Range;
use std::path::{Path, PathBuf};

use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::data::{Figure, ReportData, Value, Violation, build_scaling_plot};
use self::plot::{DESKTOP_WIDTH, PHONE_WIDTH};
use crate::checker::PayloadGroup;

const ALL_SLOTS: Range<usize> = 0..usize::MAX;
/// The label and the name of each figure of the summary, and the name of its lower bound.
const SUMMARY_FIGURES: [(&str, &str, Option<&str>); 5] = [
    ("Block to head", "block_to_head_ms", Some("block_to_head_bound_ms")),
    ("Reveal to stored", "reveal_to_stored_ms", Some("reveal_to_stored_bound_ms")),
    ("Reveal to full head", "reveal_to_full_head_ms", None),
    ("Slot start to full head", "slot_start_to_full_head_ms", None),
    ("Join to verified history", "join_to_verified_ms", Some("join_bandwidth_bound_ms")),
];

fn format_value(value: Value) -> String {
    value.map_or("∞".into(), |value| format!("{value:.*}", usize::from(value < 1000.0)))
}

fn render_list(entries: &[Violation]) -> Markup {
    html! { ul { @for entry in entries { li { b { (entry.promise) ":" } " " (entry.description) } } } }
}

fn render_findings(report: &ReportData) -> Markup {
    html! {
        @if report.violation_count > 0 {
            section.findings.failed {
                h2 { "Violations" }
                (render_list(&report.violations))
                @if let count @ 1.. = report.violation_count.saturating_sub(report.violations.len()) {
                    p { (count) " more are not listed." }
                }
            }
        }
        @if !report.waivers.is_empty() {
            section.findings.incomplete { h2 { "Waived checks" } (render_list(&report.waivers)) }
        }
        @if !report.unscheduled_faults.is_empty() {
            section.findings {
                h2 { "Faults outside the schedule" }
                ul { @for description in &report.unscheduled_faults { li { (description) } } }
            }
        }
    }
}

/// Renders nothing without rows. Each cell names its column, which a phone shows in the cell.
fn render_table<const N: usize>(
    title: &str,
    columns: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Markup {
    let mut rows = rows.peekable();
    html! {
        @if rows.peek().is_some() {
            section {
                h2 { (title) }
                table.wide {
                    tr { @for column in columns { th { (column) } } }
                    @for row in rows {
                        tr { @for (column, text) in columns.iter().zip(row) { td data-column=(column) { (text) } } }
                    }
                }
            }
        }
    }
}

fn format_p99(figure: Option<&Figure>) -> String {
    figure.map_or("–".into(), |figure| format_value(figure.p99))
}

fn render_summary(report: &ReportData) -> Markup {
    let rows = SUMMARY_FIGURES.into_iter().filter_map(|(label, name, bound_name)| {
        let figure = report.figures.get(name)?;
        let [p50, p99, max] = [figure.p50, figure.p99, figure.max].map(format_value);
        let bound = format_p99(bound_name.and_then(|name| report.figures.get(name)));
        Some([label.into(), p50, p99, bound, max])
    });
    render_table("Times in ms", ["Figure", "p50", "p99", "p99 bound", "Max"], rows)
}

fn render_payload_groups(report: &ReportData) -> Markup {
    let rows = report.payload_groups.iter().map(|group| {
        let [stored, bound, full] =
            PayloadGroup::FIGURE_NAMES.map(|name| format_p99(group.figures.get(name)));
        let label = PayloadGroup::describe(group.is_sealed, group.max_kib);
        [label, group.payload_count.to_string(), stored, bound, full]
    });
    let columns = ["Payloads", "Count", "Stored", "Bound", "Full head"];
    render_table("By payload size: p99 in ms from the reveal", columns, rows)
}

fn render_faults(report: &ReportData) -> Markup {
    let rows = report.faults.iter().enumerate().map(|(index, fault)| {
        let heal = report.heals.iter().find(|heal| heal.fault_index == index);
        [
            format!("{}: {}", fault.kind, fault.targets),
            format!("{:.1}", fault.slots[0]),
            format!("{:.1}", fault.slots[1]),
            if fault.took_effect { "yes" } else { "no" }.into(),
            heal.map_or("–".into(), |heal| format_value(heal.convergence_slots)),
        ]
    });
    let columns = ["Kind and targets", "Start slot", "End slot", "Took effect", "Slots to heal"];
    render_table("Faults", columns, rows)
}

fn render_figures(report: &ReportData) -> Markup {
    let rows = report.figures.iter().map(|(name, figure)| {
        let [min, p50, p99, max] =
            [figure.min, figure.p50, figure.p99, figure.max].map(format_value);
        let [samples, missing] =
            [figure.sample_count, figure.missing_count].map(|count| count.to_string());
        [name.clone(), min, p50, p99, max, samples, missing]
    });
    html! {
        (render_table("Figures", ["Name", "Min", "p50", "p99", "Max", "Samples", "Missing"], rows))
        section {
            h2 { "Counts" }
            table { @for (name, count) in &report.counts { tr { td { (name) } td { (count) } } } }
        }
    }
}

fn render_page(report: &ReportData) -> anyhow::Result<String> {
    let plots = report.build_plots(&ALL_SLOTS);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.scenario) ": " (report.outcome) " · devnet report" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                header {
                    h1 { "Devnet report: " (report.scenario) }
                    span.badge.(report.outcome) { (report.outcome) }
                    span {
                        (report.violation_count) @if report.violation_count == 1 { " violation, " } @else { " violations, " }
                        (report.count_nodes()) " nodes, " (report.count_slots()) " slots. "
                        "A gap in a line is a slot without a sample, or with an infinite one."
                    }
                }
                main {
                    (render_findings(report))
                    (render_summary(report))
                    (render_payload_groups(report))
                    @for plot in &plots {
                        figure.desktop { (PreEscaped(plot.render_svg(DESKTOP_WIDTH)?)) }
                        figure.phone { (PreEscaped(plot.render_svg(PHONE_WIDTH)?)) }
                    }
                    (render_faults(report))
                    (render_figures(report))
                }
            }
        }
    };
    Ok(page.into_string())
}

/// Writes the page of `report_path` beside it, with the extension `html`.
pub fn write_html_report(report_path: &Path) -> anyhow::Result<()> {
    let page = render_page(&ReportData::load(report_path)?)?;
    Ok(std::fs::write(report_path.with_extension("html"), page)?)
}

/// Writes the plots of one report over the run slots `slots`, or compares several reports in the
/// scenario phase `phase`. Returns the paths of the SVG files.
pub fn write_plots(
    report_paths: &[PathBuf],
    slots: Option<Range<usize>>,
    phase: Option<&str>,
    output_directory: &Path,
) -> anyhow::Result<Vec<PathBuf>> {
    let reports = report_paths.iter().map(|path| ReportData::load(path));
    let plots = match &reports.collect::<anyhow::Result<Vec<_>>>()?[..] {
        [report] => report.build_plots(&slots.unwrap_or(ALL_SLOTS)),
        reports => vec![build_scaling_plot(reports, phase)],
    };
    std::fs::create_dir_all(output_directory)?;
    let write_plot = |plot: &plot::Plot| {
        let path = output_directory.join(plot.name).with_extension("svg");
        std::fs::write(&path, plot.render_svg(DESKTOP_WIDTH)?)?;
        Ok(path)
    };
    plots.iter().map(write_plot).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checker::{Distribution, Outcome, Promise, Report, Violation};

    /// Passes through JSON, so that a change of the checker's report is noticed.
    fn create_report(node_count: f64, latency_ms: f64) -> ReportData {
        let description = "banned for <script>".into();
        let report = Report {
            scenario: "a<b".into(),
            outcome: Outcome::Failed,
            violation_count: 1,
            violations: vec![Violation { promise: Promise::P4, description }],
            figures: [("block_to_head_ms".into(), Distribution::new(vec![1.0, latency_ms]))].into(),
            series: [
                ("synced_node_count", vec![1.0; 3]),
                ("started_node_count", vec![1.0, node_count, node_count]),
                ("block_to_head_p99_ms", vec![1.0, f64::INFINITY, latency_ms]),
                ("joiner_verified_percent_max", vec![f64::INFINITY; 3]),
            ]
            .into(),
            ..Report::default()
        };
        serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
    }

    #[test]
    fn page_escapes_text_and_omits_plots_without_data() {
        let page = render_page(&create_report(4.0, f64::INFINITY)).unwrap();
        assert!(page.contains("banned for &lt;script&gt;") && page.contains(">∞</td>"));
        assert!(page.contains(r#"a&lt;b</h1><span class="badge failed">failed<"#));
        assert!(page.contains("4 nodes, 3 slots"));
        // The dark theme selects the colors of the plots by their values.
        for attribute in [r##"fill="#FFFFFF""##, r##"fill="#000000""##, r##"stroke="#E4E8EE""##] {
            assert!(
                page.contains(&format!("[{attribute}]")) && page.contains(&format!(" {attribute}"))
            );
        }
        assert_eq!(page.matches(r#"<figure class="desktop">"#).count(), 2);
    }

    #[test]
    fn plots_select_slots_and_sort_reports_by_node_count() {
        let reports = [create_report(100.0, 30.0), create_report(10.0, 20.0)];
        let latency_plot = reports[0].build_plots(&(1..3)).remove(0);
        assert_eq!(latency_plot.lines[0].points, [(2.0, f64::INFINITY), (3.0, 30.0)]);
        let scaling_plot = build_scaling_plot(&reports, Some("steady"));
        assert_eq!(scaling_plot.lines[0].points, [(10.0, 20.0), (100.0, 30.0)]);
        assert_eq!(scaling_plot.lines[1].points, [(10.0, 1.0), (100.0, 1.0)]);
    }
}
