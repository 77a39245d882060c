package lsm

import (
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// probesAtOnce is about how many cache misses a processor can wait for at once.
const probesAtOnce = 16

// Prefetch makes the Finds of some keys that are likely to exist wait for memory together. It reads no file.
func (v View) Prefetch(keys ...[]byte) {
	type target struct {
		*slice
		key      []byte
		hash     uint64
		filtered bool
	}
	var targets [probesAtOnce]target
	var probes [probesAtOnce]table.Probe
	n, lowest := 0, v.state.lowestUsed()
	run := func() {
		for i, to := range targets[:n] {
			if prefetch.Slice(to.Start); to.filtered {
				probes[i] = to.file.ProbeFilter(to.key, to.hash)
			} else {
				probes[i] = to.file.ProbeIndex(to.key)
			}
		}
		table.RunProbes(probes[:n])
		n = 0
	}
	for _, key := range keys {
		hash := entry.Hash(key)
		v.state.active.PrefetchFilter(hash)
		for i := range v.state.used {
			r := &v.state.used[i]
			if at := r.from(key); at < len(r.slices) && !v.passes(i) {
				prefetch.Shared(&r.slices[at])
				targets[n] = target{&r.slices[at], key, hash, i != lowest}
				if n++; n == len(targets) {
					run()
				}
			}
		}
	}
	run()
}

// prefetch has the first seek wait for all runs' indexes at once, and not for one after another.
func (it *Iterator) prefetch(key []byte) {
	if it.key != nil || it.usedRuns < 2 {
		return
	}
	var room [probesAtOnce]table.Probe
	probes := room[:0]
	for _, over := range it.runs[:min(it.usedRuns, len(room))] {
		i := over.run.from(key)
		if i == len(over.run.slices) {
			continue
		}
		s := &over.run.slices[i]
		prefetch.Slice(s.Start)
		prefetch.Slice(s.End)
		if over.folder != 0 && s.file.ListsFolders() {
			probes = append(probes, s.file.ProbeFilter(key, over.folder))
		} else {
			probes = append(probes, s.file.ProbeIndex(key))
		}
	}
	table.RunProbes(probes)
}
