package server_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// sectors is a cluster whose first node fails the reads that bad picks, until it makes a new store.
type sectors struct {
	cluster
	bad atomic.Pointer[func(errorfs.Op) bool]
}

func startSectors(t *testing.T) *sectors {
	s := &sectors{}
	inject := errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch bad := s.bad.Load(); {
		case op.Kind == errorfs.OpMkdirAll && strings.HasSuffix(op.Path, "data.new"):
			s.bad.Store(nil)
		case bad != nil && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && (*bad)(op):
			return syscall.EIO
		}
		return nil
	})
	var once sync.Once
	var first string
	s.cluster = connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		once.Do(func() { first = cfg.Listener.Addr().String() })
		if first == cfg.Listener.Addr().String() {
			cfg.FS = errorfs.Wrap(cfg.FS, inject)
		}
	}))
	s.awaitHealthy()
	s.put("v")
	s.requireServedBy(0, "v")
	return s
}

func (s *sectors) requireRebirth(bad func(errorfs.Op) bool) {
	s.bad.Store(&bad)
	s.Launch(0)
	s.awaitLife(0, 1)
	s.requireServedBy(0, "v")
}

func TestStoreWithABadSectorInAnyFileRejoins(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".seg", "log/MANIFEST", "engine/MANIFEST", "data/identity"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			s := startSectors(t)
			s.Stop(0)
			s.requireRebirth(func(op errorfs.Op) bool { return strings.HasSuffix(op.Path, suffix) })
		})
	}
}

// startHiccups starts a cluster whose disks all fail the reads of files with that suffix while failing is set.
func startHiccups(t *testing.T, suffix string) (r *rotten, failing *atomic.Bool) {
	failing = new(atomic.Bool)
	return startRotten(t, 3, func(cfg *server.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && strings.HasSuffix(op.Path, suffix) && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				return syscall.EIO
			}
			return nil
		}))
	}), failing
}

// Each node reads its own tables, so that all know of damage before any asks to give up its store.
func TestReadErrorsThatPassLeaveNoNodeDamaged(t *testing.T) {
	r, failing := startHiccups(t, "")
	failing.Store(true)
	for node := range 3 {
		require.Error(t, r.Node(node).ReadAllRows())
	}
	// A store that needs a table to apply an entry stops, and there may then be nobody to give a status.
	eventually(t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(r.ctx, time.Second)
		defer cancel()
		if status, err := r.db.Status(ctx); err == nil {
			require.False(t, status.Healthy)
			require.Contains(t, strings.Join(status.Problems, "\n"), "a table is damaged")
		} else {
			require.ErrorContains(t, errors.Join(r.Node(0).Ready(), r.Node(1).Ready(), r.Node(2).Ready()), syscall.EIO.Error())
		}
	})
	failing.Store(false)
	r.awaitHealthy()
	r.requireWhole()
}

// Only the reads that have failed go on failing, so no store stops, and the status must name the damage.
func TestBadSectorsOfAllNodesAreNamedAndPass(t *testing.T) {
	var bad sync.Map
	var spreading atomic.Bool
	r := startRotten(t, 3, func(cfg *server.Config) {
		node := cfg.Listener.Addr().String()
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			sector := fmt.Sprint(node, op.Path, "@", op.Offset)
			// A table's first block has the cluster's own keys, which applying an entry may need.
			if spreading.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".table") && op.Offset > 0 {
				bad.Store(sector, true)
			}
			if _, is := bad.Load(sector); is && op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))
	})
	spreading.Store(true)
	for node := range 3 {
		require.Error(t, r.Node(node).ReadAllRows())
	}
	spreading.Store(false)
	r.awaitProblem("a table is damaged")
	bad.Clear()
	r.awaitHealthy()
	r.requireWhole()
}

func TestStoresThatCouldNotBeReadAtTheirStartRunOnceTheyCan(t *testing.T) {
	t.Parallel()
	for name, suffix := range map[string]string{"all files": "", "tables": ".table"} {
		t.Run(name, func(t *testing.T) {
			r, failing := startHiccups(t, suffix)
			for node := range 3 {
				r.Stop(node)
			}
			failing.Store(true)
			for node := range 3 {
				r.Launch(node)
				require.Zero(t, r.Node(node).Store())
			}
			failing.Store(false)
			r.awaitHealthy()
			r.requireWhole()
		})
	}
}

// The disk is full just as the node marks its old store, or makes the new one.
func TestNodeThatGivesUpItsStoreWaitsForRoom(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"data/identity", "data.new/members", "data.new/engine", "data.new/identity"} {
		t.Run(path, func(t *testing.T) {
			requireNewStoreDespite(t, errorfs.Op{Kind: errorfs.OpCreate, Path: path}, syscall.ENOSPC)
		})
	}
}

func TestNodeThatGivesUpItsStoreOutlastsIOErrors(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]errorfs.Op{
		"marking the old store": {Kind: errorfs.OpFileSync, Path: "data/identity"},
		"making the new one":    {Kind: errorfs.OpCreate, Path: "data.new/engine"},
		"naming the new one":    {Kind: errorfs.OpFileSync, Path: "data.new/identity"},
	} {
		t.Run(name, func(t *testing.T) {
			requireNewStoreDespite(t, step, syscall.EIO)
		})
	}
}

// requireNewStoreDespite starts a node on an old disk, which fails the first two operations that are like step.
func requireNewStoreDespite(t *testing.T, step errorfs.Op, failure error) {
	var refusals atomic.Int32
	c := start(t, 3, func(cfg *server.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == step.Kind && strings.Contains(op.Path, step.Path) && refusals.Add(-1) >= 0 {
				return failure
			}
			return nil
		}))
	})
	old := c.CopyDisk(0)
	c.put("v")
	c.Restart(0)
	c.awaitHealthy()
	c.SetDisk(0, old)
	refusals.Store(2)
	c.Launch(0)
	c.awaitLife(0, 1)
	require.Negative(t, refusals.Load())
	c.requireServedBy(0, "v")
}

// The engine has lost what it had not flushed, and the sector goes bad once the start has read the log through.
func TestDamagedLogEntryThatIsStillToApplyStopsNoNode(t *testing.T) {
	t.Parallel()
	s := startSectors(t)
	s.SetDisk(0, s.CopyDisk(0))
	var gone atomic.Bool
	s.requireRebirth(func(op errorfs.Op) bool {
		if !strings.HasSuffix(op.Path, ".seg") {
			return false
		}
		gone.CompareAndSwap(false, op.Offset > 0)
		return gone.Load()
	})
}
