package raftlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A load appends batches of 300-byte entries, spread over 1,500 groups.
type load struct {
	log    *Log
	groups []*Group
	writes []Write
	next   int
}

func newLoad(l *Log, batch int) *load {
	d := &load{log: l}
	for i := range uint64(1500) {
		d.groups = append(d.groups, l.Group(GroupID{Range: i}))
	}
	for range batch {
		d.writes = append(d.writes, Write{Entries: EntriesOf(entry(1, 1, 300))})
	}
	return d
}

func (d *load) commit() {
	for i := range d.writes {
		w := &d.writes[i]
		w.Group = d.groups[d.next%len(d.groups)]
		w.Entries[0].Index = w.Group.LastIndex() + 1
		d.next++
	}
	commit(d.log, d.writes...)
}

func BenchmarkCommit(b *testing.B) {
	for _, batch := range []int{1, 32, 1000} {
		b.Run(fmt.Sprintf("entries=%d", batch), func(b *testing.B) {
			d := newLoad(open(b, Options{FS: vfs.Default, Dir: b.TempDir()}), batch)
			b.ReportAllocs()
			b.SetBytes(int64(300 * batch))
			for b.Loop() {
				d.commit()
			}
		})
	}
}

func BenchmarkOpen512MiB(b *testing.B) {
	opts := Options{FS: vfs.Default, Dir: b.TempDir()}
	d := newLoad(open(b, opts), 1000)
	for d.next*300 < 512<<20 {
		d.commit()
	}
	require.NoError(b, d.log.Close())
	for b.Loop() {
		require.NoError(b, open(b, opts).Close())
	}
}
