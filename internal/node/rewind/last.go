package rewind

import (
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Last returns when the cluster finished its last recovery with all nodes stopped, or zero if it has had none.
func Last(tx *kv.Tx) (hlc.Timestamp, error) {
	r, err := readRecord(tx, recordKey)
	return r.written, err
}
