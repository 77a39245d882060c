package fullnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload"
)

// The first node meets no fault, so its size shows the whole run.
const (
	damagedNode = 1
	absentNode  = 1
	lostNode    = 2
)

// absence kills a node, and runs both of the ledger's imports while it is away.
func (r *run) absence(ctx context.Context) error {
	r.cluster.Nodes[absentNode].Kill()
	back := time.Now().Add(absenceTicks * r.tick())
	held, err := workload.ImportRows(ctx, r.db, r.ledger.AbortedImport(), waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
	if err != nil {
		return err
	}
	if err := r.db.AbortImport(ctx, held.Job); err != nil {
		return err
	}
	r.printf("imported %d rows and aborted them", held.Rows)
	rows, existing := r.ledger.CommittedImport()
	done, err := workload.ImportRows(ctx, r.db, rows, waybill.ImportOptions{OnExisting: waybill.SkipExisting})
	if err != nil {
		return err
	}
	r.ledger.Imported(uint64(done.Timestamp))
	if done.Skipped != existing {
		r.ledger.Violatef("the import skipped %d rows, but %d of its keys exist", done.Skipped, existing)
	}
	r.printf("imported %d rows and committed them", done.Rows)
	return pace.Wait(ctx, time.Until(back))
}

func (r *run) comeBack(ctx context.Context) error {
	r.printSizes()
	if err := r.cluster.Nodes[absentNode].Start(); err != nil {
		return err
	}
	return r.await(ctx, r.healthy)
}

// badBlock flips a bit in a node's largest table, and hurries the scrubber until it has been mended.
func (r *run) badBlock(ctx context.Context) error {
	node := r.cluster.Nodes[damagedNode]
	table := slices.MaxFunc(files(node, tables), func(a, b file) int { return cmp.Compare(a.size, b.size) })
	if err := flipBit(table.path, table.size/3); err != nil {
		return err
	}
	if _, err := r.db.SetSetting(ctx, "check_every", max(4*r.tick(), time.Minute).String()); err != nil {
		return err
	}
	err := r.await(ctx, func(ctx context.Context) error {
		if ended, err := metric(ctx, node, "waybill_damage_ended_total"); ended == 0 {
			return cmp.Or(err, errors.New("the damage has not been mended"))
		}
		return r.healthy(ctx)
	})
	_, resetErr := r.db.SetSetting(ctx, "check_every", "default")
	return errors.Join(err, resetErr)
}

func flipBit(path string, offset int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	_, err = f.ReadAt(b[:], offset)
	if err == nil {
		b[0] ^= 1
		_, err = f.WriteAt(b[:], offset)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

func (r *run) loseDisk(ctx context.Context) error {
	node := r.cluster.Nodes[lostNode]
	node.Kill()
	if err := os.RemoveAll(filepath.Join(node.Store, "data")); err != nil {
		return err
	}
	if err := node.Start(); err != nil {
		return err
	}
	defer r.printSizes()
	return r.await(ctx, r.healthy)
}

func (r *run) healthy(ctx context.Context) error {
	status, err := r.db.Status(ctx)
	if err == nil && !status.Healthy {
		return fmt.Errorf("not healthy: %v", status.Problems)
	}
	return err
}

// await repeats a check until it passes, for up to a quarter of an hour.
func (r *run) await(ctx context.Context, check func(context.Context) error) error {
	waiting, cancel := context.WithTimeout(ctx, 15*time.Minute)
	defer cancel()
	for {
		if err := r.cluster.Crashed(); err != nil {
			return err
		}
		if err := check(ctx); err == nil || pace.Wait(waiting, time.Second) != nil {
			return err
		}
	}
}
