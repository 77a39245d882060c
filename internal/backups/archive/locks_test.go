package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// lockedBucket has versions, and a chain whose four links end at 10 to 40. The files that locked picks are locked until unlock is called.
func lockedBucket(t *testing.T, locked func(name string) bool) (_ blob.Store, unlock func()) {
	server, ended := blobtest.NewMemory(), false
	server.Retention = func(name string) blob.Retention {
		if locked(name) && !ended {
			return blob.Retention{Versioned: true, LockedUntil: blob.Forever}
		}
		return blob.Retention{Versioned: true}
	}
	store := server.Store()
	for end := hlc.Timestamp(10); end <= 40; end += 10 {
		m := draft(t, store, pack.Limits{}, end)
		fillIn(t, store, m, fmt.Sprintf("data/7/%d-", end), func(w *pack.Writer) error { return w.Add(t.Context(), put("a", end, fmt.Sprint(end))) })
		publish(t, store, m)
	}
	return store, func() { ended = true }
}

func manifestOf(link uint32) func(string) bool {
	return func(name string) bool { return name == chain.ID{Chain: 1, Link: link}.ManifestName() }
}

func requireReadable(t *testing.T, store blob.Store, times ...hlc.Timestamp) {
	for _, at := range times {
		state, err := read(t, store, at)
		require.NoError(t, err, at)
		require.Equal(t, []string{fmt.Sprint("a=", at)}, state)
	}
}

// fillIn stores a manifest's objects.
func fillIn(t *testing.T, store blob.Store, m *chainpb.Manifest, writer string, fill func(*pack.Writer) error) {
	m.Job, m.Writers = 7, []string{writer}
	w := pack.NewWriter(store, writer, pack.Limits{})
	err := fill(w)
	require.NoError(t, err)
	m.Root, err = w.EndRun(t.Context())
	require.NoError(t, err)
	m.Bytes, err = w.Close(t.Context())
	require.NoError(t, err)
}

// rewrite stores a base or a joined link.
func rewrite(t *testing.T, store blob.Store, m *chainpb.Manifest, fill func(*pack.Writer) error) {
	fillIn(t, store, m, fmt.Sprintf("data/7/%d-", m.Link), fill)
	require.NoError(t, store.Put(t.Context(), chain.Link{Manifest: m}.Name(), chain.Encode(m)))
}

func expireAt(t *testing.T, store blob.Store, before hlc.Timestamp) *Expired {
	result, err := Expiry{
		Before: before, Apply: true, ReadBack: ReadBackHere(t.Context(), store),
		Settled: func(uint64, chain.Catalog, []uint32) (bool, error) { return false, nil },
		Rebase: func(c *chain.Chain, link uint32, _ func(*chainpb.Manifest) error) error {
			base, plan := c.DraftBase(link)
			rewrite(t, store, base, func(w *pack.Writer) error { return Compact(t.Context(), store, plan, true, w) })
			return nil
		},
	}.Run(t.Context(), store)
	require.NoError(t, err)
	require.Zero(t, result.Objects+result.Bytes, "a bucket with versions deletes nothing")
	return result
}

// B9. Bug 2111. The locks of a link's objects, and of the links before it, end before its manifest's.
func TestExpiryKeepsAChainWhileAnyOfItsTimesIsLocked(t *testing.T) {
	for link := range uint32(4) {
		store, unlock := lockedBucket(t, manifestOf(link))
		publish(t, store, &chainpb.Manifest{Cluster: "cluster", Chain: 2, Start: 40, End: 50, Scope: everyKey, Introduced: everyKey})
		files := names(t, store, "")
		require.Equal(t, []uint32{1}, expireAt(t, store, 50).Locked)
		require.Equal(t, files, names(t, store, ""))
		requireReadable(t, store, 10, 20, 30, 40)

		unlock()
		result := expireAt(t, store, 50)
		require.Equal(t, []uint32{1}, result.Chains)
		require.Empty(t, result.Locked)
		require.NotZero(t, result.HiddenObjects)
	}
}

// B9. Bug 2111.
func TestBaseReplacesOnlyTheLinksBeforeTheFirstLockedOne(t *testing.T) {
	held := func(name string) bool { return strings.HasPrefix(name, "data/7/10-") }
	store, unlock := lockedBucket(t, func(name string) bool { return manifestOf(2)(name) || held(name) })
	result := expireAt(t, store, 45)
	require.EqualValues(t, 1, result.Base.GetLink())
	require.Equal(t, []uint32{1}, result.Locked)
	require.EqualValues(t, 1, result.LockedObjects)
	require.True(t, slices.ContainsFunc(names(t, store, ""), held))
	requireReadable(t, store, 20, 30, 40)

	unlock()
	require.EqualValues(t, 3, expireAt(t, store, 45).Base.GetLink())
}

// B12. Bug 2111. The joined link may have no lock of its own.
func TestLockedLinksStayBesideTheirJoinedLink(t *testing.T) {
	for _, locked := range []func(string) bool{manifestOf(1), func(name string) bool { return strings.HasPrefix(name, "data/7/20-") }} {
		ctx := t.Context()
		store, unlock := lockedBucket(t, locked)
		catalog, err := Load(ctx, store)
		require.NoError(t, err)
		joined, plan := catalog[0].DraftJoined(chain.Run{First: 1, Last: 2})
		rewrite(t, store, joined, func(w *pack.Writer) error { return Join(ctx, store, plan, w) })

		require.NoError(t, Prune(ctx, store, hlc.Max, 0, nil, passes))
		require.Len(t, names(t, store, chain.LinksPrefix), 4)
		require.Len(t, names(t, store, "data/7/20-"), 1)
		unlock()
		require.NoError(t, Prune(ctx, store, hlc.Max, 0, nil, passes))
		require.Len(t, names(t, store, chain.LinksPrefix), 2)
		require.Empty(t, names(t, store, "data/7/20-"))
	}
}
