package systable

import (
	"context"

	"github.com/tallowmere/waybill/internal/client/kv"
)

// GetMany reads some rows at once, and gives each one's message, or nil if there is no row.
func GetMany[T any, M Message[T]](ctx context.Context, db *kv.DB, keys [][]byte, version uint32) ([]*T, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	rows, err := db.GetMany(ctx, keys, 0)
	if err != nil {
		return nil, err
	}
	messages := make([]*T, len(rows))
	for i, row := range rows {
		if row.Deleted {
			continue
		}
		if messages[i], err = Unmarshal[T, M](row.Value, version); err != nil {
			return nil, err
		}
	}
	return messages, nil
}
