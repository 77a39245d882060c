package bulk

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// importThrough starts imports whose input can be read only once, and interrupts a node that runs some of them
// when they are half read. If outlast is set, no input ends before the interruption has. It returns how often a job was seen to wait for its input.
func importThrough(t *testing.T, imports int, outlast bool, interrupt func(*dev.Process)) int {
	c, bytes := startCluster(t, 3), sized(2_000_000, 30_000_000)
	var group errgroup.Group
	var waits atomic.Int32
	halfway, goOn, interrupted := make(chan struct{}), make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(halfway) })
	for i := range imports {
		var reads int
		input := func(yield func(waybill.Row, error) bool) {
			reads++
			if reads > 1 {
				yield(waybill.Row{}, fmt.Errorf("input %d was read twice", i))
				return
			}
			rows := 0
			for row, err := range randomRows(fmt.Sprintf("rows/%d/", i), bytes) {
				rows++
				if rows == bytes/rowBytes/2 {
					reached()
					<-goOn
				}
				if !yield(row, err) {
					return
				}
			}
			if outlast {
				<-interrupted
			}
		}
		group.Go(func() error {
			_, err := c.ImportRows(c.ctx, input, waybill.ImportOptions{Watch: func(job waybill.Job) {
				if job.Progress.Phase == api.PhaseAwaitingInput {
					waits.Add(1)
				}
			}})
			return err
		})
	}
	<-halfway
	time.Sleep(time.Second)
	jobs, err := c.Jobs(c.ctx)
	require.NoError(t, err)
	owner := 0
	for c.number(owner) != jobs[0].Node {
		owner++
	}
	close(goOn)
	interrupt(c.nodes[owner])
	close(interrupted)
	require.NoError(t, group.Wait())
	c.requireRows("rows/", imports*bytes/rowBytes)
	jobs, err = c.Jobs(c.ctx)
	require.NoError(t, err)
	require.Len(t, jobs, imports)
	return int(waits.Load())
}

func TestPauseOfANodeFailsNoImport(t *testing.T) {
	importThrough(t, 8, false, func(node *dev.Process) {
		require.NoError(t, node.Pause())
		time.Sleep(7 * time.Second)
		require.NoError(t, node.Resume())
	})
}

func TestNodeThatIsStoppedFailsNoImport(t *testing.T) {
	const imports = 8
	require.Positive(t, importThrough(t, imports, true, func(node *dev.Process) { node.Stop(patience) }), "some had to send their input again")
}
