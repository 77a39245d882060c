package server

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/keys"
)

const (
	publishEvery    = time.Second
	diskFullPercent = 95
)

// measure returns this node's record with its present counts.
func (l *life) measure() *wire.Member {
	m := l.ownRecord().CloneVT()
	m.Replicas, m.Leases, m.ClockBad = 0, 0, !l.liveness.ClockOK()
	for _, r := range l.store.Ranges() {
		m.Replicas++
		if r.Held {
			m.Leases++
		}
	}
	// A file system that cannot say is never full. Blocks that are reserved for root do not count.
	if disk, err := l.cfg.FS.GetDiskUsage(l.cfg.Dir); err == nil {
		m.DiskUsedBytes, m.DiskTotalBytes = disk.UsedBytes, disk.UsedBytes+disk.AvailBytes
		m.DiskFull = m.DiskTotalBytes > 0 && 100*m.DiskUsedBytes >= diskFullPercent*m.DiskTotalBytes
	}
	return m
}

func (l *life) held() []*wire.Descriptor {
	var held []*wire.Descriptor
	for _, r := range l.store.Ranges() {
		if r.Held {
			held = append(held, r.Route.Range)
		}
	}
	return held
}

// publish gives gossip the node's counts and its view of the directory range.
func (l *life) publish() {
	now := l.measure()
	if l.diskFull(l.identity.Store) != now.DiskFull {
		l.log.Warn("the disk crossed its limit", "full", now.DiskFull, "used", now.DiskUsedBytes, "total", now.DiskTotalBytes)
	}
	l.members.Update(func(m *wire.Member) {
		m.Replicas, m.Leases, m.ClockBad = now.Replicas, now.Leases, now.ClockBad
		m.DiskUsedBytes, m.DiskTotalBytes, m.DiskFull = now.DiskUsedBytes, now.DiskTotalBytes, now.DiskFull
	})
	l.members.SetDirectoryRange(l.store.Lookup(keys.Directory.Start, false).GetRange())

	var full []wire.StoreID
	for _, m := range l.members.Everyone() {
		if m.DiskFull && l.members.Live(m.Store) {
			full = append(full, m.Store)
		}
	}
	l.fullStores.Store(&full)
}

func (l *life) diskFull(store wire.StoreID) bool {
	full := l.fullStores.Load()
	return full != nil && slices.Contains(*full, store)
}

func (l *life) keepPublishing(ctx context.Context) {
	for sleep(ctx, publishEvery) {
		l.publish()
	}
}
