#!/usr/bin/env python3
"""Prints the phases of the typical save and of the slowest 1%, from results of "kivo bench --mount-each DIR --json".

docs/reference/metrics.md defines the phases. Several results, as from several hosts, are summed.
"""

import argparse
import collections
import json
from pathlib import Path
from typing import Any

PHASES = ("lookup", "create", "write", "submit", "transit", "queue", "commit", "release", "upload", "finish")
# The name of a row, and the range of ranks of its saves.
RANK_RANGES = (("median", 0.25, 0.75), ("90-99%", 0.9, 0.99), ("99-99.9%", 0.99, 0.999), ("top 1%", 0.99, 1.0))
SAVE_KINDS = ("private", "shared", "synchronous", "large")

# Maps the upper bound of a class of durations to its "count", and to the seconds of each phase.
Classes = dict[float, dict[str, float]]


def group_classes(results: list[dict[str, Any]]) -> dict[tuple[str, str], Classes]:
    """Returns the classes of each kind and region."""
    groups: dict[tuple[str, str], Classes] = collections.defaultdict(lambda: collections.defaultdict(lambda: collections.defaultdict(float)))
    for result in results:
        for name, value in result.get("mount_counters", {}).items():
            metric, *labels = name.split(":")
            if metric == "kivo_client_saves_total":
                kind, bound, region = labels
                groups[kind, region][float(bound)]["count"] += value
            elif metric == "kivo_client_save_phase_seconds_total":
                kind, bound, phase, region = labels
                groups[kind, region][float(bound)][phase] += value
    return groups


def count_saves(classes: Classes) -> float:
    return sum(sums["count"] for sums in classes.values())


def compute_mean_phases(classes: Classes, start_rank: float, end_rank: float) -> list[float]:
    """Returns the mean milliseconds of each phase. The saves of a class count as equal."""
    save_count, rank, means = count_saves(classes), 0.0, [0.0] * len(PHASES)
    for _, sums in sorted(classes.items()):
        if sums["count"] < 1:
            continue
        next_rank = rank + sums["count"] / save_count
        if (overlap := min(next_rank, end_rank) - max(rank, start_rank)) > 0:
            weight = overlap / (end_rank - start_rank)
            means = [mean + weight * 1000 * sums[phase] / sums["count"] for mean, phase in zip(means, PHASES)]
        rank = next_rank
    return means


def print_save_phases(results: list[dict[str, Any]], kinds: tuple[str, ...] = SAVE_KINDS) -> None:
    print(f"{'mean ms':28}", *(f"{name:>7}" for name in ("total", *PHASES)))
    for (kind, region), classes in sorted(group_classes(results).items()):
        if kind in kinds:
            for name, start_rank, end_rank in RANK_RANGES:
                means = compute_mean_phases(classes, start_rank, end_rank)
                print(f"{kind:11} {region:7} {name:8}", *(f"{value:7.1f}" for value in (sum(means), *means)))
            print(f"{kind:11} {region:7} {count_saves(classes):.0f} saves")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--kind", choices=SAVE_KINDS, help="prints only this kind of saves")
    arguments = parser.parse_args()
    print_save_phases([json.loads(path.read_text()) for path in arguments.results], (arguments.kind,) if arguments.kind else SAVE_KINDS)


if __name__ == "__main__":
    main()
