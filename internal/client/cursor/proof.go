package cursor

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	// A cursor has room for fittingRuns, which take under 4 KB, or else for spareRuns beyond one for each node. A feed has
	// such further runs only until their stores, their successors or a link have answered for them.
	spareRuns   = 15
	fittingRuns = 120 + spareRuns
	// MostRuns bounds the work that a cursor can ask for.
	MostRuns = 4096
)

// Proof has, for each run of a store that voted in a range which was read, how far its log had come. It is in the order
// of nodes, and then of their lives and runs.
//
// A version can be read only once a majority has synced it, and has said so with its positions. So a majority of
// that range's voters are named here with positions that lie behind the version.
type Proof []*wire.Reached

func compareRuns(a, b *wire.Reached) int {
	return cmp.Or(cmp.Compare(wire.NodeOf(a.Store), wire.NodeOf(b.Store)), cmp.Compare(wire.LifeOf(a.Store), wire.LifeOf(b.Store)),
		cmp.Compare(a.Incarnation, b.Incarnation))
}

// Find returns the proof's entry for the same run, or nil.
func (p Proof) Find(r *wire.Reached) *wire.Reached {
	if i, found := slices.BinarySearchFunc(p, r, compareRuns); found {
		return p[i]
	}
	return nil
}

// Add extends the proof to some positions.
func (p *Proof) Add(reached ...*wire.Reached) {
	for _, r := range reached {
		i, found := slices.BinarySearchFunc(*p, r, compareRuns)
		if !found {
			*p = slices.Insert(*p, i, r.CloneVT())
		}
		run := (*p)[i]
		run.Position, run.Sole = max(run.Position, r.Position), run.Sole || r.Sole
	}
}

// fits reports whether a cursor has room for the proof.
func (p Proof) fits() bool {
	if len(p) <= fittingRuns {
		return true
	}
	nodes := slices.CompactFunc(slices.Clone(p), func(a, b *wire.Reached) bool { return wire.NodeOf(a.Store) == wire.NodeOf(b.Store) })
	return len(p) <= len(nodes)+spareRuns
}

// HeardAt says of all the proof's runs that they had begun by a time.
func (p Proof) HeardAt(at hlc.Timestamp) Proof {
	for _, r := range p {
		r.HeardAt = at
	}
	return p
}

// Encode packs the proof. A run is four varints and four bytes: twice the step from the last node's number, plus one for an only
// voter; the life; the incarnation's count of starts; the position; and the incarnation's random half.
func (p Proof) Encode() []byte {
	data := make([]byte, 0, 14*len(p))
	var last uint32
	for _, r := range p {
		node := wire.NodeOf(r.Store)
		step := 2 * uint64(node-last)
		if r.Sole {
			step++
		}
		for _, n := range [...]uint64{step, uint64(wire.LifeOf(r.Store)), Starts(r.Incarnation), r.Position} {
			data = binary.AppendUvarint(data, n)
		}
		data, last = binary.BigEndian.AppendUint32(data, uint32(r.Incarnation)), node
	}
	return data
}

// DecodeProof reads what Encode gave.
func DecodeProof(data []byte) (p Proof, whole bool) {
	var node uint64
	for runs := 1; len(data) > 0; runs++ {
		var step, life, starts, position uint64
		for _, field := range [...]*uint64{&step, &life, &starts, &position} {
			value, size := binary.Uvarint(data)
			if size <= 0 {
				return nil, false
			}
			*field, data = value, data[size:]
		}
		node += step / 2
		if len(data) < 4 || max(node, life) > math.MaxUint16 || runs > MostRuns {
			return nil, false
		}
		p.Add(&wire.Reached{
			Store: wire.NewStoreID(uint32(node), uint32(life)), Sole: step%2 == 1,
			Incarnation: starts<<32 | uint64(binary.BigEndian.Uint32(data)), Position: position,
		})
		data = data[4:]
	}
	return p, true
}
