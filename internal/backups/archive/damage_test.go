package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

var tiny = pack.Limits{BlockBytes: 1, ObjectBytes: 150, IndexRefs: 2}

// threeLinks builds a chain whose links end at 10, 20 and 30, and whose values all start with tag.
func threeLinks(t *testing.T, tag string) *blobtest.Faulty {
	server := s3test.Start(t)
	store := server.Store()
	require.NoError(t, Claim(t.Context(), store, "cluster"))
	publish(t, store, draft(t, store, tiny, 10, put("a", 5, tag+"1"), put("b", 5, tag+"1"), put("c", 5, tag+"1")))
	publish(t, store, draft(t, store, tiny, 20, put("a", 15, tag+"2")))
	publish(t, store, draft(t, store, tiny, 30, del("b", 25), put("d", 25, tag+"3")))
	return server
}

var threeStates = map[hlc.Timestamp][]string{
	10:           {"a=1", "b=1", "c=1"},
	20:           {"a=2", "b=1", "c=1"},
	30:           {"a=2", "c=1", "d=3"},
	chain.Latest: {"a=2", "c=1", "d=3"},
}

// exactOrRefused reads every time, and returns those that were refused.
func exactOrRefused(t *testing.T, store blob.Store) (refused []hlc.Timestamp) {
	for at, want := range threeStates {
		got, err := read(t, store, at)
		if err == nil {
			require.Equal(t, want, got, "at %d", at)
			continue
		}
		require.Contains(t, []api.Code{api.Code_DAMAGED, api.Code_NOT_COVERED}, api.AsError(err).Code, err)
		refused = append(refused, at)
	}
	slices.Sort(refused)
	return refused
}

func requireNamed(t *testing.T, store blob.Store, name string) {
	_, err := Verify(t.Context(), store)
	require.True(t, api.HasCode(err, api.Code_DAMAGED), "%s: %v", name, err)
	require.ErrorContains(t, err, name)
}

func TestRowPutInFirstLinkAndDeletedInThirdStaysDeleted(t *testing.T) {
	require.Empty(t, exactOrRefused(t, threeLinks(t, "").Store()))
}

// P8, B3: a window never spans a missing link, and the head marker shows that even the last is missing.
func TestEachMissingManifestEndsTheWindow(t *testing.T) {
	for link, refused := range [][]hlc.Timestamp{{10, 20, 30, chain.Latest}, {20, 30, chain.Latest}, {30, chain.Latest}} {
		store, name := threeLinks(t, "").Store(), chain.ID{Chain: 1, Link: uint32(link)}.ManifestName()
		require.NoError(t, store.Delete(t.Context(), name))
		require.Equal(t, refused, exactOrRefused(t, store))
		requireNamed(t, store, name)

		catalog, err := Load(t.Context(), store)
		require.NoError(t, err)
		require.Len(t, catalog.Windows(nil), min(link, 1))
		_, err = catalog.Draft("cluster", nil, false)
		require.True(t, api.HasCode(err, api.Code_DAMAGED), "the place of a lost link must not be taken again")
		full, err := catalog.Draft("cluster", nil, true)
		require.NoError(t, err)
		require.Equal(t, hlc.Timestamp(10*link), full.Start, "a new chain covers what the damage lost")
	}
}

// P8: every byte of every file is under some checksum.
func TestAnyFlippedByteOrCutOffFileIsFoundAndNeverRead(t *testing.T) {
	store := threeLinks(t, "").Store()
	for object, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		intact, err := store.Get(t.Context(), object.Name)
		require.NoError(t, err)
		for i := 0; i < len(intact); i += s3test.Stride {
			flipped := slices.Clone(intact)
			flipped[i] ^= 1 << (i % 8)
			for _, damaged := range [][]byte{flipped, intact[:i]} {
				require.NoError(t, store.Put(t.Context(), object.Name, damaged))
				exactOrRefused(t, store)
				requireNamed(t, store, object.Name)
			}
		}
		if strings.HasPrefix(object.Name, "data/") {
			require.NoError(t, store.Delete(t.Context(), object.Name))
			require.NotEmpty(t, exactOrRefused(t, store))
			requireNamed(t, store, object.Name)
		}
		require.NoError(t, store.Put(t.Context(), object.Name, intact))
	}
	report, err := Verify(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, uint64(6), report.Versions)
}

