package model

import (
	"fmt"
	"slices"
	"strings"
)

// scene bounds a search, and says which mechanisms are in it.
type scene struct {
	// zones has one for each voter.
	zones                     []uint8
	offices                   officeID
	restarts                  uint8
	hedges, permits, ceilings bool
	// onlyOld says that each restart is from an old disk.
	onlyOld bool
}

// move changes a state, and reports whether that was possible. If not, the state is thrown away.
type move struct {
	name string
	// ofOffice says that it is tried for each office, and not only for each voter.
	ofOffice bool
	play     func(*world, *state, *voter, officeID) bool
}

func (w *world) moves() []move {
	moves := []move{
		{"campaigns for", true, (*world).campaign}, {"votes for", true, (*world).vote}, {"wins", true, (*world).win},
		{"acknowledges", true, (*world).acknowledge}, {"backs", true, (*world).back}, {"commits in", true, (*world).advance},
		{"acquires", true, (*world).acquire}, {"proposes in", true, (*world).propose}, {"is vouched for by", true, (*world).vouch},
		{"is put back", false, (*world).putBack},
	}
	if !w.onlyOld {
		moves = append(moves, move{"restarts", false, (*world).restart})
	}
	if w.permits {
		moves = append(moves, move{"renews its permit for", true, (*world).renew})
	}
	if w.hedges {
		moves = append(moves,
			move{"silently receives from", true, (*world).receive}, move{"lets its write age in", true, (*world).age},
			move{"begins a read", false, (*world).beginRead}, move{"tells", false, (*world).tell}, move{"agrees", false, (*world).agree},
			move{"passes a commit on", false, (*world).learn}, move{"answers", false, (*world).answer})
	}
	return moves
}

// openings has a state for each holder, and for each zone whose disks may be put back.
func (w *world) openings() (all []state) {
	for holder := range w.zones {
		for _, fragile := range w.zones {
			s := state{}
			s.offices[1] = office{term: 1, phase: serving}
			for i, zone := range w.zones {
				s.voters[i] = voter{term: 1, voted: 1, backs: 1, fragile: zone == fragile && w.restarts > 0}
				s.voters[i].ties[1] = tie{supported: true, permitted: true}
				if slices.Contains(w.zones[:i], zone) || slices.Contains(w.zones[i+1:], zone) {
					s.voters[i].zone = zone + 1
				}
			}
			s.voters[holder].owns = 1
			all = append(all, s)
		}
	}
	return all
}

// step is how a state was first reached.
type step struct {
	from               int32
	move, voter, where uint8
}

// result has a history that breaks a promise, if there is one.
type result struct {
	states  int
	broken  breach
	history string
	// played has the moves that some history made.
	played map[string]bool
}

// order is that in which a search takes up the states that it has reached.
type order int

const (
	// nearestFirst finds the shortest history.
	nearestFirst order = iota
	// deepestFirst keeps few states waiting, and so needs far less memory.
	deepestFirst
)

// search goes through all reachable states.
func (w *world) search(by order) result {
	type queued struct {
		state
		step int32
	}
	moves, seen, played := w.moves(), map[uint64]struct{}{}, map[string]bool{}
	var steps []step
	var next []queued
	visit := func(s *state, how step) bool {
		key := s.key(len(w.zones))
		if _, known := seen[key]; known && s.broken == 0 {
			return false
		}
		seen[key], steps, next = struct{}{}, append(steps, how), append(next, queued{*s, int32(len(steps))})
		return true
	}
	for _, s := range w.openings() {
		visit(&s, step{from: -1})
	}
	var s state
	for len(next) > 0 {
		from := next[0]
		if last := len(next) - 1; by == deepestFirst {
			from, next = next[last], next[:last]
		} else {
			next = next[1:]
		}
		for m, move := range moves {
			for i := range w.zones {
				for o := officeID(1); o == 1 || move.ofOffice && o <= w.offices; o++ {
					s = from.state
					if !move.play(w, &s, &s.voters[i], o) || s == from.state {
						continue
					}
					w.judge(&s)
					if visit(&s, step{from.step, uint8(m), uint8(i), uint8(o)}) {
						played[move.name] = true
					}
					if s.broken != 0 {
						return result{len(seen), s.broken, tell(steps, moves), played}
					}
				}
			}
		}
	}
	return result{states: len(seen), played: played}
}

// tell gives the history that leads to the last step. Voters are letters, and offices numbers.
func tell(steps []step, moves []move) string {
	var told []string
	for s := steps[len(steps)-1]; s.from >= 0; s = steps[s.from] {
		text := fmt.Sprintf("%c %s", 'A'+s.voter, moves[s.move].name)
		if moves[s.move].ofOffice {
			text += fmt.Sprint(" ", s.where)
		}
		told = append(told, text)
	}
	slices.Reverse(told)
	return strings.Join(told, "; ")
}
