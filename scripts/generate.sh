#!/usr/bin/env bash
# Generates Go code for the named .proto files, or for all of them. Requires protoc.
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || set -- internal/pb/*/*.proto
options=()
for plugin in go go-grpc go-vtproto; do
	options+=("--plugin=protoc-gen-$plugin=$(go tool -n "protoc-gen-$plugin")" "--${plugin}_out=." "--${plugin}_opt=paths=source_relative")
done
protoc "${options[@]}" --go-vtproto_opt=features=marshal+unmarshal+size+clone "$@"
