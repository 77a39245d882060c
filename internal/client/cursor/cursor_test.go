package cursor

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

var (
	users  = span.Set{keys.Users}
	second = NewScope("cluster", users, rows.Part{Index: 2, Of: 3})
	within = Position{Since: 10, Until: 30, Key: keys.User([]byte("k")), At: 20, PastLoss: 5}
	small  = Proof{{Store: 1, Incarnation: 1<<32 | 7, Position: 300, Sole: true}, {Store: wire.NewStoreID(9, 2), Incarnation: 4<<32 | 8, Position: 1}}
)

func requireCode(t *testing.T, want api.Code, s Scope, text string) {
	t.Helper()
	_, _, err := s.Decode(text)
	require.True(t, api.HasCode(err, want), "%q: %v", text, err)
}

// Consumers store cursors, and rely on their parts, from one release to the next.
func TestStoredCursorsAndPartsKeepTheirMeaning(t *testing.T) {
	const stored = "c1CWEh9MtDpGuoEZNuW2dRosTEGAIgAykKAAAAAAAAADEeAAAAAAAAADoCBGtBFAAAAAAAAABJBQAAAAAAAABSEQMAAawCAAAABxACBAEAAAAIcPi4TQ"
	require.Equal(t, stored, second.Encode(within, small))
	at, proof, err := second.Decode("\ufeff" + stored + " \r\n")
	require.NoError(t, err)
	require.Equal(t, within, at)
	require.Equal(t, small, proof)

	var inPart []byte
	for _, letter := range []byte("abcdefghijklmnop") {
		if (rows.Part{Index: 2, Of: 3}).Has(keys.User([]byte{letter})) {
			inPart = append(inPart, letter)
		}
	}
	require.Equal(t, "bejmp", string(inPart))
}

// F3.
func TestCursorOf120NodesIsAtMost4KBAndAKey(t *testing.T) {
	var proof Proof
	for node := range uint32(120) {
		for run := range uint64(3) {
			proof.Add(&wire.Reached{Store: wire.NewStoreID(1+50*node, 100), Incarnation: (16_000+run)<<32 | math.MaxUint32, Position: 1<<42 - 1, Sole: true, HeardAt: 40})
		}
	}
	for _, size := range []int{1, api.MaxKeyBytes} {
		at := within
		at.Key = keys.User(bytes.Repeat([]byte{0xff}, size))
		text := second.Encode(at, proof)
		require.LessOrEqual(t, len(text), 4000+size)
		requireCode(t, api.Code_NOT_COVERED, second, text) // It could not keep all runs.

		fitting := slices.DeleteFunc(slices.Clone(proof), func(r *wire.Reached) bool {
			run := Starts(r.Incarnation) - 16_000
			return run == 2 || run == 1 && wire.NodeOf(r.Store) > 50*spareRuns
		})
		require.Len(t, fitting, 120+spareRuns)
		text = second.Encode(at, fitting)
		require.LessOrEqual(t, len(text), 4000+size)
		_, kept, err := second.Decode(text)
		require.NoError(t, err)
		require.Equal(t, fitting, kept)
	}
}

func TestCursorHoldsOnlyForItsOwnFeed(t *testing.T) {
	text := second.Encode(within, small)
	for _, part := range []rows.Part{{}, {Index: 1, Of: 3}, {Index: 2, Of: 4}} {
		other := NewScope("cluster", users, part)
		requireCode(t, api.Code_INVALID, other, text)
		_, _, err := other.Decode(second.AnyPart().Encode(Position{Since: 1}, small))
		require.NoError(t, err)
	}
	requireCode(t, api.Code_INVALID, NewScope("cluster", span.Set{keys.UserSpan([]byte("a"), nil)}, second.part), text)
	requireCode(t, api.Code_NOT_COVERED, NewScope("other", users, second.part), text)
}

func TestMangledCursorIsRefused(t *testing.T) {
	text := second.Encode(within, small)
	for i := range text {
		requireCode(t, api.Code_INVALID, second, text[:i])
		requireCode(t, api.Code_INVALID, second, text[:i]+text[i+1:])
		for _, letter := range "Aa0_=" {
			if changed := text[:i] + string(letter) + text[i+1:]; changed != text {
				requireCode(t, api.Code_INVALID, second, changed)
			}
		}
	}
	for _, at := range []Position{{}, {Since: 2, Until: 1}, {Since: 1, Key: within.Key}, {Since: 1, Until: 2, At: 2, Key: keys.NodeCounter}, {Since: 1, Until: 2, At: 2}} {
		requireCode(t, api.Code_INVALID, second, second.Encode(at, nil))
	}
}
