package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func inThreeZones(s stage) { s.dealZones() }

func (s stage) set(name, value string) {
	_, err := s.db.SetSetting(s.within(patience), name, value)
	require.NoError(s.t, err)
}

// deal splits off a range at each key, with one call that spreads them over the nodes.
func (s stage) deal(keys []string) {
	var bounds [][]byte
	for _, key := range keys {
		bounds = append(bounds, []byte(key))
	}
	require.NoError(s.t, s.db.Split(s.within(patience), bounds...))
}

// addRows writes 32 KiB to each key's range in each round. A round takes 8 s, and no write may be refused.
func (s stage) addRows(keys []string, rounds int) {
	value := make([]byte, 32<<10)
	for range rounds {
		for _, key := range keys {
			_, _ = rand.Read(value)
			_, err := s.db.Put(s.within(patience), fmt.Appendf(nil, "%s/%s", key, number()), value)
			require.NoError(s.t, err)
			time.Sleep(8 * time.Second / time.Duration(len(keys)))
		}
	}
}

// zonesOf returns in how many zones each key's range has replicas, as a set.
func (s stage) zonesOf(keys []string) (counts []int) {
	for _, key := range keys {
		zones := map[string]bool{}
		for _, node := range s.rangeOf(key).Replicas {
			zones[s.node(node).zone] = true
		}
		counts = append(counts, len(zones))
	}
	return slices.Compact(slices.Sorted(slices.Values(counts)))
}

// Two thirds of so small a disk may be filled, so each begins halfway to that.
func TestLostZoneFillsNoDiskAndGetsItsReplicasBack(t *testing.T) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		keys := numbered(32)
		s.deal(keys)
		s.set("range_size", "1MiB")
		s.set("dead_after", "15s")
		s.addRows(keys, 4)
		time.Sleep(10 * time.Second)
		for _, m := range s.machines {
			m.size.Store(3 * tableBytes(m.disk, dataDir))
		}
		s.node(3).crash()
		s.node(6).crash()
		time.Sleep(time.Minute)
		s.addRows(keys, 1)
		require.Contains(t, fmt.Sprint(s.status().Problems), `Zone "c" is down`)
		require.Equal(t, []int{3}, s.zonesOf(keys), "the zone was rebuilt without ample room")

		for _, m := range s.machines {
			m.size.Store(16 << 20)
		}
		time.Sleep(time.Minute)
		require.Equal(t, []int{2}, s.zonesOf(keys))
		s.node(3).start(0)
		s.node(6).start(0)
		time.Sleep(time.Minute)
		require.Equal(t, []int{3}, s.zonesOf(keys))
		s.requireServed("k")
	})
}

// An even share would be three times what the small disk takes.
func TestSmallDiskRefusesNoWrite(t *testing.T) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		keys := numbered(32)
		s.deal(keys)
		s.set("range_size", "1MiB")
		for _, m := range s.machines {
			m.size.Store(32 << 20)
		}
		s.node(6).size.Store(3 << 19)
		s.addRows(keys, 6)
		require.Equal(t, []int{3}, s.zonesOf(keys))
		require.Empty(t, s.status().Problems)
	})
}

// So few requests would neither split a range nor move a lease, if they counted by their number.
func TestFewHeavyScansAreSpread(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys, txn := numbered(1000), waybill.NewTxn()
		for _, key := range keys {
			txn = txn.Put([]byte(key), make([]byte, 4<<10))
		}
		_, err := s.db.Exec(s.within(patience), txn)
		require.NoError(t, err)
		stop := keepCalling(10*time.Millisecond, func(ctx context.Context) {
			first := mathrand.IntN(len(keys) - 80)
			for _, err := range s.db.Scan(ctx, waybill.Span{From: []byte(keys[first]), To: []byte(keys[first+80])}) {
				assert.True(t, err == nil || ctx.Err() != nil, err)
			}
		})
		time.Sleep(20 * time.Second)
		stop()
		holders := map[int]bool{}
		for i := 50; i < len(keys); i += 100 {
			holders[s.rangeOf(keys[i]).Leaseholder] = true
		}
		require.Len(t, holders, 3)
	})
}
