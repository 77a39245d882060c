package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/backups/spool/spooltest"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// runs is links in each of which every range has new rows, of bytes that do not compress.
type runs struct{ links, ranges, runBytes int }

// write has each range's run written apart from its neighbours', as their holders would, beneath one index for the link.
func (r runs) write(ctx context.Context, store blob.Store, limits pack.Limits) (plan *chainpb.Plan, sum fingerprint.Sum, err error) {
	plan = &chainpb.Plan{AsOf: hlc.Timestamp(r.links), Spans: everyKey}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 16<<10)
	writeRun := func(link, place int, root []*chainpb.Ref) ([]*chainpb.Ref, error) {
		w := pack.NewWriter(store, fmt.Sprintf("data/%d/%d-", link, place), limits)
		defer w.Discard()
		for row := range r.runBytes / len(value) {
			_, _ = random.Read(value)
			e := rows.Entry{Key: keys.User(fmt.Appendf(nil, "%d/%05d/%d", place, row, link)), Value: value, Timestamp: hlc.Timestamp(link + 1)}
			if err := w.Add(ctx, e); err != nil {
				return nil, err
			}
			sum.Add(e.Key, e.Value)
		}
		run, err := w.EndRun(ctx)
		root = append(root, run...)
		if err == nil && place == r.ranges-1 {
			root, err = w.Fold(ctx, root, 1)
		}
		if err == nil {
			_, err = w.Close(ctx)
		}
		return root, err
	}
	for link := range r.links {
		layer := &chainpb.Layer{Spans: everyKey}
		for place := range r.ranges {
			if layer.Root, err = writeRun(link, place, layer.Root); err != nil {
				return nil, sum, err
			}
		}
		plan.Layers = slices.Insert(plan.Layers, 0, layer)
	}
	return plan, sum, nil
}

func sumState(t *testing.T, src pack.Source, plan *chainpb.Plan) (sum fingerprint.Sum) {
	for e, err := range State(t.Context(), src, plan) {
		require.NoError(t, err)
		sum.Add(e.Key, e.Value)
	}
	return sum
}

func TestHeavyChainTakesOneRequestForEachRun(t *testing.T) {
	t.Parallel()
	shape, store, disk := runs{links: 48, ranges: 2, runBytes: 1 << 20}, blobtest.NewMemory().Store(), &spooltest.Disk{}
	plan, want, err := shape.write(t.Context(), store, pack.Limits{})
	require.NoError(t, err)
	planner, merges := &metered{Source: store}, &metered{Source: store}
	units, err := Units(t.Context(), planner, plan, 30<<20)
	require.NoError(t, err)
	require.Len(t, units, shape.ranges)
	var got fingerprint.Sum
	narrower, src := NewNarrower(planner), OnNode(merges, spool.New(disk))
	for _, unit := range units {
		got.Merge(sumState(t, src, narrower.Clip(t.Context(), plan, unit.Span)))
	}
	require.Equal(t, want, got)
	require.EqualValues(t, shape.links*shape.ranges, merges.requests.Load())
	require.EqualValues(t, 2*shape.links, planner.requests.Load(), "each link's index, to cut and to narrow")
	require.Equal(t, merges.bytes.Load(), disk.Written.Load(), "the runs together do not fit the memory")
	require.Zero(t, disk.Files.Load())
}

func TestMergeDoesWithoutASpoolThatFails(t *testing.T) {
	t.Parallel()
	store := blobtest.NewMemory().Store()
	plan, want, err := runs{links: 24, ranges: 1, runBytes: 1 << 20}.write(t.Context(), store, pack.Limits{})
	require.NoError(t, err)
	for _, disk := range []*spooltest.Disk{{FullEvery: 2}, {FailEvery: 7}, {CorruptEvery: 3}} {
		require.Equal(t, want, sumState(t, OnNode(store, spool.New(disk)), plan))
		require.Positive(t, disk.Written.Load())
		require.Zero(t, disk.Files.Load())
	}
}

func TestMergeSpoolsOnlyWhatTheMemoryCannotTakeAndGivesThatBack(t *testing.T) {
	t.Parallel()
	store := blobtest.NewMemory().Store()
	plan, want, err := runs{links: 24, ranges: 1, runBytes: 1 << 20}.write(t.Context(), store, pack.Limits{})
	require.NoError(t, err)
	for memory, spooledMiB := range map[int64]int64{32 << 20: 0, 10 << 20: 15} {
		disk := &spooltest.Disk{}
		s := spool.New(disk)
		s.AddMemory(memory)
		require.Equal(t, want, sumState(t, OnNode(store, s), plan))
		require.Equal(t, spooledMiB, disk.Written.Load()>>20)
		for _, err := range State(t.Context(), OnNode(store, s), plan) {
			require.NoError(t, err)
			break
		}
		require.True(t, s.TakeMemory(memory))
		require.False(t, s.TakeMemory(1))
	}
}

func TestObjectsAreAsLargeAsTheSpoolAllows(t *testing.T) {
	for name, c := range map[string]struct {
		disk    *spooltest.Disk
		objects int
	}{
		"sound":           {&spooltest.Disk{}, 2},
		"full":            {&spooltest.Disk{FullEvery: 1}, 6},
		"sometimes full":  {&spooltest.Disk{FullEvery: 2}, 4},
		"sometimes fails": {&spooltest.Disk{FailEvery: 20}, 4},
		"changes bytes":   {&spooltest.Disk{CorruptEvery: 1}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := s3test.Start(t).Store()
			plan, want, err := runs{links: 1, ranges: 1, runBytes: 22 << 20}.write(t.Context(), store, pack.Limits{ObjectBytes: 12 << 20, Spool: spool.New(c.disk)})
			require.Len(t, names(t, store, ""), c.objects)
			require.Zero(t, c.disk.Files.Load())
			if c.objects == 0 {
				require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), err)
				return
			}
			require.NoError(t, err)
			require.Equal(t, want, sumState(t, store, plan))
		})
	}
}

func TestFailedUploadInTheBackgroundFailsItsWriter(t *testing.T) {
	t.Parallel()
	server, disk := blobtest.NewMemory(), &spooltest.Disk{}
	for _, name := range []string{"data/0/0-0.pack", "data/0/0-1.pack"} {
		server.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Name == name {
				return api.Errorf(api.Code_DISK_FULL, "no room")
			}
			return nil
		})
		_, _, err := runs{links: 1, ranges: 1, runBytes: 11 << 20}.write(t.Context(), server.Store(), pack.Limits{ObjectBytes: 6 << 20, Spool: spool.New(disk)})
		require.True(t, api.HasCode(err, api.Code_DISK_FULL), err)
		require.Zero(t, disk.Files.Load())
	}
}

func TestManyObjectsAreListedSideBySideAndEachOnce(t *testing.T) {
	store := blobtest.NewMemory().Store()
	for i := range 3 * listPage {
		name := fmt.Sprintf("%sw-%d.pack", chain.DataPrefix(uint64(i%97)), i)
		if i%2 == 0 {
			name = chain.Shelved(name, i/2)
		}
		job, ok := chain.JobOf(name)
		require.True(t, ok && job == uint64(i%97), name)
		require.NoError(t, store.Put(t.Context(), name, nil))
	}
	var seen []string
	require.NoError(t, listAll(t.Context(), store, []string{chain.ObjectsPrefix}, func(object blob.Object) error {
		seen = append(seen, object.Name)
		return nil
	}))
	slices.Sort(seen)
	require.Equal(t, names(t, store, ""), seen)
}
