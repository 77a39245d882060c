package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func describe(id uint64, start, end string, generation uint64) *wire.Descriptor {
	return &wire.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation}
}

// R5: the highest generation wins, whether the rival is stored or in the same batch.
func TestPlanKeepsTheNewestRows(t *testing.T) {
	whole, left, right := describe(1, "a", "z", 1), describe(1, "a", "m", 2), describe(2, "m", "z", 2)
	type descs = []*wire.Descriptor
	for name, test := range map[string]struct {
		batch  descs
		stored []descs
		want   map[string]*wire.Descriptor // by end key; nil is a deletion
	}{
		"both halves":     {descs{right, left}, []descs{{whole}, {whole}}, map[string]*wire.Descriptor{"m": left, "z": right}},
		"left half alone": {descs{left}, []descs{{whole}}, map[string]*wire.Descriptor{"m": left, "z": nil}},
		"left half later": {descs{left}, []descs{{right}}, map[string]*wire.Descriptor{"m": left}},
		"late parent":     {descs{whole}, []descs{{right}}, map[string]*wire.Descriptor{}},
		"already stored":  {descs{left}, []descs{{left.CloneVT()}}, map[string]*wire.Descriptor{}},
		"parent in batch": {descs{right, whole}, []descs{nil, nil}, map[string]*wire.Descriptor{"z": right}},
	} {
		t.Run(name, func(t *testing.T) {
			txn := plan(test.batch, test.stored)
			require.Len(t, txn.Writes, len(test.want))
			for _, write := range txn.Writes {
				want, ok := test.want[string(write.Key[1:])]
				require.True(t, ok, "%q", write.Key)
				require.Equal(t, want == nil, write.Kind == wire.Write_DELETE)
				if want != nil {
					require.Equal(t, encodeRow(want), write.Value)
				}
				require.Condition(t, func() (read bool) {
					for _, s := range txn.Reads {
						read = read || s.Span().Contains(write.Key)
					}
					return read
				}, "a rival's write to %q must conflict", write.Key)
			}
		})
	}
}

func TestRowOfAnUnknownVersionIsRefused(t *testing.T) {
	desc := describe(1, "a", "z", 1)
	value := encodeRow(desc)
	got, err := decodeRow(rowKey(desc.End), value)
	require.NoError(t, err)
	require.Equal(t, desc.String(), got.String())
	value[0]++
	_, err = decodeRow(rowKey(desc.End), value)
	require.True(t, api.HasCode(err, api.Code_DAMAGED))
}

func FuzzDecodeRow(f *testing.F) {
	f.Add(rowKey([]byte("z")), encodeRow(describe(1, "a", "z", 1)))
	f.Add([]byte{}, []byte{rowVersion})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		desc, err := decodeRow(key, value)
		if err != nil {
			require.True(t, api.HasCode(err, api.Code_DAMAGED))
			return
		}
		require.False(t, desc.Span().Empty())
		require.Equal(t, key, rowKey(desc.End))
	})
}
