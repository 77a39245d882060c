package kv

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

const (
	// generatedPrefix starts every generated ID, and no caller's own. The digit is the format's version. An ID
	// of the first version does not name its cluster.
	generatedPrefix = "wbtx2."
	firstPrefix     = "wbtx1."
	reservedPrefix  = "wbtx"
	maxOwnIDBytes   = 256

	// A generated ID is a checksum of the rest, born, the nonce, the anchor, and a hash of the cluster's ID.
	// Without the checksum, a mistyped ID would name another transaction, which would be reported as aborted.
	bornAt, nonceAt, anchorAt = 4, 12, 20
	clusterBytes              = 4
)

// EmptyID stands in a request for an ID that was given but is empty, which the request could not tell from none.
const EmptyID = reservedPrefix

func nonce() uint64 { return max(rand.Uint64(), 1) }

func (db *DB) newID(anchor []byte) *wire.TxnID {
	return &wire.TxnID{Anchor: anchor, Born: db.router.Time(), Nonce: nonce()}
}

func clusterHash(cluster string) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, clusterBytes), crc32.ChecksumIEEE([]byte(cluster)))
}

// checksum differs between the versions, whose tails differ in length.
func checksum(id []byte, tail int) uint32 { return crc32.ChecksumIEEE(id[bornAt:]) + uint32(tail) }

func formatID(id *wire.TxnID, cluster string) string {
	b := append(append(make([]byte, anchorAt, anchorAt+len(id.Anchor)+clusterBytes), id.Anchor...), clusterHash(cluster)...)
	binary.BigEndian.PutUint64(b[bornAt:], id.Born)
	binary.BigEndian.PutUint64(b[nonceAt:], id.Nonce)
	binary.BigEndian.PutUint32(b, checksum(b, clusterBytes))
	return generatedPrefix + base64.RawURLEncoding.EncodeToString(b)
}

// parseID reads either kind of ID, and returns the hash of the cluster that it names, if any. A generated ID
// must be anchored at a user's key.
func parseID(text string) (id *wire.TxnID, cluster []byte, err error) {
	if !strings.HasPrefix(text, reservedPrefix) {
		id, err = ownID(text)
		return id, nil, err
	}
	for prefix, tail := range map[string]int{generatedPrefix: clusterBytes, firstPrefix: 0} {
		encoded, known := strings.CutPrefix(text, prefix)
		b, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
		if end := len(b) - tail; known && err == nil && end > anchorAt && binary.BigEndian.Uint32(b) == checksum(b, tail) {
			id := &wire.TxnID{Anchor: b[anchorAt:end:end], Born: binary.BigEndian.Uint64(b[bornAt:]), Nonce: binary.BigEndian.Uint64(b[nonceAt:])}
			if id.Born != 0 && isUser(id.Anchor) && checkKey(id.Anchor) == nil {
				return id, b[end:], nil
			}
		}
	}
	return nil, nil, api.Errorf(api.Code_INVALID, "the transaction ID %.80q is mistyped, cut short, or from another version", text)
}

func ownID(name string) (*wire.TxnID, error) {
	switch {
	case name == "" || name == EmptyID:
		return nil, api.Errorf(api.Code_INVALID, "a transaction ID cannot be empty")
	case len(name) > maxOwnIDBytes:
		return nil, api.Errorf(api.Code_INVALID, "a transaction ID of %d bytes is outside the limit of 1 to %d bytes", len(name), maxOwnIDBytes)
	case !utf8.ValidString(name):
		return nil, api.Errorf(api.Code_INVALID, "the transaction ID %q is not UTF-8", name)
	case strings.HasPrefix(name, reservedPrefix):
		return nil, api.Errorf(api.Code_INVALID, "transaction IDs that start with %q are Waybill's; choose another", reservedPrefix)
	}
	return &wire.TxnID{Anchor: keys.Txn(name)}, nil
}
