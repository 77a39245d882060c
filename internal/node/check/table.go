package check

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// The table has a row for each range whose replicas differed when those keys were last compared.
const (
	tableName    = "mismatch"
	tableVersion = 1
)

func keysOf(m *wire.Mismatch) span.Span { return span.Span{Start: m.Start, End: m.End} }

func oddNodes(m *wire.Mismatch) (nodes []uint32) {
	for _, store := range m.Odd {
		nodes = append(nodes, wire.NodeOf(store))
	}
	return nodes
}

func (s *Service) mismatches(ctx context.Context) (all []*wire.Mismatch, err error) {
	for row, err := range s.cfg.DB.Scan(ctx, keys.Table(tableName), kv.ScanOptions{}) {
		m, err := systable.Decode[wire.Mismatch](row, err, tableVersion)
		if err != nil {
			return nil, err
		}
		all = append(all, m)
	}
	return all, nil
}

// check compares the ranges among some keys, records each outcome and then visits it.
func (s *Service) check(ctx context.Context, within span.Span, rest time.Duration, visit func(comparison) error) error {
	for !within.Empty() {
		c, err := s.compare(ctx, within, rest)
		if err == nil {
			err = s.conclude(ctx, c)
		}
		if err == nil {
			err = visit(c)
		}
		if err != nil {
			return err
		}
		within.Start = c.keys.End
	}
	return nil
}

// record takes the compared keys out of the table's rows, and then adds its own.
func (s *Service) record(ctx context.Context, c comparison) error {
	if m := c.mismatch; m != nil {
		s.cfg.Logger.Error("the replicas of a range differ", "range", m.Range, "odd_nodes", oddNodes(m), "among", span.Span{Start: keys.Veiled(m.Start), End: keys.Veiled(m.End)})
	}
	ctx, cancel := context.WithTimeout(ctx, pageTime)
	defer cancel()
	_, err := s.cfg.DB.Update(ctx, func(tx *kv.Tx) error {
		var left []*wire.Mismatch
		for row, err := range tx.Scan(keys.Table(tableName), kv.ScanOptions{}) {
			m, err := systable.Decode[wire.Mismatch](row, err, tableVersion)
			if err == nil && keysOf(m).Overlaps(c.keys) {
				for _, rest := range (span.Set{c.keys}).Gaps(keysOf(m)) {
					part := m.CloneVT()
					part.Start, part.End = rest.Start, rest.End
					left = append(left, part)
				}
				err = tx.Delete(row.Key)
			}
			if err != nil {
				return err
			}
		}
		if c.mismatch != nil {
			left = append(left, c.mismatch)
		}
		for _, m := range left {
			name := sha256.Sum256(m.Start) // The key itself may be too long for a row's name.
			if err := systable.Put(tx, keys.System(tableName, name[:]), m); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// Problems returns sentences for the status about the replicas that are known to differ.
func (s *Service) Problems(ctx context.Context) (problems []string, err error) {
	const mostNamed = 3
	all, err := s.mismatches(ctx)
	for _, m := range all[:min(len(all), mostNamed)] {
		where := "the cluster's own keys"
		if keys.Users.Contains(m.Start) {
			where = fmt.Sprintf("the keys from %q to %q", keys.Bare(m.Start), keys.Bare(m.End))
		}
		nodes := strings.ReplaceAll(strings.Trim(fmt.Sprint(oddNodes(m)), "[]"), " ", ", ")
		if m.NoMajority {
			problems = append(problems, fmt.Sprintf("The replicas of range %d on nodes %s differ among %s, and no majority agrees. "+
				"Restore those keys from a backup.", m.Range, nodes, where))
		} else {
			problems = append(problems, fmt.Sprintf("Node %s's replica of range %d differs from the others among %s. "+
				"Report this as a bug, and replace it with 'waybill range check --repair'.", nodes, m.Range, where))
		}
	}
	if len(all) > mostNamed {
		problems = append(problems, fmt.Sprintf("In all, replicas differ in %d places: see 'waybill range check'.", len(all)))
	}
	return problems, err
}