// P8: the stranger has the same cluster, times and places, and its objects are there to be read.
func TestLinkFromAnotherChainIsRefused(t *testing.T) {
	for link := range uint32(3) {
		for _, markers := range []bool{true, false} {
			store, other := threeLinks(t, "").Store(), threeLinks(t, "other").Store()
			name := chain.ID{Chain: 1, Link: link}.ManifestName()
			for object, err := range other.List(t.Context(), "") {
				require.NoError(t, err)
				if object.Name == name || strings.HasPrefix(object.Name, "data/"+string('1'+rune(link))) {
					file, err := other.Get(t.Context(), object.Name)
					require.NoError(t, err)
					require.NoError(t, store.Put(t.Context(), object.Name, file))
				} else if strings.HasPrefix(object.Name, chain.HeadsPrefix) && !markers {
					require.NoError(t, store.Delete(t.Context(), object.Name))
				}
			}
			require.Contains(t, exactOrRefused(t, store), hlc.Timestamp(10*(link+1)))
			requireNamed(t, store, chain.LinksPrefix)
		}
	}
}

// B3: whichever file cannot be had, the answer is not that of a shorter chain.
func TestUnreachableNeverMeansAbsent(t *testing.T) {
	server := threeLinks(t, "")
	last := chain.ID{Chain: 1, Link: 2}
	for _, name := range []string{last.ManifestName(), last.HeadName(), chain.LinksPrefix, chain.HeadsPrefix, "data/30-0.pack"} {
		server.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Name == name {
				return blobtest.Unreachable()
			}
			return nil
		})
		_, err := read(t, server.Store(), chain.Latest)
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), "%s: %v", name, err)
		_, err = Verify(t.Context(), server.Store())
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), "%s: %v", name, err)
	}
}

// B3.
func TestConcurrentIncrementalsNeverForkTheChain(t *testing.T) {
	store := threeLinks(t, "").Store()
	results := make([]error, 4)
	var start, racers sync.WaitGroup
	start.Add(1)
	for i := range results {
		m := draft(t, store, tiny, hlc.Timestamp(40+i), put("e", 35, "4"))
		racers.Go(func() {
			start.Wait()
			_, results[i] = Publish(t.Context(), store, m)
		})
	}
	start.Done()
	racers.Wait()
	losers := slices.DeleteFunc(results, func(err error) bool { return err == nil })
	require.Len(t, losers, 3)
	for _, err := range losers {
		require.True(t, api.HasCode(err, api.Code_ALREADY_EXISTS), err)
	}
	report, err := Verify(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, 4, report.Links)
}

// B3.
func TestLostReplyToAManifestIsSettledByReadingBack(t *testing.T) {
	server := threeLinks(t, "")
	m := draft(t, server.Store(), tiny, 40, put("e", 35, "4"))
	server.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPutIfAbsent && call.Applied {
			return blobtest.Unreachable()
		}
		return nil
	})
	publish(t, server.Store(), m)
	state, err := read(t, server.Store(), chain.Latest)
	require.NoError(t, err)
	require.Contains(t, state, "e=4")
}

// careless is a server that takes every conditional write.
type careless struct{ blob.Store }

func (c careless) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return c.Put(ctx, name, data)
}

func TestClaimRefusesAnotherClustersURLAndAServerWithoutPutIfAbsent(t *testing.T) {
	store, refused := threeLinks(t, "").Store(), api.Errorf(api.Code_REFUSED, "")
	require.True(t, errors.Is(Claim(t.Context(), store, "other"), refused))
	require.True(t, errors.Is(Claim(t.Context(), careless{store}, "other"), refused))
	require.NoError(t, Claim(t.Context(), store, "cluster"))
	require.ErrorContains(t, Claim(t.Context(), careless{s3test.Start(t).Store()}, "cluster"), "conditional writes")
}

// B7.
func TestRowOfAnImportWithNoStatusIsDamage(t *testing.T) {
	store, row := s3test.Start(t).Store(), put("a", 5, "imported")
	row.Import = 7
	publish(t, store, draft(t, store, tiny, 10, row))
	_, err := read(t, store, 10)
	require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
	requireNamed(t, store, "import 7")
}
