package table

import "errors"

const (
	// A read that starts within nearBytes after the one before continues a sequence, which reads ahead by
	// amounts that double from firstAhead to mostAhead.
	nearBytes             = 32 << 10
	firstAhead, mostAhead = 4 << 10, 128 << 10
)

// reader reads one table's blocks. Each is valid until the next is read.
type reader struct {
	// window is the file's content from windowAt on.
	window   []byte
	windowAt int64
	// last is where the block before ended, and sequence how many before it were near each other.
	last     int64
	sequence int
}

// forget readies the reader for another table.
func (r *reader) forget() {
	r.window, r.last, r.sequence = release(r.window), 0, 0
}

// expectSequence has the reads from offset on read ahead as far as any do.
func (r *reader) expectSequence(offset int64) { r.last, r.sequence = offset, 16 }

func (r *reader) read(t *Table, at extent, brief bool) ([]byte, error) {
	offset := at.offset
	if brief && at.length > briefBytes {
		t.start(at)
		return nil, ErrWouldWait
	}
	r.sequence++
	if r.last == 0 || offset < r.last || offset > r.last+nearBytes {
		r.sequence = 0
	}
	r.last = at.end()
	if offset < r.windowAt || at.end() > r.windowAt+int64(len(r.window)) {
		size := at.length
		if r.sequence >= 2 && !brief {
			size = max(size, int(min(firstAhead<<min(r.sequence/2, 8), mostAhead, t.FileBytes-offset)))
		}
		r.window, r.windowAt = roomFor(r.window, size)[:size], offset
		err := t.readAt(r.window, offset, brief, size > at.length)
		if errors.Is(err, ErrDamaged) && size > at.length { // The bad sector may be another block's.
			r.window = r.window[:at.length]
			err = t.readAt(r.window, offset, brief, false)
		}
		if errors.Is(err, ErrDamaged) {
			err = t.damaged(offset)
		}
		if err != nil {
			r.window = r.window[:0]
			return nil, err
		}
	}
	block, ok := checkBlock(r.window[offset-r.windowAt:][:at.length], offset)
	if !ok {
		return nil, t.damaged(offset)
	}
	return block, nil
}
