#!/usr/bin/env bash
# Usage: test-race.sh PACKAGE...
# Runs the short tests with the race detector, each in a process of its own, one process per core.
#
# Go 1.26 gives all timers of a synctest bubble one race context, and two threads that run them at once crash the
# detector. Each process therefore has GOMAXPROCS=1, under which `go test` would run a package's tests serially.
set -euo pipefail
export GOMAXPROCS=1

binary_directory=$(mktemp -d)
trap 'rm -rf "$binary_directory"' EXIT
env -u GOMAXPROCS go test -race -c -o "$binary_directory/" "$@" >/dev/null

# Prints the directory, binary and name of each test, on three lines.
list_tests() {
	local directory binary name
	go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@" | while read -r directory; do
		binary=$binary_directory/${directory##*/}.test
		(cd "$directory" && GORACE=atexit_sleep_ms=0 "$binary" -test.list '^(Test|Fuzz|Example)') | while read -r name; do
			printf '%s\n' "$directory" "$binary" "$name"
		done
	done
}

# Prints one line for a test that passes, and the whole output of one that fails.
run_test() {
	local directory=$1 binary=$2 name=$3 output
	if output=$(cd "$directory" && "$binary" -test.short -test.paniconexit0 -test.timeout 30m -test.run "^$name\$" 2>&1); then
		printf 'ok\t%s\t%s\t%ds\n' "${directory#"$PWD"/}" "$name" "$SECONDS"
	else
		printf '%s\nFAIL\t%s\t%s\t%ds\n' "$output" "${directory#"$PWD"/}" "$name" "$SECONDS"
		return 1
	fi
}
export -f run_test

list_tests "$@" | xargs --delimiter '\n' --max-args 3 --max-procs "$(nproc)" bash -c 'run_test "$@"' run_test
