package kv

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// Other programs get a lookup's place and its reads as texts, to send back. A part of either would still make sense, and give a wrong
// answer. So each begins with a checksum and a dot, unless it was made before cluster version 8.

var opaque = base64.RawURLEncoding

// toText returns the text of some bytes, which is valid only for the same scope.
func (db *DB) toText(scope, content []byte) string {
	return db.withChecksum(scope, opaque.EncodeToString(content))
}

func fromText(scope []byte, text string) (content []byte, ok bool) {
	bare, whole := withoutChecksum(scope, text)
	content, err := opaque.DecodeString(bare)
	return content, whole && err == nil
}

func (db *DB) withChecksum(scope []byte, text string) string {
	if text == "" || !db.Indexes.AllHave(protocol.LookupChecksums) {
		return text
	}
	return checksumOf(scope, text) + "." + text
}

func withoutChecksum(scope []byte, text string) (bare string, whole bool) {
	sum, rest, summed := strings.Cut(text, ".")
	if !summed {
		return text, true
	}
	return rest, sum == checksumOf(scope, rest)
}

func checksumOf(scope []byte, text string) string {
	return fmt.Sprintf("%08x", crc32.Update(crc32.ChecksumIEEE(scope), crc32.IEEETable, []byte(text)))
}

// scopeOf returns what all pages of a lookup have in common.
func scopeOf(q *wire.IndexQuery) []byte {
	return fmt.Appendf(nil, "%q %q %q %q %t", q.Index, q.Equals, q.AtLeast, q.Below, q.Reverse)
}
