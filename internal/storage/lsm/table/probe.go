package table

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Probe goes the way of a lookup through what is cached of a table's filter and index, and changes nothing. That way is a chain
// of the processor's cache misses. Each step only asks for the next link, so probes that take turns wait for their misses together.
type Probe struct {
	t    *Table
	key  []byte
	hash uint64

	next   step
	root   *root
	filter *filterPage
	page   *index
}

// step names the method that a probe takes next. A func value would move all probes to the heap.
type step uint8

const (
	ended step = iota
	toFilter
	toFilterSlot
	toFilterLine
	throughFilter
	toTop
	toTopItems
	toPage
	toSummary
	toItems
)

// ProbeFilter starts a probe that ends at the filter, unless that admits the hash.
func (t *Table) ProbeFilter(key []byte, hash uint64) Probe {
	prefetch.Shared(&t.root)
	return Probe{t: t, key: key, hash: hash, next: toFilter}
}

// ProbeIndex starts a probe that leaves out the filter.
func (t *Table) ProbeIndex(key []byte) Probe {
	prefetch.Shared(&t.root)
	return Probe{t: t, key: key, next: toTop}
}

// RunProbes takes all probes to their ends.
func RunProbes(probes []Probe) {
	for going := true; going; {
		going = false
		for i := range probes {
			if p := &probes[i]; p.advance() {
				going = true
			} else {
				p.next = ended
			}
		}
	}
}

func (p *Probe) advance() bool {
	switch p.next {
	case toFilter:
		return p.toFilter()
	case toFilterSlot:
		return p.toFilterSlot()
	case toFilterLine:
		return p.toFilterLine()
	case throughFilter:
		return p.throughFilter()
	case toTop:
		return p.toTop()
	case toTopItems:
		return p.toTopItems()
	case toPage:
		return p.toPage()
	case toSummary:
		return p.toSummary()
	case toItems:
		return p.toItems()
	default:
		return false
	}
}

func (p *Probe) toFilter() bool {
	if p.root, p.next = p.t.root.Load(), toFilterSlot; p.root != nil {
		prefetch.Shared(&p.root.filter)
	}
	return p.root != nil
}

func (p *Probe) filterSlot() *slot[filterPage] {
	return &p.root.filter[pageOf(p.hash, int64(len(p.root.filter)))]
}

func (p *Probe) toFilterSlot() bool {
	prefetch.Shared(p.filterSlot())
	p.next = toFilterLine
	return true
}

func (p *Probe) toFilterLine() bool {
	if p.filter, p.next = p.filterSlot().page.Load(), throughFilter; p.filter != nil {
		line, _ := p.filter.line(p.hash)
		prefetch.Shared(line)
	}
	return p.filter != nil
}

func (p *Probe) throughFilter() bool { return p.filter.mayHold(p.hash) && p.toTop() }

func (p *Probe) toTop() bool {
	prefetch.Struct(&p.t.file)
	if p.root, p.next = p.t.root.Load(), toTopItems; p.root != nil {
		prefetch.Shared(&p.root.current)
	}
	return p.root != nil
}

func (p *Probe) toTopItems() bool {
	top := &p.root.current
	first := top.prefetchGroup(p.key)
	prefetch.Slice(top.pages[first:min(first+groupItems, len(top.pages))])
	p.next = toPage
	return true
}

func (p *Probe) toPage() bool {
	top := &p.root.current
	if i := top.search(p.key, entry.Latest); i < len(top.pages) {
		p.page, p.next = top.pages[i].page.Load(), toSummary
		prefetch.Shared(p.page)
	}
	return p.page != nil
}

func (p *Probe) toSummary() bool {
	if len(p.page.summary) <= len(p.page.shortSummary) {
		return p.toItems()
	}
	prefetch.Slice(p.page.summary)
	p.next = toItems
	return true
}

func (p *Probe) toItems() bool {
	p.page.prefetchGroup(p.key)
	return false
}

// prefetchGroup asks for the items that a search would look at, and returns the first of them.
func (x *index) prefetchGroup(key []byte) (first int) {
	if rest, ok := bytes.CutPrefix(key, x.prefix); ok {
		first = entry.Rank(x.summary, entry.Abbreviate(rest)) * groupItems
	}
	prefetch.Slice(x.items[first:min(first+groupItems, len(x.items))])
	return first
}
