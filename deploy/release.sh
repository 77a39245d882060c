#!/usr/bin/env bash
# Builds static release archives, and their checksums, in a directory.
# Usage: deploy/release.sh DIR [OS/ARCH...]
set -euo pipefail
out=${1:?usage: deploy/release.sh DIR [OS/ARCH...]}
shift
(($#)) || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
mkdir -p "$out"
out=$(cd "$out" && pwd)
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

build() { CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o "$1" ./cmd/waybill; }

# This machine's own build names the release and writes the completion scripts.
build "$work/waybill"
version=$("$work/waybill" version | sed -E 's/^waybill \(?([^,)]*).*/\1/')

for platform in "$@"; do
  name=waybill-$version-${platform/\//-}
  dir=$work/$name
  mkdir -p "$dir/completions" "$dir/deploy"
  GOOS=${platform%/*} GOARCH=${platform#*/} build "$dir/waybill"
  for shell in bash zsh fish; do
    "$work/waybill" completion "$shell" >"$dir/completions/waybill.$shell"
  done
  cp -R LICENSE README.md CHANGELOG.md docs "$dir"
  # The manual links to pages and schemas that lie beside the code.
  find api bench clients examples internal journal test -name node_modules -prune -o -type f \
    \( -name '*.md' -o -name '*.svg' -o -name '*.proto' -o -name doc.go -o -name outsider_test.go \) -print | tar -cf - -T - | tar -xf - -C "$dir"
  cp -R deploy/{alerts.yml,chart,dashboard.json,waybill.env,waybill.service} "$dir/deploy"
  tar -czf "$out/$name.tar.gz" -C "$work" "$name"
  echo "$out/$name.tar.gz"
done

cd "$out"
if command -v sha256sum >/dev/null; then sha256sum waybill-*.tar.gz; else shasum -a 256 waybill-*.tar.gz; fi >SHA256SUMS
