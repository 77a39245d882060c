#!/bin/sh
# Regenerates the Go code of all .proto files, or of those named with --path FILE.
# Needs buf, protoc-gen-go, protoc-gen-go-grpc and protoc-gen-go-vtproto on the PATH.
set -eu
cd "$(dirname "$0")/.."
buf generate "$@"
# The generated decoders have a variable named wire, which would hide the package of that name.
sed -i -E 's/\bwire( uint64| \|=| >> 3| & 0x7|\)$)/tag\1/' internal/ranges/command/command_vtproto.pb.go
