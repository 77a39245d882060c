package txn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

func sharingPlan(t *testing.T, anchor string, writes ...*wire.Write) *Plan {
	p := plan(t, &wire.Txn{Writes: writes})
	p.Anchor = []byte(anchor)
	p.Share()
	return p
}

func partFor(p *Plan, vote hlc.Timestamp) *Intent {
	return &Intent{Timestamp: vote, Writes: p.Writes, Part: &command.Part{
		Id: &wire.TxnID{Anchor: p.Anchor}, Attempt: &wire.Attempt{Nonce: vote}, Reads: p.Guarded(), Adds: p.Adds}}
}

// P10: a holder that looked at them all would get slower the further it fell behind.
func TestNewPartLooksAtFewOfThoseThatShareItsCounter(t *testing.T) {
	var table Table
	add := &wire.Write{Key: []byte("un"), Kind: wire.Write_ADD, Delta: 1, Commutes: true}
	for n := range hlc.Timestamp(4000) {
		table.Add(partFor(sharingPlan(t, fmt.Sprint(n), add), 1+n))
	}
	looks := 0
	table.near(sharingPlan(t, "7", add), func(*Intent) bool { looks++; return false })
	require.Positive(t, looks)
	require.Less(t, looks, 10)
}

// X9, X13, X15: the indexes give what a search through all parts does.
func TestIndexesOfSharedCountersMissNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	keys := [][]byte{[]byte("ua"), []byte("ub"), []byte("uc")}
	twin := "b"
	for n := 0; slotOf([]byte(twin)) != slotOf([]byte("a")); n++ {
		twin = fmt.Sprint("b", n)
	}
	var table Table
	var log []*Intent
	clock, writes := hlc.Timestamp(0), 0
	for range 30_000 {
		clock += 100
		var list []*wire.Write
		for _, i := range r.Perm(len(keys))[:1+r.IntN(2)] {
			list = append(list, &wire.Write{Key: keys[i], Kind: wire.Write_ADD, Delta: 1, Commutes: true})
			if r.IntN(10) == 0 {
				list[len(list)-1] = &wire.Write{Key: keys[i]}
			}
		}
		p := sharingPlan(t, []string{"a", twin, "c", "d", "e", "f"}[r.IntN(6)], list...)
		free := table.Find(func(in *Intent) bool { return in.blocks(p) }) == nil
		require.Equal(t, free, table.Blocker(p) == nil)
		if free && len(table.all) < 20 {
			table.Add(partFor(p, clock))
		}

		switch in := table.all[r.IntN(len(table.all))]; {
		case in.Resolving:
			table.Delete(log[0])
			log = log[1:]
		case in.Commit == 0 && r.IntN(4) == 0:
			table.Resolve(in)
			log = append(log, in)
		case in.Commit == 0:
			table.Decide(in, in.Timestamp+100*r.Uint64N(30)+1+in.Timestamp/100%99)
		default:
			due := table.Find(func(other *Intent) bool {
				return other != in && !other.Resolving && other.position() <= in.Commit && shareKey(other.Writes, in.Writes)
			}) == nil
			require.Equal(t, due, table.Before(in) == nil)
			if due {
				table.Resolve(in)
				log, clock, writes = append(log, in), max(clock, in.Commit/100*100), writes+1
			}
		}

		key, ts := keys[r.IntN(len(keys))], clock-min(clock, r.Uint64N(2000))
		newest := hlc.Timestamp(0)
		for _, in := range log {
			if in.writtenBy(ts) && find(in.Writes, key, nil) != nil {
				newest = max(newest, in.Commit)
			}
		}
		require.Equal(t, newest, table.Written(key, ts).GetTimestamp())
		pending := slices.ContainsFunc(table.all, func(in *Intent) bool { return in.Timestamp <= ts && find(in.Writes, key, nil) != nil })
		require.Equal(t, pending, table.Writer(key, nil, ts) != nil)
	}
	require.Greater(t, writes, 1000)
}
