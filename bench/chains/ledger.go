package chains

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// A shipment's keys, in their order: its row in the index of either of two depots, its events and its header.
const (
	depots, events = 2, 7
	headerSlot     = depots + events
	slots          = headerSlot + 1
	// firstEvents is how many events a shipment starts with, and firstRows how many rows.
	firstEvents, firstRows = 5, 7
)

const (
	// A part has at most partShipments. Each is written and checked by itself.
	minParts, partShipments = 16, 50_000
	// postsPerShipment is how many posts weigh as much in a backup as a shipment's first rows, with the imports' share.
	postsPerShipment = 2.1
)

// ledger derives all that is written from a seed, so that a record of it needs only the commits' timestamps.
type ledger struct {
	Seed             uint64
	Shipments, Links int
	Churn            float64
	Values           string
}

func (l ledger) parts() int { return max(minParts, (l.Shipments+partShipments-1)/partShipments) }

// bounds returns the shipments of a part.
func (l ledger) bounds(part int) (from, to int) {
	return part * l.Shipments / l.parts(), (part + 1) * l.Shipments / l.parts()
}

type batchKind int

const (
	load batchKind = iota
	traffic
	bulk
)

// batch names one part's share of a commit.
type batch struct {
	Kind       batchKind
	Link, Part int
}

// version tells the values of one batch from those of its part's others. It is never zero.
func (b batch) version() uint32 { return uint32(3*b.Link + int(b.Kind) + 1) }

// write puts or deletes one key.
type write struct {
	shipment, slot int
	deleted        bool
}

// writes returns a batch's, with each key once.
func (l ledger) writes(b batch) (all []write) {
	from, to := l.bounds(b.Part)
	random := rand.New(rand.NewPCG(l.Seed, uint64(b.Part)<<32|uint64(b.version())))
	switch b.Kind {
	case load:
		for s := from; s < to; s++ {
			all = append(all, write{s, 0, false})
			for e := range firstEvents {
				all = append(all, write{s, depots + e, false})
			}
			all = append(all, write{s, headerSlot, false})
		}
	case bulk:
		for s := from; s < to; s++ {
			all = append(all, write{s, depots + random.IntN(events), false}, write{s, headerSlot, false})
		}
	case traffic:
		for range int(l.Churn*postsPerShipment*float64(to-from))/l.Links + 1 {
			// A fifth of the posts go to one shipment in a hundred.
			s := random.IntN(to - from)
			if random.IntN(5) == 0 {
				s -= s % 100
			}
			all = appendPost(all, from+s, random)
		}
	}
	slices.SortStableFunc(all, func(a, b write) int { return cmp.Or(a.shipment-b.shipment, a.slot-b.slot) })
	return slices.CompactFunc(all, func(a, b write) bool { return a.shipment == b.shipment && a.slot == b.slot })
}

// appendPost adds an event and a new header. One post in five hands the shipment over, and as many purge an event.
func appendPost(all []write, s int, random *rand.Rand) []write {
	all = append(all, write{s, headerSlot, false}, write{s, depots + random.IntN(events), false})
	switch random.IntN(5) {
	case 0:
		to := random.IntN(depots)
		return append(all, write{s, to, false}, write{s, 1 - to, true})
	case 1:
		return append(all, write{s, depots + random.IntN(events), true})
	}
	return all
}

func appendKey(dst []byte, shipment, slot int) []byte {
	if slot < depots {
		return appendNumber(append(dst, 'd', '/', '0', '0', byte('0'+slot), '/'), shipment)
	}
	dst = appendNumber(append(dst, "s/"...), shipment)
	if slot == headerSlot {
		return append(dst, "/h"...)
	}
	return appendNumber(append(dst, "/e/"...), slot-depots)
}

func appendNumber(dst []byte, n int) []byte {
	dst = append(dst, "000000000"...)
	for i := len(dst) - 1; n > 0; i, n = i-1, n/10 {
		dst[i] += byte(n % 10)
	}
	return dst
}

// Values are the kinds of value that a ledger can have: random bytes twice over, which compress two to one; random bytes alone; and JSON.
var Values = []string{"twice", "noise", "text"}

func (l ledger) appendValue(dst []byte, shipment, slot int, version uint32) []byte {
	size, start := 128, len(dst)
	if slot < depots {
		size = 32
	} else if slot == headerSlot {
		size = 256
	}
	random := rand.NewPCG(l.Seed<<32|uint64(version), uint64(shipment*slots+slot))
	for len(dst)-start < size {
		switch {
		case l.Values == "text":
			dst = appendField(dst, random.Uint64())
		case l.Values == "noise" || len(dst)-start < size/2:
			dst = binary.LittleEndian.AppendUint64(dst, random.Uint64())
		default:
			dst = append(dst, dst[start:]...)
		}
	}
	return dst[:start+size]
}

var fields = [...]string{`"status":"in transit",`, `"status":"held by customs",`, `"carrier":"Nordfracht",`, `"port":"Rotterdam",`, `"port":"Felixstowe",`}

func appendField(dst []byte, random uint64) []byte {
	dst = append(dst, fields[random%uint64(len(fields))]...)
	return append(appendNumber(append(dst, `"scan":"`...), int(random>>40)), `",`...)
}
