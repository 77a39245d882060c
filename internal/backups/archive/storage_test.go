package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// servers is blob servers by host name.
type servers map[string]*blobtest.Faulty

// open takes a URL's options. Each byte of keys stands for a key made of that byte.
func (s servers) open(t *testing.T, options string, keys ...byte) blob.Store {
	store, err := Opener(func(_ context.Context, url string) (blob.Store, error) {
		_, host, _ := strings.Cut(url, "http://")
		if s[host] == nil {
			s[host] = s3test.Start(t)
		}
		return s[host].Store(), nil
	}, func() (all [][]byte, _ error) {
		for _, key := range keys {
			all = append(all, bytes.Repeat([]byte{key}, keyBytes))
		}
		return all, nil
	})(t.Context(), "s3://test?"+options)
	require.NoError(t, err)
	return store
}

func names(t *testing.T, store blob.Store, prefix string) (names []string) {
	for object, err := range store.List(t.Context(), prefix) {
		require.NoError(t, err)
		names = append(names, object.Name)
	}
	return names
}

// manyObjects publishes a link of many objects, and returns its state.
func manyObjects(t *testing.T, store blob.Store, end hlc.Timestamp) (state []string) {
	require.NoError(t, Claim(t.Context(), store, "cluster"))
	var entries []rows.Entry
	for i := range 30 {
		entries, state = append(entries, put(numbered(i), end, fmt.Sprint("secret", end))), append(state, fmt.Sprint(numbered(i), "=secret", end))
	}
	publish(t, store, draft(t, store, tiny, end, entries...))
	return state
}

func requireState(t *testing.T, store blob.Store, want []string) {
	t.Helper()
	got, err := read(t, store, chain.Latest)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func requireReadFails(t *testing.T, store blob.Store, code api.Code) {
	t.Helper()
	_, err := read(t, store, chain.Latest)
	require.True(t, api.HasCode(err, code), "want %v, got %v", code, err)
}

// B3.
func TestStripesShareTheObjectsAndOneThatIsDownNeverMeansAbsent(t *testing.T) {
	const two, three = "endpoint=http://a&endpoint=http://b", "endpoint=http://a&endpoint=http://c&endpoint=http://b"
	s := servers{}
	state := manyObjects(t, s.open(t, two), 10)
	first, second := names(t, s["a"].Store(), ""), names(t, s["b"].Store(), "")
	require.NotEmpty(t, second)
	require.True(t, slices.ContainsFunc(first, holdsBlocks))
	require.Equal(t, second, slices.DeleteFunc(slices.Clone(second), func(name string) bool { return !holdsBlocks(name) }))
	require.Equal(t, slices.Sorted(slices.Values(slices.Concat(first, second))), names(t, s.open(t, three), ""))

	requireState(t, s.open(t, three), state)
	requireReadFails(t, s.open(t, "endpoint=http://a"), api.Code_DAMAGED)
	require.True(t, api.HasCode(Claim(t.Context(), s.open(t, "endpoint=http://b&endpoint=http://a"), "cluster"), api.Code_REFUSED))
	for _, host := range []string{"a", "b"} {
		s[host].SetFault(func(context.Context, blobtest.Call) error { return blobtest.Unreachable() })
		requireReadFails(t, s.open(t, three), api.Code_UNAVAILABLE)
		require.True(t, api.HasCode(Sweep(t.Context(), s.open(t, three), []string{chain.DataPrefix(1)}, nil), api.Code_UNAVAILABLE))
		s[host].SetFault(nil)
	}
}

func TestEncryptedBackupShowsNoKeyOrValueAndOpensOnlyWithItsKey(t *testing.T) {
	s := servers{}
	manyObjects(t, s.open(t, "encrypt=true", 1), 10)
	state := manyObjects(t, s.open(t, "encrypt=true", 2, 1), 20)
	raw := s.open(t, "")
	for _, name := range names(t, raw, "") {
		file, err := raw.Get(t.Context(), name)
		require.NoError(t, err)
		require.NotRegexp(t, "shipment|secret|cluster", string(file), name)
	}
	requireState(t, s.open(t, "encrypt=true", 1, 2), state)
	requireReadFails(t, s.open(t, "encrypt=true", 1), api.Code_PERMISSION_DENIED)
	requireReadFails(t, raw, api.Code_REFUSED)
	require.ErrorContains(t, Claim(t.Context(), raw, "cluster"), "encrypt=true", "nothing plain is added to it")

	name := chain.ID{Chain: 1, Link: 1}.ManifestName()
	file, err := raw.Get(t.Context(), name)
	require.NoError(t, err)
	body, _, err := chain.Unwrap(file)
	require.NoError(t, err)
	body[len(body)-1]++
	for _, changed := range [][]byte{file, chain.WrapEncrypted(body), chain.WrapEncrypted(nil), {}} {
		require.NoError(t, raw.Put(t.Context(), name, changed))
		requireReadFails(t, s.open(t, "encrypt=true", 1, 2), api.Code_DAMAGED)
	}
	require.NoError(t, raw.Put(t.Context(), name, chain.Encode(&chainpb.Manifest{})))
	requireReadFails(t, s.open(t, "encrypt=true", 1, 2), api.Code_REFUSED)
}

// lookThenWrite is a server whose put-if-absent refuses a second write, but is not atomic.
type lookThenWrite struct {
	blob.Store
	looked *sync.WaitGroup
}

func (s lookThenWrite) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	if _, err := s.Get(ctx, name); err == nil {
		return api.Errorf(api.Code_ALREADY_EXISTS, "taken")
	}
	s.looked.Done()
	s.looked.Wait()
	return s.Put(ctx, name, data)
}

