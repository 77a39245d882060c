package importer

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// A row's order in the input is its input's index and then its line.
const (
	lineBits  = 47
	maxInputs = 1 << 16
	// deletionBit, above both, carries the mark of a deletion through the sorts.
	deletionBit = 1 << 63
)

func orderOf(input uint32, line uint64) uint64 { return uint64(input)<<lineBits | line }
func inputOf(order uint64) uint64              { return order &^ deletionBit >> lineBits }
func deletes(order uint64) bool                { return order&deletionBit != 0 }

// precedes reports whether one row comes before another in the input.
func precedes(a, b uint64) bool { return a&^deletionBit < b&^deletionBit }

// originOf packs an order into as small a number as so many inputs allow, since ranges store it. It is never zero.
func originOf(order, inputs uint64) uint64 { return order&(1<<lineBits-1)*inputs + inputOf(order) + 1 }

// placeOf names the file and line of an origin.
func placeOf(spec *api.ImportSpec, origin uint64) string {
	inputs := uint64(len(spec.Inputs))
	return source.Place(spec.Inputs[(origin-1)%inputs].Name, (origin-1)/inputs)
}

// explain returns the error for a row that fails the import.
func explain(spec *api.ImportSpec, clash *wire.IngestPartitionResponse_Clash) error {
	place, key := placeOf(spec, clash.Origin), keys.Bare(clash.Key)
	if clash.Repeats == 0 {
		return api.Errorf(api.Code_ALREADY_EXISTS, "%s: key %q already exists; pass --on-existing skip or replace to go on", place, key)
	}
	return api.Errorf(api.Code_INVALID, "%s: key %q is a duplicate of %s; pass --on-duplicate first or last to keep one",
		place, key, placeOf(spec, clash.Repeats))
}
