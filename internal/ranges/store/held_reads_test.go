package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Bug 4042: each answer is slow to be taken, as behind the lock of a busy stream, and has its value in memory until then.
func TestReadsThatWereHeldTogetherAreNotAllInMemoryAtOnce(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("m", 1)
		load := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("m")
		vote := load.promise()
		var mu sync.Mutex
		var inMemory, most int
		var reads sync.WaitGroup
		for range 500 {
			reads.Add(1)
			c.Store(1).Submit(Get("m", 0), func(r *wire.Response) {
				defer reads.Done()
				assert.Contains(t, Value(r), "imported")
				mu.Lock()
				inMemory++
				most = max(most, inMemory)
				mu.Unlock()
				time.Sleep(5 * time.Millisecond)
				mu.Lock()
				inMemory--
				mu.Unlock()
			})
		}
		load.commit(vote)
		reads.Wait()
		require.LessOrEqual(t, most, 32)
	})
}
