package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// load is an import whose rows all have its name as their value.
type load struct {
	c        *Cluster
	id       uint64
	name     string
	from, to string
}

// beginLoad begins an import of the keys from "g" to "p".
func beginLoad(c *Cluster, id uint64, name string, rule wire.ImportStep_OnExisting) load {
	return load{c, id, name, "g", "p"}.begin(rule)
}

func (l load) begin(rule wire.ImportStep_OnExisting) load {
	req := l.request(wire.ImportStep_BEGIN)
	req.ImportStep.OnExisting = rule
	walk(l.c, req)
	return l
}

func (l load) request(step wire.ImportStep_Step) *wire.Request {
	return &wire.Request{Key: Key(l.from), End: Key(l.to), ImportStep: &wire.ImportStep{Import: l.id, Step: step}}
}

func (l load) ingestRequest(keys ...string) *wire.Request {
	req := l.request(wire.ImportStep_INGEST)
	for _, key := range keys {
		req.ImportStep.Block = rows.Append(req.ImportStep.Block, rows.Entry{Key: Key(key), Value: []byte(l.name)})
	}
	return req
}

func (l load) ingest(keys ...string) load {
	walk(l.c, l.ingestRequest(keys...))
	return l
}

// step returns the ranges' answers as one.
func (l load) step(step wire.ImportStep_Step) *wire.Response {
	sum := &wire.Response{}
	for _, r := range walk(l.c, l.request(step)) {
		sum.Timestamp, sum.Skipped, sum.Rows = max(sum.Timestamp, r.Timestamp), sum.Skipped+r.Skipped, append(sum.Rows, r.Rows...)
	}
	return sum
}

func (l load) promise() uint64 {
	require.Empty(l.c.T, l.step(wire.ImportStep_RECONCILE).Rows)
	vote := l.step(wire.ImportStep_PROMISE)
	require.Empty(l.c.T, vote.Rows)
	return vote.Timestamp
}

func (l load) commit(at uint64) uint64 {
	req := l.request(wire.ImportStep_COMMIT)
	req.ImportStep.Timestamp = at
	walk(l.c, req)
	return at
}

func remove(key string) *wire.Request {
	return Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key(key), Kind: wire.Write_DELETE}}})
}

// preparePut returns the request that prepares a write for a transaction that is anchored elsewhere.
func preparePut(key, value string) *wire.Request {
	id := NewID(Key("anchor"))
	return &wire.Request{Key: Key(key), Prepare: &wire.Prepare{
		Id: id, Attempt: &wire.Attempt{Nonce: id.Nonce | 1, Born: id.Born, Priority: id.Born}, Txn: Put(key, value).Commit.Txn,
	}}
}

func resolveAt(c *Cluster, prepared *wire.Request, ts uint64) {
	c.Must(&wire.Request{Key: prepared.Key, Resolve: &wire.Resolve{Attempt: prepared.Prepare.Attempt.Nonce, Timestamp: ts}})
}

func requireValues(c *Cluster, at uint64, want map[string]string) {
	c.T.Helper()
	for key, value := range want {
		require.Equal(c.T, value, Value(c.Must(Get(key, at))), key)
	}
}

// requireHeld starts a request that must not be answered yet.
func requireHeld(c *Cluster, req *wire.Request) <-chan *wire.Response {
	c.T.Helper()
	held := c.Start(c.Route("m").Holder, req)
	time.Sleep(50 * time.Millisecond)
	require.Empty(c.T, held, "%v", req)
	return held
}

// The range's writes wait behind each part. One of these rows is as much as it takes at a time.
func TestRangeWithLiveRowsTakesABlockLittleByLittle(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := beginLoad(c, 1, imported+imported+imported, wire.ImportStep_FAIL)
		require.Len(t, walk(c, l.ingestRequest("h", "j", "l")), 1)
		c.Must(Put("n", "live"))
		require.Len(t, walk(c, l.ingestRequest("i", "k", "m")), 3)
		l.commit(l.promise())
		require.Len(t, c.Must(&wire.Request{Key: Key("g"), End: Key("p"), Scan: &wire.Scan{}}).Rows, 7)
	})
}

