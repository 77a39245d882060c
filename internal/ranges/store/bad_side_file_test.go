package store_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// crashBesideBadTable has store 1 log a table as the leader, and crash before its engine has that. The table's file then goes bad.
func crashBesideBadTable(c *Cluster, replicated bool) {
	step := func(step wire.ImportStep_Step, block []byte) *wire.Request {
		return &wire.Request{Key: Key("i"), End: Key("j"), ImportStep: &wire.ImportStep{Import: importID, Step: step, OnExisting: wire.ImportStep_REPLACE, Block: block}}
	}
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	c.CopyTime = time.Minute
	c.Transfer("i", 1)
	c.Must(step(wire.ImportStep_BEGIN, nil))
	time.Sleep(5 * time.Second)
	putBack := c.CopyEngine(1)
	c.GetPermits("a")
	c.Cut(1, !replicated)
	c.Start(1, step(wire.ImportStep_INGEST, rows.Append(nil, rows.Entry{Key: Key("i"), Value: value})))
	time.Sleep(100 * time.Millisecond)
	c.Crash(1)
	putBack()
	c.LoseSideFiles(1)
	c.Cut(1, false)
}

// Its log is the longest, so it would win each election, and could never commit.
func TestRangeGoesOnWithoutAnEntryWhoseOnlySideFileIsBad(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		crashBesideBadTable(c, false)
		c.Restart(1)
		require.Error(c.T, c.Log(1).Spoiled())
		_, err := c.DoWithin(3*time.Second, Put("k", "v"))
		require.NoError(c.T, err)
		require.Eventually(c.T, func() bool { return c.Log(1).Spoiled() == nil }, 10*time.Second, time.Second)
		c.Transfer("k", 1)
		require.Equal(c.T, "v", Value(c.Must(Get("k", 0))))
	})
}

func TestBadSideFileCostsTheStoreOnlyIfNoCopyComes(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		crashBesideBadTable(c, true)
		c.Cut(1, true)
		c.Restart(1)
		time.Sleep(c.CopyTime / 2)
		require.NoError(c.T, c.Log(1).Damage())
		time.Sleep(c.CopyTime)
		require.True(c.T, api.HasCode(c.Log(1).Damage(), api.Code_DAMAGED))
		c.Cut(1, false)
		require.Eventually(c.T, func() bool { return c.Log(1).Damage() == nil && c.Log(1).Spoiled() == nil }, time.Minute, time.Second)
		c.Transfer("k", 1)
	})
}
