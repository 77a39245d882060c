package archive

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	fullObjects     = "data/7/10-"
	outdatedObjects = "data/8/1-"
)

// thriceMerged has a chain whose four links end at 10 to 40, and merged links of all of it up to 20, 30 and 40.
func thriceMerged(t *testing.T) *blobtest.Faulty {
	ctx, server := t.Context(), blobtest.NewFaulty(blobtest.NewMemory().Open)
	store := server.Store()
	for end := hlc.Timestamp(10); end <= 40; end += 10 {
		m := draft(t, store, pack.Limits{}, end)
		fillIn(t, store, m, fmt.Sprintf("data/7/%d-", end), func(w *pack.Writer) error { return w.Add(ctx, put("a", end, fmt.Sprint(end))) })
		publish(t, store, m)
	}
	catalog, err := Load(ctx, store)
	require.NoError(t, err)
	for last := uint32(1); last <= 3; last++ {
		m, plan := catalog[0].DraftMerged(chain.Run{Last: last})
		var stored chainpb.Manifest
		fillIn(t, store, &stored, fmt.Sprintf("data/8/%d-", last), func(w *pack.Writer) error { return Compact(ctx, store, plan, true, w) })
		m.Job, m.Root, m.Bytes, m.Writers = 8, stored.Root, stored.Bytes, stored.Writers
		require.NoError(t, store.Put(ctx, chain.MergedName(m), chain.Encode(m)))
	}
	return server
}

func dropOutdated(ctx context.Context, store blob.Store) error {
	return DropOutdated(ctx, store, 0, nil, ReadBackHere(ctx, store))
}

func spoil(t *testing.T, store blob.Store, prefix string) {
	name := names(t, store, prefix)[0]
	file, err := store.Get(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), name, make([]byte, len(file))))
}

// B9. Bug 4251.
func TestOutdatedMergedLinkStaysIfItsOriginalsDoNotReadBack(t *testing.T) {
	store := thriceMerged(t).Store()
	spoil(t, store, fullObjects)
	err := dropOutdated(t.Context(), store)
	requireReadable(t, store, 20, 30, 40)
	require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
}

// B9. Bug 4251.
func TestMergedLinkThatAJoinCutsThroughStaysIfItsOriginalsDoNotReadBack(t *testing.T) {
	ctx, store := t.Context(), thriceMerged(t).Store()
	catalog, err := Load(ctx, store)
	require.NoError(t, err)
	joined, plan := catalog[0].DraftJoined(chain.Run{First: 1, Last: 2})
	rewrite(t, store, joined, func(w *pack.Writer) error { return Join(ctx, store, plan, w) })
	spoil(t, store, fullObjects)

	err = Prune(ctx, store, hlc.Max, 0, nil, ReadBackHere(ctx, store))
	require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
	require.NoError(t, store.Delete(ctx, chain.Link{Manifest: joined}.Name()))
	requireReadable(t, store, 20, 30, 40)
}

// B9. Bug 4249.
func TestDropThatStopsAtAnyWriteLeavesASoundBackupAndIsFinishedByTheNext(t *testing.T) {
	for allowed, stopped := int32(0), true; stopped; allowed++ {
		ctx, server := t.Context(), thriceMerged(t)
		store := server.Store()
		var writes atomic.Int32
		server.SetFault(func(_ context.Context, call blobtest.Call) error {
			if (call.Op == blobtest.OpPut || call.Op == blobtest.OpDelete) && writes.Add(1) > allowed {
				return blobtest.Unreachable()
			}
			return nil
		})
		stopped = dropOutdated(ctx, store) != nil
		server.SetFault(nil)
		require.NoError(t, FinishDrops(ctx, store))
		_, err := Verify(ctx, store)
		require.NoError(t, err, "after %d writes", allowed)

		require.NoError(t, dropOutdated(ctx, store))
		require.Len(t, names(t, store, chain.MergedPrefix), 2)
		require.Empty(t, names(t, store, outdatedObjects))
		require.Empty(t, names(t, store, chain.OutdatedPrefix))
		requireReadable(t, store, 10, 20, 30, 40)
	}
}

func TestStrangeCopyOfAMergedLinkCostsNoOtherLinkItsObjects(t *testing.T) {
	ctx, store := t.Context(), thriceMerged(t).Store()
	m := &chainpb.Merged{Chain: 1, Last: 9, Writers: []string{fullObjects}}
	require.NoError(t, store.Put(ctx, chain.OutdatedPrefix+chain.MergedName(m), chain.Encode(m)))
	require.NoError(t, FinishDrops(ctx, store))
	requireReadable(t, store, 10)
}

// Bug 4250.
func TestVerifyTakesADroppedMergedLinkForNoDamage(t *testing.T) {
	ctx, server := t.Context(), thriceMerged(t)
	store := server.Store()
	drop := sync.OnceValue(func() error { return dropOutdated(ctx, store) })
	server.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpGetRange && strings.HasPrefix(call.Name, outdatedObjects) {
			return drop()
		}
		return nil
	})
	_, err := Verify(ctx, store)
	require.NoError(t, err)
	require.Empty(t, names(t, store, outdatedObjects))
	require.Empty(t, names(t, store, chain.FlawsPrefix))
}
