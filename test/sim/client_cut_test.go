package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
)

// pathsToClients is the rest of pathsToPeers.
func (s stage) pathsToClients(m *machine) []path {
	peers := s.pathsToPeers(m)
	return slices.DeleteFunc(s.pathsOf(m), func(p path) bool { return slices.Contains(peers, p) })
}

func TestTransactionsGoAroundANodeThatOnlyTheirClientCannotReach(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		call := func(ctx context.Context) error {
			_, err := rewrite(ctx, s.db, fmt.Sprint(ranges[rand.IntN(len(ranges))], "/", rand.IntN(10)), 0)
			return err
		}
		holder := s.node(s.rangeOf(ranges[0]).Leaseholder)
		s.timeCalls(call, func() { s.pauseFor(holder, 300*time.Millisecond) })
		require.Zero(t, probe.Count("node_answered_only_through_another"), "a node that stands still is not passed by")
		time.Sleep(3 * time.Second)

		holder = s.node(s.rangeOf(ranges[0]).Leaseholder)
		took := s.timeCalls(call, func() {
			time.Sleep(500 * time.Millisecond)
			defer s.network.block(s.pathsToClients(holder))()
			time.Sleep(2 * time.Second)
		})
		t.Log(permille(took, 990), permille(took, 1000))
		require.Less(t, permille(took, 1000), 250*time.Millisecond)
	})
}
