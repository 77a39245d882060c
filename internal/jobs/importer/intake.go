package importer

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

const (
	// Reading may get so far ahead of sorting.
	batchesAhead, bytesAhead = 8, 4 << 20
	// Sorting a row, or parsing it, is about so many times cheaper than ingesting it among live ones.
	sortDiscount = 8
)

type emitFunc = func(*api.ImportRows) error

// intake is inputs that one node reads and sorts together: a blob, or all that a caller streams.
type intake struct {
	// inputs, by index, are filled in as their rows come.
	inputs map[uint32]*wire.RunSet_Input
	name   func(input uint32) string
	read   func(context.Context, emitFunc) error
	// progress is told of each further number of rows.
	progress func(rows uint64)
	// checksum, if it is set, gives each row's share of its input's checksum.
	checksum func(extsort.Row) uint32
}

// sort adds all of an intake to the job's run set, or nothing of it.
func (s *Service) sort(ctx context.Context, job uint64, in *intake) error {
	if err := s.sorts.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.sorts.Release(1)
	sorter := s.scratch.NewSorter(ctx)
	defer sorter.Close()
	batches, room := make(chan *api.ImportRows, batchesAhead), semaphore.NewWeighted(bytesAhead)
	weight := func(batch *api.ImportRows) int64 { return int64(min(len(batch.Data)+16*len(batch.Lines), bytesAhead)) }
	group, ctx := panics.WithContext(ctx)
	group.Go(func() error {
		defer close(batches)
		return in.read(ctx, func(batch *api.ImportRows) error {
			if err := room.Acquire(ctx, weight(batch)); err != nil {
				return err
			}
			select {
			case batches <- batch:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	group.Go(func() error {
		for batch := range batches {
			room.Release(weight(batch))
			if err := in.add(sorter, batch); err != nil {
				return err
			}
			s.cfg.Protocol.Throttle.Pay(ctx, len(batch.Data)/sortDiscount)
			in.progress(uint64(len(batch.Lines)))
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := sorter.Spill(); err != nil {
		return err
	}
	return s.runSets.open(runSetKey{job: job}).take(sorter, in.inputs)
}

// add gives the sorter a batch's rows, with tagged keys.
func (in *intake) add(sorter *extsort.Sorter, batch *api.ImportRows) error {
	input := in.inputs[batch.Input]
	if input == nil {
		return api.Errorf(api.Code_INVALID, "rows came for input %d, which is not one that the import streams", batch.Input)
	}
	tag := keys.User(nil)
	tagged := slices.Clone(tag)
	return source.Unpack(batch, func(key, value []byte, deleted bool, line uint64) error {
		if line>>lineBits != 0 {
			return api.Errorf(api.Code_INVALID, "the line number %d is too large", line)
		}
		if err := source.CheckRow(key, value); err != nil {
			return api.Errorf(api.Code_INVALID, "%s: %v", source.Place(in.name(batch.Input), line), err)
		}
		order := orderOf(batch.Input, line)
		if deleted {
			order |= deletionBit
		}
		tagged = append(tagged[:len(tag)], key...)
		count(input, tagged)
		row := extsort.Row{Key: tagged, Value: value, Order: order}
		if in.checksum != nil {
			input.Checksum += in.checksum(row)
		}
		return sorter.Add(row)
	})
}

func count(input *wire.RunSet_Input, key []byte) {
	input.Rows++
	if input.Rows == 1 {
		input.Span = &wire.Span{Start: bytes.Clone(key)}
	}
	s := input.Span
	if bytes.Compare(key, s.Start) < 0 {
		s.Start = append(s.Start[:0], key...)
	}
	if bytes.Compare(key, s.End) >= 0 {
		s.End = append(append(s.End[:0], key...), 0)
	}
}
