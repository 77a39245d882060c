package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// F3.
func TestNoNumberOfStartsHidesAnOutage(t *testing.T) {
	const hour = hlc.Timestamp(time.Hour)
	disk := vfs.NewMem()
	start := func(bound, now hlc.Timestamp) *outages {
		return openOutages(disk, "/outages", bound, func() hlc.Timestamp { return now }, slog.New(slog.DiscardHandler))
	}
	start(0, 2*hour)
	o := start(4*hour, 6*hour)
	for i := range hlc.Timestamp(2 * outagesKept) {
		o = start((8+i)*hour, (9+i)*hour-hlc.Timestamp(time.Minute))
	}
	require.Len(t, o.list, outagesKept)
	for at, want := range map[hlc.Timestamp]wire.Outage_State{1: wire.Outage_NEW, 3: wire.Outage_UP, 5: wire.Outage_DOWN, 7: wire.Outage_UP} {
		require.Equal(t, want, o.at(at*hour).State, at)
	}
}