// B3.
func TestClaimRefusesAServerWhosePutIfAbsentIsNotAtomic(t *testing.T) {
	store := lookThenWrite{s3test.Start(t).Store(), &sync.WaitGroup{}}
	store.looked.Add(racers)
	require.True(t, api.HasCode(Claim(t.Context(), store, "cluster"), api.Code_REFUSED))
	require.Empty(t, names(t, store, ""))
}

func TestSweepFollowsAListingOfSeveralPages(t *testing.T) {
	endpoint, _ := s3test.Serve(t)
	store, err := blob.Open(t.Context(), "s3://test?endpoint="+endpoint)
	require.NoError(t, err)
	var group errgroup.Group
	group.SetLimit(64)
	for i := range 1100 {
		group.Go(func() error { return store.Put(t.Context(), fmt.Sprintf("data/1/w%04d-0.pack", i), []byte("x")) })
	}
	require.NoError(t, group.Wait())
	require.NoError(t, Sweep(t.Context(), store, []string{chain.DataPrefix(1)}, func() ([]string, error) {
		return []string{"data/1/w1050-"}, store.Put(t.Context(), "data/1/x-0.pack", []byte("a later owner's"))
	}))
	require.Equal(t, []string{"data/1/w1050-0.pack", "data/1/x-0.pack"}, names(t, store, ""))
}

// P8: the reader goes on from the originals at whichever row it meets the damage.
func TestEachDamagedFileOfAMergedLinkCostsNoRowAndIsNamed(t *testing.T) {
	store := threeLinks(t, "").Store()
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	m, plan := catalog[0].DraftMerged(chain.Run{Last: 2})
	w := pack.NewWriter(store, "data/merged-", pack.Limits{BlockBytes: 1, ObjectBytes: 1})
	require.NoError(t, Compact(t.Context(), store, plan, true, w))
	m.Root, err = w.EndRun(t.Context())
	require.NoError(t, err)
	_, err = w.Close(t.Context())
	require.NoError(t, err)
	manifest := chain.MergedName(m)
	require.NoError(t, store.Put(t.Context(), manifest, chain.Encode(m)))
	require.Len(t, m.Root, 3, "only the live rows")

	for _, name := range append(names(t, store, "data/merged-"), manifest) {
		intact, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), name, intact[1:]))
		require.Empty(t, exactOrRefused(t, store))
		requireNamed(t, store, name)
		require.NoError(t, store.Put(t.Context(), name, intact))
	}
}

