package archive

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// tournament picks, among streams of ascending keys, the one whose key is least, and of equals the first.
// It is a tree of losers, so a new key costs one comparison a level, which is half of what a heap takes.
type tournament struct {
	// keys holds each stream's current key, or nil once it has ended.
	keys   [][]byte
	shared int
	// losers holds the stream that lost at each inner node, and at 0 the winner.
	losers []player
}

// player is a stream, with the eight bytes of its key after the shared ones, which mostly decide.
type player struct{ stream, head uint64 }

// newTournament is for streams whose keys all start with the same shared bytes.
func newTournament(keys [][]byte, shared int) *tournament {
	t := &tournament{keys, shared, make([]player, len(keys))}
	if len(keys) > 0 {
		t.losers[0] = t.play(1)
	}
	return t
}

// play fills in the subtree of a node, and returns its winner. The leaves follow the inner nodes.
func (t *tournament) play(node int) player {
	if stream := node - len(t.keys); stream >= 0 {
		return player{uint64(stream), t.head(t.keys[stream])}
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.beats(loser.stream, winner.stream) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

func (t *tournament) head(key []byte) uint64 {
	if len(key) >= t.shared+8 {
		return binary.BigEndian.Uint64(key[t.shared:])
	}
	if key == nil {
		return math.MaxUint64
	}
	var padded [8]byte
	copy(padded[:], key[min(t.shared, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

func (t *tournament) beats(a, b uint64) bool {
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
	stream := t.losers[0].stream
	return int(stream), t.keys[stream] != nil
}

// leadsThrough reports whether all streams but the winner are beyond a key. The next best is one that the winner has beaten itself.
func (t *tournament) leadsThrough(key []byte) bool {
	for node := (t.losers[0].stream + uint64(len(t.keys))) / 2; node > 0; node /= 2 {
		if other := t.keys[t.losers[node].stream]; other != nil && bytes.Compare(other, key) <= 0 {
			return false
		}
	}
	return true
}

// replace gives the winner its next key, or nil.
func (t *tournament) replace(key []byte) {
	winner := player{t.losers[0].stream, t.head(key)}
	t.keys[winner.stream] = key
	for node := (winner.stream + uint64(len(t.keys))) / 2; node > 0; node /= 2 {
		loser := &t.losers[node]
		_, upset := bits.Sub64(loser.head, winner.head, 0)
		if loser.head == winner.head && t.beats(loser.stream, winner.stream) {
			upset = 1
		}
		// After an upset the two change places. A branch here would be guessed wrong half the time.
		stream, head := (loser.stream^winner.stream)&-upset, (loser.head^winner.head)&-upset
		*loser, winner = player{loser.stream ^ stream, loser.head ^ head}, player{winner.stream ^ stream, winner.head ^ head}
	}
	t.losers[0] = winner
}
