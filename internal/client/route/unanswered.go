package route

// A request's ID has its place among the unanswered in its low placeBits, and a count above them, so that a
// late answer is not taken for that of the place's next request.
const placeBits = 24

// unanswered is the requests that a session has sent. Unlike a map, it touches few cache lines, and the same ones again soon.
type unanswered struct {
	places []place
	free   []uint32
	added  uint64
}

type place struct {
	id     uint64
	waiter *waiter
}

func (u *unanswered) count() int { return len(u.places) - len(u.free) }

// add returns the request's ID.
func (u *unanswered) add(w *waiter) uint64 {
	if len(u.free) == 0 {
		u.places, u.free = append(u.places, place{}), append(u.free, uint32(len(u.places)))
	}
	last := len(u.free) - 1
	i := u.free[last]
	u.free, u.added = u.free[:last], u.added+1
	u.places[i] = place{u.added<<placeBits | uint64(i), w}
	return u.places[i].id
}

// find returns nil if a request is not there.
func (u *unanswered) find(id uint64) *waiter {
	if i := id % (1 << placeBits); int(i) < len(u.places) && u.places[i].id == id {
		return u.places[i].waiter
	}
	return nil
}

// take is find that also removes the request.
func (u *unanswered) take(id uint64) (w *waiter) {
	if w = u.find(id); w != nil {
		i := uint32(id % (1 << placeBits))
		u.places[i], u.free = place{}, append(u.free, i)
	}
	return w
}

// all yields the requests, which may be taken meanwhile.
func (u *unanswered) all(yield func(uint64, *waiter) bool) {
	for _, p := range u.places {
		if p.waiter != nil && !yield(p.id, p.waiter) {
			return
		}
	}
}
