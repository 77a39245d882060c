package table

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Routes are encoded in key order, each as its start key, ID, generation, holder, term and the rest of its descriptor.
// Numbers are varints, and the others have their length first. A route ends where the next starts. One with the ID
// zero has nothing more, and only ends the one before it.

// Encode returns the routes from the one that holds start on, up to the one that reaches end if that is given,
// and only those that have changed after since. It stops soon after maxBytes, and then returns the key to go on from.
func (t *Table) Encode(start, end []byte, since uint64, maxBytes int) (data, resume []byte) {
	if len(end) == 0 {
		end = limit
	}
	var w encoder
	if since == 0 {
		w.data = make([]byte, 0, maxBytes+maxBytes/16)
	}
	ps := *t.pages.Load()
	for _, p := range ps[ps.search(start, false):] {
		if after(p.start, end, true) {
			break
		}
		if p.sequence.Load() <= since {
			continue
		}
		for i := p.search(start, false); i < len(p.rows) && after(end, p.key(i), false); i++ {
			if len(w.data) >= maxBytes {
				return w.finish(), p.key(i)
			}
			if p.rows[i].sequence.Load() > since {
				w.add(p.entry(i))
			}
		}
	}
	return w.finish(), nil
}

// neighbours is how many routes EncodeAround gives on each side, at most.
const neighbours = 16

// EncodeAround returns the route for key or, in reverse, for the keys just below it, with some of its neighbours.
func (t *Table) EncodeAround(key []byte, reverse bool) []byte {
	ps := *t.pages.Load()
	p := ps[ps.search(key, reverse)]
	at := p.search(key, reverse)
	from, to := max(at-neighbours, 0), min(at+neighbours+1, len(p.rows))
	w := encoder{data: make([]byte, 0, int(p.rows[to-1].to-p.rows[from].from)+16*(to-from)+len(p.key(to)))}
	for i := from; i < to; i++ {
		w.add(p.entry(i))
	}
	return w.finish()
}

type encoder struct{ data, end []byte }

func (w *encoder) add(e entry) {
	if e.id == 0 {
		return
	}
	if !bytes.Equal(w.end, e.start) {
		w.finish()
	}
	w.data = protowire.AppendBytes(w.data, e.start)
	for _, n := range [...]uint64{e.id, e.generation, uint64(e.lease.holder()), e.lease.term()} {
		w.data = binary.AppendUvarint(w.data, n)
	}
	w.data, w.end = protowire.AppendBytes(w.data, e.encoded), e.end
}

func (w *encoder) finish() []byte {
	if w.end != nil {
		w.data, w.end = append(protowire.AppendBytes(w.data, w.end), 0), nil
	}
	return w.data
}

// mergeAtOnce bounds the time for which Merge holds the table's lock.
const mergeAtOnce = 4 * pageRoutes

// Merge takes in what another table has encoded, as Overhear does. It does not keep data.
func (t *Table) Merge(data []byte) error { return t.decode(data, hearsay) }

// Replace is Merge for routes that are to count even against newer ones. A cluster whose disks have been
// put back has gone on from older generations than its clients may know.
func (t *Table) Replace(data []byte) error { return t.decode(data, overriding) }

func (t *Table) decode(data []byte, trusted trust) error {
	news, giveBack := borrow(mergeAtOnce)
	defer giveBack()
	var last entry
	for in, first := (decoder{data: data}), true; len(in.data) > 0; first = false {
		e := in.entry()
		if in.failed || !first && after(last.start, e.start, true) || after(e.start, limit, false) {
			return api.Errorf(api.Code_INVALID, "a list of routes is malformed")
		}
		if last.end = e.start; last.id != 0 {
			news = append(news, last)
		}
		if last = e; len(news) == mergeAtOnce {
			t.merge(news, trusted)
			news = news[:0]
		}
	}
	t.merge(news, trusted)
	return nil
}

type decoder struct {
	data   []byte
	failed bool
}

// entry returns the next route, without its end.
func (d *decoder) entry() entry {
	e := entry{start: d.bytes(), id: d.number()}
	if e.id != 0 {
		e.generation, e.lease, e.encoded = d.number(), leaseOf(wire.StoreID(d.number()), d.number()), d.bytes()
	}
	return e
}

func (d *decoder) number() uint64 {
	v, n := protowire.ConsumeVarint(d.data)
	d.skip(n)
	return v
}

func (d *decoder) bytes() []byte {
	v, n := protowire.ConsumeBytes(d.data)
	d.skip(n)
	return v
}

func (d *decoder) skip(n int) {
	d.failed, d.data = d.failed || n < 0, d.data[max(n, 0):]
}
