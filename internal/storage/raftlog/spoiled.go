package raftlog

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

// A frame, entry or side file is spoiled once it has been found damaged. The next cut goes past it, however short the log is. The
// engine's table is the same file as a side file, so each bad block of a recent import spoils one.

func (g *Group) spoil(index uint64, damage error) {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	if index > g.base.Index && index <= g.last() {
		g.log.spoiled[g.refs[index-g.first].address] = damage
	}
}

// FindSpoiled reads every durable side file again. It fails if it could not tell whether one is sound.
func (l *Log) FindSpoiled() error {
	l.mu.Lock()
	durable := maps.Clone(l.contents.sideFiles)
	maps.DeleteFunc(durable, func(_ uint64, a *sideFile) bool { return a.written != nil })
	l.mu.Unlock()
	for address, a := range durable {
		file, err := l.disk.openSideFile(a)
		if err == nil {
			_, err = a.read(file)
		}
		if err == nil {
			continue
		}
		if !api.HasCode(err, api.Code_DAMAGED) && !statefile.Unreadable(err) {
			return err
		}
		l.mu.Lock()
		if l.contents.sideFiles[address] == a { // Or else a cut has just removed it.
			l.spoiled[address] = api.Errorf(api.Code_DAMAGED, "a side file of the log is bad: %v", err)
		}
		l.mu.Unlock()
	}
	return nil
}

// SideFilesSettled reports, once for each burst of side files, that it has ended. They hardly fill the engine's buffer, so without
// a flush each would be needed by the next start for a long time.
func (l *Log) SideFilesSettled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.settled.Equal(l.lastSideFile) || time.Since(l.lastSideFile) < time.Second {
		return false
	}
	l.settled = l.lastSideFile
	return true
}

// Spoiled says what is wrong with the oldest part that is spoiled, or returns nil once they have all been cut.
func (l *Log) Spoiled() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spoiled) == 0 {
		return nil
	}
	return l.spoiled[slices.Min(slices.Collect(maps.Keys(l.spoiled)))]
}

// spoiledFrom reports whether there is one at or after an address.
func (l *Log) spoiledFrom(address uint64) bool {
	for at := range l.spoiled {
		if at >= address {
			return true
		}
	}
	return false
}

// lastSpoiled returns the index of the group's last spoiled entry, or zero, and what is wrong with it.
func (l *Log) lastSpoiled(id GroupID) (uint64, error) {
	if g := l.contents.groups[id]; g != nil && len(l.spoiled) > 0 {
		for i := g.last(); i > g.base.Index; i-- {
			if err := l.spoiled[g.refs[i-g.first].address]; err != nil {
				return i, err
			}
		}
	}
	return 0, nil
}

// SpoiledAfter reports whether an entry above an index is spoiled.
func (g *Group) SpoiledAfter(index uint64) bool {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	last, _ := g.log.lastSpoiled(g.id)
	return last > index
}

func (g *Group) hasSideFile(index uint64) bool {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	return index > g.base.Index && index <= g.last() && g.log.contents.sideFiles[g.refs[index-g.first].address] != nil
}

// InSideFile reports whether a read failed for a bad side file. The entry's position and type are then still known, so its replica
// can go on voting, and needs only a copy of the rows.
func InSideFile(err error) bool {
	d, damaged := errors.AsType[*Damage](err)
	return damaged && d.inSideFile
}

// awaitCopy is told what has failed a cut, and reports whether a copy of the range may yet end that.
func (l *Log) awaitCopy(d *Damage) bool {
	if l.copyAwaited.IsZero() {
		l.copyAwaited = time.Now()
	}
	return d.inSideFile && time.Since(l.copyAwaited) < l.opts.CopyTime
}

// CheckSpoiledAreApplied fails if a store that can get no copies would meet an entry that it cannot apply.
func (l *Log) CheckSpoiledAreApplied() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id := range l.contents.groups {
		if index, err := l.lastSpoiled(id); err != nil && (l.opts.Applied == nil || index > l.opts.Applied(id)) {
			return err
		}
	}
	return nil
}
