package feed

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A store's word on its outages must outlast the store, so each has a row in the cluster's own tables (F3).
const (
	outageTable   = "outages"
	outageVersion = 1
	recordTimeout = 3 * time.Second
)

// RecordOutages replaces a store's row.
func RecordOutages(ctx context.Context, db *kv.DB, store wire.StoreID, down []*wire.Outage) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		return systable.Put(tx, keys.System(outageTable, binary.BigEndian.AppendUint32(nil, store)), &wire.Outages{Version: outageVersion, List: down})
	})
	return err
}

// recordedAt returns the recorded outages that hold a time.
func recordedAt(ctx context.Context, db *kv.DB, at hlc.Timestamp) (found []*wire.Outage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	for row, err := range db.Scan(ctx, keys.Table(outageTable), kv.ScanOptions{}) {
		recorded, err := systable.Decode[wire.Outages](row, err, outageVersion)
		if err != nil {
			return nil, err
		}
		for _, outage := range recorded.GetList() {
			if outage.Start < at && at < outage.End {
				found = append(found, outage)
			}
		}
	}
	return found, nil
}

// askRecord has a node call recordedAt, since a client may not read that table.
func (f *reader) askRecord(ctx context.Context, at hlc.Timestamp) ([]*wire.Outage, error) {
	resp, err := f.askAny(ctx, &wire.IdleRequest{Position: at, Recorded: true})
	return resp.GetRecorded(), err
}
