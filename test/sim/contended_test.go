package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
)

// P2, X8, X13: the record has every run of every function, also those that were thrown away.
func TestRecordOfContendedKeys(t *testing.T) {
	onStage(t, 3, func(s stage) {
		var rounds atomic.Int64
		callers := s.crowd(6, func(ctx context.Context, _ int) error {
			s.load.Contend(ctx, int(rounds.Add(1)))
			return nil
		})
		time.Sleep(3 * time.Second)
		s.node(2).crash()
		time.Sleep(3 * time.Second)
		s.node(2).start(0)
		time.Sleep(3 * time.Second)
		callers.disperse()
		s.checkHistory()
		for _, name := range []string{"shared_counter_summed", "early_read_beside_others", "replay_found_a_key_changed"} {
			require.NotZero(s.t, probe.Counts()[name], name)
		}
	})
}
