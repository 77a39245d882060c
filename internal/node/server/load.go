package server

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	publishEvery    = time.Second
	diskFullPercent = 95
	// fastestFill is the most bytes a second that a node is expected to write.
	fastestFill = 2 << 30
)

// measure returns this node's record with its present counts, where gossip's are those of upkeep's last look.
func (l *life) measure() *wire.Member {
	m, ranges := l.condition(), l.store.Ranges()
	m.Replicas, m.Leases = uint32(len(ranges)), 0
	// Writes are refused until the next look, and the status must not be healthy before that.
	if own := l.ownRecord(); l.diskFull(own.Store) {
		m.DiskUsedBytes, m.DiskTotalBytes, m.DiskFull = own.DiskUsedBytes, own.DiskTotalBytes, true
	}
	for _, r := range ranges {
		if r.Held {
			m.Leases++
		}
	}
	return m
}

// condition returns this node's record with the present state of its clock and disk.
func (l *life) condition() *wire.Member {
	m := l.ownRecord().CloneVT()
	m.ClockBad = !l.liveness.ClockOK()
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

// publish gives gossip the node's condition.
func (l *life) publish() {
	now := l.condition()
	if l.diskFull(l.identity.Store) != now.DiskFull {
		l.log.Warn("the disk crossed its limit", "full", now.DiskFull, "used", now.DiskUsedBytes, "total", now.DiskTotalBytes)
	}
	l.members.Update(func(m *wire.Member) {
		m.ClockBad = now.ClockBad
		m.DiskUsedBytes, m.DiskTotalBytes, m.DiskFull = now.DiskUsedBytes, now.DiskTotalBytes, now.DiskFull
	})
	l.noteFullStores()
}

func (l *life) noteFullStores() {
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

// keepPublishing also follows other nodes' disks as soon as gossip tells of them.
func (l *life) keepPublishing(ctx context.Context) {
	look := time.NewTimer(l.untilNextLook())
	defer look.Stop()
	for changed := l.members.Changed(); ; {
		select {
		case <-look.C:
			l.publish()
			look.Reset(l.untilNextLook())
		case <-changed:
			changed = l.members.Changed()
			l.noteFullStores()
		case <-ctx.Done():
			return
		}
	}
}

// untilNextLook is short while a live node's disk could reach its limit within the usual wait.
func (l *life) untilNextLook() time.Duration {
	wait := publishEvery
	for _, m := range l.members.Everyone() {
		if limit := m.DiskTotalBytes / 100 * diskFullPercent; m.DiskUsedBytes < limit && l.members.Live(m.Store) {
			wait = min(wait, time.Duration(min(limit-m.DiskUsedBytes, fastestFill))*time.Second/fastestFill)
		}
	}
	return max(wait, 10*time.Millisecond)
}
