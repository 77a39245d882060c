package archive

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// inflated lists every object as a GiB.
type inflated struct{ blob.Store }

func (s inflated) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			if object.Size = 1 << 30; !yield(object, err) {
				return
			}
		}
	}
}

func TestCheckOfALargeStripedLinkKeepsToItsBudgetAndFindsALostObject(t *testing.T) {
	const serverCount, writerCount = 40, 1000
	var store striped
	var listings atomic.Int32
	for range serverCount {
		server := blobtest.NewFaulty(blobtest.NewMemory().Open)
		server.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpList && !call.Applied {
				listings.Add(1)
			}
			return nil
		})
		store = append(store, inflated{server.Store()})
	}
	link := chain.Link{Manifest: &chainpb.Manifest{Job: 7, Bytes: writerCount << 30}}
	random := rand.New(rand.NewPCG(1, 2))
	for range writerCount {
		writer := fmt.Sprintf("%s%012x-", chain.DataPrefix(7), random.Uint64N(1<<48))
		link.Writers = append(link.Writers, writer)
		require.NoError(t, store.Put(t.Context(), writer+"1.pack", []byte{0}))
	}
	pass := func() error {
		var at wire.CheckCursor
		for steps := 1; ; steps++ {
			require.LessOrEqual(t, steps, 16, "writers are listed in groups")
			listings.Store(0)
			done, err := listLink(t.Context(), store, link, &at, new(4<<20))
			require.EqualValues(t, serverCount, listings.Load())
			if done || err != nil {
				return err
			}
		}
	}
	require.NoError(t, pass())
	require.NoError(t, store.Delete(t.Context(), link.Writers[0]+"1.pack"))
	require.True(t, api.HasCode(pass(), api.Code_DAMAGED))
}
