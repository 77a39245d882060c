package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/short"
)

// TestWideSlice keeps the wide load working. It counts only the calls that are frequent even on a slow machine.
func TestWideSlice(t *testing.T) {
	short.Skip(t)
	totals, err := run(t.Context(), options{
		seed: 1, duration: 12 * time.Second, round: 12 * time.Second, nodes: 3, clients: 4, pause: 10 * time.Millisecond,
		only: "restart", wide: true, dir: filepath.Join(t.TempDir(), "run"),
	}, t.Output())
	require.NoError(t, err)
	for _, call := range []string{"get-value ok", "put-long ok", "reuse-id failed id_reused", "revert ok", "stub-scan ok", "stub-update ok", "http-get ok", "http-scan ok", "http-update ok", "timeline-scan ok", "newcomer-get ok"} {
		require.Positive(t, totals.calls[call], call)
	}
}
