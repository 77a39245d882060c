package load

import (
	"fmt"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// area is a family of keys that is used in one way.
type area struct {
	name string
	size int
}

// The areas, in key order.
func bulk() area      { return area{"bulk", 96} } // imported among live writes
func counters() area  { return area{"counter", 8} }
func lists() area     { return area{"list", 12} } // a window that moves on, so that lists stay short
func registers() area { return area{"register", 64} }
func timeline() area  { return area{"timeline", 5} }

const (
	// appendsPerList is about how long a list grows.
	appendsPerList = 16
	// listLanes is how many distant places the lists in use are dealt out to.
	listLanes = 3
)

// keys is the prefix of a Load's keys.
type keys string

// data is all that is written directly, and so all that is backed up.
func (k keys) data() history.Span { return prefix(string(k) + "data/") }

func (k keys) all() history.Span { return prefix(string(k)) }

func (k keys) of(a area, n int) string {
	if a == lists() {
		return fmt.Sprintf("%sdata/list/%d/%07d", k, n%listLanes, n/listLanes)
	}
	return fmt.Sprintf("%sdata/%s/%03d", k, a.name, n)
}

// quiet is the prefix of keys that the clients leave alone.
func (k keys) quiet() string { return string(k) + "quiet/" }

// restored is the prefix that one restore puts before its keys.
func (k keys) restored(op int) string { return fmt.Sprintf("%srestored/%08d/", k, op) }

// bounds are the first splits.
func (k keys) bounds() (all [][]byte) {
	for _, key := range []string{
		string(k), k.of(bulk(), 32), k.of(bulk(), 64), k.of(counters(), 0), k.of(counters(), 4),
		k.of(lists(), 0), k.of(lists(), 1), k.of(lists(), 2),
		k.of(registers(), 0), k.of(registers(), 20), k.of(registers(), 40), k.of(timeline(), 0), k.data().To,
	} {
		all = append(all, []byte(key))
	}
	return all
}

// prefix returns the keys that start with p, which is ASCII.
func prefix(p string) history.Span {
	return history.Span{From: p, To: p[:len(p)-1] + string(p[len(p)-1]+1)}
}

func spanOf(s history.Span) waybill.Span { return waybill.Between(s.From, s.To) }

// number picks one of an area's keys that are in use.
func (c *client) number(a area) int {
	if a == lists() {
		return int(c.appends.Load()/appendsPerList) + c.IntN(a.size)
	}
	return c.IntN(a.size)
}

func (c *client) key(a area) string { return c.keys.of(a, c.number(a)) }

func (c *client) anyArea() area {
	return [...]area{bulk(), counters(), lists(), lists(), registers(), registers()}[c.IntN(6)]
}

// span picks a few neighbouring keys.
func (c *client) span(a area) history.Span {
	n, step := c.number(a), 1
	if a == lists() {
		step = listLanes
	}
	return history.Span{From: c.keys.of(a, n), To: c.keys.of(a, n+step*(1+c.IntN(a.size/step/2)))}
}

// distinct picks from one to n different keys.
func (c *client) distinct(n int, pick func() string) (picked []string) {
	seen := map[string]bool{}
	for range 1 + c.IntN(n) {
		if key := pick(); !seen[key] {
			seen[key], picked = true, append(picked, key)
		}
	}
	return picked
}

// value is the one that an Op puts under its n-th key.
func value(op *history.Op, n int) string { return fmt.Sprintf("v%d.%d", op.ID, n) }
