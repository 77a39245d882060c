package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/known"
	"github.com/tallowmere/waybill/test/scene"
)

// pathsBetween returns those in both directions between a node and some others.
func (s stage) pathsBetween(node int, others ...int) (paths []path) {
	for _, other := range others {
		a, b := s.node(node).address, s.node(other).address
		paths = append(paths, path{a, b}, path{b, a})
	}
	return paths
}

// slowWritesOf writes a key again and again for a while, and counts the writes that took over 0.9 s.
func (s stage) slowWritesOf(key string, lasting time.Duration) (slow int) {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		_, err := s.db.Put(s.within(patience), []byte(key), []byte("v"))
		scene.Step(s.t, "a write beside the cut", err)
		if time.Since(began) > 900*time.Millisecond {
			slow++
		}
	}
	return slow
}

// Node 2 reaches only the holder. The move is asked for by hand here, and the balancer's moves are the same.
func TestLeaseIsNotHandedToAnHeirThatReachesNoMajority(t *testing.T) {
	if known.Issue(t, "Among five replicas, leases go to a node that cannot be elected", "writes waited for failed handoffs") {
		return
	}
	onPreparedStage(t, 5, func(s stage) { s.limits.NoLevelling = true }, func(s stage) {
		s.setReplicas(waybill.Span{}, 5)
		s.requireReplicas("k", 5)
		scene.Step(s.t, "placing the lease", s.db.TransferLease(s.within(patience), []byte("k"), 1))
		defer s.network.block(s.pathsBetween(2, 3, 4, 5))()
		time.Sleep(10 * time.Second)
		moving := s.within(10 * time.Second)
		s.tasks.Go(func() { _ = s.db.TransferLease(moving, []byte("k"), 2) }) // It may be refused.
		require.Zero(s.t, s.slowWritesOf("k", 10*time.Second), "writes waited for failed handoffs")
	})
}

// The client and node 2 are both cut off from the holder, and all reach node 3.
func TestWritesKeepTheirPaceBesideOneCutLink(t *testing.T) {
	if known.Issue(t, "Writes are slow beside a cut link between two zones", "writes took over 0.9 s") {
		return
	}
	onStillStage(t, 3, func(s stage) {
		scene.Step(s.t, "placing the lease", s.db.TransferLease(s.within(patience), []byte("k"), 1))
		scene.Step(s.t, "a write before the cut", s.put("k"))
		defer s.network.block(append(s.pathsToClients(s.node(1)), s.pathsBetween(1, 2)...))()
		s.slowWritesOf("k", 5*time.Second)
		require.Zero(s.t, s.slowWritesOf("k", time.Minute), "writes took over 0.9 s")
	})
}