// I4: "h" is written before the first pass, "i" between the two, and "j" in both gaps.
func TestImportedRowsRiseAboveWhatWasWrittenMeanwhile(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("h", "i", "j", "m")
		c.Must(Put("h", "early"))
		c.Must(Put("j", "early"))
		c.Split("i")
		l.step(wire.ImportStep_RECONCILE)
		c.Must(Put("i", "late"))
		c.Must(remove("j"))
		c.Transfer("m", 2)
		at := l.commit(l.promise())
		requireValues(c, at-1, map[string]string{"h": "early", "i": "late", "j": "", "m": ""})
		requireValues(c, 0, map[string]string{"h": "imported", "i": "imported", "j": "imported", "m": "imported"})
		require.Len(t, c.Must(&wire.Request{Key: Key("j"), History: &wire.History{}}).Rows, 3, "a row that moved leaves no copy")
	})
}

// I4.
func TestSkipGoesByWhatIsLiveAtTheCommit(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		for _, key := range []string{"h", "i", "j"} {
			c.Must(Put(key, "old"))
		}
		l := beginLoad(c, 1, "imported", wire.ImportStep_SKIP).ingest("h", "i", "j", "k", "l", "m")
		c.Must(remove("i"))
		c.Must(Put("k", "early"))
		c.Must(Put("m", "early"))
		l.step(wire.ImportStep_RECONCILE)
		c.Must(remove("j"))
		c.Must(Put("l", "late"))
		c.Must(remove("m"))
		l.commit(l.promise())
		want := map[string]string{"h": "old", "i": "imported", "j": "imported", "k": "early", "l": "late", "m": "imported"}
		requireValues(c, 0, want)
		require.EqualValues(t, 3, l.step(wire.ImportStep_COUNT).Skipped)
		l.step(wire.ImportStep_CLEAR)
		require.Zero(t, l.step(wire.ImportStep_COUNT).Skipped)
		requireValues(c, 0, want)
	})
}

// I4: a part that was prepared before the promise counts, although it is resolved after it.
func TestFailNoticesAKeyThatIsWrittenAtTheLastMoment(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := beginLoad(c, 1, "imported", wire.ImportStep_FAIL).ingest("h", "m")
		require.Empty(t, l.step(wire.ImportStep_RECONCILE).Rows)
		part := preparePut("m", "mine")
		vote := c.Must(part).Timestamp
		promised := requireHeld(c, l.request(wire.ImportStep_PROMISE))
		resolveAt(c, part, vote)
		require.Equal(t, Key("m"), (<-promised).Rows[0].Key)
		l.step(wire.ImportStep_FENCE)
		l.step(wire.ImportStep_CLEAR)
		requireValues(c, 0, map[string]string{"h": "", "m": "mine"})
	})
}

// I4: the other import's rows are stored below this one's beginning, and the range learns of their commit
// only after that beginning, so nothing about them looks new.
func TestImportNoticesAnotherThatCommitsMeanwhile(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		first := beginLoad(c, 1, "first", wire.ImportStep_FAIL).ingest("h", "m")
		at := first.promise()
		time.Sleep(time.Millisecond)
		second := beginLoad(c, 2, "second", wire.ImportStep_SKIP).ingest("i", "m")
		reconciled := requireHeld(c, second.request(wire.ImportStep_RECONCILE))
		first.commit(at)
		<-reconciled
		second.commit(second.promise())
		requireValues(c, 0, map[string]string{"h": "first", "i": "second", "m": "first"})
	})
}

