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
	losers []entrant
}

// entrant is a stream, and the sixteen bytes of its key after the shared ones, which mostly decide.
type entrant struct{ stream, high, low uint64 }

// newTournament is for streams whose keys all start with the same shared bytes.
func newTournament(keys [][]byte, shared int) *tournament {
	t := &tournament{keys, shared, make([]entrant, len(keys))}
	if len(keys) > 0 {
		t.losers[0] = t.play(1)
	}
	return t
}

// play fills in the subtree of a node, and returns its winner. The leaves follow the inner nodes.
func (t *tournament) play(node int) entrant {
	if node >= len(t.keys) {
		return t.enter(uint64(node - len(t.keys)))
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.beatsByKey(loser.stream, winner.stream) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

func (t *tournament) enter(stream uint64) entrant {
	key := t.keys[stream]
	if key == nil {
		return entrant{stream, math.MaxUint64, math.MaxUint64}
	}
	var padded [16]byte
	if key = key[min(t.shared, len(key)):]; len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return entrant{stream, binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

func (t *tournament) beatsByKey(a, b uint64) bool {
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

// replace gives the winner its next key, or nil.
func (t *tournament) replace(key []byte) {
	losers := t.losers
	t.keys[losers[0].stream] = key
	w := t.enter(losers[0].stream)
	for node := (w.stream + uint64(len(losers))) / 2; node > 0; node /= 2 {
		l := &losers[node]
		// Who wins cannot be predicted, so the two change places by a mask and not by a branch.
		_, beats := bits.Sub64(l.low, w.low, 0)
		_, beats = bits.Sub64(l.high, w.high, beats)
		high, low := l.high^w.high, l.low^w.low
		if high|low == 0 && t.beatsByKey(l.stream, w.stream) {
			beats = 1
		}
		stream, high, low := (l.stream^w.stream)&-beats, high&-beats, low&-beats
		*l, w = entrant{l.stream ^ stream, l.high ^ high, l.low ^ low}, entrant{w.stream ^ stream, w.high ^ high, w.low ^ low}
	}
	losers[0] = w
}
