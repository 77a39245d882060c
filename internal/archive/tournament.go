package archive

import "bytes"

// tournament picks, among streams of ascending keys, the one whose key is least, and of equals the first.
// It is a tree of losers, so a new key costs one comparison a level, which is half of what a heap takes.
type tournament struct {
	// keys holds each stream's current key, or nil once it has ended.
	keys [][]byte
	// losers holds the stream that lost at each inner node, and at 0 the winner.
	losers []int
}

func newTournament(keys [][]byte) *tournament {
	t := &tournament{keys, make([]int, len(keys))}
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

func (t *tournament) beats(a, b int) bool {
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
	t.keys[winner] = key
	for node := (winner + len(t.keys)) / 2; node > 0; node /= 2 {
		if t.beats(t.losers[node], winner) {
			t.losers[node], winner = winner, t.losers[node]
		}
	}
	t.losers[0] = winner
}
