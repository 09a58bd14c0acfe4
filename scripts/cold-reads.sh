#!/usr/bin/env bash
# Runs "kivo bench namespace" on a dev cluster whose metadata is read from the disk, as if it were far larger than the memory:
# the nodes get a block cache of 8 MiB, and their tables are dropped from the page cache ten times a second.
#
#     scripts/cold-reads.sh KIVO DIRECTORY RATE...
#
# Each RATE, in requests per second and region, runs for 10 s. DIRECTORY must be on a disk. It gets a million files on first use.
set -euo pipefail
(($# >= 3)) || { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
kivo=$(realpath "$1") directory=$(realpath -m "$2")
shift 2

start_cluster() { "$kivo" dev up --dir "$directory" --detach --shards 2 --mounts-per-region 0 --direct-in-region >/dev/null; }
stop_cluster() { "$kivo" dev down --dir "$directory" >/dev/null; }

evict_tables() {
	exec python3 - "$directory" <<-'END'
		import contextlib, os, pathlib, sys, time
		while True:
		    for path in list(pathlib.Path(sys.argv[1]).glob("nodes/**/*.sst")):
		        with contextlib.suppress(FileNotFoundError), path.open() as table:
		            os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
		    time.sleep(0.1)
	END
}

trap 'jobs -p | xargs -r kill; stop_cluster' EXIT
if [[ ! -e $directory ]]; then
	start_cluster
	"$kivo" populate --config "$directory/admin.yaml" --region east --files 1000000 /load >&2
	stop_cluster
	sed -i 's/^cache_size:.*/cache_size: 8MiB/' "$directory"/nodes/*/node.yaml
fi
start_cluster
evict_tables &
for rate; do
	"$kivo" bench namespace --dir "$directory" --api --population /load --clients 8 --rate "$rate" --size 2KiB --warmup 5s --duration 10s
done
