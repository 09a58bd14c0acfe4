#!/usr/bin/env bash
# Builds the previous release from this repository's history, as the file OUTPUT.
set -euo pipefail
readonly commit=272df0860009de6e3e1c570be87a921173fa4996
output=$(realpath -m "${1:?usage: $0 OUTPUT}")
cd "$(dirname "$0")/.."

if ! git cat-file -e "$commit^{tree}"; then
	echo "$0: this checkout lacks commit $commit, the previous release." >&2
	echo "In a shallow clone, run 'git fetch --unshallow'. Or pass that release's binary: make test-upgrade PREVIOUS_RELEASE=PATH" >&2
	exit 1
fi
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git archive "$commit" | tar -x -C "$source_directory"
make -C "$source_directory" build VERSION="${commit:0:7}"
install -D "$source_directory/bin/kivo" "$output"
