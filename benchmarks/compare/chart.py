"""Turns the results into an SVG chart."""

from html import escape
from statistics import median

from results import Results
from tables import format_number

#: By role, for the systems after the first.
COLORS = {"qvol": "#9cc2fa", "peer": "#8a94a0", "reference": "#d5d9de"}


def draw_chart(results: Results, caption: str) -> str:
    """Draw a panel for each row, with bars for medians and whiskers for ranges."""
    systems, rows = results.list_systems(), results.list_rows()
    panel_width, label_width, bar_width, line_height = 440, 90, 260, 18
    panel_height = line_height * len(systems) + 52
    height = panel_height * ((len(rows) + 1) // 2) + 36
    elements = [
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="12" y="{height - 12}" fill="#555">{escape(caption)}</text>',
    ]
    for index, row in enumerate(rows):
        x, y = 12 + panel_width * (index % 2), 24 + panel_height * (index // 2)
        direction = "higher" if row.metric.is_higher_better else "lower"
        elements += [
            f'<g transform="translate({x} {y})">',
            f'<text font-weight="bold">{escape(row.metric.title)}</text>',
            f'<text y="15" fill="#555">{row.metric.unit}, {direction} is better</text>',
        ]
        largest = max((max(values) for values in row.values.values()), default=0)
        scale = bar_width / (largest or 1)
        present = [system for system in systems if system in row.values]
        for position, system in enumerate(present):
            values, top = row.values[system], 23 + line_height * position
            low, high = (label_width + scale * f(values) for f in (min, max))
            color = "#1f6feb" if system == systems[0] else COLORS[results.roles[system]]
            elements += [
                f'<text y="{top + 11}">{escape(system)}</text>',
                f'<rect x="{label_width}" y="{top}" height="14" fill="{color}" '
                + f'width="{scale * median(values):.1f}"/>',
                f'<path d="M{low:.1f} {top + 7}H{high:.1f}" stroke="black"/>',
                f'<text x="{high + 5:.1f}" y="{top + 11}">'
                + f"{format_number(median(values))}</text>",
            ]
        elements.append("</g>")
    size = f'width="{2 * panel_width}" height="{height}"'
    font = 'font-family="sans-serif" font-size="12"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} {font}>'
    return "\n".join([opening, *elements, "</svg>\n"])
