package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// The keys are made of the two bytes that a code could take for padding, or for a stream's end.
func TestTournamentIsAStableSort(t *testing.T) {
	t.Parallel()
	type pick struct {
		key    []byte
		stream int
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		prefix := make([]byte, lastColumn*columnBytes)[:[]int{0, 1, 5, 6, lastColumn*columnBytes - 7}[random.IntN(5)]]
		streams := make([][][]byte, random.IntN(20))
		var want, got []pick
		for i := range streams {
			for range random.IntN(20) {
				key := bytes.Clone(prefix)
				for range random.IntN(4) {
					key = append(key, bytes.Repeat([]byte{byte(0xff * random.IntN(2))}, 1+random.IntN(5))...)
				}
				streams[i], want = append(streams[i], key), append(want, pick{key, i})
			}
			slices.SortFunc(streams[i], bytes.Compare)
			streams[i] = append(streams[i], nil)
		}
		slices.SortStableFunc(want, func(a, b pick) int { return bytes.Compare(a.key, b.key) })

		var firsts [][]byte
		for _, stream := range streams {
			firsts = append(firsts, stream[0])
		}
		order := newTournament(firsts)
		for i, more := order.winner(); more; i, more = order.winner() {
			got, streams[i] = append(got, pick{streams[i][0], i}), streams[i][1:]
			order.replace(streams[i][0], keys.Shared(got[len(got)-1].key, streams[i][0]))
		}
		require.Equal(t, want, got)
	}
}
