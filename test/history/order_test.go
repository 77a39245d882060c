package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsKeepTheirOrderInRealTime(t *testing.T) {
	all := Span{"a", "z"}
	oldA, newA, oldB, oldC := row("a", "a1", 10), row("a", "a2", 20), row("b", "b1", 10), row("c", "c1", 10)
	fresh := func(span Span, rows ...Row) Op { return Op{Fresh: true, Reads: saw(span, rows...)} }
	before, after := fresh(all, oldA, oldB, oldC), fresh(all, newA, oldC, row("n", "5", 20))
	past := func(op Op, at uint64) Op {
		op.Fresh, op.ReadAt = false, at
		return op
	}
	thrownAway := Op{Reply: Reply{Outcome: Failed, Code: Conflict}, Fresh: true, Early: true, Reads: saw(Key("a"), row("a", "a2", 0))}
	for name, c := range map[string]struct {
		first, second Op
		atOnce, wrong bool
	}{
		"old and then new":                  {first: before, second: after},
		"new twice":                         {first: after, second: after},
		"new and old at once":               {first: after, second: before, atOnce: true},
		"the past after the present":        {first: after, second: past(before, 15)},
		"old after an early read":           {first: thrownAway, second: before},
		"old after a key that did not move": {first: fresh(Key("c"), oldC), second: before},
		"a scan after a scan":               {first: after, second: before, wrong: true},
		"a scan after a get":                {first: fresh(Key("a"), newA), second: before, wrong: true},
		"a get after a scan":                {first: after, second: fresh(Key("a"), oldA), wrong: true},
		"a row after its absence":           {first: fresh(Key("b")), second: before, wrong: true},
		"another key of the same commit":    {first: fresh(Key("a"), newA), second: fresh(Key("b"), oldB), wrong: true},
		"a counter":                         {first: fresh(Key("n"), row("n", "5", 0)), second: fresh(Key("n")), wrong: true},
		"the present after a named time":    {first: past(after, 20), second: before, wrong: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{named: map[string]*Op{}}
			s.add("put", Op{Reply: at(10), Writes: puts("a", "a1", "b", "b1", "c", "c1")})
			s.add("slow", Op{Reply: at(20), Writes: append(puts("a", "a2"), Write{Verb: Delete, Key: "b"}, Write{Verb: Add, Key: "n", Delta: 5})})
			s.add("first", c.first)
			s.add("second", c.second)
			s.op("slow").Return = s.op("second").Return + 1
			if c.atOnce {
				s.overlap("first", "second")
			}
			if c.wrong {
				require.Equal(t, []string{"P5 read-order"}, findings(&s.Record), "no other check sees it")
			} else {
				require.Empty(t, findings(&s.Record))
			}
		})
	}
}
