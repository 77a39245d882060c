package restore_test

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Release c0f6c2cb wrote the chains in this folder. Each began while its cluster was empty, and is of the prefix k/ unless its name says "all".
// One cluster then got k/old as a standby, which the chains "across" lack. The other had it written. Both went on to write k/new.
const olderChains = "testdata/c0f6c2cb/"

const neverStandby = "?never_standby=true"

// B10.
func TestChainThatMayCrossAPromotionIsReadOnlyOnItsReadersWord(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct{ refused, sound bool }{
		"across": {refused: true}, "across-base": {refused: true}, "across-all-base": {refused: true},
		"sound": {true, true}, "sound-base": {true, true}, "sound-all-base": {sound: true},
	} {
		t.Run(name, func(t *testing.T) {
			url := "file://" + olderChains + name
			a, err := waybill.OpenArchive(t.Context(), url)
			require.NoError(t, err)
			for _, err := range []error{failureOf(a.Verify(t.Context())), failureOf(a.Fingerprint(t.Context(), waybill.Latest, nil))} {
				if want.refused {
					require.ErrorIs(t, err, waybill.ErrRefused)
					require.ErrorContains(t, err, "never_standby=true")
				} else {
					require.NoError(t, err)
				}
			}
			if want.sound {
				a, err = waybill.OpenArchive(t.Context(), url+neverStandby)
				require.NoError(t, err)
				require.NoError(t, failureOf(a.Verify(t.Context())))
				sum, err := a.Fingerprint(t.Context(), waybill.Latest, nil)
				require.NoError(t, err)
				require.EqualValues(t, 2, sum.Rows)
			}
		})
	}
}

// B10.
func TestClusterTakesAChainThatMayCrossAPromotionOnlyOnItsReadersWord(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	c, standby, files := start(t, 1, blobs), start(t, 1, blobs), os.DirFS(olderChains+"sound")
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(files, name)
		require.NoError(t, err)
		return c.store(chainURL).Put(t.Context(), name, data)
	}))
	latest := waybill.RestoreOptions{AsOf: waybill.Latest}
	require.ErrorContains(t, failureOf(c.db.Restore(t.Context(), chainURL, latest)), "never_standby=true")
	require.ErrorContains(t, failureOf(standby.db.StartStandby(t.Context(), chainURL)), "never_standby=true")

	require.NoError(t, failureOf(c.db.Restore(t.Context(), chainURL+neverStandby, latest)))
	require.Equal(t, state{"k/old": "own", "k/new": "v"}, c.scan(""))
	require.NoError(t, failureOf(standby.db.StartStandby(t.Context(), chainURL+neverStandby)))
}

// B10.
func TestNewLinkSaysWhetherItsClustersOlderChainsCrossAPromotion(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	c.backUp()
	newer := c.catalog()[0]
	require.Equal(t, new(uint64(0)), newer.Last().OwnFrom)

	for promoted, wantLinks := range map[bool]int{false: 2, true: 1} {
		store, err := archive.OpenDirectory("file://"+olderChains+"across", nil)
		require.NoError(t, err)
		catalog, err := archive.Load(t.Context(), store)
		require.NoError(t, err)
		link := newer.Last().CloneVT()
		link.Chain, link.Cluster, link.End = 2, catalog[0].Last().Cluster, catalog[0].Last().End+1
		if promoted {
			link.OwnFrom = new(catalog[0].FullEnd() + 1)
		}
		catalog = append(catalog, chain.Chain{Number: 2, Links: []chain.Link{{Manifest: link}}})
		require.Equal(t, promoted, catalog.EndAtPromotion(promoted) != nil, "the cluster's word goes before the reader's")
		require.Len(t, catalog[0].Links, wantLinks)
	}
}
