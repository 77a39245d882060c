package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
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

// readsAt returns the reads of the key m whose callers have named no time, but go on from an earlier read's.
func readsAt(at hlc.Timestamp) map[string]*wire.Request {
	page, pageInTxn, get, uncertainGet := scanOf("l", "n"), scanOf("l", "n"), Get("m", at), Get("m", at)
	page.Scan.Timestamp, page.Scan.OfPresent = at, true
	pageInTxn.Scan.Timestamp, pageInTxn.InTxn = at, true
	get.InTxn = true
	uncertainGet.InTxn, uncertainGet.Get.UncertainUntil = true, hlc.Max
	return map[string]*wire.Request{"a later page": page, "a transaction's page": pageInTxn, "a get": get, "an uncertain get": uncertainGet}
}

// I10, bug 3124: the reads have a time from between the reservation and the vote.
func TestReadThatBeganDuringARestoreNeverFindsItsTargetEmpty(t *testing.T) {
	for name, commitsFirst := range map[string]bool{"after its promise": false, "after its commit": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Must(Put("a", "v"))
				c.Transfer("m", 1)
				before := c.Must(Get("a", 0)).Timestamp
				restore := beginLoad(c, 1, "restored", wire.ImportStep_RESERVE).ingest("m")
				during := c.Must(Get("a", 0)).Timestamp
				vote := restore.promise()
				if commitsFirst {
					restore.commit(vote)
				}
				answers := map[string]<-chan *wire.Response{}
				for kind, read := range readsAt(during) {
					answers[kind] = c.Start(1, read)
				}
				if !commitsFirst {
					time.Sleep(20 * time.Millisecond)
					restore.commit(vote)
				}
				for kind, answer := range answers {
					r := <-answer
					assert.True(t, r.Uncertain || r.Error.GetCode() == api.Code_SPAN_BUSY, "%s: %v", kind, r)
				}
				require.Empty(t, c.Must(Get("m", during)).Rows, "a time that its caller has named stays readable")
				for kind, read := range readsAt(before) {
					require.Empty(t, c.Must(read).Rows, "%s began before the restore", kind)
				}
			})
		})
	}
}

// I10: the read waits for the outcome, and is not refused for a restore that then brings nothing.
func TestReadThatMeetsAPromisedRestoreIsAnsweredOnceThatIsAborted(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("m", 1)
		restore := beginLoad(c, 1, "restored", wire.ImportStep_RESERVE).ingest("m")
		during := c.Must(Get("a", 0)).Timestamp
		restore.promise()
		answer := c.Start(1, readsAt(during)["a later page"])
		time.Sleep(20 * time.Millisecond)
		require.Empty(t, answer)
		restore.step(wire.ImportStep_FENCE)
		r := <-answer
		require.Nil(t, r.Error)
		require.False(t, r.Redirect)
		require.Empty(t, r.Rows)
	})
}
