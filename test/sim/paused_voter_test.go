package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
	"github.com/tallowmere/waybill/test/scene"
)

func TestAbortHoldsIfDisksGoBackBesideANodeThatIsOutOfTouch(t *testing.T) {
	if known.Issue(t, "A node that was out of touch hides that the others' disks went back", "the aborted import has committed") {
		return
	}
	onStillStage(t, 3, func(s stage) {
		held := s.holdImportOf("k")
		time.Sleep(3 * time.Second)
		resume := s.network.block(s.pathsOf(s.node(3)))
		time.Sleep(15 * time.Second)
		first, second := s.node(1).copyDisk(s.dice), s.node(2).copyDisk(s.dice)
		scene.Step(s.t, "the abort", s.db.AbortImport(s.within(patience), held))
		s.node(1).crash()
		s.node(2).crash()
		s.node(1).disk, s.node(2).disk = first, second
		resume()
		s.node(1).start(0)
		s.node(2).start(0)
		scene.Step(s.t, "health on the copies", s.awaitHealth())
		_, err := s.db.CommitImport(s.within(patience), held)
		require.Error(s.t, err, "the aborted import has committed")
	})
}
