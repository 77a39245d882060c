package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/node/diskhealth"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A node whose store is damaged, or cannot flush or read, says so and hands its leases on, as for a slow disk. It goes on
// voting and acknowledging. It waits for a disk that cannot be written (R12).

const faultPoll = 100 * time.Millisecond

type faults struct {
	// patience ends when the engine is to wait for its disk no more, because the incarnation is closing.
	patience    context.Context
	endPatience context.CancelFunc
	// stopped gets the damage that has stopped the store.
	stopped chan error
	// extent is nil unless there is damage, and healed counts the times that it has ended.
	extent atomic.Pointer[extent]
	healed atomic.Int64
	// mending has the damage that was found, until a restart would meet none of it.
	mending atomic.Pointer[error]
	// readsHung and readsStuck are what heedHangs has made of reads.
	reads                 *diskhealth.Reads
	readsHung, readsStuck atomic.Bool
	// saturated says that reads queue for the disk.
	saturated atomic.Bool
}

// diskFault is what the status says of the disk, if anything.
func (inc *incarnation) diskFault() string {
	if damage := inc.storage.damage(); damage != nil {
		return inc.describeDamage(damage)
	}
	if err := inc.storage.engine.FlushTrouble(); err != nil {
		return fmt.Sprintf("%v. The node waits until its disk takes writes again", err)
	}
	if inc.faults.readsHung.Load() {
		return hungReadFault
	}
	if damage := inc.faults.mending.Load(); damage != nil {
		return inc.describeDamage(*damage)
	}
	return ""
}

// withRoom repeats a step from one store to the next for as long as the node is not closed, and the disk is full or fails, or the
// error has one of those codes. Each step writes its files afresh, so none relies on a sync that has failed.
func (n *Node) withRoom(step func() error, codes ...api.Code) error {
	complain := rate.Sometimes{Interval: complainEvery}
	for {
		err := step()
		full := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || api.HasCode(err, api.Code_DISK_FULL)
		failed := errors.Is(err, syscall.EIO) && !api.HasCode(err, api.Code_DAMAGED)
		if err == nil || !full && !failed && !slices.Contains(codes, api.AsError(err).Code) {
			return err
		}
		complain.Do(func() { n.cfg.Logger.Error("the node waits for its disk", "error", err) })
		if !pace.Sleep(n.ctx, time.Second) {
			return err
		}
	}
}

// fatal is told of a failure after which the store does nothing more.
func (inc *incarnation) fatal(err error) {
	_, inLog := errors.AsType[*raftlog.Damage](err)
	switch {
	case inc.faults.patience.Err() != nil:
		inc.log.Warn("a write was cut short as the store closed", "error", err)
	case inLog || inc.storage.engine.MetDamage(err):
		select {
		case inc.faults.stopped <- err:
		default:
		}
	case inc.cfg.Fatal == nil:
		panic(err)
	default:
		inc.cfg.Fatal(err)
	}
}

// notes is the disk as liveness sees it, which hangs while the engine or a read is stuck (L2). The store's loops then wait too, and
// can hand no lease on, so the leases must lapse.
type notes struct {
	*raftlog.Log
	inc *incarnation
}

func (n notes) SetNote(name string, value []byte, done func()) {
	stuck := func() bool {
		return n.inc.faults.readsStuck.Load() || n.inc.storage.engine.Stuck() && len(n.inc.members.Stores()) > 1
	}
	if done == nil || !stuck() {
		n.Log.SetNote(name, value, done)
		return
	}
	n.Log.SetNote(name, value, func() {
		go func() {
			for stuck() && pace.Sleep(n.inc.faults.patience, faultPoll) {
				continue
			}
			done()
		}()
	})
}
