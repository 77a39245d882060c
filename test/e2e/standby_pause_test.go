package e2e

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// S12. A cluster of one needs no election after a pause, so its waiting writes race with its next look.
func TestPrimaryThatWasPausedTakesNoWriteAfterATakeover(t *testing.T) {
	t.Parallel()
	c, err := dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 1, Cache: "8MiB"})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	d := &drill{Cluster: c, t: t, dir: t.TempDir()}
	d.run(`waybill put shipment/1 packed; waybill backup create "$URL"`)
	s := d.startStandby()
	require.NoError(t, c.Nodes[0].Pause())
	s.run("waybill standby promote")
	write := func() string {
		resp, err := http.Post(c.ConsoleURL()+"/v1/txn", "application/json", strings.NewReader(`{"then":[{"put":{"key":"late","value":"lost"}}]}`))
		if err != nil {
			return err.Error()
		}
		defer resp.Body.Close()
		answer, _ := io.ReadAll(resp.Body)
		return string(answer)
	}
	var writers sync.WaitGroup
	for range 6 {
		writers.Go(func() {
			answer := write()
			// After a long pause the node starts afresh, and until then asks its callers to try again.
			for tries := 0; tries < 300 && strings.Contains(answer, `"code":"unavailable"`); tries++ {
				time.Sleep(100 * time.Millisecond)
				answer = write()
			}
			assert.Contains(t, answer, "read_only")
		})
	}
	time.Sleep(500 * time.Millisecond) // The requests queue up. Any that come later must be refused too.
	require.NoError(t, c.Nodes[0].Resume())
	writers.Wait()
}
