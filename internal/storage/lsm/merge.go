package lsm

import (
	"cmp"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var probeCopied = probe.New("compaction_copied_a_block")

// merge writes all that an iterator has, but for erasures of what the runs below cannot hold. It closes the iterator.
// It leaves out what dead names, unless that is nil. With copies, dead is not asked about the newest entries of a block that stays whole.
// It takes breaks for the sake of requests, unless it is hurried.
func (db *DB) merge(out *Builder, it *Iterator, below []run, dead func(entry.Entry) bool, copies bool, hurried func() bool) (err error) {
	const entriesPerBlock = 8 // copying one costs about as much as merging so many
	breaks := pace.Breaks{Hurried: func() bool { return hurried() || db.opts.Scale > 1 }}
	keep := func(e entry.Entry) bool { return (!e.Erasure() || mayHold(below, e)) && (dead == nil || !dead(e)) }
	for ok := it.SeekGE(it.bounds.Start); ok && err == nil; ok = it.Next() {
		var copied bool
		if copies {
			copied, err = copyBlock(out, it, keep)
		}
		if copied {
			if breaks.Did(entriesPerBlock) {
				err = cmp.Or(err, db.closing.Err())
			}
			continue
		}
		for e := it.written(entry.Latest); e != nil && err == nil; e = it.written(e.Timestamp() - 1) {
			if keep(e) {
				err = out.Add(e)
			}
			if breaks.Did(1) {
				err = cmp.Or(err, db.closing.Err())
			}
			if e.Timestamp() == 0 {
				break
			}
		}
	}
	if err := cmp.Or(it.Close(), err); err != nil {
		return err
	}
	return out.Finish()
}

// copyBlock moves the iterator to the last key of a table's block that starts here, if no other input has a key
// among the block's, and the block could be written as it is.
func copyBlock(out *Builder, it *Iterator, keep func(entry.Entry) bool) (copied bool, err error) {
	from := it.inputs[it.here[0]].run
	if len(it.here) > 1 || from == nil || !from.AtBlock(it.runnerUp) {
		return false, nil
	}
	if err := out.prepare(it.key); err != nil {
		return false, err
	}
	if copied = out.w.Copy(&from.Iterator, keep); copied {
		probeCopied.Hit()
	}
	return copied, out.w.Err()
}

// mayHold reports false only if the runs have no entry with e's key and timestamp.
func mayHold(runs []run, e entry.Entry) bool {
	ts := e.Timestamp()
	for i := range runs {
		s := runs[i].holding(e.Key())
		if s == nil || ts < s.file.Oldest || ts > s.file.Newest {
			continue
		}
		// A key with timestamps is likely to have others there, so its filter is not worth reading.
		if ts != 0 {
			return true
		}
		if may, err := s.file.MayHold(entry.Hash(e.Key()), false); may || err != nil {
			return true
		}
	}
	return false
}
