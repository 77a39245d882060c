package sim

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/test/scene"
)

func TestHeldImportOutlastsTheReplacementOfAllNodes(t *testing.T) {
	onStillStage(t, 3, func(s stage) {
		held := s.holdImportOf("k")
		for range 3 {
			s.addMachine().start(0)
		}
		time.Sleep(5 * time.Second)
		scene.Step(s.t, "health with six nodes", s.awaitHealth())
		db, err := s.open(s.within(patience)) // This one lists the new nodes too.
		require.NoError(s.t, err)
		defer db.Close()
		var leaving errgroup.Group
		for _, node := range []int{1, 2, 3} {
			leaving.Go(func() error { return db.Decommission(s.within(patience), node, func(string) {}) })
		}
		scene.Step(s.t, "the decommissions", leaving.Wait())
		time.Sleep(3 * time.Second)
		_, err = db.CommitImport(s.within(patience), held)
		require.NoError(s.t, err)
	})
}

func TestNodeThatCannotWriteItsEngineIsDecommissioned(t *testing.T) {
	onStage(t, 3, func(s stage) {
		ranges := numbered(24)
		s.deal(ranges)
		s.node(3).ails.engineBroken.Add(1)
		defer s.node(3).ails.engineBroken.Add(-1)
		value := make([]byte, 32<<10)
		for round := range 8 {
			for _, key := range ranges {
				_, _ = rand.Read(value)
				_, err := s.db.Put(s.within(patience), fmt.Append(nil, key, "/", round), value)
				scene.Step(s.t, "a write beside the failing disk", err)
			}
		}
		time.Sleep(5 * time.Second)
		s.addMachine().start(0)
		time.Sleep(10 * time.Second)
		require.NoError(s.t, s.db.Decommission(s.within(patience), 3, func(string) {}))
	})
}
