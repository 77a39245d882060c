package rewind

import (
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Last returns when the cluster finished its last recovery, or zero if it has had none.
func Last(tx *kv.Tx) (hlc.Timestamp, error) {
	r, err := readRecord(tx)
	return r.written, err
}
