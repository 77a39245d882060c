// Package systable keeps versioned protobuf messages in the rows of system tables.
package systable

import (
	"context"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Message is a pointer to a generated message with a version field.
type Message[T any] interface {
	*T
	UnmarshalVT([]byte) error
	GetVersion() uint32
}

// Decode takes what a read returned, and gives the row's message, or nil if there is no row.
func Decode[T any, M Message[T]](row *wire.Row, readErr error, version uint32) (*T, error) {
	if api.HasCode(readErr, api.Code_NOT_FOUND) {
		return nil, nil
	}
	if readErr != nil {
		return nil, readErr
	}
	return Unmarshal[T, M](row.Value, version)
}

// Unmarshal decodes a stored message, and refuses one of any other version.
func Unmarshal[T any, M Message[T]](data []byte, version uint32) (*T, error) {
	m := M(new(T))
	if err := m.UnmarshalVT(data); err != nil {
		return nil, api.Errorf(api.Code_DAMAGED, "a stored %T is malformed: %v", m, err)
	}
	if m.GetVersion() != version {
		return nil, api.Errorf(api.Code_REFUSED, "a stored %T has format %d, and this program reads format %d; upgrade it", m, m.GetVersion(), version)
	}
	return m, nil
}

// Put writes a message to a row.
func Put(tx *kv.Tx, key []byte, m interface{ MarshalVT() ([]byte, error) }) error {
	value, err := m.MarshalVT()
	if err != nil {
		return err
	}
	return tx.Put(key, value)
}

// Now returns the time at the holder of the system tables. A holder serves only while its peers agree
// with its clock, so unlike this node's own time, it is fit to be stored or compared with a stored one.
func Now(ctx context.Context, db *kv.DB) (hlc.Timestamp, error) {
	return db.View(ctx, func(tx *kv.Tx) error {
		if _, err := tx.Get(keys.System("now", nil)); !api.HasCode(err, api.Code_NOT_FOUND) {
			return err
		}
		return nil
	})
}
