package restore_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/crashfs"
)

// moveBesideCopies copies all disks, and then moves an indexed row from Oslo to Riga. Its first entry is swept.
func moveBesideCopies(t *testing.T) (*cluster, copies) {
	c := apart(t)
	move := func(depot string) {
		_, err := c.db.Put(c.patience(), []byte("s/1"), []byte(`{"depot":"`+depot+`"}`))
		require.NoError(t, err)
	}
	move("Oslo")
	_, err := c.db.CreateIndex(c.patience(), waybill.Index{Name: "by-depot", Prefix: []byte("s/"), Fields: []string{"depot"}}, waybill.IndexOptions{})
	require.NoError(t, err)
	saved := c.coldCopy()
	move("Riga")
	require.Zero(t, c.firstCountAt("Oslo"))
	time.Sleep(3 * time.Second)
	c.awaitGossipOfRuns()
	return c, saved
}

// firstCountAt returns the first answer of a lookup that is tried until it gets one.
func (c *cluster) firstCountAt(depot string) (found int) {
	c.eventually("a lookup", func() bool {
		found = 0
		for _, err := range c.db.Lookup(c.patience(), waybill.Where("by-depot", depot)) {
			if err != nil {
				return false
			}
			found++
		}
		return true
	})
	return found
}

// N2, N5, F4.
func TestIndexThatHasLostEntriesAnswersOnlyOnceItIsFilledAgain(t *testing.T) {
	c, saved := moveBesideCopies(t)
	maps.DeleteFunc(saved.disks, func(i int, _ *crashfs.FS) bool { return i >= 3 })
	c.putBack(saved)
	require.Equal(t, 1, c.firstCountAt("Riga"))
}

// N5, F4.
func TestRowThatWentBackShowsOnlyOnceNoLookupMissesIt(t *testing.T) {
	c, saved := moveBesideCopies(t)
	c.putBack(ofUsers(saved))
	c.eventually("the row that went back", func() bool {
		value, _ := c.db.Get(c.patience(), []byte("s/1"))
		return string(value) == `{"depot":"Oslo"}`
	})
	require.Equal(t, 1, c.firstCountAt("Oslo"))
}
