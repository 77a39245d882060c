package archive

import (
	"context"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
)

// withMarkers lists an empty object for each folder, as consoles and copying tools leave them.
type withMarkers struct{ blob.Store }

func (s withMarkers) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		folder := prefix
		if prefix == chain.ObjectsPrefix {
			folder = chain.DataPrefix(1)
		}
		if !strings.HasSuffix(prefix, "/") || yield(blob.Object{Name: folder}, nil) {
			s.Store.List(ctx, prefix)(yield)
		}
	}
}

func TestFolderMarkersAndStrayFilesChangeNothing(t *testing.T) {
	ctx, store := t.Context(), withMarkers{blobtest.NewMemory().Store()}
	first := draft(t, store, pack.Limits{}, 10, put("a", 5, "old"))
	first.Job = 1
	publish(t, store, first)
	second := draft(t, store, pack.Limits{}, 20, put("a", 15, "new"))
	second.Chain, second.Link, second.Parent, second.Introduced = 2, 0, nil, second.Scope
	publish(t, store, second)
	strays := []string{"expired/000002.bak", "links/000002-000001.manifest~", "merged/000002-000000-000009.manifest.tmp", "pins/notes.txt"}
	for _, folder := range append([]string{"", chain.PinsPrefix, chain.ObjectsPrefix}, chain.ListPrefixes...) {
		strays = append(strays, folder+".DS_Store")
	}
	for _, name := range strays {
		require.NoError(t, store.Put(ctx, name, chain.Encode(&chainpb.Head{})[1:]))
	}

	x, err := Expiry{
		Before: 15, Apply: true, ReadBack: func(chain.Chain, ...chain.Link) error { return nil },
		Settled: func(uint64, chain.Catalog, []uint32) (bool, error) { return true, nil },
	}.Run(ctx, store)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, x.Chains)
	state, err := read(t, store, chain.Latest)
	require.NoError(t, err)
	require.Equal(t, []string{"a=new"}, state)
	_, err = Verify(ctx, store)
	require.NoError(t, err)
	for _, name := range strays {
		_, err := store.Get(ctx, name)
		require.NoError(t, err, "what is not the backup's is left alone")
	}
}
