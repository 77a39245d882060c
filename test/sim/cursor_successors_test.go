package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// F3. The span has more ranges than the cluster has nodes, so a feed passes over the idle ones.
func TestPolledCursorShowsALossAfterDisksWereReplaced(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, key := range "cegikm" {
			require.NoError(t, s.db.Split(s.within(patience), []byte{byte(key)}))
		}
		time.Sleep(10 * time.Second)
		putBack := s.copyRunning(1, 2, 3)
		s.written("lost")
		cursor := s.scanned()
		for _, node := range []int{2, 3} {
			s.replaceDisks(node)
			time.Sleep(10 * time.Second)
			cursor = s.requireResumed(s.requireResumed(cursor))
		}
		putBack()
		s.requireNotResumed(cursor)
	})
}
