package store_test

import (
	"flag"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

var searchDepth = flag.Int("search-depth", 1, "how many moves each history with an old disk has")

// The search watches the key "k", which begins on stores 1 to 3, with its lease on store 1.
var searchStores = []wire.StoreID{1, 2, 3, 4}

// searchMove is one step of a history. It does nothing where it does not apply.
type searchMove struct {
	name string
	make func(*Cluster)
}

func searchMoves() []searchMove {
	order := func(name string, fill func(*wire.Request, *wire.Descriptor)) searchMove {
		return searchMove{name, func(c *Cluster) {
			if described, err := c.DoWithin(time.Second, &wire.Request{Key: Key("k"), Describe: &wire.Describe{}}); err == nil {
				req := &wire.Request{Key: Key("k")}
				fill(req, described.Routes[0].Range)
				_, _ = c.DoWithin(time.Second, req)
			}
		}}
	}
	moves := []searchMove{
		{"wait for a seal", func(*Cluster) { time.Sleep(6 * time.Second) }},
		{"all return", func(c *Cluster) { bringBackAllBut(c, 0) }},
		order("split", func(req *wire.Request, d *wire.Descriptor) {
			req.Split = &wire.Split{Range: 1000, Generation: d.Generation}
		}),
		order("4 replaces 3", func(req *wire.Request, d *wire.Descriptor) {
			req.ChangeReplicas = &wire.ChangeReplicas{Add: 4, Remove: 3, Generation: d.Generation}
		}),
		order("hand off to 2", func(req *wire.Request, _ *wire.Descriptor) { req.TransferLease = &wire.TransferLease{Store: 2} }),
	}
	for _, id := range searchStores[:3] {
		moves = append(moves,
			searchMove{fmt.Sprint("crash ", id), func(c *Cluster) { c.Crash(id) }},
			searchMove{fmt.Sprint("cut ", id), func(c *Cluster) { c.Cut(id, true) }},
			searchMove{fmt.Sprint("stop ", id), func(c *Cluster) {
				if c.Running(id) {
					c.Stop(id)
				}
			}})
	}
	return moves
}

func bringBackAllBut(c *Cluster, absent wire.StoreID) {
	for _, id := range searchStores {
		c.Cut(id, false)
		if id != absent && !c.Running(id) {
			c.Restart(id)
		}
	}
}

// histories yields every sequence of so many moves.
func histories(depth int) iter.Seq[[]searchMove] {
	return func(yield func([]searchMove) bool) {
		if depth == 0 {
			yield(nil)
			return
		}
		for earlier := range histories(depth - 1) {
			for _, last := range searchMoves() {
				if !yield(append(slices.Clip(earlier), last)) {
					return
				}
			}
		}
	}
}

// R6, R14 to R16. A write is tried after each move, and one disk is copied before one of those writes. In the end that copy is
// put back, another store is lost, and the rest meet. They may wait, but must not serve without an acknowledged write.
func TestNoShortHistoryWithOneOldDiskLosesAWrite(t *testing.T) {
	for history := range histories(*searchDepth) {
		var names []string
		for _, move := range history {
			names = append(names, move.name)
		}
		for copiedAfter := range history {
			for _, end := range []struct{ old, absent wire.StoreID }{{1, 2}, {2, 1}, {2, 3}} {
				t.Run(fmt.Sprintf("%s/disk %d from move %d, without %d", strings.Join(names, ","), end.old, copiedAfter+1, end.absent), func(t *testing.T) {
					t.Parallel()
					Run(t, len(searchStores), func(c *Cluster) { playHistory(c, history, copiedAfter, end.old, end.absent) })
				})
			}
		}
	}
}

func playHistory(c *Cluster, history []searchMove, copiedAfter int, old, absent wire.StoreID) {
	var acknowledged []string
	var putBack func()
	for i, move := range history {
		move.make(c)
		if i == copiedAfter {
			putBack = c.CopyDisk(old)
		}
		key := "k" + strconv.Itoa(i)
		if _, err := c.DoWithin(3*time.Second, Put(key, "acknowledged")); err == nil {
			acknowledged = append(acknowledged, key)
		}
	}
	c.Crash(absent)
	putBack()
	bringBackAllBut(c, absent)
	for _, key := range acknowledged {
		if read, err := c.DoWithin(6*time.Second, Get(key, 0)); err == nil {
			require.Equal(c.T, "acknowledged", Value(read), key)
		}
	}
}
