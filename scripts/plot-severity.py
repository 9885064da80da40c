"""Plots the output of `sodalis-simulation severity`. Needs matplotlib.

Usage: python3 scripts/plot-severity.py docs/images/severity.csv docs/images/severity.svg
"""

import csv
import sys

from matplotlib import pyplot, ticker

# The axis label of each kind, and whether a smaller value is more severe.
KINDS = {
    "LinkRate": ("Link rate, Mbit/s", True),
    "Delay": ("Delay each way, ms", False),
    "Loss": ("Loss each way, %", False),
    "Cpu": ("Remaining CPU, %", True),
    "Disk": ("Disk delay, ms", False),
}
SERIES = {"worst_of_first_two_epochs_ms": "First two epochs", "worst_later_epoch_ms": "Later epochs"}

with open(sys.argv[1]) as input_file:
    rows = list(csv.DictReader(input_file))
pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "severity"})
figure, panels = pyplot.subplots(1, len(KINDS), figsize=(12, 3), sharey=True, layout="constrained")
for panel, (kind, (label, is_inverted)) in zip(panels, KINDS.items()):
    points = [row for row in rows if row["kind"] == kind]
    values = [float(row["value"]) for row in points]
    for column, name in SERIES.items():
        panel.semilogx(values, [int(row[column]) / 1000 for row in points], marker=".", label=name)
    panel.xaxis.set_inverted(is_inverted)
    panel.xaxis.set_major_formatter(ticker.FormatStrFormatter("%g"))
    panel.set_xlabel(label)
    panel.grid(alpha=0.3)
panels[0].set(ylabel="Worst close to result, s", ylim=(0, None))
panels[0].legend()
figure.savefig(sys.argv[2], metadata={"Date": None})
