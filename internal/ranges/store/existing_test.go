package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestImportDoesNotFailOnAKeyWhoseDeletionHasCommitted(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		begin := stepRequest(wire.ImportStep_BEGIN, 0)
		begin.ImportStep.OnExisting = wire.ImportStep_FAIL
		walk(c, begin)
		ingest := stepRequest(wire.ImportStep_INGEST, 0)
		ingest.Key, ingest.ImportStep.Block = Key("m"), rows.Append(nil, rows.Entry{Key: Key("m")})
		c.Must(Put("m", "old"))
		require.Len(t, c.Must(ingest).Rows, 1, "the key exists")

		commit, now := Put("a", "anchor"), uint64(time.Now().UnixNano())
		commit.Commit.Attempt, commit.Commit.Parts = &wire.Attempt{Nonce: 1, Born: now, Priority: now}, [][]byte{Key("m")}
		commit.Commit.MinTimestamp = c.Must(&wire.Request{Key: Key("m"), Prepare: &wire.Prepare{
			Id: commit.Commit.Id, Attempt: commit.Commit.Attempt, Txn: &wire.Txn{Writes: []*wire.Write{{Key: Key("m"), Kind: wire.Write_DELETE}}},
		}}).Timestamp
		c.Must(commit)
		require.Empty(t, c.Must(ingest).Rows)
	})
}
