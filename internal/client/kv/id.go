package kv

import (
	"context"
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
	// generatedPrefix starts every generated ID, and no caller's own. The digit is the format's version.
	generatedPrefix = "wbtx1."
	reservedPrefix  = "wbtx"
	maxOwnIDBytes   = 256

	// A generated ID is a checksum of the rest, born, the nonce, and then the anchor. Without the
	// checksum, a mistyped ID would name another transaction, which would be reported as aborted.
	bornAt, nonceAt, anchorAt = 4, 12, 20
)

func nonce() uint64 { return max(rand.Uint64(), 1) }

func (db *DB) newID(anchor []byte) *wire.TxnID {
	return &wire.TxnID{Anchor: anchor, Born: db.router.Time(), Nonce: nonce()}
}

func formatID(id *wire.TxnID) string {
	b := append(make([]byte, anchorAt, anchorAt+len(id.Anchor)), id.Anchor...)
	binary.BigEndian.PutUint64(b[bornAt:], id.Born)
	binary.BigEndian.PutUint64(b[nonceAt:], id.Nonce)
	binary.BigEndian.PutUint32(b, crc32.ChecksumIEEE(b[bornAt:]))
	return generatedPrefix + base64.RawURLEncoding.EncodeToString(b)
}

// parseID reads either kind of ID. A generated one must be anchored at a user's key.
func parseID(text string) (*wire.TxnID, error) {
	if !strings.HasPrefix(text, reservedPrefix) {
		return ownID(text)
	}
	encoded, known := strings.CutPrefix(text, generatedPrefix)
	b, err := base64.RawURLEncoding.DecodeString(encoded)
	if known && err == nil && len(b) > anchorAt && binary.BigEndian.Uint32(b) == crc32.ChecksumIEEE(b[bornAt:]) {
		id := &wire.TxnID{Anchor: b[anchorAt:], Born: binary.BigEndian.Uint64(b[bornAt:]), Nonce: binary.BigEndian.Uint64(b[nonceAt:])}
		if id.Born != 0 && isUser(id.Anchor) && checkKey(id.Anchor) == nil {
			return id, nil
		}
	}
	return nil, api.Errorf(api.Code_INVALID, "the transaction ID %.80q is mistyped, cut short, or from another version", text)
}

func ownID(name string) (*wire.TxnID, error) {
	switch {
	case len(name) == 0 || len(name) > maxOwnIDBytes:
		return nil, api.Errorf(api.Code_INVALID, "a transaction ID of %d bytes is outside the limit of 1 to %d bytes", len(name), maxOwnIDBytes)
	case !utf8.ValidString(name):
		return nil, api.Errorf(api.Code_INVALID, "the transaction ID %q is not UTF-8", name)
	case strings.HasPrefix(name, reservedPrefix):
		return nil, api.Errorf(api.Code_INVALID, "transaction IDs that start with %q are Waybill's; choose another", reservedPrefix)
	}
	return &wire.TxnID{Anchor: keys.Txn(name)}, nil
}

// Status returns a transaction's outcome. A generated ID that has none is aborted, so that the answer
// is final. A caller's own ID is left as it is, since its owner may yet use it.
func (db *DB) Status(ctx context.Context, text string) (*api.TxnStatusResponse, error) {
	id, err := parseID(text)
	if err != nil {
		return nil, err
	}
	resp, err := db.router.Do(ctx, &wire.Request{Key: id.Anchor, Settle: &wire.Settle{Id: id, Bar: id.Born != 0}})
	if err == nil {
		return &api.TxnStatusResponse{State: api.TxnStatusResponse_COMMITTED, Timestamp: resp.Timestamp}, nil
	}
	switch api.AsError(err).Code {
	case api.Code_ABORTED, api.Code_CONDITION_FAILED:
		return &api.TxnStatusResponse{State: api.TxnStatusResponse_ABORTED}, nil
	case api.Code_NOT_FOUND:
		return &api.TxnStatusResponse{State: api.TxnStatusResponse_NOT_COMMITTED}, nil
	default:
		return nil, err
	}
}
