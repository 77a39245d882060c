package archive

import (
	"bytes"
	"encoding/binary"
	"math"
)

// tournament picks, among streams of ascending keys, the one whose key is least, and of equals the first.
// It is a tree of losers, so a new key costs one comparison a level, which is half of what a heap takes.
type tournament struct {
	// keys holds each stream's current key, or nil once it has ended.
	keys [][]byte
	// heads holds the eight bytes of each key after the shared ones, which mostly decide.
	heads  []uint64
	shared int
	// losers holds the stream that lost at each inner node, and at 0 the winner.
	losers []int
}

// newTournament is for streams whose keys all start with the same shared bytes.
func newTournament(keys [][]byte, shared int) *tournament {
	t := &tournament{keys, make([]uint64, len(keys)), shared, make([]int, len(keys))}
	for i, key := range keys {
		t.heads[i] = t.head(key)
	}
	if len(keys) > 0 {
		t.losers[0] = t.play(1)
	}
	return t
}

// play fills in the subtree of a node, and returns its winner. The leaves follow the inner nodes.
func (t *tournament) play(node int) int {
	if node >= len(t.keys) {
		return node - len(t.keys)
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.beats(loser, winner) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

func (t *tournament) head(key []byte) uint64 {
	if key == nil {
		return math.MaxUint64
	}
	var padded [8]byte
	copy(padded[:], key[min(t.shared, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

func (t *tournament) beats(a, b int) bool {
	if x, y := t.heads[a], t.heads[b]; x != y {
		return x < y
	}
	return t.beatsByKey(a, b)
}

func (t *tournament) beatsByKey(a, b int) bool {
	if t.keys[a] == nil || t.keys[b] == nil {
		return t.keys[a] != nil
	}
	c := bytes.Compare(t.keys[a], t.keys[b])
	return c < 0 || c == 0 && a < b
}

// winner returns the stream with the least key, or false if all have ended.
func (t *tournament) winner() (int, bool) {
	if len(t.keys) == 0 {
		return 0, false
	}
	return t.losers[0], t.keys[t.losers[0]] != nil
}

// replace gives the winner its next key, or nil.
func (t *tournament) replace(key []byte) {
	winner := t.losers[0]
	t.keys[winner], t.heads[winner] = key, t.head(key)
	for node := (winner + len(t.keys)) / 2; node > 0; node /= 2 {
		if t.beats(t.losers[node], winner) {
			t.losers[node], winner = winner, t.losers[node]
		}
	}
	t.losers[0] = winner
}
