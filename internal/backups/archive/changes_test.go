package archive

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

type meteredSource struct {
	pack.Source
	bytes atomic.Int64
}

func (s *meteredSource) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	s.bytes.Add(n)
	return s.Source.CopyRange(ctx, name, off, n, to)
}

func TestChangesOfABusyKeyReadItsLinkTwice(t *testing.T) {
	const versions = 600_000
	ctx, store := t.Context(), blobtest.NewMemory().Store()
	w := pack.NewWriter(store, "data/1/", pack.Limits{IndexRefs: 4})
	require.NoError(t, w.Add(ctx, put("a", 5, "before")))
	for i := versions; i > 0; i-- {
		require.NoError(t, w.Add(ctx, put("hot", hlc.Timestamp(i), strconv.Itoa(i))))
	}
	require.NoError(t, w.Add(ctx, put("z", 5, "after")))
	root, err := w.EndRun(ctx)
	require.NoError(t, err)
	stored, err := w.Close(ctx)
	require.NoError(t, err)

	all := chainpb.Spans(span.Set{keys.Users})
	plan := &chainpb.Plan{AsOf: versions - 2, Spans: all, Layers: []*chainpb.Layer{{Spans: all, Root: root}}}
	src, last := &meteredSource{Source: store}, 2
	var others []string
	for e, err := range Changes(ctx, src, chain.Period{Since: 2, Plan: plan}) {
		if err != nil || string(keys.Bare(e.Key)) != "hot" {
			require.NoError(t, err)
			others = append(others, fmt.Sprint(string(e.Value), " ", last))
		} else {
			last++
			if e.Timestamp != hlc.Timestamp(last) || string(e.Value) != strconv.Itoa(last) {
				t.Fatalf("version %d is %q at %d", last, e.Value, e.Timestamp)
			}
		}
	}
	require.Equal(t, []string{"before 2", fmt.Sprint("after ", versions-2)}, others)
	require.Less(t, src.bytes.Load(), int64(stored)*5/2)
}
