package ingest

import "context"

// CheckRoom fails with DISK_FULL if a job's rows plainly cannot fit. most bounds the size of one copy on disk. Only
// if that is too much does it have least measure them, which takes reading.
func (p *Protocol) CheckRoom(ctx context.Context, what string, most uint64, least func() (uint64, error)) error {
	if p.Room == nil || p.Room(ctx, what, most) == nil {
		return nil
	}
	bytes, err := least()
	if err != nil {
		return err
	}
	return p.Room(ctx, what, bytes)
}
