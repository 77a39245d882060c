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

// checkRegisters checks that each key that is only put and deleted is linearizable. It takes the
// commits, and the current reads of that key alone. No timestamp can make it pass.
func (c *checker) checkRegisters() {
	register := porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			a := input.(access)
			ok := !a.reads || a.saw == state
			if a.writes {
				state = a.wrote
			}
			return ok, state
		},
	}
	byKey := c.accesses()
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if !porcupine.CheckOperations(register, operations(byKey[key], c.model.timelines[key])) {
			c.violate("P5", "linearizable", nil, "no order of the %d calls on %q fits their times and results", len(byKey[key]), key)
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
		} else if op.Fresh && !op.NeedsClocks && len(op.Reads) == 1 && op.Reads[0].single() {
			a := access{reads: true, op: op}
			for _, row := range op.Reads[0].Rows {
				a.saw = stateOf(row.Value, true)
			}
			byKey[op.Reads[0].From] = append(byKey[op.Reads[0].From], a)
		}
	}
	maps.DeleteFunc(byKey, func(key string, _ []access) bool {
		t := c.model.timelines[key]
		return other[key] || len(t) > 0 && t[0].op.Kind == Restore
	})
	return byKey
}

func stateOf(value string, live bool) string {
	if !live {
		return ""
	}
	return "=" + value
}

// operations keeps the search small when calls stay open for long, as they do in an outage. Values are
// unique, so a put has happened once a read of it returns, and one that nobody read and that was
// settled late can be left out. Other late writes are narrowed to their place among the key's versions,
// which can only make the check harder to pass.
func operations(accesses []access, versions timeline) (ops []porcupine.Operation) {
	firstSeen := map[string]time.Duration{}
	for _, a := range accesses {
		if at, seen := firstSeen[a.saw]; a.reads && (!seen || a.op.Return < at) {
			firstSeen[a.saw] = a.op.Return
		}
	}
	for _, a := range accesses {
		call, end := a.op.Call, a.op.Return
		if a.wrote != "" {
			if at, seen := firstSeen[a.wrote]; seen {
				end = min(end, at)
			} else if a.op.Late {
				continue
			}
		}
		if a.writes && a.op.Late {
			v := versions.newest(versions.upTo(a.op.Timestamp))
			call, end = min(v.lastCalled.Call, max(call, end)), min(end, v.firstAcked)
		}
		ops = append(ops, porcupine.Operation{Input: a, Call: int64(call), Return: int64(max(call, end))})
	}
	return ops
}
