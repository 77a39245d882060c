package chains

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/tallowmere/waybill"
)

// serve times "backup serve" on the chain, and compares what it gives with the record.
func (h *heavy) serve(ctx context.Context, at waybill.Timestamp) error {
	return h.withServer(ctx, at, func(db *waybill.DB) error {
		if err := h.askServer(ctx, db, at); err != nil {
			return err
		}
		began := time.Now()
		sum, err := db.Fingerprint(ctx, waybill.Span{})
		if err != nil {
			return err
		}
		took := time.Since(began).Seconds()
		size, err := h.history.check(ctx, nil, at, "", sum)
		fmt.Printf("%-16s %7.2f s  exact: %d MB, %.0f a second; %s\n", "scan of all", took, size/1e6, float64(size)/1e6/took, h.storage.tally())
		return err
	})
}

// withServer times the start of a server of the chain.
func (h *heavy) withServer(ctx context.Context, at waybill.Timestamp, use func(*waybill.DB) error) error {
	h.storage.bypassed.Store(false)
	defer h.storage.bypassed.Store(true)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	address, began := fmt.Sprint("127.0.0.1:", h.Port+1), time.Now()
	cmd := exec.CommandContext(ctx, "taskset", "-c", h.CPUs, h.Waybill, "backup", "serve", h.storage.url("chain"), "--listen", address, "--as-of", fmt.Sprint(uint64(at)))
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		return err
	}
	defer func() {
		stop()
		_ = cmd.Wait() // It has been killed.
	}()
	if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
		return fmt.Errorf("starting the server: %w", err)
	}
	db, err := waybill.Open(ctx, []string{address})
	if err != nil {
		return err
	}
	defer db.Close()
	fmt.Printf("%-16s %7.2f s  %s\n", "serving", time.Since(began).Seconds(), h.storage.tally())
	return use(db)
}

// askServer reads rows of random shipments one after another. Few of them share a block with an earlier one.
func (h *heavy) askServer(ctx context.Context, db *waybill.DB, at waybill.Timestamp) error {
	const asked = 30
	ledger := h.history.Ledger
	draw := func() (rows []liveRow) {
		for range asked {
			live := h.history.state(rand.IntN(ledger.parts()), at)[depots]
			rows = append(rows, live[rand.IntN(len(live))])
		}
		return rows
	}
	get := func(key []byte) ([]byte, error) { return db.Get(ctx, key) }
	scan := func(key []byte) (first []byte, _ error) {
		for row, err := range db.Scan(ctx, waybill.Span{From: key}, waybill.Limit(10)) {
			if err != nil {
				return nil, err
			} else if first == nil {
				first = row.Value
			}
		}
		return first, nil
	}
	gotten := draw()
	for _, kind := range []struct {
		name string
		rows []liveRow
		read func(key []byte) ([]byte, error)
	}{{"cold get", gotten, get}, {"get again", gotten, get}, {"cold scan of 10", draw(), scan}} {
		if err := h.timeReads(kind.name, asked, func(i int) error {
			r := kind.rows[i]
			key := appendKey(nil, r.shipment, r.slot)
			if value, err := kind.read(key); err != nil || !bytes.Equal(value, ledger.appendValue(nil, r.shipment, r.slot, r.version)) {
				return errors.Join(fmt.Errorf("the server is wrong at the key %q", key), err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// timeReads makes some reads one after another.
func (h *heavy) timeReads(name string, count int, read func(i int) error) error {
	var times []time.Duration
	for i := range count {
		began := time.Now()
		if err := read(i); err != nil {
			return err
		}
		times = append(times, time.Since(began).Round(100*time.Microsecond))
	}
	first := times[0]
	slices.Sort(times)
	fmt.Printf("%-16s first %v, median %v, worst %v of %d; %s\n", name, first, times[count/2], times[count-1], count, h.storage.tally())
	return nil
}
