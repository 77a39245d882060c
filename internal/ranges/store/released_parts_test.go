package store_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// X2: parts that the first release prepared are settled as their anchors say. The records are as e96c8f4
// encoded them: parts that put "old" under "y" and "z", and the commit of the first one's attempt.
func TestPartsOfTheFirstReleaseAreSettled(t *testing.T) {
	records := []struct {
		kind           uint32
		key, id, value string
	}{
		{1, "y", "00000000000003e80000000000000001", "0a02047912160a02046111e8030000000000001901000000000000001a1b090100000000000000" +
			"11e80300000000000019e8030000000000002101004352cf4c230d2a040a02047932090a02047912036f6c64"},
		{1, "z", "00000000000003e80000000000000002", "0a02047a12160a02046111e8030000000000001902000000000000001a1b090200000000000000" +
			"11e80300000000000019e8030000000000002101004352cf4c230d2a040a02047a32090a02047a12036f6c64"},
		{2, "a", "00000000000003e80000000000000001", "0902004352cf4c230d22020479"},
	}
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		time.Sleep(time.Millisecond)
		c.Must(Put("x", "")) // Preparing would have raised the floor to the votes.
		decode := func(text string) []byte {
			data, err := hex.DecodeString(text)
			require.NoError(t, err)
			return data
		}
		for store := range wire.StoreID(3) {
			batch := c.Engine(store + 1).NewBatch()
			for _, r := range records {
				batch.SetRecord(r.kind, Key(r.key), decode(r.id), decode(r.value))
			}
			require.NoError(t, batch.Commit())
			batch.Close()
			require.NoError(t, c.Engine(store+1).Flush())
		}
		for store := range wire.StoreID(3) {
			c.Crash(store + 1)
			c.Restart(store + 1)
			time.Sleep(5 * time.Second)
		}
		c.Transfer("a", 2)
		c.Transfer("y", 3)
		committed := c.Must(Get("y", 0))
		require.Equal(t, "old", Value(committed))
		require.EqualValues(t, 946684800_000000002, committed.Rows[0].Timestamp)
		require.Empty(t, Value(c.Must(Get("z", 0))))
		c.Must(Put("z", "new"))
	})
}
