package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// crowd gives the only replica of a prefix's range past imports of the longest keys, until their records have about so many bytes.
// Running them would write the whole list at each step.
func crowd(c *Cluster, prefix string, bytes int) {
	id := c.Route(prefix).Range.Id
	c.Stop(1)
	c.Restart(1)
	m, err := replica.Load(c.Engine(1).Local, id)
	require.NoError(c.T, err)
	for i := range bytes / (2 * api.MaxKeyBytes) {
		key := fmt.Sprintf("%s%0*d", prefix, api.MaxKeyBytes-2, i)
		m.State.Imports = append(m.State.Imports, &command.Import{
			Id: id<<32 + uint64(i), Phase: command.Import_COMMITTED, Timestamp: m.Progress.Floor, Spans: []*wire.Span{{Start: Key(key + "a"), End: Key(key + "z")}},
		})
	}
	require.NoError(c.T, replica.CommitLocals(c.Engine(1), replica.Locals(m)))
	require.NoError(c.T, c.Engine(1).Flush())
	c.Crash(1)
	c.Restart(1)
}

func TestRangeThatRemembersTooManyImportsRefusesTheNext(t *testing.T) {
	Run(t, 1, func(c *Cluster) {
		c.Must(stepRequest(wire.ImportStep_BEGIN, 0))
		crowd(c, "a", 16<<20)
		next := stepRequest(wire.ImportStep_BEGIN, 0)
		next.ImportStep.Import++
		requireCode(c, api.Code_REFUSED, next)

		// One that has begun can end, and a split makes room.
		c.Must(stepRequest(wire.ImportStep_FENCE, 0))
		c.Split("b")
		time.Sleep(time.Second)
		next.ImportStep.StatusTime = uint64(time.Now().UnixNano())
		c.Must(next)
	})
}

func TestRangesThatRememberTooManyImportsDoNotMerge(t *testing.T) {
	Run(t, 1, func(c *Cluster) {
		c.Split("m")
		crowd(c, "a", 1<<20)
		crowd(c, "n", 15<<20)
		requireCode(c, api.Code_REFUSED, c.Merge("a"))
		c.Must(Put("n", "thawed"))
	})
}

// A node checks its callers' keys too. But the holder is the last that can refuse.
func TestHolderProposesNothingThatTheStoreCannotHold(t *testing.T) {
	long := "h" + strings.Repeat("x", 1<<16)
	zeroes := "h" + strings.Repeat("\x00", 1<<15) // Each takes two bytes in a record's key.
	ingest := stepRequest(wire.ImportStep_INGEST, 0)
	ingest.ImportStep.Block = rows.Append(nil, rows.Entry{Key: Key(long)})
	for name, request := range map[string]func() *wire.Request{
		"a row":           func() *wire.Request { return Put(long, "") },
		"an outcome":      func() *wire.Request { return Put(zeroes, "") },
		"an import's row": func() *wire.Request { return ingest },
		"a part": func() *wire.Request {
			id := NewID(Key("a"))
			return &wire.Request{Key: Key("b"), Prepare: &wire.Prepare{
				Id: id, Attempt: &wire.Attempt{Born: id.Born, Nonce: 1}, Txn: &wire.Txn{Writes: []*wire.Write{{Key: Key("b")}, {Key: Key(long)}}},
			}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				step(c, wire.ImportStep_BEGIN, 0)
				requireCode(c, api.Code_INVALID, request())
				c.Must(Put("b", "served"))
			})
		})
	}
}
