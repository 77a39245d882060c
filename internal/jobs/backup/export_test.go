package backup

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/backups/spool/spooltest"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

var everything = span.Set{between(0, len(alphabet))}

func stateAt(t *testing.T, store blob.Store, at hlc.Timestamp) map[string]string {
	catalog, err := archive.Load(t.Context(), store)
	require.NoError(t, err)
	plan, err := catalog.Plan(at, nil)
	require.NoError(t, err)
	return restored(t, store, plan, 1)
}

// B2: pages that hold nothing, or only deletions, do not end the export. Every pattern of live and
// deleted keys is cut at every position, by both limits, in a full link and in an introduction.
func TestLiveRowBesideTombstonesSurvivesEveryPageEnd(t *testing.T) {
	from := newSource(t)
	defer from.Close()
	const n = 5
	for pattern := range hlc.Timestamp(1 << n) {
		at, want := 10*(pattern+1), map[string]string{}
		for i := range n {
			from.write(t, i, at-2, []byte("live"))
			if pattern&(1<<i) != 0 {
				from.write(t, i, at-1, nil)
			} else {
				want[string(key(i))] = "live"
			}
		}
		for stop := 1; stop <= 3*n; stop++ {
			for _, limits := range []Limits{{PageScanned: stop}, {PageBytes: 5 * stop}} {
				store := blobtest.NewMemory().Store()
				addLink(t, emptyRanges{}, store, limits, span.Set{between(n, n+1)}, false, at-1, nil, nil)
				addLink(t, from, store, limits, everything, false, at, nil, nil)
				require.Equal(t, want, stateAt(t, store, at), "pattern %b, limits %+v", pattern, limits)
			}
		}
	}
}

// emptyRanges answers every export with its last, empty page.
type emptyRanges struct{}

func (emptyRanges) Do(context.Context, *wire.Request) (*wire.Response, error) {
	return &wire.Response{Introduced: true}, nil
}

func TestKeySplitMidHistoryOverPagesBlocksAndObjectsRestoresAtEachVersion(t *testing.T) {
	from, store := newSource(t), blobtest.NewMemory().Store()
	defer from.Close()
	for at := range hlc.Timestamp(50) {
		from.write(t, 3, at+1, fmt.Append(nil, at+1))
	}
	addLink(t, from, store, Limits{PageBytes: 20, Pack: pack.Limits{BlockBytes: 14, ObjectBytes: 30, IndexRefs: 2}}, everything, false, 50, nil, nil)
	for at := range hlc.Timestamp(50) {
		require.Equal(t, map[string]string{string(key(3)): fmt.Sprint(at + 1)}, stateAt(t, store, at+1))
	}
}

func TestValueLargerThanPageBlockAndObjectIsKept(t *testing.T) {
	from, store := newSource(t), blobtest.NewMemory().Store()
	defer from.Close()
	value := strings.Repeat("v", api.MaxValueBytes)
	from.write(t, 0, 1, []byte(value))
	addLink(t, from, store, Limits{PageBytes: 10, Pack: pack.Limits{BlockBytes: 10, ObjectBytes: 10}}, everything, false, 1, nil, nil)
	require.Equal(t, map[string]string{string(key(0)): value}, stateAt(t, store, 1))
}

// B3: a tile is given only for what is stored.
func TestFailedUploadOfAnyObjectEvenTheLastGivesNoTile(t *testing.T) {
	from := newSource(t)
	defer from.Close()
	for i := range len(alphabet) {
		from.write(t, i, 1, []byte("value"))
	}
	req := &wire.ExportSpansRequest{Prefix: "p", End: 1, Spans: []*wire.ExportSpan{{Span: chainpb.Spans(everything)[0]}}}
	for failing := range len(alphabet) {
		server := blobtest.NewMemory()
		server.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Name == fmt.Sprintf("p%d.pack", failing) {
				return blobtest.Unreachable()
			}
			return nil
		})
		resp, err := exportSpans(t.Context(), from, server.Store(), Limits{Pack: pack.Limits{BlockBytes: 1, ObjectBytes: 1}}, req, func() {})
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), "object %d: %v", failing, err)
		require.Nil(t, resp)
	}
}

