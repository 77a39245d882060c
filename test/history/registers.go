package history

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// access is what one Op did to one key. The empty string stands for absence.
type access struct {
	reads, writes bool
	saw, wrote    string
	op            *Op
}

// searchTime bounds the search on one key, so that a hard case fails instead of hanging.
const searchTime = time.Minute

// register is a key's state after so many writes.
type register struct {
	value  string
	writes int
}

// checkRegisters checks that each key that is only put and deleted is linearizable. It takes the
// commits, and the current reads of that key alone. Writes must also keep the order of their timestamps.
// That can only make the check harder to pass, and spares the search every other order of the many
// writes that an outage leaves open at once.
func (c *checker) checkRegisters() {
	byKey := c.accesses()
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		versions := c.model.timelines[key]
		model := porcupine.Model{
			Init: func() any { return register{} },
			Step: func(state, input, _ any) (bool, any) {
				r, a := state.(register), input.(access)
				ok := !a.reads || a.saw == r.value
				if a.writes {
					r = register{a.wrote, r.writes + 1}
					ok = ok && r.writes == versions.upTo(a.op.Timestamp)
				}
				return ok, r
			},
		}
		var ops []porcupine.Operation
		for _, a := range byKey[key] {
			ops = append(ops, porcupine.Operation{Input: a, Call: int64(a.op.Call), Return: int64(a.op.Return)})
		}
		if result := porcupine.CheckOperationsTimeout(model, ops, searchTime); result != porcupine.Ok {
			c.violate("P5", "linearizable", nil, "found no order of the %d calls on %q that fits their times and results: %s", len(ops), key, result)
		}
	}
}

func (c *checker) accesses() map[string][]access {
	byKey, other := map[string][]access{}, map[string]bool{}
	for _, op := range c.Ops {
		if op.changes() {
			for _, w := range op.Writes {
				a := access{writes: true, wrote: stateOf(w.Value, w.Verb != Delete), op: op}
				if i := slices.IndexFunc(op.Conditions, func(r Row) bool { return r.Key == w.Key }); i >= 0 {
					a.reads, a.saw = true, stateOf(op.Conditions[i].Value, !op.Conditions[i].Absent)
				}
				byKey[w.Key] = append(byKey[w.Key], a)
				other[w.Key] = other[w.Key] || w.Verb == Add || w.Verb == Append || op.OnExisting == SkipExisting
			}
		} else if op.Fresh && !op.NeedsClocks && len(op.Reads) == 1 && op.Reads[0].single() && !op.discardedEarly() {
			a := access{reads: true, op: op}
			for _, row := range op.Reads[0].Rows {
				a.saw = stateOf(row.Value, true)
			}
			byKey[op.Reads[0].From] = append(byKey[op.Reads[0].From], a)
		}
	}
	for key, versions := range c.model.timelines {
		for _, v := range versions {
			if v.op.clears(key) {
				byKey[key] = append(byKey[key], access{writes: true, wrote: stateOf(v.value, v.live), op: v.op})
			}
		}
	}
	maps.DeleteFunc(byKey, func(key string, _ []access) bool {
		t := c.model.timelines[key]
		return other[key] || len(t) > 0 && t[0].op.fills()
	})
	return byKey
}

func stateOf(value string, live bool) string {
	if !live {
		return ""
	}
	return "=" + value
}
