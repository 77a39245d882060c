package slips

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// These scenes follow the runbook's "Awaited node", "Lost node" and "Lost zone", which give nothing up.

func wrongNodeAbandoned(r *run) {
	absent, back := r.lost[0], slices.Concat(r.survivors, r.lost[1:])
	for _, n := range r.Nodes {
		n.Kill()
	}
	r.start(back...)
	r.awaitStatus(back[0], fmt.Sprint("waybill node abandon ", absent.ID))
	r.refused("node", "abandon", fmt.Sprint(back[0].ID), "--endpoints", back[0].Address, "--timeout", "1m")
	for range 2 {
		r.await("node", "abandon", fmt.Sprint(absent.ID))
	}
	r.awaitWrites()
	r.start(absent)
	r.await("status")
}

// swap exchanges a stopped process's directory with another.
func (r *run) swap(dir, other string) {
	for _, move := range [][2]string{{dir, other + ".swap"}, {other, dir}, {other + ".swap", other}} {
		require.NoError(r.t, os.Rename(move[0], move[1]))
	}
}

// startOnWrongDisk has a sound node run on another directory for a while, when one has just lost its disk.
func (r *run) startOnWrongDisk(wrong string) {
	dead, sound := r.lost[0], r.lost[1]
	dead.Kill()
	r.stop(sound)
	r.swap(sound.Store, wrong)
	r.start(sound)
	r.pauseUpTo(8 * time.Second)
	r.stop(sound)
	r.swap(sound.Store, wrong)
	r.start(sound)
	r.swap(dead.Store, r.t.TempDir())
	r.start(dead)
	r.until("the cluster is healthy", func() bool {
		printed, healthy := r.try("status")
		if advice := fmt.Sprint("node abandon ", dead.ID); strings.Contains(printed, advice) {
			r.try(strings.Fields(advice)...)
		}
		return healthy
	})
}

func wrongVolumeUnmounted(r *run) { r.startOnWrongDisk(r.t.TempDir()) }

// The disk is that of the node's earlier life.
func oldDiskMounted(r *run) {
	n, old := r.lost[1], r.t.TempDir()
	r.stop(n)
	r.swap(n.Store, old)
	r.start(n)
	require.NoError(r.t, n.AwaitReady(r.ctx))
	r.await("status")
	// Its replicas may have been rebuilt elsewhere. If no range needed it, the wrong disk would rightly get a new life and replicas.
	r.until("the two nodes share a range again", func() bool {
		for _, to := range r.lost[:2] {
			r.try("range", "transfer-lease", "a", "--to", fmt.Sprint(to.ID), "--timeout", "20s")
		}
		r.await("status")
		var shared struct{ Replicas []int }
		printed, _ := r.try("range", "list", "--from", "a", "--to", "a0", "--json")
		return json.Unmarshal([]byte(printed), &shared) == nil && slices.Contains(shared.Replicas, r.lost[0].ID) && slices.Contains(shared.Replicas, n.ID)
	})
	r.startOnWrongDisk(old)
}

// The operator names a running node in place of the dead one, interrupts that, and takes it back if it is not over.
func wrongNodeDecommissioned(r *run) {
	dead, wrong := r.lost[0], fmt.Sprint(r.lost[1].ID)
	r.stop(dead)
	r.try("node", "decommission", wrong, "--timeout", fmt.Sprint(1+r.dice.IntN(4), "s"))
	r.try("node", "undrain", wrong)
	r.start(dead)
	r.await("status")
}

// zone returns the nodes of one, and the command that removes them.
func (r *run) zone(i int) (nodes []*dev.Node, decommission []string) {
	nodes = []*dev.Node{r.Nodes[i%3], r.Nodes[i%3+3]}
	return nodes, []string{"node", "decommission", fmt.Sprint(nodes[0].ID), fmt.Sprint(nodes[1].ID)}
}

// The operator also forgets to start new nodes.
func zoneRemovedBeforeItReturns(r *run) {
	lost, decommission := r.zone(r.dice.IntN(3))
	r.stop(lost...)
	r.interrupt(decommission...)
	r.pauseUpTo(5 * time.Second)
	r.start(lost[0])
	r.await(decommission...)
	r.start(lost[1])
	r.await("status")
}

func zoneMistaken(r *run) {
	i := r.dice.IntN(3)
	lost, _ := r.zone(i)
	sound, decommission := r.zone(i + 1)
	r.stop(lost...)
	r.try(append(decommission, "--timeout", fmt.Sprint(1+r.dice.IntN(8), "s"))...)
	for _, n := range sound {
		r.try("node", "undrain", fmt.Sprint(n.ID))
	}
	r.start(lost...)
	r.await("status")
}
