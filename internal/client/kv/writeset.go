package kv

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// smallWriteSet is the size up to which searching the list beats building an index.
const smallWriteSet = 16

// writeSet is a transaction's buffered writes: one for each key, in the order first written.
type writeSet struct {
	list  []*wire.Write
	index map[string]int
	bytes int
}

// find returns the position of key's write in the list, or -1.
func (s *writeSet) find(key []byte) int {
	if s.index == nil {
		return slices.IndexFunc(s.list, func(w *wire.Write) bool { return bytes.Equal(w.Key, key) })
	}
	if i, ok := s.index[string(key)]; ok {
		return i
	}
	return -1
}

// set adds a write, in place of any earlier one to its key.
func (s *writeSet) set(w *wire.Write) error {
	if err := checkRow(w.Key, w.Value); err != nil {
		return err
	}
	s.bytes += rowBytes(w.Key, w.Value)
	if i := s.find(w.Key); i >= 0 {
		s.bytes -= rowBytes(w.Key, s.list[i].Value)
		s.list[i] = w
		return checkTxnBytes(s.bytes)
	}
	s.list = append(s.list, w)
	if s.index == nil && len(s.list) > smallWriteSet {
		s.index = make(map[string]int)
	}
	for i := len(s.index); s.index != nil && i < len(s.list); i++ {
		s.index[string(s.list[i].Key)] = i
	}
	return checkTxnBytes(s.bytes)
}

// ahead returns the writes that lie ahead of a cursor as rows, in the order of its scan.
func (s *writeSet) ahead(c *cursor) []*wire.Row {
	var rows []*wire.Row
	for _, w := range s.list {
		if c.rest.Contains(w.Key) {
			rows = append(rows, writtenRow(w))
		}
	}
	slices.SortFunc(rows, func(a, b *wire.Row) int { return c.compare(a.Key, b.Key) })
	return rows
}

// writtenRow returns a buffered write as its own transaction reads it. It has no timestamp yet.
func writtenRow(w *wire.Write) *wire.Row {
	return &wire.Row{Key: bytes.Clone(w.Key), Value: bytes.Clone(w.Value), Deleted: w.Kind == wire.Write_DELETE}
}
