package coordinate

import (
	"bytes"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/span"
)

// part is what a transaction reads and writes in one range.
type part struct {
	key []byte // its first key
	txn *wire.Txn
	// places says where each of the rows that the part returns goes among the transaction's.
	places []int

	// How its Prepare or Commit ended.
	resp  *wire.Response
	doubt bool
	err   error
}

// cutting is a transaction cut at the bounds of ranges.
type cutting struct {
	anchor *part // may be empty
	others []*part
	rows   int
}

// cutter builds a cutting. Once locate has failed, its work is thrown away.
type cutter struct {
	cutting
	whole   *wire.Txn
	locate  func(key []byte) (*wire.Descriptor, error)
	byRange map[rangeVersion]*part
	err     error
}

// rangeVersion tells apart the bounds that one range had before and after a split, since the routes
// may change during the cut.
type rangeVersion struct{ id, generation uint64 }

func cut(anchor []byte, txn *wire.Txn, locate func(key []byte) (*wire.Descriptor, error)) (cutting, error) {
	c := cutter{whole: txn, locate: locate, byRange: map[rangeVersion]*part{}}
	c.partOf(anchor)
	for _, read := range txn.Reads {
		c.addRead(read)
	}
	for _, condition := range txn.Conditions {
		p, _ := c.partOf(condition.Key)
		p.txn.Conditions = append(p.txn.Conditions, condition)
	}
	for _, key := range txn.Gets {
		p, _ := c.partOf(key)
		p.txn.Gets = append(p.txn.Gets, key)
		c.expectRow(p)
	}
	for _, write := range txn.Writes {
		p, _ := c.partOf(write.Key)
		p.txn.Writes = append(p.txn.Writes, write)
		if write.Kind == wire.Write_ADD {
			c.expectRow(p)
		}
	}
	return c.cutting, c.err
}

func (c *cutter) addRead(read *wire.Span) {
	if len(read.End) == 0 {
		p, _ := c.partOf(read.Start)
		p.txn.Reads = append(p.txn.Reads, read)
		return
	}
	for rest := read.Span(); !rest.Empty() && c.err == nil; {
		p, bounds := c.partOf(rest.Start)
		p.txn.Reads = append(p.txn.Reads, wire.NewSpan(rest.Intersect(bounds)))
		rest.Start = bounds.End
	}
}

// partOf returns the part that key belongs in, and the bounds of its range.
func (c *cutter) partOf(key []byte) (*part, span.Span) {
	var desc *wire.Descriptor
	if c.err == nil {
		desc, c.err = c.locate(key)
	}
	if c.err != nil {
		return &part{txn: &wire.Txn{}}, span.Span{}
	}
	version := rangeVersion{desc.Id, desc.Generation}
	p := c.byRange[version]
	if p == nil {
		p = &part{key: key, txn: &wire.Txn{ReadTimestamp: c.whole.ReadTimestamp, LockOwner: c.whole.LockOwner}}
		c.byRange[version] = p
		if c.anchor == nil {
			c.anchor = p
		} else {
			c.others = append(c.others, p)
		}
	}
	if bytes.Compare(key, p.key) < 0 {
		p.key = key
	}
	return p, desc.Span()
}

func (c *cutter) expectRow(p *part) {
	p.places = append(p.places, c.rows)
	c.rows++
}

// merge puts the parts' rows in the transaction's order: its gets, then its counters.
func (c cutting) merge() ([]*wire.Row, error) {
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
