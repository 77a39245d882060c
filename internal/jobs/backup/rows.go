package backup

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// storedRow is a pointer to a row's message.
type storedRow[T any] interface {
	systable.Message[T]
	MarshalVT() ([]byte, error)
}

// rowKey returns the key of a URL's row in a system table.
func rowKey(table string, location blob.Location) []byte {
	return keys.System(table, []byte(location.Servers()[0].String()))
}

// readRow returns a URL's row of a system table, or nil.
func readRow[T any, M systable.Message[T]](ctx context.Context, db *kv.DB, table string, version uint32, location blob.Location) (*T, error) {
	row, err := db.Get(ctx, rowKey(table, location), 0)
	return systable.Decode[T, M](row, err, version)
}

// editRow replaces a URL's row of a system table, or its absence, with what edit returns, unless that is nil.
func editRow[T any, M storedRow[T]](ctx context.Context, db *kv.DB, table string, version uint32, location blob.Location, edit func(old *T, now hlc.Timestamp) *T) error {
	key := rowKey(table, location)
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.Get(key)
		old, err := systable.Decode[T, M](row, err, version)
		if err != nil {
			return err
		}
		if edited := edit(old, tx.ReadTimestamp()); edited != nil {
			return systable.Put(tx, key, M(edited))
		}
		return nil
	})
	return err
}

// deleteRow removes a URL's row from a system table, and reports whether it was there.
func (s *Service) deleteRow(ctx context.Context, table, url string) (found bool, err error) {
	location, err := blob.ParseURL(url)
	if err != nil {
		return false, err
	}
	_, err = s.cfg.DB.Update(ctx, func(tx *kv.Tx) error {
		_, err := tx.Get(rowKey(table, location))
		if found = err == nil; found {
			return tx.Delete(rowKey(table, location))
		} else if api.HasCode(err, api.Code_NOT_FOUND) {
			return nil
		}
		return err
	})
	return found, err
}