// Whichever of a pin and an expiry's marker is written second, the chain is either refused or kept whole.
func TestPinThatRacesAnExpiryKeepsTheFilesOrFails(t *testing.T) {
	server := threeLinks(t, "")
	store := server.Store()
	publish(t, store, &chainpb.Manifest{Cluster: "cluster", Chain: 2, Start: 30, End: 40, Scope: everyKey, Introduced: everyKey})
	pin := func(job uint64) error {
		stop, err := Pin(t.Context(), store, job, chain.ID{Chain: 1}, 100)
		stop()
		return err
	}
	server.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPutIfAbsent && !call.Applied {
			return pin(7)
		}
		return nil
	})
	x := Expiry{Before: 40, Now: 100, Apply: true, ReadBack: passes, Settled: func(uint64, chain.Catalog, []uint32) (bool, error) { return false, nil }}
	result, err := x.Run(t.Context(), store)
	require.NoError(t, err)
	require.Zero(t, result.Objects)
	require.True(t, api.HasCode(pin(8), api.Code_NOT_COVERED))

	x.Now = hlc.Add(x.Now, 2*PinFor)
	_, err = x.Run(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, names(t, store, chain.PinsPrefix), "the pins of a cluster that has died lapse")
	require.Len(t, names(t, store, chain.LinksPrefix), 1)
}

// The same holds for a pin and a base. A base that is then lost or damaged is never taken for a shorter chain.
func TestPinThatRacesABaseKeepsTheFilesOrFails(t *testing.T) {
	ctx, store := t.Context(), threeLinks(t, "").Store()
	pin := func(job uint64, link uint32) error {
		stop, err := Pin(ctx, store, job, chain.ID{Chain: 1, Link: link}, 100)
		stop()
		return err
	}
	want, err := read(t, store, chain.Latest)
	require.NoError(t, err)
	name := chain.ID{Chain: 1, Link: 2}.BaseName()
	x := Expiry{Before: 99, Now: 100, Apply: true, ReadBack: passes, Settled: func(uint64, chain.Catalog, []uint32) (bool, error) { return true, nil }}
	x.Rebase = func(c *chain.Chain, link uint32, _ func(*chainpb.Manifest) error) error {
		base, plan := c.DraftBase(link)
		w := pack.NewWriter(store, "data/1/base-", pack.Limits{})
		require.NoError(t, Compact(ctx, store, plan, true, w))
		base.Root, err = w.EndRun(ctx)
		require.NoError(t, err)
		base.Writers = []string{"data/1/base-"}
		_, err = w.Close(ctx)
		return errors.Join(err, pin(7, 0), store.Put(ctx, name, chain.Encode(base)))
	}
	result, err := x.Run(ctx, store)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, result.InUse)
	require.Zero(t, result.Objects)
	require.True(t, api.HasCode(pin(7, 2), api.Code_ALREADY_EXISTS))

	require.NoError(t, pin(7, 3), "a job that builds on the base")
	_, err = x.Run(ctx, store)
	require.NoError(t, err)
	require.Empty(t, names(t, store, chain.LinksPrefix))
	got, err := read(t, store, chain.Latest)
	require.NoError(t, err)
	require.Equal(t, want, got)

	for _, harm := range []func() error{func() error { return store.Put(ctx, name, []byte("cut")) }, func() error { return store.Delete(ctx, name) }} {
		require.NoError(t, harm())
		_, err = read(t, store, chain.Latest)
		require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
	}
}

func passes(chain.Chain, ...chain.Link) error { return nil }

var everyKey = chainpb.Spans(span.Set{keys.Users})
