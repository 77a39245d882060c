package importer

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/importer/extsort"
	"github.com/tallowmere/waybill/internal/importer/source"
	"github.com/tallowmere/waybill/internal/ingest"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/span"
)

// A row's order in the input is its input's index and then its line.
const (
	lineBits  = 48
	maxInputs = 1 << (64 - lineBits)
)

// input is all rows of an import, with tagged keys. Once they are sorted, it is safe for concurrent use.
type input struct {
	spec   *api.ImportSpec
	sorter *extsort.Sorter

	rows            uint64
	lowest, highest []byte
	samples         sampler
}

func (in *input) add(batch *api.ImportRows) error {
	if int(batch.Input) >= len(in.spec.Inputs) {
		return api.Errorf(api.Code_INVALID, "rows came for input %d, and the import has %d", batch.Input, len(in.spec.Inputs))
	}
	tag := keys.User(nil)
	tagged := slices.Clone(tag)
	return source.Unpack(batch, func(key, value []byte, line uint64) error {
		if line>>lineBits != 0 {
			return api.Errorf(api.Code_INVALID, "the line number %d is too large", line)
		}
		tagged = append(tagged[:len(tag)], key...)
		row := extsort.Row{Key: tagged, Value: value, Order: uint64(batch.Input)<<lineBits | line}
		if err := source.CheckRow(key, value); err != nil {
			return api.Errorf(api.Code_INVALID, "%s: %v", in.place(row.Order), err)
		}
		if in.rows == 0 || bytes.Compare(tagged, in.lowest) < 0 {
			in.lowest = append(in.lowest[:0], tagged...)
		}
		if bytes.Compare(tagged, in.highest) > 0 {
			in.highest = append(in.highest[:0], tagged...)
		}
		in.rows++
		in.samples.add(tagged, uint64(len(key)+len(value)))
		return in.sorter.Add(row)
	})
}

// span returns the tightest span around the rows.
func (in *input) span() span.Span { return span.Span{Start: in.lowest, End: span.Next(in.highest)} }

func (in *input) place(order uint64) string {
	return source.Place(in.spec.Inputs[order>>lineBits].Name, order&(1<<lineBits-1))
}

// lanes cuts the input into spans of about equal size that can be read at the same time.
func (in *input) lanes(samples []ingest.Sample) (lanes []span.Span) {
	rest, n := in.span(), min(in.sorter.Lanes(), len(samples))
	for i := 1; i < n; i++ {
		cut := samples[i*len(samples)/n].Key
		lanes, rest.Start = append(lanes, span.Span{Start: rest.Start, End: cut}), cut
	}
	return append(lanes, rest)
}

// distinct calls take in key order with the one row of each key of s that counts. It returns how many
// others there were.
func (in *input) distinct(s span.Span, take func(*extsort.Row) error) (duplicates uint64, err error) {
	var kept extsort.Row
	err = in.sorter.Between(s.Start, s.End, func(row *extsort.Row) error {
		if bytes.Equal(row.Key, kept.Key) {
			duplicates++
			switch in.spec.OnDuplicate {
			case api.ImportSpec_DUPLICATE_FIRST:
				return nil
			case api.ImportSpec_DUPLICATE_FAIL:
				return api.Errorf(api.Code_INVALID, "%s: key %q is a duplicate of %s; pass --on-duplicate first or last to keep one",
					in.place(row.Order), keys.Bare(row.Key), in.place(kept.Order))
			}
		} else if kept.Key != nil {
			if err := take(&kept); err != nil {
				return err
			}
		}
		kept = extsort.Row{Key: append(kept.Key[:0], row.Key...), Value: append(kept.Value[:0], row.Value...), Order: row.Order}
		return nil
	})
	if err == nil && kept.Key != nil {
		err = take(&kept)
	}
	return duplicates, err
}

// originOf packs a row's order into as small a number as it can, for ranges to store. It is never zero.
func originOf(spec *api.ImportSpec, order uint64) uint64 {
	return (order&(1<<lineBits-1))*uint64(len(spec.Inputs)) + order>>lineBits + 1
}

func errExists(spec *api.ImportSpec, key []byte, origin uint64) error {
	inputs := uint64(len(spec.Inputs))
	return api.Errorf(api.Code_ALREADY_EXISTS, "%s: key %q already exists; pass --on-existing skip or replace to go on",
		source.Place(spec.Inputs[(origin-1)%inputs].Name, (origin-1)/inputs), keys.Bare(key))
}

// sampler keeps a bounded number of keys, each of which stands for the same amount of data.
type sampler struct {
	keys [][]byte
	// A key is kept after every 2^shift bytes.
	shift   uint
	pending uint64
}

const maxSamples = 1 << 15

func (s *sampler) add(key []byte, size uint64) {
	const firstShift = 8
	s.shift = max(s.shift, firstShift)
	for s.pending += size; s.pending >= 1<<s.shift; {
		s.pending -= 1 << s.shift
		if s.keys = append(s.keys, bytes.Clone(key)); len(s.keys) == maxSamples {
			for i := range maxSamples / 2 {
				s.keys[i] = s.keys[2*i+1]
			}
			s.keys, s.shift = s.keys[:maxSamples/2], s.shift+1
		}
	}
}

func (s *sampler) sorted() []ingest.Sample {
	slices.SortFunc(s.keys, bytes.Compare)
	samples := make([]ingest.Sample, len(s.keys))
	for i, key := range s.keys {
		samples[i] = ingest.Sample{Key: key, Bytes: 1 << s.shift}
	}
	return samples
}
