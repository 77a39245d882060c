package source

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tallowmere/waybill/api"
)

const (
	batchBytes = 512 << 10
	batchRows  = 16 << 10
	// batchAge keeps a slow input from looking like one that has stopped.
	batchAge = time.Second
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
	if err := CheckRow(key, value); err != nil {
		return b.in.errorAt(line, err)
	}
	if b.batch == nil {
		b.batch, b.since = &api.ImportRows{Input: b.in.Index, Data: make([]byte, 0, batchBytes+batchBytes/16)}, time.Now()
	}
	batch := b.batch
	batch.Data = append(append(batch.Data, key...), value...)
	batch.KeySizes = append(batch.KeySizes, uint32(len(key)))
	batch.ValueSizes = append(batch.ValueSizes, uint32(len(value)))
	batch.Lines = append(batch.Lines, line)
	if len(batch.Data) >= batchBytes || len(batch.Lines) >= batchRows || time.Since(b.since) >= batchAge {
		return b.Flush()
	}
	return nil
}

// RefuseDeletion returns the error for a row that is marked as deleted. Storing it would make its key live.
func (b *Batcher) RefuseDeletion(line uint64) error {
	return b.in.errorAt(line, errors.New("this row is marked as deleted, and an import cannot delete; leave it out, and delete its key in a transaction"))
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
func Unpack(batch *api.ImportRows, take func(key, value []byte, line uint64) error) error {
	if len(batch.KeySizes) != len(batch.Lines) || len(batch.ValueSizes) != len(batch.Lines) {
		return errMalformedBatch
	}
	data := batch.Data
	for i, line := range batch.Lines {
		keyEnd := uint64(batch.KeySizes[i])
		end := keyEnd + uint64(batch.ValueSizes[i])
		if end > uint64(len(data)) {
			return errMalformedBatch
		}
		if err := take(data[:keyEnd], data[keyEnd:end], line); err != nil {
			return err
		}
		data = data[end:]
	}
	if len(data) > 0 {
		return errMalformedBatch
	}
	return nil
}
