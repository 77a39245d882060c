package pack

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

func drain(r *Reader) (entries []rows.Entry, err error) {
	defer r.Close()
	for r.Next() {
		e := r.Entry
		e = e.Clone()
		entries = append(entries, e)
	}
	return entries, r.Err()
}

func TestAnySpansOfWhatWasWrittenReadBack(t *testing.T) {
	key := rapid.Custom(func(t *rapid.T) []byte {
		return keys.User([]byte(rapid.StringMatching("[a\x00c]{1,2}").Draw(t, "key")))
	})
	version := rapid.Custom(func(t *rapid.T) rows.Entry {
		return rows.Entry{Key: key.Draw(t, "key"), Timestamp: rapid.Uint64Range(1, 9).Draw(t, "at"), Value: make([]byte, rapid.IntRange(0, 90).Draw(t, "size")),
			Author: rapid.SampledFrom([][]byte{nil, []byte("billing")}).Draw(t, "author")}
	})
	layout := rapid.SampledFrom([]Layout{{}, {Sheets: true}, {Sheets: true, StateBytes: 100}})
	rapid.Check(t, func(t *rapid.T) {
		store, entries := blobtest.NewMemory().Store(), rapid.SliceOfN(version, 0, 200).Draw(t, "entries")
		slices.SortFunc(entries, Compare)
		entries = slices.CompactFunc(entries, func(a, b rows.Entry) bool { return Compare(a, b) == 0 })
		size := rapid.IntRange(1, 300)
		w := NewWriter(store, "p", Limits{size.Draw(t, "block"), size.Draw(t, "object"), rapid.IntRange(2, 12).Draw(t, "index"), nil, layout.Draw(t, "layout")})
		var root []*chainpb.Ref
		for run := range slices.Chunk(entries, size.Draw(t, "run")) {
			for _, e := range run {
				require.NoError(t, w.Add(t.Context(), e))
			}
			refs, err := w.EndRun(t.Context())
			require.NoError(t, err)
			root = append(root, refs...)
		}
		root, err := w.Fold(t.Context(), root, 3)
		require.NoError(t, err)
		_, err = w.Close(t.Context())
		require.NoError(t, err)

		want := span.NewSet(span.Span{Start: key.Draw(t, "from"), End: key.Draw(t, "to")}, span.Key(key.Draw(t, "one")))
		got, err := drain(NewReader(t.Context(), store, root, want, Ahead{BatchBytes: size.Draw(t, "batch")}))
		require.NoError(t, err)
		entries = slices.DeleteFunc(entries, func(e rows.Entry) bool { return len(want.Gaps(span.Key(e.Key))) > 0 })
		require.Equal(t, fmt.Sprint(entries), fmt.Sprint(got))
	})
}

func TestWriterRefusesVersionsOutOfOrder(t *testing.T) {
	w := NewWriter(blobtest.NewMemory().Store(), "p", Limits{BlockBytes: 1})
	require.NoError(t, w.Add(t.Context(), rows.Entry{Key: []byte("\x04b"), Timestamp: 5}))
	for _, e := range []rows.Entry{{Key: []byte("\x04a"), Timestamp: 1}, {Key: []byte("\x04b"), Timestamp: 5}, {Key: []byte("\x04b"), Timestamp: 6}} {
		require.Error(t, w.Add(t.Context(), e))
	}
}

// readAsBlock reads stored as a block whose checksum is right.
func readAsBlock(t *testing.T, stored []byte, level uint32, codec chainpb.Ref_Codec) ([]rows.Entry, error) {
	store, sum := blobtest.NewMemory().Store(), sha256.Sum256(stored)
	require.NoError(t, store.Put(t.Context(), "object", stored))
	return drain(NewReader(t.Context(), store, []*chainpb.Ref{{
		Start: keys.Users.Start, End: keys.Users.End, Level: level, Object: "object", Size: uint32(len(stored)), Sha256: sum[:], Codec: codec,
	}}, span.Set{keys.Users}, Ahead{}))
}

func TestUnknownCodecIsRefused(t *testing.T) {
	_, err := readAsBlock(t, []byte("x"), 0, 9)
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
}

func TestUnknownFlagIsRefused(t *testing.T) {
	_, err := readAsBlock(t, rows.Append(nil, rows.Entry{Key: []byte("\x04a"), Attributes: 0x80}), 0, chainpb.Ref_NONE)
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
}

func FuzzBlock(f *testing.F) {
	versions := rows.Append(rows.Append(nil, rows.Entry{Key: []byte("\x04a"), Value: make([]byte, 99), Timestamp: 2}), rows.Entry{Key: []byte("\x04b"), Deleted: true})
	index, err := (&chainpb.Index{Refs: []*chainpb.Ref{{Start: keys.Users.Start, End: keys.Users.End, Object: "object", Size: 4}}}).MarshalVT()
	require.NoError(f, err)
	for level, content := range [][]byte{versions, index} {
		f.Add(content, uint32(level), false)
		f.Add(s2.EncodeSnappy(nil, content), uint32(level), true)
	}
	f.Fuzz(func(t *testing.T, stored []byte, level uint32, compressed bool) {
		codec := chainpb.Ref_NONE
		if compressed {
			codec = chainpb.Ref_SNAPPY
		}
		entries, _ := readAsBlock(t, stored, level, codec)
		require.True(t, slices.IsSortedFunc(entries, Compare))
		for _, e := range entries {
			require.True(t, keys.Users.Contains(e.Key))
		}
	})
}
