package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// A shipment has so many of a partner's rows, and each file after the first cancels one of them.
const partnerRows = 5

// partner is rows that lie among those of every shipment of a ledger, and the files that change them.
type partner struct {
	lines int
	seed  uint64
	// edition counts the files before the present one.
	edition int
	// seen and right count rows during the audit.
	seen, right atomic.Int64
}

func partnerKey(line int) []byte {
	return fmt.Appendf(nil, "%ss/%09d/p/%d", ledgerPrefix, line/partnerRows, line%partnerRows)
}

// value has the size of the ledger's imported rows.
func (p *partner) value(line int) []byte {
	return bulkValue(rand.New(rand.NewPCG(p.seed+uint64(p.edition), uint64(line))), 128)
}

func (p *partner) cancels(line int) bool {
	return p.edition > 0 && line%partnerRows == p.edition%partnerRows
}

// write gives the present file, unsorted.
func (p *partner) write(w *bufio.Writer) {
	fmt.Fprintln(w, "key,value,deleted")
	for _, line := range rand.New(rand.NewPCG(p.seed, uint64(p.edition))).Perm(p.lines) {
		if p.cancels(line) {
			fmt.Fprintf(w, "%s,,true\n", partnerKey(line))
		} else {
			fmt.Fprintf(w, "%s,%s,false\n", partnerKey(line), p.value(line))
		}
	}
}

// partnered is a system whose ledger does not see the partner's rows.
type partnered struct {
	system.System
	*partner
}

func (p partnered) Store() ledger.Store { return partneredStore{p.System.Store(), p.partner} }

type partneredStore struct {
	ledger.Store
	*partner
}

// Scan serves the ledger's audit, which reads each key once, and counts the partner's rows.
func (p partneredStore) Scan(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
	return p.Store.Scan(ctx, from, to, func(row ledger.Row) {
		shipment, place, ours := bytes.Cut(bytes.TrimPrefix(row.Key, []byte(ledgerPrefix+"s/")), []byte("/p/"))
		if !ours {
			visit(row)
			return
		}
		p.seen.Add(1)
		n, err := strconv.Atoi(string(shipment))
		if line := n*partnerRows + int(place[0]-'0'); err == nil && !p.cancels(line) && bytes.Equal(row.Value, p.value(line)) {
			p.right.Add(1)
		}
	})
}

// check fails unless the audit met just the rows that the present file leaves.
func (p *partner) check() error {
	if want := int64(p.lines - p.lines/partnerRows); p.seen.Load() != want || p.right.Load() != want {
		return fmt.Errorf("the partner has %d rows instead of %d, and %d are right, so no figure counts", p.seen.Load(), want, p.right.Load())
	}
	return nil
}
