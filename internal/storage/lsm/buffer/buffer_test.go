package buffer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// The tree has several levels. Its keys repeat, are prefixes of each other, and differ only after long equal stretches.
func TestDeepTreeMatchesASortedList(t *testing.T) {
	key := func(depth int) []byte {
		key := []byte{'k'}
		for range rand.N(depth + 1) {
			key = append(key, []string{"\x00", "\x00\x00\x00\x00\x00\x00\x00\x00\x00", "a", "a long stretch", "b"}[rand.N(5)]...)
		}
		return key
	}
	for _, depth := range []int{2, 5, 9} {
		b := New(1 << 20)
		var all []entry.Entry
		for len(all) < 40_000 {
			var batch []byte
			for range rand.N(40) {
				e := entry.Append(nil, key(depth), rand.Uint64N(50), binary.BigEndian.AppendUint32(nil, uint32(len(all))))
				all, batch = append(all, e), append(batch, e...)
			}
			b.Add(batch)
		}
		slices.SortFunc(all, func(x, y entry.Entry) int {
			return cmp.Or(bytes.Compare(x.Key(), y.Key()), cmp.Compare(y.Timestamp(), x.Timestamp()), bytes.Compare(y.Value(), x.Value()))
		})
		from := func(key []byte, ts uint64) int {
			return sort.Search(len(all), func(i int) bool { return !all[i].Before(key, ts) })
		}
		keyAt := func(i int) []byte {
			if i < 0 || i == len(all) {
				return nil
			}
			return all[i].Key()
		}
		var it Iterator
		it.Reset(b, b.End(), span.Span{End: []byte{0xff}}, 0)
		for range 5000 {
			sought, ts := key(depth+1), rand.Uint64N(50)
			i := from(sought, entry.Latest)
			require.Equal(t, keyAt(i-1), it.SeekLT(sought))
			require.Equal(t, keyAt(i), it.SeekGE(sought))
			if keyAt(i) == nil {
				continue
			}
			if j := from(keyAt(i), ts); bytes.Equal(keyAt(j), keyAt(i)) {
				require.Equal(t, all[j].Value(), it.Version(ts).Value())
			} else {
				require.Nil(t, it.Version(ts))
			}
			require.Equal(t, keyAt(from(span.Next(keyAt(i)), entry.Latest)), it.Next())
		}
	}
}
