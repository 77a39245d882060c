package sheet

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
)

func compare(a, b rows.Entry) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.Timestamp, a.Timestamp))
}

// readAll returns a block's versions, sheet by sheet.
func readAll(block []byte) (all [][]rows.Entry, err error) {
	for s := new(Sheet); len(block) > 0; {
		if block, err = s.Cut(block); err == nil {
			err = s.Unpack()
		}
		if err != nil {
			return nil, err
		}
		versions := make([]rows.Entry, s.Len())
		for i := range versions {
			s.Read(i, &versions[i])
			versions[i] = versions[i].Clone()
		}
		all = append(all, versions)
	}
	return all, nil
}

func TestVersionsReadBackUnderEveryCodec(t *testing.T) {
	version := rapid.Custom(func(t *rapid.T) rows.Entry {
		return rows.Entry{
			Key: []byte(rapid.StringMatching("[a\x00c]{1,3}").Draw(t, "key")), Timestamp: rapid.Uint64().Draw(t, "at"),
			Value: bytes.Repeat([]byte("ab"), rapid.IntRange(0, 200).Draw(t, "size")), Deleted: rapid.Bool().Draw(t, "deleted"),
			Import: rapid.SampledFrom([]uint64{0, 7, 1 << 63}).Draw(t, "import"), Author: rapid.SampledFrom([][]byte{nil, nil, []byte("billing")}).Draw(t, "author"),
		}
	})
	codec := rapid.SampledFrom([]Codec{Plain, Snappy, Zstd})
	rapid.Check(t, func(t *rapid.T) {
		versions := rapid.SliceOfN(version, 1, 60).Draw(t, "versions")
		slices.SortFunc(versions, compare)
		versions = slices.CompactFunc(versions, func(a, b rows.Entry) bool { return compare(a, b) == 0 })
		var b Builder
		var block []byte
		for _, e := range versions {
			if !b.Takes(&e) || b.Size() > 1000 {
				block = b.AppendTo(block, codec.Draw(t, "heads"), codec.Draw(t, "values"))
				b.Reset()
			}
			b.Add(&e)
		}
		got, err := readAll(b.AppendTo(block, Snappy, codec.Draw(t, "values")))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(versions), fmt.Sprint(slices.Concat(got...)))
	})
}

func sheetOf(codec Codec, versions ...rows.Entry) []byte {
	var b Builder
	for _, e := range versions {
		b.Add(&e)
	}
	return b.AppendTo(nil, codec, codec)
}

func TestVersionsOutOfOrderAreMalformed(t *testing.T) {
	first := rows.Entry{Key: []byte("bb"), Timestamp: 5}
	for _, second := range []rows.Entry{{Key: []byte("ba")}, {Key: []byte("b")}, {Key: []byte("bb"), Timestamp: 5}, {Key: []byte("bb"), Timestamp: 6}} {
		_, err := readAll(sheetOf(Plain, first, second))
		require.ErrorIs(t, err, errMalformed)
	}
}

func TestUnknownFlagsAndCodecsAreRefused(t *testing.T) {
	for at, bits := range []byte{4, 3} {
		stored := sheetOf(Plain, rows.Entry{Key: []byte("k")})
		stored[at] |= bits
		_, err := readAll(stored)
		require.True(t, api.HasCode(err, api.Code_REFUSED), err)
	}
}

func FuzzSheet(f *testing.F) {
	for _, codec := range []Codec{Plain, Snappy, Zstd} {
		f.Add(sheetOf(codec, rows.Entry{Key: []byte("a"), Value: make([]byte, 99), Timestamp: 2, Author: []byte("x")},
			rows.Entry{Key: []byte("a"), Timestamp: 1, Import: 9}, rows.Entry{Key: []byte("ab"), Deleted: true}))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		sheets, _ := readAll(block)
		for _, versions := range sheets {
			require.True(t, slices.IsSortedFunc(versions, compare))
		}
	})
}
