package rescue_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// N5: the revert puts back one value whose entry has been swept, and another that no index could take.
func TestIndexIsRefusedAfterARecoveryUntilItIsFilledAgain(t *testing.T) {
	c := start(t, 3)
	c.stopThird()
	at := func(depot string) (found int, err error) {
		for _, err = range c.db.Lookup(c.ctx, waybill.Where("by-depot", depot)) {
			found++
		}
		return found, err
	}
	c.put(key(1), `{"depot":"Oslo"}`)
	whole := must(c.db.Put(c.ctx, key(2), []byte(`{"note":"`+strings.Repeat("n", 2000)+`"}`)))
	c.put(key(2), "short")
	for _, field := range []string{"depot", "note"} {
		must(c.db.CreateIndex(c.ctx, waybill.Index{Name: "by-" + field, Prefix: []byte("k/"), Fields: []string{field}}, waybill.IndexOptions{}))
	}
	c.put(key(1), `{"depot":"Riga"}`)
	require.Zero(t, must(at("Oslo")))
	time.Sleep(2 * time.Second)
	require.Zero(t, must(c.db.CheckIndex(c.ctx, "by-depot")).Stale)

	c.applyWhole(*c.planFor(2, 3), whole)
	c.SetAlone(0)
	c.Launch(0)
	c.AwaitReady(0)
	found, err := at("Oslo")
	for ; err != nil; found, err = at("Oslo") {
		require.ErrorIs(t, err, waybill.ErrRefused)
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(t, 1, found)
}
