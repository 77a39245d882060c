package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The advice to give up disks must not rest on a moment's silence between two nodes that run.
func TestAbandonOutlastsAStallOfTheOthers(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(3).crash()
		time.Sleep(5 * time.Second)
		one, two := s.node(1).address, s.node(2).address
		time.AfterFunc(4*time.Second, s.network.block([]path{{one, two}, {two, one}}))
		time.Sleep(3 * time.Second)
		require.ErrorContains(s.t, s.db.Abandon(s.within(patience), 3), "no range waits for node 3")
	})
}
