package outage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	rowVersion = 1
	// lastRestarts is how far a store looks back, for outages that it had no time to record.
	lastRestarts  = 8
	tablePatience = 3 * time.Second
)

// untilRecorded spaces the tries of a node that may have to wait long for the others.
var untilRecorded = retry.Policy{First: 20 * time.Millisecond, Max: 5 * time.Second}

func rowKey() []byte { return keys.System("downtimes", []byte("all")) }

// lookUp returns the recorded outage that holds a time, or nil.
func lookUp(ctx context.Context, db *kv.DB, at hlc.Timestamp) (*wire.Uptime, error) {
	ctx, cancel := context.WithTimeout(ctx, tablePatience)
	defer cancel()
	stored, err := db.Get(ctx, rowKey(), 0)
	row, err := systable.Decode[wire.RecordedOutages](stored, err, rowVersion)
	if err != nil {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "cannot tell whether %s is from a history that the cluster has lost: %v", hlc.Format(at), err)
	}
	return recorded(row, at), nil
}

func recorded(row *wire.RecordedOutages, at hlc.Timestamp) *wire.Uptime {
	for _, period := range row.GetPeriods() {
		if holds(period, at) {
			return period
		}
	}
	return nil
}

// recordOwn records the outages that this store's starts have ended. The store that starts first ends each, and the others
// soon hear that it was running.
func (b *Book) recordOwn(ctx context.Context, db *kv.DB) {
	// Stores that join meanwhile would dilute the word of those that were there.
	stores, restarts := b.members.Stores(), b.own.Restarts()
	open := restarts[max(0, len(restarts)-lastRestarts):]
	for try := 1; len(open) > 0 && untilRecorded.Wait(ctx, try); try++ {
		open = slices.DeleteFunc(open, func(began hlc.Timestamp) (done bool) {
			at := began - 1
			if state, _ := b.own.StateAt(at); state != wire.Uptime_DOWN {
				return true
			}
			f, settled := b.callRoll(ctx, db.Router(), stores, at, try).judge(at)
			if f.down && (settled || try >= silentTries) {
				return record(ctx, db, f.period) == nil
			}
			return settled
		})
	}
}

// record keeps the longest outages, so that a loop of crashes pushes none of those out.
func record(ctx context.Context, db *kv.DB, period *wire.Uptime) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		stored, err := tx.Get(rowKey())
		row, err := systable.Decode[wire.RecordedOutages](stored, err, rowVersion)
		if err != nil || recorded(row, period.Until) != nil {
			return err
		}
		periods := row.GetPeriods()
		slices.SortFunc(periods, func(a, b *wire.Uptime) int { return cmp.Compare(b.Until-b.From, a.Until-a.From) })
		return systable.Put(tx, rowKey(), &wire.RecordedOutages{Version: rowVersion, Periods: append(periods[:min(len(periods), kept-1)], period)})
	})
	return err
}
