#!/bin/sh
# Regenerates src/waybill/_api from the .proto files. Use protoc 3.21, whose output every later protobuf runs.
set -eu
cd "$(dirname "$0")"
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
protoc -I ../.. --python_out="$out" --pyi_out="$out" api/batch.proto api/error.proto api/kv.proto
sed -i 's/^from api import/from waybill._api import/' "$out"/api/*
cp "$out"/api/* src/waybill/_api/
