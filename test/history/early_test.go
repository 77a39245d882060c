package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A failed attempt wrote hot from x. Meanwhile one commit changed x and y, and another z.
func TestDiscardedReplayMustHaveSeenOneState(t *testing.T) {
	sees := func(pairs ...string) (reads []Read) {
		for i := 0; i < len(pairs); i += 2 {
			reads = append(reads, saw(Key(pairs[i]), row(pairs[i], pairs[i+1], 0))...)
		}
		return reads
	}
	for name, c := range map[string]struct {
		reads []Read
		sound bool
	}{
		"a committed state":                       {sees("hot", "h0", "y", "y1", "z", "z1"), true},
		"the attempt, on the state that it saw":   {sees("hot", "h1", "y", "y0", "z", "z0"), true},
		"half of a commit":                        {sees("x", "x0", "y", "y1"), false},
		"half of the attempt":                     {sees("hot", "h1", "copy", "c0"), false},
		"the attempt, and what doomed it":         {sees("hot", "h1", "y", "y1"), false},
		"a blind write, on the state that it saw": {sees("copy", "c1", "y", "y0"), true},
		"a blind write, and what doomed it":       {sees("copy", "c1", "y", "y1"), false},
		"a deletion, on the state that it saw":    {append(saw(Key("gone")), sees("y", "y0")...), true},
		"a deletion, and what doomed it":          {append(saw(Key("gone")), saw(Key("y"), row("y", "y1", 20))...), false},
		"a value from nowhere":                    {sees("hot", "h2", "y", "y0"), false},
	} {
		lost := Reply{Outcome: Failed, Code: Conflict}
		record := &Record{Ops: []*Op{
			{Reply: at(10), Writes: puts("hot", "h0", "copy", "c0", "x", "x0", "y", "y0", "z", "z0", "gone", "g0")},
			{Reply: lost, Reads: sees("hot", "h0", "x", "x0"), Writes: append(puts("hot", "h1", "copy", "c1"), Write{Verb: Delete, Key: "gone"})},
			{Reply: at(20), Writes: puts("x", "x1", "y", "y1")},
			{Reply: at(30), Writes: puts("z", "z1")},
			{Reply: lost, Early: true, Replay: true, Reads: c.reads},
		}}
		for i, op := range record.Ops {
			op.ID, op.Kind, op.Call, op.Return = i+1, Txn, 1, 2
		}
		if c.sound {
			require.Empty(t, findings(record), name)
		} else {
			require.Equal(t, []string{"P2 early"}, findings(record), name)
		}
	}
}