// I2.
func TestPromiseHoldsOnlyRequestsThatTouchItsRows(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("h", "m")
		at := l.promise()
		beside := c.Must(Put("i", "beside")).Timestamp
		requireValues(c, 0, map[string]string{"i": "beside"})
		require.Len(t, c.Must(&wire.Request{Key: Key("i"), End: Key("m"), Scan: &wire.Scan{}}).Rows, 1)
		require.True(t, c.Must(preparePut("m", "part")).Yielded)

		get := requireHeld(c, Get("h", 0))
		scan := requireHeld(c, &wire.Request{Key: Key("i"), End: Key("n"), Scan: &wire.Scan{Timestamp: beside}})
		put := requireHeld(c, Put("m", "after"))
		l.commit(at)
		require.Equal(t, "imported", Value(<-get))
		require.Len(t, (<-scan).Rows, 2)
		require.Greater(t, (<-put).Timestamp, at)
		requireValues(c, 0, map[string]string{"m": "after"})
	})
}

// I1: a part may commit at any timestamp from its vote on, even the one at which an import means to store rows.
func TestImportNeverOverwritesAPartThatCommitsAtItsPosition(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		part := preparePut("m", "mine")
		c.Must(part)
		// The clock stands still, so the import's position is the next timestamp after this one.
		position := c.Must(Put("n", "tick")).Timestamp + 1
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE)
		ingested := requireHeld(c, l.ingestRequest("m"))
		resolveAt(c, part, position)
		require.NoError(t, (<-ingested).Err())
		l.step(wire.ImportStep_FENCE)
		l.step(wire.ImportStep_CLEAR)
		requireValues(c, 0, map[string]string{"m": "mine"})
	})
}

// I4: collection takes the deletion that lies over the import's dormant row, and must leave the row.
func TestCollectionLosesNoUndecidedRow(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("m", "old"))
		l := beginLoad(c, 1, "imported", wire.ImportStep_SKIP).ingest("m")
		deleted := c.Must(remove("m")).Timestamp
		time.Sleep(time.Second)
		walk(c, &wire.Request{Key: Key("g"), End: Key("p"), Collect: &wire.Collect{Oldest: deleted + 1}})
		l.commit(l.promise())
		requireValues(c, 0, map[string]string{"m": "imported"})
	})
}

// B4: the rows are stored below the last link's start, among enough others for the export to skip by time.
func TestLinkHoldsAnImportsRowsOnlyIfItHoldsTheCommit(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		var start uint64
		for i := range 20 {
			start = c.Must(Put("h"+string(rune('a'+i)), "old")).Timestamp
		}
		l := beginLoad(c, 1, "imported", wire.ImportStep_FAIL).ingest("m")
		middle, versions, _ := export(c, start)
		require.Empty(t, versions)
		at := l.commit(l.promise())
		end, versions, _ := export(c, middle)
		require.Equal(t, []rows.Entry{{Key: Key("m"), Value: []byte("imported"), Timestamp: at, Import: 1}}, versions)
		_, versions, _ = export(c, end)
		require.Empty(t, versions)
	})
}

// B5: of the two ranges, only the one without live rows is cheap to copy again.
func TestAbortAmongLiveRowsCopiesNothingAgain(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		start := c.Must(Put("m", "a live row")).Timestamp
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("h", "m")
		l.step(wire.ImportStep_FENCE)
		l.step(wire.ImportStep_CLEAR)
		_, versions, introduced := export(c, start)
		require.Empty(t, versions)
		require.Equal(t, []string{"g-k"}, introduced)
	})
}

// I3: imports are decided in any order of their IDs, and a merge joins what two ranges remember.
func TestMergedRangeShowsTheRowsOfEveryCommittedImport(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		want := map[string]string{}
		for i, id := range []uint64{5, 2, 9, 1, 7, 4} {
			key := []string{"h", "m"}[i%2] + string(rune('a'+i))
			l := load{c, id, key, key, key + "!"}
			l.begin(wire.ImportStep_FAIL).ingest(key).commit(l.promise())
			want[key] = key
		}
		c.Must(c.Merge("h"))
		beginLoad(c, 3, "undecided", wire.ImportStep_REPLACE).ingest("ha")
		requireValues(c, 0, want)
	})
}
