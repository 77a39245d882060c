package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// I10, bug 3124: the get has chosen its time when it finds that it needs the disk.
func TestGetThatIsOvertakenByARestoreNeverFindsItsTargetEmpty(t *testing.T) {
	for name, commitsFirst := range map[string]bool{"by its promise": false, "by its commit": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				restore := beginLoad(c, 1, "restored", wire.ImportStep_RESERVE).ingest("m")
				c.Transfer("m", 1)
				c.Must(Put("z", "v")) // It waits for the ingest to apply.
				require.NoError(t, c.Engine(1).Flush())
				answer := make(chan *wire.Response, 1)
				rest := c.Store(1).TryBrief(Get("m", 0), func(r *wire.Response) { answer <- r })
				require.NotNil(t, rest)
				vote := restore.promise()
				if !commitsFirst {
					go rest()
					time.Sleep(100 * time.Millisecond)
				}
				restore.commit(vote)
				if commitsFirst {
					rest()
				}
				require.Contains(t, Value(<-answer), "restored")
			})
		})
	}
}
