package archive

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// tournament picks, among streams of ascending keys, the one whose key is least, and of equals the first.
// It is a tree of losers, so a new key costs one comparison a level, which is half of what a heap takes.
//
// Most comparisons are of two numbers, by offset-value coding: each key has a code that says where it first differs from
// the key that has beaten it, and what it has there. So it does not matter how much the keys have in common.
type tournament struct {
	// keys holds each stream's current key, or nil once it has ended.
	keys [][]byte
	// losers holds the stream that lost at each inner node, and at 0 the winner.
	losers []player
}

type player struct{ stream, code uint64 }

// A code has, from the top: how early the column is in which the key differs, that column's bytes, and their number.
const (
	columnBytes = 6
	lastColumn  = 1<<12 - 1
	valueBits   = 8*columnBytes + 3

	sameKey, ended = 0, math.MaxUint64
)

// code is for a key that shares so much with one that is not above it. Of two codes against the same key, the lower has the lower key.
func code(key []byte, shared int) uint64 {
	column := uint(shared) / columnBytes
	switch {
	case key == nil:
		return ended
	case shared >= len(key):
		return sameKey
	case column >= lastColumn:
		return 1
	}
	var value uint64
	if rest := key[column*columnBytes:]; len(rest) >= 8 {
		value = binary.BigEndian.Uint64(rest)>>16<<3 | columnBytes
	} else {
		for i, b := range rest[:min(len(rest), columnBytes)] {
			value = (value | uint64(b)<<(valueBits-8-8*i)) + 1
		}
	}
	return uint64(lastColumn-column)<<valueBits | value
}

func newTournament(keys [][]byte) *tournament {
	t := &tournament{keys, make([]player, len(keys))}
	if len(keys) > 0 {
		t.losers[0] = t.play(1)
	}
	return t
}

// play fills in the subtree of a node, and returns its winner. The leaves follow the inner nodes.
func (t *tournament) play(node int) player {
	if stream := node - len(t.keys); stream >= 0 {
		return player{uint64(stream), code(t.keys[stream], 0)}
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if winner.code == loser.code {
		winner, loser = t.breakTie(winner, loser)
	} else if loser.code < winner.code {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// breakTie compares the keys of two players with one code, and gives the loser its code against the winner.
func (t *tournament) breakTie(a, b player) (winner, loser player) {
	if b.stream < a.stream {
		a, b = b, a
	}
	if a.code == sameKey || a.code == ended {
		return a, b
	}
	first, second := t.keys[a.stream], t.keys[b.stream]
	shared := keys.Shared(first, second)
	if shared < len(first) && (shared == len(second) || second[shared] < first[shared]) {
		a, b, second = b, a, first
	}
	b.code = code(second, shared)
	return a, b
}

// winner returns the stream with the least key, or false if all have ended.
func (t *tournament) winner() (int, bool) {
	if len(t.keys) == 0 {
		return 0, false
	}
	return int(t.losers[0].stream), t.losers[0].code != ended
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

// replace gives the winner its next key, which shares so much with the one that it had, or nil.
func (t *tournament) replace(key []byte, shared int) {
	winner := player{t.losers[0].stream, code(key, shared)}
	t.keys[winner.stream] = key
	for node := (winner.stream + uint64(len(t.keys))) / 2; node > 0; node /= 2 {
		loser := &t.losers[node]
		if loser.code == winner.code {
			winner, *loser = t.breakTie(winner, *loser)
			continue
		}
		// After an upset the two change places. A branch here would be guessed wrong half the time.
		_, upset := bits.Sub64(loser.code, winner.code, 0)
		stream, code := (loser.stream^winner.stream)&-upset, (loser.code^winner.code)&-upset
		*loser, winner = player{loser.stream ^ stream, loser.code ^ code}, player{winner.stream ^ stream, winner.code ^ code}
	}
	t.losers[0] = winner
}
