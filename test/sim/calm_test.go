package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
)

// peerPackets counts all that nodes have sent each other.
func (s stage) peerPackets() (packets int) {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	for _, m := range s.machines {
		for _, p := range s.pathsToPeers(m) {
			if p.from == m.address {
				packets += s.network.packets[p]
			}
		}
	}
	return packets
}

// sendCalmly makes requests of the ledger's mix, 500 a second for each node. It returns the nodes' packets to each other, for each request.
func (s stage) sendCalmly(ranges []string, requests int) float64 {
	dice := rand.New(rand.NewPCG(1, 2))
	anyRange := func() string { return ranges[dice.IntN(len(ranges))] }
	row := func() string { return fmt.Sprint(anyRange(), "/", dice.IntN(1000)) }
	ctx, gap, before := s.within(patience), float64(time.Second)/float64(500*len(s.machines)), s.peerPackets()
	var calls sync.WaitGroup
	for range requests {
		time.Sleep(time.Duration(dice.ExpFloat64() * gap))
		read, written, other, kind := anyRange(), row(), row(), dice.IntN(1000)
		calls.Go(func() {
			var err error
			switch {
			case kind < 15:
				_, err = rewrite(ctx, s.db, written, 0, other)
			case kind < 70:
				_, err = rewrite(ctx, s.db, written, 0)
			default:
				_, err = s.db.Get(ctx, []byte(read))
			}
			assert.NoError(s.t, err)
		})
	}
	calls.Wait()
	return float64(s.peerPackets()-before) / float64(requests)
}

// At a light load, most of a node's CPU goes to packets and the wake-ups for them. A request has about two of its own, and its
// share of replication and heartbeats is about 0.7. So a tenth of a packet more is about 3% of the CPU.
func TestCalmNodesSendFewPacketsForQuickFailover(t *testing.T) {
	onPreparedStage(t, 12, inThreeZones, func(s stage) {
		ranges := numbered(96)
		s.deal(ranges)
		for _, r := range ranges {
			require.NoError(s.t, s.put(r))
		}
		s.slowDown(200 * time.Microsecond)
		time.Sleep(2 * time.Second)
		s.sendCalmly(ranges, 1500)
		inquiries := probe.Count("inquired_after_holder")
		packets := s.sendCalmly(ranges, 6000)
		s.t.Logf("%.2f packets for each request", packets)
		assert.Less(s.t, packets, 0.82)
		assert.Less(s.t, int(probe.Count("inquired_after_holder")-inquiries), 5)
	})
}
