package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/tallowmere/waybill/api"
)

const (
	batchBytes = 512 << 10
	batchRows  = 16 << 10
	// batchAge keeps a slow input from looking like one that has stopped.
	batchAge = time.Second
	// deletionSize is the size of a deletion's value. A node of an earlier release refuses it, where it would ignore a
	// new field and store a live row.
	deletionSize = math.MaxUint32
)

// Batcher gathers an input's rows into batches. One goroutine uses it.
type Batcher struct {
	in    Input
	batch *api.ImportRows
	since time.Time
}

// NewBatcher returns a Batcher that emits to in.
func NewBatcher(in Input) *Batcher { return &Batcher{in: in} }

// Add checks and copies one row.
func (b *Batcher) Add(key, value []byte, line uint64) error {
	return b.add(key, value, uint32(len(value)), line)
}

// Delete is Add for a row that deletes its key.
func (b *Batcher) Delete(key []byte, line uint64) error { return b.add(key, nil, deletionSize, line) }

func (b *Batcher) add(key, value []byte, valueSize uint32, line uint64) error {
	if err := CheckRow(key, value); err != nil {
		return b.in.errorAt(line, err)
	}
	if b.batch == nil {
		b.batch, b.since = &api.ImportRows{Input: b.in.Index, Data: spare()}, time.Now()
	}
	batch := b.batch
	batch.Data = append(append(batch.Data, key...), value...)
	batch.KeySizes = append(batch.KeySizes, uint32(len(key)))
	batch.ValueSizes = append(batch.ValueSizes, valueSize)
	batch.Lines = append(batch.Lines, line)
	if len(batch.Data) >= batchBytes || len(batch.Lines) >= batchRows || time.Since(b.since) >= batchAge {
		return b.Flush()
	}
	return nil
}

// KeepAlive is for a caller that is at work, but has no row. Now and then it emits a batch, even an empty one.
func (b *Batcher) KeepAlive() error {
	if time.Since(b.since) < batchAge {
		return nil
	}
	b.batch, b.since = cmp.Or(b.batch, &api.ImportRows{Input: b.in.Index}), time.Now()
	return b.Flush()
}

// Flush emits the rows gathered so far.
func (b *Batcher) Flush() error {
	full := b.batch
	if full == nil {
		return nil
	}
	b.batch = nil
	return b.in.Emit(full)
}

// arriving emits an empty batch now and then while a file's bytes come, which may take long to make a row.
type arriving struct {
	io.Reader
	in    Input
	shown time.Time
}

func (a *arriving) Read(p []byte) (int, error) {
	n, err := a.Reader.Read(p)
	if err == nil && time.Since(a.shown) >= 5*batchAge {
		_ = a.in.Emit(&api.ImportRows{Input: a.in.Index}) // A failure is not the file's, and comes again with its rows.
		a.shown = time.Now()
	}
	return n, err
}

// CheckRow refuses a row that the store cannot hold.
func CheckRow(key, value []byte) error {
	const shown = 40
	switch {
	case len(key) == 0:
		return errors.New("the key is empty")
	case len(key) > api.MaxKeyBytes:
		return fmt.Errorf("the key that starts %q has %d bytes, and the limit is %d", key[:shown], len(key), api.MaxKeyBytes)
	case len(value) > api.MaxValueBytes:
		return fmt.Errorf("the value of key %q has %d bytes, and the limit is %d", key, len(value), api.MaxValueBytes)
	}
	return nil
}

var errMalformedBatch = api.Errorf(api.Code_INVALID, "a batch of rows is malformed: its sizes and lines do not match its data")

// Unpack calls take with each row of a batch.
func Unpack(batch *api.ImportRows, take func(key, value []byte, deleted bool, line uint64) error) error {
	if len(batch.KeySizes) != len(batch.Lines) || len(batch.ValueSizes) != len(batch.Lines) {
		return errMalformedBatch
	}
	data := batch.Data
	for i, line := range batch.Lines {
		keyEnd := uint64(batch.KeySizes[i])
		end, deleted := keyEnd, batch.ValueSizes[i] == deletionSize
		if !deleted {
			end += uint64(batch.ValueSizes[i])
		}
		if end > uint64(len(data)) {
			return errMalformedBatch
		}
		if err := take(data[:keyEnd], data[keyEnd:end], deleted, line); err != nil {
			return err
		}
		data = data[end:]
	}
	if len(data) > 0 {
		return errMalformedBatch
	}
	return nil
}
