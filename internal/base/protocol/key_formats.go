package protocol

import (
	"regexp"

	"github.com/tallowmere/waybill/api"
)

// KeyFormats has nodes read {a:url}, {a:raw} and {a:08d} in a key template. An earlier one would look for a field of that whole name.
const KeyFormats Feature = V7

var keyFormat = regexp.MustCompile(`:(url|raw|0\d+d)[^{}]*\}`)

// nodesFormatKeys reports whether an import needs KeyFormats. The client makes the keys of its own files.
func nodesFormatKeys(spec *api.ImportSpec) bool {
	return spec.HasURL() && keyFormat.MatchString(spec.GetFormat().GetKeyTemplate())
}
