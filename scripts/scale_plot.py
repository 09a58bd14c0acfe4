#!/usr/bin/env python3
"""Prints an SVG of an operation's latency in each second, with one panel per timeline of scale_report.py or peak.py.

    scripts/scale_plot.py "Ten minutes at the peak=peak.csv" "The hub is killed=hub-loss.csv" > docs/peak.svg
"""

import argparse
import csv
import html
import math
from pathlib import Path

import peak

COLORS = dict(zip(peak.REGIONS, ("#0072b2", "#009e73", "#d55e00")))
LINE_STYLES = {"p99_ms": 'stroke-width="1"', "p50_ms": 'stroke-width="2.5" opacity="0.45"'}
# In pixels.
PLOT_WIDTH, PLOT_HEIGHT, MARGIN = 720, 170, 60
# The logarithmic axis has these ticks, in ms, and clips what lies beyond them.
LATENCY_TICKS = (30, 100, 300, 1000, 3000, 10_000, 30_000)
TIME_STEPS = (1, 5, 10, 30, 60, 300, 3600)
MAX_TIME_TICK_COUNT = 12


def compute_y(latency: float) -> float:
    lowest, highest = LATENCY_TICKS[0], LATENCY_TICKS[-1]
    return round(PLOT_HEIGHT * math.log(highest / min(max(latency, lowest), highest)) / math.log(highest / lowest), 1)


def format_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{html.escape(text)}</text>'


def draw_panel(title: str, rows: list[dict[str, str]]) -> list[str]:
    duration = max(int(row["second"]) for row in rows) + 1
    elements = [format_text(0, -10, title, 'font-weight="bold"')]
    for latency in LATENCY_TICKS:
        label = f"{latency // 1000} s" if latency >= 1000 else f"{latency} ms"
        elements += [f'<path d="M0 {compute_y(latency)}h{PLOT_WIDTH}" stroke="#ddd"/>', format_text(-6, compute_y(latency) + 4, label, 'text-anchor="end"')]
    step = next((step for step in TIME_STEPS if duration <= step * MAX_TIME_TICK_COUNT), duration)
    for second in range(0, duration + 1, step):
        elements.append(format_text(PLOT_WIDTH * second / duration, PLOT_HEIGHT + 16, f"{second} s", 'text-anchor="middle"'))
    for region, color in COLORS.items():
        for field, style in LINE_STYLES.items():
            points = " ".join(f"{PLOT_WIDTH * int(row['second']) / duration:.1f},{compute_y(float(row[field])):.0f}" for row in rows if row["region"] == region)
            elements.append(f'<polyline points="{points}" fill="none" stroke="{color}" {style}/>')
    return elements


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--operation", default="save")
    parser.add_argument("panels", nargs="+", metavar="TITLE=CSV")
    arguments = parser.parse_args()
    elements = [format_text(MARGIN, 20, f"Latency of {arguments.operation} by the second in which it was due: p99 (thin) and p50 (thick)")]
    elements += [format_text(PLOT_WIDTH - 70 + 45 * index, 20, region, f'fill="{color}"') for index, (region, color) in enumerate(COLORS.items())]
    for index, panel in enumerate(arguments.panels):
        title, _, path = panel.rpartition("=")
        rows = [row for row in csv.DictReader(Path(path).read_text().splitlines()) if row["operation"] == arguments.operation]
        if not rows:
            parser.error(f"{path} has no row of the operation {arguments.operation!r}")
        elements += [f'<g transform="translate({MARGIN} {MARGIN + index * (PLOT_HEIGHT + MARGIN)})">', *draw_panel(title, rows), "</g>"]
    width, height = PLOT_WIDTH + 3 * MARGIN // 2, len(arguments.panels) * (PLOT_HEIGHT + MARGIN) + MARGIN // 2
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="12">',
          '<rect width="100%" height="100%" fill="white"/>', *elements, "</svg>", sep="\n")


if __name__ == "__main__":
    main()