func TestAnExportFreesItsPlaceWhileASpooledObjectUploadsAndStillAwaitsThat(t *testing.T) {
	from := newSource(t)
	defer from.Close()
	value := make([]byte, api.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i := range 5 {
		from.write(t, i, 1, value)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	server, packed := blobtest.NewMemory(), make(chan struct{})
	server.SetFault(func(ctx context.Context, _ blobtest.Call) error {
		select {
		case <-packed:
			return api.Errorf(api.Code_PERMISSION_DENIED, "refused after the place was free")
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	req := &wire.ExportSpansRequest{Prefix: "p", End: 1, Spans: []*wire.ExportSpan{{Span: chainpb.Spans(everything)[0]}}}
	_, err := exportSpans(ctx, from, server.Store(), Limits{Pack: pack.Limits{Spool: spool.New(new(spooltest.Disk))}}, req, func() { close(packed) })
	require.ErrorContains(t, err, "refused after the place was free")
}

// B3.
func TestTilesMustCoverTheScopeExactly(t *testing.T) {
	draft := &chainpb.Manifest{Scope: chainpb.Spans(span.Set{between(0, 4)}), Introduced: chainpb.Spans(span.Set{between(3, 4)})}
	tiles := func(introduced bool, spans ...span.Span) (all []*wire.ExportTile) {
		for _, s := range chainpb.Spans(spans) {
			all = append(all, &wire.ExportTile{Span: s})
			if introduced {
				all[len(all)-1].Introduced = []*chainpb.Span{s}
			}
		}
		return all
	}
	_, err := tally(draft, tiles(true, between(2, 4), between(0, 2)))
	require.NoError(t, err)
	for name, wrong := range map[string][]*wire.ExportTile{
		"none":           nil,
		"gap":            tiles(true, between(0, 1), between(2, 4)),
		"short":          tiles(true, between(1, 4)),
		"overlap":        tiles(true, between(0, 3), between(2, 4)),
		"twice":          tiles(true, between(0, 4), between(0, 4)),
		"beyond":         tiles(true, between(0, 5)),
		"not introduced": tiles(false, between(0, 4)),
	} {
		_, err := tally(draft, wrong)
		require.Error(t, err, name)
	}
}

// B2: what an export keeps must not grow with the number of its pages.
func TestManyEmptyPagesLeaveOneIntroducedSpan(t *testing.T) {
	c := cursor{rest: between(0, 1)}
	for i := range 100_000 {
		_, err := c.advance(&wire.Response{Introduced: true, Resume: fmt.Appendf(key(0), "%06d", i)})
		require.NoError(t, err)
	}
	require.Len(t, c.introduced, 1)
}

func TestPageThatDoesNotAdvanceFailsTheExport(t *testing.T) {
	for _, resp := range []*wire.Response{{Resume: key(1)}, {Resume: key(0)}, {Resume: key(3)}, {Resume: key(1), ResumeBelow: 7}} {
		c := cursor{rest: between(1, 2), below: 7}
		_, err := c.advance(resp)
		require.Error(t, err, "%v", resp)
	}
}

// B8: protection belongs to the chain that the next link will extend.
func TestOldChainNeverAdvancesTheNewChainsProtection(t *testing.T) {
	held := &wire.Protection{Chain: 2, End: 100}
	require.False(t, supersedes(&chainpb.Manifest{Chain: 1, Link: 9, End: 120}, held))
	require.False(t, supersedes(&chainpb.Manifest{Chain: 2, Link: 1, End: 90}, held))
	require.True(t, supersedes(&chainpb.Manifest{Chain: 2, Link: 1, End: 120}, held))
	require.True(t, supersedes(&chainpb.Manifest{Chain: 3, End: 90}, held), "a slow full backup needs history from its own end")
	require.True(t, supersedes(&chainpb.Manifest{Chain: 1, End: 120}, held), "the URL was emptied")
}

// B5, B7: an introduction replaces exactly its own keys, although one block of the old link has them all.
func TestIntroductionInsideAnOldBlockSupersedesOnlyItsOwnKeys(t *testing.T) {
	from, store := newSource(t), blobtest.NewMemory().Store()
	defer from.Close()
	want := map[string]string{}
	for i := range len(alphabet) {
		from.write(t, i, 1, []byte("old"))
		want[string(key(i))] = "old"
	}
	addLink(t, from, store, Limits{}, everything, false, 1, nil, nil)
	from.cleared[2] = 2
	link := addLink(t, from, store, Limits{}, nil, false, 3, chain.Statuses{}, nil)
	require.True(t, bytes.Equal(link.Introduced[0].Start, key(2)) && bytes.Equal(link.Introduced[0].End, key(3)))
	require.Equal(t, want, stateAt(t, store, 3))
}

// refusing answers every export with the times that it covers.
type refusing struct{ window *api.Window }

func (r refusing) Do(context.Context, *wire.Request) (*wire.Response, error) {
	return nil, &api.Error{Code: api.Code_NOT_COVERED, Windows: []*api.Window{r.window}}
}

func TestEndAheadOfAHoldersClockIsNotTakenForLostHistory(t *testing.T) {
	req := &wire.ExportSpansRequest{Start: 10, End: 30, Spans: []*wire.ExportSpan{{Span: chainpb.Spans(everything)[0]}}}
	for oldest, want := range map[hlc.Timestamp]api.Code{10: api.Code_UNAVAILABLE, 11: api.Code_NOT_COVERED} {
		_, err := exportSpans(t.Context(), refusing{&api.Window{Start: oldest, End: 20}}, nil, Limits{}, req, func() {})
		require.True(t, api.HasCode(err, want), err)
	}
}
