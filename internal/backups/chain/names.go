package chain

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// File is what the name of a manifest or marker says.
type File struct {
	// Prefix tells the kind of file.
	Prefix string
	Chain  uint32
	// Run is one link, unless the file is a merged or joined link's.
	Run
}

// ID returns the place of the file's last link.
func (f File) ID() ID { return ID{f.Chain, f.Last} }

// Name is the inverse of [ParseName].
func (f File) Name() string {
	switch f.Prefix {
	case ExpiredPrefix:
		return ExpiredName(f.Chain)
	case HeadsPrefix:
		return f.ID().HeadName()
	case MergedPrefix, JoinedPrefix:
		return fmt.Sprintf("%s%06d-%06d-%06d.manifest", f.Prefix, f.Chain, f.First, f.Last)
	default:
		return fmt.Sprintf("%s%06d-%06d.manifest", f.Prefix, f.Chain, f.Last)
	}
}

// ListPrefixes are those of all manifests and markers, in the order in which to list them. What shows that a
// link existed is written after the link, and so is listed before it. What explains the deletion of a file is
// written before that, and so is listed after it.
var ListPrefixes = []string{MergedPrefix, HeadsPrefix, LinksPrefix, JoinedPrefix, BasesPrefix, ExpiredPrefix}

// ParseName fails for any name but that of a manifest or marker, such as a stray copy's or a folder's.
func ParseName(name string) (File, bool) {
	folder, rest, _ := strings.Cut(name, "/")
	var numbers []uint32
	for digits := range strings.SplitSeq(strings.TrimSuffix(rest, ".manifest"), "-") {
		n, _ := strconv.ParseUint(digits, 10, 32) // What is no number does not give the name back.
		numbers = append(numbers, uint32(n))
	}
	last := len(numbers) - 1
	f := File{folder + "/", numbers[0], Run{numbers[min(1, last)], numbers[last]}}
	return f, slices.Contains(ListPrefixes, f.Prefix) && f.Name() == name && f.First <= f.Last
}

// Layout says, from the names under a URL alone, which files readers go by.
type Layout struct {
	// first is the lowest chain that was looked for.
	first   uint32
	expired map[uint32]bool
	bases   map[uint32]uint32
	// joined has, in order, each chain's joined links that lie in no other and after its base.
	joined map[uint32][]Run
}

// NewLayout returns the layout of some files.
func NewLayout(files []File) Layout {
	l := Layout{0, map[uint32]bool{}, map[uint32]uint32{}, map[uint32][]Run{}}
	var joined []File
	for _, f := range files {
		switch f.Prefix {
		case ExpiredPrefix:
			l.expired[f.Chain] = true
		case BasesPrefix:
			l.bases[f.Chain] = max(l.bases[f.Chain], f.Last)
		case JoinedPrefix:
			joined = append(joined, f)
		}
	}
	slices.SortFunc(joined, func(a, b File) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last)) })
	for _, f := range joined {
		after := l.bases[f.Chain]
		if runs := l.joined[f.Chain]; len(runs) > 0 {
			after = runs[len(runs)-1].Last
		}
		if f.First > after {
			l.joined[f.Chain] = append(l.joined[f.Chain], f.Run)
		}
	}
	return l
}

// From returns the layout for one who passes over the chains below a number.
func (l Layout) From(first uint32) Layout {
	l.first = first
	return l
}

// Expired reports whether a chain was given up.
func (l Layout) Expired(chain uint32) bool { return l.expired[chain] }

// manifestOver returns the manifest that readers take for a link's number.
func (l Layout) manifestOver(id ID) File {
	if base, has := l.bases[id.Chain]; has && id.Link <= base {
		return File{BasesPrefix, id.Chain, Run{base, base}}
	}
	runs := l.joined[id.Chain]
	if i, _ := slices.BinarySearchFunc(runs, id.Link, func(r Run, n uint32) int { return cmp.Compare(r.Last, n) }); i < len(runs) && runs[i].First <= id.Link {
		return File{JoinedPrefix, id.Chain, runs[i]}
	}
	return File{LinksPrefix, id.Chain, Run{id.Link, id.Link}}
}

// Needs reports whether readers need a file's content.
func (l Layout) Needs(f File) bool {
	switch over := l.manifestOver(f.ID()); {
	case l.expired[f.Chain]:
		return false
	case f.Prefix == HeadsPrefix:
		return over.Last == f.Last
	case f.Prefix == MergedPrefix:
		return over.Last == f.Last && over.Prefix != BasesPrefix
	default:
		return over == f
	}
}
