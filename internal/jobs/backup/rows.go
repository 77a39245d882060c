package backup

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// storedRow is a pointer to a row's message.
type storedRow[T any] interface {
	systable.Message[T]
	MarshalVT() ([]byte, error)
}

// findRow returns a URL's row of a system table, or NOT_FOUND, and the key for it. A row's key has the URL as it was
// first spelt. Any further rows, which the first release made for other spellings, are deleted if tidy is set.
func findRow(tx *kv.Tx, table string, location blob.Location, tidy bool) (key []byte, found *wire.Row, err error) {
	rows := keys.Table(table)
	var others [][]byte
	for row, err := range tx.Scan(rows, kv.ScanOptions{}) {
		if err != nil {
			return nil, nil, err
		}
		switch spelt, err := blob.ParseURL(string(row.Key[len(rows.Start):])); {
		case err != nil || identity(spelt) != identity(location):
		case found == nil:
			found = row.CloneVT()
		case tidy:
			others = append(others, bytes.Clone(row.Key))
		}
	}
	for _, other := range others {
		if err := tx.Delete(other); err != nil {
			return nil, nil, err
		}
	}
	if found == nil {
		return keys.System(table, []byte(location.Servers()[0].String())), nil, api.Errorf(api.Code_NOT_FOUND, "the URL has no row")
	}
	return found.Key, found, nil
}

// readRow returns a URL's row of a system table, or nil.
func readRow[T any, M storedRow[T]](ctx context.Context, db *kv.DB, table string, version uint32, location blob.Location) (stored *T, err error) {
	_, err = db.View(ctx, func(tx *kv.Tx) error {
		_, row, err := findRow(tx, table, location, false)
		stored, err = systable.Decode[T, M](row, err, version)
		return err
	})
	return stored, err
}

// editRow replaces a URL's row of a system table, or its absence, with what edit returns, unless that is nil.
func editRow[T any, M storedRow[T]](ctx context.Context, db *kv.DB, table string, version uint32, location blob.Location, edit func(tx *kv.Tx, old *T) (*T, error)) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error { return editRowIn[T, M](tx, table, version, location, edit) })
	return err
}

func editRowIn[T any, M storedRow[T]](tx *kv.Tx, table string, version uint32, location blob.Location, edit func(tx *kv.Tx, old *T) (*T, error)) error {
	key, row, err := findRow(tx, table, location, true)
	old, err := systable.Decode[T, M](row, err, version)
	if err != nil {
		return err
	}
	edited, err := edit(tx, old)
	if edited == nil || err != nil {
		return err
	}
	return systable.Put(tx, key, M(edited))
}

// deleteRow removes a URL's row from a system table.
func deleteRow(ctx context.Context, db *kv.DB, table string, location blob.Location) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		_, err := deleteRowIn(tx, table, location)
		return err
	})
	return err
}

func deleteRowIn(tx *kv.Tx, table string, location blob.Location) (found bool, err error) {
	key, _, err := findRow(tx, table, location, true)
	if err == nil {
		return true, tx.Delete(key)
	} else if api.HasCode(err, api.Code_NOT_FOUND) {
		return false, nil
	}
	return false, err
}
