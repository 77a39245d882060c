package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
	"github.com/tallowmere/waybill/test/scene"
)

func TestLongLivedClientReadsThePastAfterARestartOfAllNodes(t *testing.T) {
	if known.Issue(t, "After a restart of all nodes, a long-lived client can be refused the past", "a commit's time is refused") {
		return
	}
	onStage(t, 3, func(s stage) {
		s.now()
		at := s.written("k")
		for range 1100 {
			s.now()
		}
		for _, m := range s.machines {
			s.terminate(m)
		}
		time.Sleep(time.Second)
		s.startAll()
		scene.Step(s.t, "health after the restart", s.awaitHealth())
		_, err := s.db.AsOf(at).Get(s.within(patience), []byte("k"))
		require.NoError(s.t, err, "a commit's time is refused")
	})
}
