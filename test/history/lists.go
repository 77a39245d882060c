package history

import (
	"slices"
	"strings"
)

// list is one key's appends, in the order that its longest value shows.
type list struct {
	value string
	// byLength has the Op that made the list so many bytes long, and next the one that extended it.
	byLength, next map[int]*Op
}

// checkLists checks that the transactions on lists are serializable, without using any timestamp. Each
// value of a list shows the order of its appends so far. That tells which Ops must precede which, and
// those demands must have no cycle.
func (c *checker) checkLists() {
	lists := c.lists()
	g := graph{}
	for _, op := range c.Ops {
		if op.Kind == Versions || op.discardedEarly() {
			continue
		}
		for _, s := range c.model.sights(op) {
			l := lists[s.Key]
			if l == nil {
				continue
			}
			writer := l.byLength[len(s.Value)]
			if !strings.HasPrefix(l.value, s.Value) || writer == nil && !s.Absent {
				c.violate("P2", "list-order", evidence(op), "%q was %q, which no commit on the way to %q wrote", s.Key, s.Value, l.value)
				continue
			}
			g.add(writer, op)
			g.add(op, l.next[len(s.Value)])
		}
	}
	if cycle := g.cycle(c.Ops); cycle != nil {
		c.violate("P2", "cycle", cycle, "each of these must follow the one before, and the first the last")
	}
}

func (c *checker) lists() map[string]*list {
	lists := map[string]*list{}
	for _, op := range c.Ops {
		for _, w := range op.Writes {
			if w.Verb != Append || !op.changes() {
				continue
			}
			l := lists[w.Key]
			if l == nil {
				l = &list{byLength: map[int]*Op{}, next: map[int]*Op{}}
				lists[w.Key] = l
			}
			before := strings.LastIndex(strings.TrimSuffix(w.Value, Separator), Separator) + 1
			if rival := l.next[before]; rival != nil {
				c.violate("P2", "lost-append", evidence(op, rival), "two commits extended %q from %q", w.Key, w.Value[:before])
			}
			l.next[before], l.byLength[len(w.Value)] = op, op
			if len(w.Value) > len(l.value) {
				l.value = w.Value
			}
		}
	}
	return lists
}

// graph has, for each Op, those that must precede it.
type graph map[*Op][]*Op

func (g graph) add(first, then *Op) {
	if first != nil && then != nil && first != then {
		g[then] = append(g[then], first)
	}
}

// cycle returns Ops that must each precede the next, in a ring, or nil if there are none.
func (g graph) cycle(ops []*Op) []*Op {
	var path []*Op
	onPath := map[*Op]bool{} // false once all that precedes the Op has been searched
	var search func(op *Op) []*Op
	search = func(op *Op) []*Op {
		if on, seen := onPath[op]; on {
			return path[slices.Index(path, op):]
		} else if seen {
			return nil
		}
		onPath[op], path = true, append(path, op)
		for _, first := range g[op] {
			if cycle := search(first); cycle != nil {
				return cycle
			}
		}
		onPath[op], path = false, path[:len(path)-1]
		return nil
	}
	for _, op := range ops {
		if cycle := search(op); cycle != nil {
			slices.Reverse(cycle)
			return cycle
		}
	}
	return nil
}
