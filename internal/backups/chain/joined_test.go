package chain

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
)

// B12.
func TestWeekOfLinksStaysShortAndCopiesEachVersionFewTimes(t *testing.T) {
	const week = 60_480
	c, copied := Chain{Number: 1}, 0
	var hashes [][]byte
	for number := range uint32(week) {
		hash := sha256.Sum256(fmt.Append(nil, number))
		m := &chainpb.Manifest{Chain: 1, Link: number, Start: uint64(number), End: uint64(number) + 1}
		if number%10_000 == 0 {
			m.Introduced = chainpb.Spans(between("a", "b"))
		}
		c.Links, hashes = append(c.Links, Link{m, hash[:]}), append(hashes, hash[:])
		for runs := c.Joins(MaxLinks); len(runs) > 0; runs = c.Joins(MaxLinks) {
			for _, run := range runs {
				require.False(t, slices.ContainsFunc(c.In(run)[1:], func(l Link) bool { return len(l.Introduced) > 0 }))
				joined, _ := c.DraftJoined(run)
				c.Links = slices.Replace(c.Links, c.index(run.First), c.index(run.Last)+1, Link{joined, c.link(run.Last).Hash})
				copied += run.Len()
			}
		}
		if len(c.Links) > MaxLinks {
			t.Fatalf("%d links at number %d", len(c.Links), number)
		}
	}
	require.Less(t, copied, 3*week)
	for number := 0; number < week; number += 997 {
		require.True(t, Catalog{c}.Holds(hashes[number]))
	}
	for i, l := range c.Links[1:] {
		require.Equal(t, c.Links[i].End, l.Start)
	}
}

func TestOnlyExactNamesAreTheChainsFiles(t *testing.T) {
	for _, name := range []string{"links/000001-1000000.manifest", "heads/000002-000003", "joined/000001-000001-000064.manifest", "expired/000007"} {
		f, ok := ParseName(name)
		require.True(t, ok, name)
		require.Equal(t, name, f.Name())
	}
	for _, name := range []string{
		"", "links", "links/", "links/.DS_Store", "links/000001-000002.manifest.bak", "links/1-2.manifest", "links/old/000001-000002.manifest",
		"expired/000001 copy", "expired/000001-000002", "joined/000001-000009-000002.manifest", "data/000001-000002.manifest",
	} {
		_, ok := ParseName(name)
		require.False(t, ok, name)
	}
}

func TestJoinedLinkThatABaseCutsThroughGivesWayToItsOriginals(t *testing.T) {
	joined, link := File{JoinedPrefix, 1, Run{1, 64}}, File{LinksPrefix, 1, Run{40, 40}}
	require.False(t, NewLayout([]File{joined}).Needs(link))
	cut := NewLayout([]File{joined, {BasesPrefix, 1, Run{30, 30}}})
	require.True(t, cut.Needs(link))
	require.False(t, cut.Needs(joined))
}
