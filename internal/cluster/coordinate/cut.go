package coordinate

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

// typicalParts is how many parts, the anchor's among them, lie together in memory.
const typicalParts = 3

// part is what a transaction reads and writes in one range.
type part struct {
	key    []byte // its first key
	bounds span.Span
	txn    *wire.Txn
	// places says where each of the rows that the part returns goes among the transaction's.
	places []int

	// How its Prepare or Commit ended.
	exchange

	// Room for a typical part.
	txnRoom   wire.Txn
	writeRoom [2]*wire.Write
}

// cutting is a transaction cut at the bounds of ranges.
type cutting struct {
	anchor *part // may be empty
	others []*part
	rows   int
	// shares says that some of the others have counters that they may share (X13).
	shares bool
}

// cutter builds a cutting. Once locate has failed, its work is thrown away.
type cutter struct {
	cutting
	whole  *wire.Txn
	locate func(key []byte) (*wire.Route, error)
	// byKey holds the parts in key order. Routes may change during the cut, so each part keeps the bounds
	// that it was made with: a holder knows a part by its first key, which no other part may share.
	byKey []*part
	// beside has those counters in the anchor's range.
	beside *part
	spare  []part
	err    error
}

// cut divides a transaction. mayShare says that all holders know of shared counters.
func cut(anchor []byte, txn *wire.Txn, mayShare bool, locate func(key []byte) (*wire.Route, error)) (cutting, error) {
	room := new(struct {
		parts         [typicalParts]part
		byKey, others [typicalParts]*part
	})
	c := cutter{whole: txn, locate: locate, byKey: room.byKey[:0], spare: room.parts[:]}
	c.others = room.others[:0]
	c.partOf(anchor)
	var spans []span.Span
	for _, read := range txn.Reads {
		if len(read.End) != 0 {
			spans = append(spans, read.Span())
			continue
		}
		p := c.partOf(read.Start)
		p.txn.Reads = append(p.txn.Reads, read)
	}
	// Spans that overlap would each be cut at every bound.
	for _, read := range span.NewSet(spans...) {
		c.addSpan(read)
	}
	for _, condition := range txn.Conditions {
		p := c.partOf(condition.Key)
		p.txn.Conditions = append(p.txn.Conditions, condition)
	}
	for _, key := range txn.Gets {
		p := c.partOf(key)
		p.txn.Gets = append(p.txn.Gets, key)
		c.expectRow(p)
	}
	for _, write := range txn.Writes {
		p := c.partOf(write.Key)
		if mayShare && write.MayShare() {
			c.shares = true
			if p == c.anchor {
				p = c.besideAnchor(write.Key)
			}
		}
		p.txn.Writes = append(p.txn.Writes, write)
		if write.Kind == wire.Write_ADD {
			c.expectRow(p)
		}
	}
	return c.cutting, c.err
}

func (c *cutter) addSpan(rest span.Span) {
	for !rest.Empty() && c.err == nil {
		p := c.partOf(rest.Start)
		p.txn.Reads = append(p.txn.Reads, wire.NewSpan(rest.Intersect(p.bounds)))
		rest.Start = p.bounds.End
	}
}

// partOf returns the part that key belongs in.
func (c *cutter) partOf(key []byte) *part {
	i := sort.Search(len(c.byKey), func(i int) bool { return bytes.Compare(key, c.byKey[i].bounds.End) < 0 })
	if c.err == nil && (i == len(c.byKey) || !c.byKey[i].bounds.Contains(key)) {
		c.err = c.insertPart(i, key)
	}
	if c.err != nil {
		return &part{txn: &wire.Txn{}}
	}
	p := c.byKey[i]
	if bytes.Compare(key, p.key) < 0 {
		p.key = key
	}
	return p
}

// insertPart makes the i-th part, for those keys of key's range that no other part has.
func (c *cutter) insertPart(i int, key []byte) error {
	route, err := c.locate(key)
	if err != nil {
		return err
	}
	free := route.Range.Span()
	if i > 0 {
		free.Start = c.byKey[i-1].bounds.End
	}
	if i < len(c.byKey) {
		free.End = c.byKey[i].bounds.Start
	}
	p := c.newPart(key, route.Range.Span().Intersect(free), route)
	c.byKey = slices.Insert(c.byKey, i, p)
	return nil
}

// besideAnchor returns the part for a counter in the anchor's range. A decision could not add beside others' parts.
func (c *cutter) besideAnchor(key []byte) *part {
	if c.beside == nil {
		c.beside = c.newPart(key, c.anchor.bounds, c.anchor.route)
	} else if bytes.Compare(key, c.beside.key) < 0 {
		c.beside.key = key
	}
	return c.beside
}

func (c *cutter) newPart(key []byte, bounds span.Span, route *wire.Route) *part {
	if len(c.spare) == 0 {
		c.spare = make([]part, typicalParts)
	}
	p, t := &c.spare[0], &c.spare[0].txnRoom
	t.ReadTimestamp, t.LockOwner, t.Claim, t.Writes = c.whole.ReadTimestamp, c.whole.LockOwner, c.whole.Claim, p.writeRoom[:0]
	t.Unnamed = c.whole.Unnamed
	t.Author, t.Indexes = c.whole.Author, c.whole.Indexes
	p.key, p.bounds, p.route, p.txn, c.spare = key, bounds, route, t, c.spare[1:]
	if c.anchor == nil {
		c.anchor = p
	} else {
		c.others = append(c.others, p)
	}
	return p
}

func (c *cutter) expectRow(p *part) {
	p.places = append(p.places, c.rows)
	c.rows++
}

// merge puts the parts' rows in the transaction's order: its gets, then its counters.
func (c cutting) merge() ([]*wire.Row, error) {
	if c.rows == 0 {
		return nil, nil
	}
	rows := make([]*wire.Row, c.rows)
	for _, p := range append([]*part{c.anchor}, c.others...) {
		if len(p.resp.Rows) != len(p.places) {
			return nil, api.Errorf(api.Code_INTERNAL, "a part returned %d rows, not %d", len(p.resp.Rows), len(p.places))
		}
		for i, place := range p.places {
			rows[place] = p.resp.Rows[i]
		}
	}
	return rows, nil
}
