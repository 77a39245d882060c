package txn

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

func plan(t *testing.T, txn *wire.Txn) *Plan {
	p, err := NewPlan(txn)
	require.NoError(t, err)
	return p
}

func writing(key string) *wire.Txn { return &wire.Txn{Writes: []*wire.Write{{Key: []byte(key)}}} }

func reading(from, to string) *wire.Txn {
	return &wire.Txn{Reads: []*wire.Span{{Start: []byte(from), End: []byte(to)}}}
}

func adding(key string, delta int64) *wire.Txn {
	return &wire.Txn{Writes: []*wire.Write{{Key: []byte(key), Kind: wire.Write_ADD, Delta: delta}}}
}

func requiring(key, value string, absent bool) *wire.Txn {
	return &wire.Txn{Conditions: []*wire.Condition{{Key: []byte(key), Value: []byte(value), Absent: absent}}}
}

func TestRunChecksConditionsAndCounts(t *testing.T) {
	present := map[string]string{"empty": "", "text": "abc", "five": "5", "top": strconv.Itoa(math.MaxInt64), "bottom": strconv.Itoa(math.MinInt64)}
	for name, c := range map[string]struct {
		txn     *wire.Txn
		failure api.Code
		result  string
	}{
		"equal":               {txn: requiring("text", "abc", false)},
		"absent":              {txn: requiring("none", "", true)},
		"other value":         {txn: requiring("text", "ab", false), failure: api.Code_CONDITION_FAILED},
		"empty is not absent": {txn: requiring("empty", "", true), failure: api.Code_CONDITION_FAILED},
		"absent is not empty": {txn: requiring("none", "", false), failure: api.Code_CONDITION_FAILED},
		"add":                 {txn: adding("five", -7), result: "-2"},
		"add nothing":         {txn: adding("five", 0), result: "5"},
		"add to absent":       {txn: adding("none", 3), result: "3"},
		"add to text":         {txn: adding("text", 1), failure: api.Code_INVALID},
		"overflow":            {txn: adding("top", 1), failure: api.Code_INVALID},
		"underflow":           {txn: adding("bottom", -1), failure: api.Code_INVALID},
	} {
		t.Run(name, func(t *testing.T) {
			p := plan(t, c.txn)
			rows, err := p.Run(func(key []byte) (*wire.Row, error) {
				value, live := present[string(key)]
				return &wire.Row{Key: key, Value: []byte(value), Deleted: !live}, nil
			})
			if c.failure != 0 {
				require.True(t, api.HasCode(err, c.failure), err)
				return
			}
			require.NoError(t, err)
			if c.result != "" {
				require.Equal(t, c.result, string(rows[0].Value))
				require.Equal(t, c.result, string(p.Writes[0].Value))
			}
		})
	}
}

func TestPlanRefusesTwoWritesToOneKey(t *testing.T) {
	_, err := NewPlan(&wire.Txn{Writes: []*wire.Write{{Key: []byte("um")}, {Key: []byte("ua")}, {Key: []byte("um")}}})
	require.True(t, api.HasCode(err, api.Code_INVALID), err)
}

// R5.
func TestPlanIsWithinBoundsOnlyWithAllItsKeys(t *testing.T) {
	bounds := span.Span{Start: []byte("c"), End: []byte("p")}
	for _, inside := range []*wire.Txn{nil, writing("c"), reading("c", "p"), requiring("o", "", true)} {
		require.True(t, plan(t, inside).Within(bounds), "%v", inside)
	}
	for _, outside := range []*wire.Txn{writing("p"), reading("b", "d"), reading("o", "q"), requiring("p", "", true), {Gets: [][]byte{[]byte("a")}}} {
		require.False(t, plan(t, outside).Within(bounds), "%v", outside)
	}
}

// inFlight writes "m".
func inFlight(value string, ts hlc.Timestamp) *Intent {
	return &Intent{Timestamp: ts, Writes: []*command.Version{{Key: []byte("m"), Value: []byte(value)}}}
}

// prepared writes "m" and has read from "r" to "t".
func prepared(priority hlc.Timestamp, nonce uint64) *Intent {
	in := inFlight("", 10)
	in.Part = &command.Part{Key: []byte("m"), Reads: reading("r", "t").Reads, Attempt: &wire.Attempt{Priority: priority, Nonce: nonce}}
	return in
}

// X1, X5.
func TestWhatAnIntentBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		txn              *wire.Txn
		byPart, byCommit bool
	}{
		"read of its write":    {reading("m", ""), true, true},
		"scan over its write":  {reading("a", "n"), true, true},
		"scan up to its write": {reading("a", "m"), false, false},
		"write of its write":   {writing("m"), true, false},
		"lookup of its write":  {requiring("m", "", true), true, false},
		"write in its gap":     {writing("s"), true, false},
		"write past its gap":   {writing("t"), false, false},
		"read of its reads":    {reading("r", "t"), false, false},
	} {
		t.Run(name, func(t *testing.T) {
			var parts, commits Table
			parts.Add(prepared(1, 1))
			commits.Add(inFlight("", 10))
			require.Equal(t, c.byPart, parts.Blocker(plan(t, c.txn)) != nil)
			require.Equal(t, c.byCommit, commits.Blocker(plan(t, c.txn)) != nil)
		})
	}
}

// X3, X5.
func TestReadsMeetTheOldestWriteInFlightAndLookupsTheNewest(t *testing.T) {
	var table Table
	first, second := inFlight("1", 10), inFlight("2", 20)
	table.Add(first)
	table.Add(second)
	require.Nil(t, table.Writer([]byte("m"), nil, 9))
	require.Same(t, first, table.Writer([]byte("m"), nil, 10))
	require.Same(t, first, table.Writer([]byte("a"), []byte("z"), hlc.Max))
	require.Nil(t, table.PreparedWriter([]byte("m"), nil, hlc.Max))
	require.Equal(t, "2", string(table.Unapplied(plan(t, adding("m", 1)))["m"].Value))

	gone := watch(first.Gone())
	table.Delete(first)
	require.True(t, closed(gone))
	require.False(t, closed(watch(second.Gone())))
}

func TestOfTwoAttemptsExactlyOneYields(t *testing.T) {
	for _, pair := range [][2]*Intent{{prepared(1, 9), prepared(2, 1)}, {prepared(1, 1), prepared(1, 2)}} {
		older, younger := pair[0], pair[1]
		require.False(t, Yields(older.Part.Attempt, younger))
		require.True(t, Yields(younger.Part.Attempt, older))
		require.False(t, Yields(nil, older), "a transaction in one range holds nothing")
		older.Resolving = true
		require.False(t, Yields(younger.Part.Attempt, older), "a part that is going waits for nobody")
	}
}

// watch parks a call on a signal.
func watch(on *Signal) *Room {
	room := new(Room)
	room.Park(new(Waiter), on)
	return room
}

// closed reports whether that call has been woken.
func closed(room *Room) bool { return room.Empty() }
