package restore_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// given is what a feed gave: its versions, and each cursor with the number of versions before it.
type given struct {
	versions []string
	cursors  map[waybill.Cursor]int
}

func (s served) take(events iter.Seq2[waybill.Event, error]) given {
	g := given{cursors: map[waybill.Cursor]int{}}
	for e, err := range events {
		require.NoError(s.t, err)
		if e.Resolved == 0 {
			g.versions = append(g.versions, fmt.Sprintf("%s %d %d", e.Key, e.Timestamp, len(e.Value)))
		}
		if e.Cursor != "" {
			g.cursors[e.Cursor] = len(g.versions)
		}
	}
	return g
}

// feeds returns the cluster's feed of all keys, and the chain's. Both end where the chain does.
func (s served) feeds() []func(waybill.FeedOptions) given {
	archive := s.open()
	links := archive.Links()
	return []func(waybill.FeedOptions) given{
		func(o waybill.FeedOptions) given {
			o.Until = links[len(links)-1].End
			return s.take(s.db.Feed(s.patience(), waybill.Span{}, o))
		},
		func(o waybill.FeedOptions) given { return s.take(archive.Feed(s.patience(), nil, o)) },
	}
}

func requireSameVersions(t *testing.T, want, got []string) {
	t.Helper()
	require.True(t, slices.Equal(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got))), "%d versions in place of %d", len(got), len(want))
}

// F3. The cluster's one period spans three links.
func TestEveryCursorOfAClusterOrAChainResumesInBoth(t *testing.T) {
	t.Parallel()
	c := startServed(t)
	c.link(waybill.BackupOptions{})
	scanned := c.scanned()
	c.write(state{"a": "1", "z": "1"})
	c.link(waybill.BackupOptions{})
	imported := state{}
	for i := range 28_000 {
		imported[fmt.Sprint("m/", i)] = "v"
	}
	_, err := c.db.CommitImport(t.Context(), c.hold(imported))
	require.NoError(t, err)
	c.link(waybill.BackupOptions{})
	c.write(state{"a": "2", "y": "2", "z": "2"})
	c.link(waybill.BackupOptions{})

	feeds := c.feeds()
	for _, first := range feeds {
		all := first(waybill.FeedOptions{Cursor: scanned})
		require.Len(t, all.versions, 28_005)
		within := 0
		for cursor, before := range all.cursors {
			if before > 100 && before < 27_000 {
				within++
			} else if before < 100 {
				continue
			}
			for _, second := range feeds {
				requireSameVersions(t, all.versions[before:], second(waybill.FeedOptions{Cursor: cursor}).versions)
			}
		}
		require.Equal(t, 1, within)
	}

	// One part comes from each.
	var together []string
	for i, feed := range feeds {
		part := feed(waybill.FeedOptions{Cursor: scanned, Part: waybill.Part{Index: uint32(i + 1), Of: 2}})
		require.InDelta(t, 14_000, len(part.versions), 500)
		together = append(together, part.versions...)
	}
	requireSameVersions(t, feeds[0](waybill.FeedOptions{Cursor: scanned}).versions, together)
}

func TestCursorAmongOneKeysVersionsResumes(t *testing.T) {
	t.Parallel()
	c := startServed(t)
	c.link(waybill.BackupOptions{})
	scanned := c.scanned()
	c.write(state{"z": "early"})
	for range 36 {
		c.write(state{"k": strings.Repeat("v", 1<<20)})
	}
	c.link(waybill.BackupOptions{})
	feeds := c.feeds()
	all := feeds[1](waybill.FeedOptions{Cursor: scanned})
	require.Len(t, all.cursors, 2)
	for cursor, before := range all.cursors {
		for _, feed := range feeds {
			requireSameVersions(t, all.versions[before:], feed(waybill.FeedOptions{Cursor: cursor}).versions)
		}
	}
}

// F5.
func TestCursorOfALinkThatTheClusterHasLostIsRefused(t *testing.T) {
	t.Parallel()
	c := startServed(t)
	ofChain := func() waybill.Cursor {
		c.link(waybill.BackupOptions{})
		cursor, err := c.open().Cursor(waybill.Latest, nil)
		require.NoError(t, err)
		return cursor
	}
	kept := ofChain()
	saved := c.coldCopy()
	c.write(state{"k": "lost"})
	lost := ofChain()
	c.putBack(saved)
	_, err := c.resume(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	_, err = c.resume(kept)
	require.NoError(t, err)
}
