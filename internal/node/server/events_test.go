package server

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/eventlog"
)

func TestPolledOrderIsOneEvent(t *testing.T) {
	var log strings.Builder
	n := &Node{events: eventlog.New(func() hlc.Timestamp { return 1 }, slog.New(slog.NewTextHandler(&log, nil)))}
	// Nothing stores these events, so no order should wait for that.
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, order := range []uint64{7, 7, 7, 8, 8} {
		n.noteOrder(ended, api.Standby_PromoteStandby_FullMethodName, &api.PromoteStandbyRequest{Order: order}, nil)
	}
	require.Equal(t, 1, strings.Count(log.String(), "order=7"))
	require.Equal(t, 1, strings.Count(log.String(), "order=8"))
}
