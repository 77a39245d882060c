package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api/chainpb"
)

const (
	// MaxLinks is how many links a chain may have before some are joined.
	MaxLinks = 170
	// firstJoin is how many links make a joined one. Those are joined again, tierLinks at a time.
	firstJoin = 64
)

// IsJoined reports whether l has taken the place of a run of links, with all their versions (B12).
func (l Link) IsJoined() bool { return len(l.Joined) > 0 }

// Run returns the numbers of the links that l is or has joined.
func (l Link) Run() Run {
	if l.IsJoined() {
		return Run{l.First, l.Link}
	}
	return Run{l.Link, l.Link}
}

// hashes returns those of the links of l.Run, end to end.
func (l Link) hashes() []byte {
	if l.IsJoined() {
		return l.Joined
	}
	return l.Hash
}

// HasHead reports whether l is the link of a parsed head, or has joined it.
func (l Link) HasHead(head []byte) bool { return l.has(head[:sha256.Size]) }

func (l Link) has(hash []byte) bool {
	for one := range slices.Chunk(l.hashes(), sha256.Size) {
		if bytes.Equal(one, hash) {
			return true
		}
	}
	return false
}

// Joins returns the runs to join next, or none once the chain has at most limit links or none that can be
// joined. They may be joined at the same time.
//
// Runs end at multiples of their tier's size, so whoever chooses them, two are apart or one lies in the other.
// The smallest tier goes first, since it removes the most links for the bytes that it copies.
func (c Chain) Joins(limit int) (runs []Run) {
	excess := len(c.Links) - limit
	if c.Damage != nil || excess <= 0 {
		return nil
	}
	last := uint64(c.Last().Link)
	for size := uint64(firstJoin); size <= last && len(runs) == 0; size *= tierLinks {
		block := func(l Link) uint64 { return uint64(l.Run().First-1) / size }
		for rest := c.Links[1:]; len(rest) > 0 && excess > 0 && (block(rest[0])+1)*size <= last; {
			n := 1
			for n < len(rest) && block(rest[n]) == block(rest[0]) && c.joinable(len(c.Links)-len(rest)+n) {
				n++
			}
			if n > 1 {
				runs, excess = append(runs, Run{rest[0].Run().First, rest[n-1].Link}), excess-(n-1)
			}
			rest = rest[n:]
		}
	}
	return runs
}

// joinable reports whether the i-th link may share a run with the incremental before it. A joined link says of all its times
// what its last link does, so a link that says anything else starts a run (B12).
func (c Chain) joinable(i int) bool {
	l, before := c.Links[i], c.Links[i-1]
	sameIndex := func(a, b *chainpb.IndexDefinition) bool { return proto.Equal(a, b) }
	switch {
	// An introduction cuts off the history before it.
	case len(l.Introduced) > 0:
		return false
	case !proto.Equal(l.Setup, before.Setup), l.RunBegan != before.RunBegan, l.SharedUntil != before.SharedUntil:
		return false
	}
	// A time within a link also gets the indexes of the link before. So the first link with other indexes stays alone.
	return slices.EqualFunc(before.Setup.GetIndexes(), c.Links[i-2].Setup.GetIndexes(), sameIndex)
}

// TooLong returns the newest chain that has links to join, other than some.
func (p Part) TooLong(limit int, except ...uint32) (number uint32, ok bool) {
	for _, chain := range slices.Backward(p) {
		if len(chain.Joins(limit)) > 0 && !slices.Contains(except, chain.Number) {
			return chain.Number, true
		}
	}
	return 0, false
}

// DraftJoined returns the manifest that joins a run, without its blocks, and the plan of all their versions.
func (c Chain) DraftJoined(run Run) (*chainpb.Manifest, *chainpb.Plan) {
	links := c.In(run)
	first, m := links[0], links[len(links)-1].CloneVT()
	m.First, m.Parent, m.Start, m.Introduced, m.Ledger = run.First, first.Parent, first.Start, first.Introduced, StatusesOf(links)
	m.Joined, m.RunEnds, m.Root, m.Bytes, m.Writers, m.Earlier = nil, nil, nil, 0, nil, namedBy(links)
	m.Events, m.Reverted = FitEvents(eventsOf(links), joinedEventBytes), revertedOf(links)
	for _, l := range links {
		m.Joined = append(m.Joined, l.hashes()...)
		m.RunEnds = append(m.RunEnds, l.RunEnds...)
		if l.LostUntil != 0 {
			m.LostFrom, m.LostUntil = min(cmp.Or(m.LostFrom, l.LostFrom), l.LostFrom), max(m.LostUntil, l.LostUntil)
		}
	}
	return m, c.Versions(links...)
}

// Versions returns a plan that reads all versions in some of the chain's links.
func (c Chain) Versions(links ...Link) *chainpb.Plan {
	last := links[len(links)-1]
	p := &chainpb.Plan{AsOf: last.End, Spans: last.Scope, Ledger: StatusesOf(c.In(Run{0, last.Link})), Chain: c.Number, Format: last.Format}
	for _, l := range slices.Backward(links) {
		p.Layers = append(p.Layers, &chainpb.Layer{Start: l.Start, Spans: l.Scope, Root: l.Root})
	}
	return p
}

// JoinedOver returns the joined link that makes a file unneeded. The head marker of its last link stays, so that
// its own loss is seen.
func (c Chain) JoinedOver(f File) (Link, bool) {
	if f.Chain != c.Number || f.Prefix == BasesPrefix || f.Prefix == ExpiredPrefix {
		return Link{}, false
	}
	first, _ := c.over(f.First)
	last, found := c.over(f.Last)
	switch {
	case !found:
		return Link{}, false
	case f.Last < last.Link:
		return last, last.IsJoined()
	case f.Prefix == MergedPrefix:
		return first, first.IsJoined() && first.First < f.First
	default:
		return last, last.IsJoined() && f.Prefix != HeadsPrefix && last.First <= f.First && f.Name() != last.Name()
	}
}
