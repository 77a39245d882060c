package table

import "github.com/tallowmere/waybill/api/wire"

// keptRoutes is how many decoded routes a page keeps. Each is half a dozen objects for the garbage collector to mark, and
// a program's calls stand still while it does.
const keptRoutes = 4

// Hint is a route as it was when it was looked up, and not yet decoded. The zero Hint is no route.
type Hint struct {
	page  *page
	row   int
	lease lease
}

// Holder returns the store that holds the lease, or zero.
func (h Hint) Holder() wire.StoreID { return h.lease.holder() }

// Term returns the lease's.
func (h Hint) Term() uint64 { return h.lease.term() }

// Start returns the range's first key. The Hint must not be zero.
func (h Hint) Start() []byte { return h.page.key(h.row) }

// Range returns the range's ID, or zero.
func (h Hint) Range() uint64 {
	if h.page == nil {
		return 0
	}
	return h.page.rows[h.row].id
}

// Generation returns the range's, or zero.
func (h Hint) Generation() uint64 {
	if h.page == nil {
		return 0
	}
	return h.page.rows[h.row].generation
}

// decodedRoute is a hint's route, in few allocations.
type decodedRoute struct {
	hint       Hint
	route      wire.Route
	descriptor wire.Descriptor
	replicas   [3]*wire.Replica
}

// Route returns nil for the zero Hint.
func (h Hint) Route() *wire.Route {
	p := h.page
	if p == nil {
		return nil
	}
	kept := &p.decoded[h.row%keptRoutes]
	known := kept.Load()
	if known == nil || known.hint != h {
		known = &decodedRoute{hint: h}
		d, r := &known.descriptor, &p.rows[h.row]
		d.Replicas = known.replicas[:0]
		_ = d.UnmarshalVT(p.data[r.middle:r.to]) // It is only a hint, even with no replicas.
		d.Id, d.Generation, d.Start, d.End = r.id, r.generation, p.key(h.row), p.key(h.row+1)
		known.route.Range, known.route.Holder, known.route.Term = d, h.lease.holder(), h.lease.term()
		kept.Store(known)
	}
	return &known.route
}

func (p *page) hint(i int) Hint {
	if r := &p.rows[i]; r.id != 0 {
		return Hint{p, i, lease(r.lease.Load())}
	}
	return Hint{}
}
