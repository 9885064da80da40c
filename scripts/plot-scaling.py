"""Plots benchmark figures against the numbers of members and nodes. Needs matplotlib.

Usage: python3 scripts/plot-scaling.py docs/images/scaling.csv docs/images/scaling.svg
"""

import csv
import sys

from matplotlib import pyplot
from matplotlib.axes import Axes

Row = dict[str, str]


def plot_rows(latency: Axes, cpu: Axes, rows: list[Row], column: str, label: str) -> None:
    rows = sorted(rows, key=lambda row: int(row[column]))
    counts = [int(row[column]) for row in rows]
    for percentile in ["p99", "p50"]:
        seconds = [int(row[f"{percentile}_ms"]) / 1000 for row in rows]
        latency.semilogx(counts, seconds, marker=".", label=percentile)
    cpu.semilogx(counts, [float(row["cpu_seconds"]) for row in rows], marker=".", color="gray")
    for panel in [latency, cpu]:
        panel.set_xticks(counts, [str(count) for count in counts])
        panel.minorticks_off()
        panel.set_ylim(bottom=0)
        panel.grid(alpha=0.3)
    latency.set_ylabel("Close to result, s")
    latency.legend()
    cpu.set(xlabel=label, ylabel="CPU-seconds a group and epoch")


with open(sys.argv[1]) as input_file:
    runs = list(csv.DictReader(input_file))
pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "scaling"})
figure, panels = pyplot.subplots(2, 2, figsize=(9, 5.5), layout="constrained")
by_members = [run for run in runs if run["members"] != "400" or run["nodes"] == "8"]
by_nodes = [run for run in runs if run["members"] == "400"]
plot_rows(panels[0][0], panels[1][0], by_members, "members", "Members, on 8 nodes (1000 on 16)")
plot_rows(panels[0][1], panels[1][1], by_nodes, "nodes", "Nodes a group, with 400 members")
figure.savefig(sys.argv[2], metadata={"Date": None})
