package table

import (
	"errors"
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

// verifiedAtOnce is how much is read between two pauses. The operating system caches files in pieces of up to this size.
const verifiedAtOnce = 2 << 20

// Findings is what is wrong with a table's file.
type Findings struct {
	// First is nil if the file is sound.
	First *Damage
	// Lost is the keys whose reads may meet a bad block. That includes the key before each, since a scan looks ahead.
	Lost []span.Span
	// Entries says that some are gone. Otherwise only the filter or the index is, which the table may still have in memory.
	Entries bool
}

// verifier reads a twin of a table, which shares neither its cache nor its damage.
type verifier struct {
	Findings
	twin    Table
	scratch scratch
	within  span.Span
	pause   func(bytes int64) error
	// The file is known to come from the disk up to fresh. unpaid is what has been read since the last pause.
	fresh, unpaid int64
	err           error
}

// Verify reads from the disk, past all caches, each block that reads of some keys could need. It tells pause what it has read,
// and stops at its error.
func (t *Table) Verify(within span.Span, pause func(bytes int64) error) (Findings, error) {
	v := &verifier{within: within, pause: pause}
	v.twin.Init(t.fs, t.path, t.Info, NewCache(0, 1))
	defer v.twin.Close()
	for _, top := range []Location{t.Current, t.History} {
		if top != 0 {
			v.index(top.before(t.DataBytes), within, 2)
		}
	}
	for i := int64(0); i < t.FilterPages && v.err == nil; i++ {
		v.approach(t.filterPage(i))
		_, err := v.twin.readFilter(i, false)
		v.failed(err, span.Span{})
	}
	if v.err == nil {
		v.err = pause(v.unpaid)
	}
	v.First = v.twin.Damage()
	return v.Findings, v.err
}

// index checks an index that has so many levels, and all that it lists.
func (v *verifier) index(at extent, keys span.Span, levels int) {
	var x index
	err := v.twin.readIndex(&x, at, false)
	if noted := v.failed(err, keys); noted {
		return
	}
	for i := 0; i < x.count && v.err == nil; i++ {
		last := slices.Concat(x.prefix, x.suffix(nil, i))
		keys.End = span.Next(last)
		switch {
		case !keys.Overlaps(v.within):
		case levels > 1:
			v.index(x.extent(i), keys, levels-1)
		default:
			err := v.block(x.extent(i))
			if noted := v.failed(err, keys); noted {
				v.Entries = true
			}
		}
		keys.Start = last
	}
}

func (v *verifier) block(at extent) error {
	v.approach(at)
	v.scratch.forget()
	if err := v.scratch.load(&v.twin, at, false); err != nil {
		return err
	}
	if _, ok := v.scratch.value(0); !ok {
		return v.twin.damaged(at.offset)
	}
	return nil
}

// approach takes the piece of the file that a block is in out of the operating system's cache, if it is the first there.
func (v *verifier) approach(at extent) {
	if at.end() > v.fresh && v.err == nil {
		v.err, v.unpaid = v.pause(v.unpaid), 0
		from := max(v.fresh, at.offset/verifiedAtOnce*verifiedAtOnce)
		v.fresh = (at.end()/verifiedAtOnce + 1) * verifiedAtOnce
		v.twin.file.uncache(from, v.fresh-from)
	}
	v.unpaid += int64(at.length)
}

func (v *verifier) failed(err error, keys span.Span) bool {
	if errors.Is(err, ErrDamaged) {
		v.Lost = append(v.Lost, keys)
	} else if err != nil && v.err == nil {
		v.err = err
	}
	return err != nil
}
