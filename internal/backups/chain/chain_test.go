package chain

import (
	"crypto/sha256"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

func between(from, to string) span.Set { return span.Set{keys.UserSpan([]byte(from), []byte(to))} }

// listing is the files under a URL.
type shelf map[ID]Files

// Files are the contents of the files with a link's number. A manifest that is nil was listed, and is gone.
type Files struct{ Manifest, Head, Base []byte }

func Assemble(s shelf) Catalog {
	contents := map[File][]byte{}
	for id, files := range s {
		for prefix, content := range map[string][]byte{LinksPrefix: files.Manifest, HeadsPrefix: files.Head, BasesPrefix: files.Base} {
			if content != nil || prefix == LinksPrefix {
				contents[File{prefix, id.Chain, Run{id.Link, id.Link}}] = content
			}
		}
	}
	catalog, _ := NewLayout(slices.Collect(maps.Keys(contents))).Assemble(contents)
	return catalog
}

func (s shelf) add(t testing.TB, want span.Set, full bool, end hlc.Timestamp, edits ...func(*chainpb.Manifest)) {
	m, err := Assemble(s).Draft("cluster", want, full)
	require.NoError(t, err)
	m.End = end
	id := ID{m.Chain, m.Link}
	for _, edit := range edits {
		edit(m)
	}
	file := Encode(m)
	s[id] = Files{Manifest: file, Head: Encode(&chainpb.Head{Manifest: Hash(file)})}
}

func introducing(set span.Set) func(*chainpb.Manifest) {
	return func(m *chainpb.Manifest) { m.Introduced = chainpb.Spans(set) }
}

func startingAt(start hlc.Timestamp) func(*chainpb.Manifest) {
	return func(m *chainpb.Manifest) { m.Start = start }
}

func layers(t *testing.T, c Catalog, asOf hlc.Timestamp) map[hlc.Timestamp]string {
	plan, err := c.Plan(asOf, nil)
	require.NoError(t, err)
	byStart := map[hlc.Timestamp]string{}
	for _, layer := range plan.Layers {
		byStart[layer.Start] = Describe(chainpb.Set(layer.Spans))
	}
	return byStart
}

func windows(c Catalog, want span.Set) (ends []hlc.Timestamp) {
	for _, w := range c.Windows(want) {
		ends = append(ends, w.Start, w.End)
	}
	return ends
}

// B7.
func TestPlanTakesEachKeyFromItsLastIntroductionUpToT(t *testing.T) {
	s := shelf{}
	s.add(t, between("a", "z"), false, 10)
	s.add(t, nil, false, 20, introducing(between("c", "d")))
	s.add(t, nil, false, 30, introducing(between("a", "z")))
	c, all := Assemble(s), `the keys from "a" to "z"`
	require.Equal(t, map[hlc.Timestamp]string{0: all}, layers(t, c, 10))
	require.Equal(t, map[hlc.Timestamp]string{0: `the keys from "a" to "c" and the keys from "d" to "z"`, 10: all}, layers(t, c, 11))
	require.Equal(t, map[hlc.Timestamp]string{20: all}, layers(t, c, Latest))
}

func TestTimeOrKeysOutsideTheChainAreRefusedWithItsWindows(t *testing.T) {
	s := shelf{}
	s.add(t, between("a", "m"), false, 10, startingAt(5))
	s.add(t, between("m", "z"), false, 20)
	c := Assemble(s)
	require.Equal(t, between("m", "z"), chainpb.Set(c[0].Last().Introduced))
	require.Equal(t, []hlc.Timestamp{5, 20}, windows(c, between("a", "m")))
	require.Equal(t, []hlc.Timestamp{10, 20}, windows(c, nil))
	require.Empty(t, windows(c, between("", "")))
	for _, at := range []hlc.Timestamp{4, 9, 21, hlc.Max} {
		_, err := c.Plan(at, nil)
		require.True(t, api.HasCode(err, api.Code_NOT_COVERED), "at %d: %v", at, err)
		require.Len(t, api.AsError(err).Windows, 1)
	}
	_, err := c.Plan(Latest, between("a", ""))
	require.True(t, api.HasCode(err, api.Code_NOT_COVERED), err)
	_, err = Catalog{}.Plan(Latest, nil)
	require.ErrorContains(t, err, "no backup")
}

// B8.
func TestNewFullBackupReachesBackUnlessHistoryIsGone(t *testing.T) {
	s := shelf{}
	s.add(t, nil, false, 10)
	s.add(t, nil, true, 20)
	require.Equal(t, []hlc.Timestamp{0, 20}, windows(Assemble(s), nil))
	s.add(t, nil, true, 40, startingAt(30))
	require.Equal(t, []hlc.Timestamp{0, 20, 30, 40}, windows(Assemble(s), nil))
	_, err := Assemble(s).Plan(25, nil)
	require.True(t, api.HasCode(err, api.Code_NOT_COVERED), err)

	delete(s, ID{1, 0})
	require.Len(t, layers(t, Assemble(s), Latest), 1, "a chain needs no other")
}

func TestLinkThatDoesNotContinueItsParentEndsTheChain(t *testing.T) {
	for name, edit := range map[string]func(*chainpb.Manifest){
		"gap":             startingAt(11),
		"overlap":         startingAt(9),
		"other parent":    func(m *chainpb.Manifest) { m.Parent = []byte("other") },
		"other cluster":   func(m *chainpb.Manifest) { m.Cluster = "other" },
		"other place":     func(m *chainpb.Manifest) { m.Link = 2 },
		"narrower":        func(m *chainpb.Manifest) { m.Scope = chainpb.Spans(between("a", "b")) },
		"wider, silently": func(m *chainpb.Manifest) { m.Scope = chainpb.Spans(between("a", "")) },
	} {
		s := shelf{}
		s.add(t, between("a", "m"), false, 10)
		s.add(t, nil, false, 20, edit)
		require.Equal(t, []hlc.Timestamp{0, 10}, windows(Assemble(s), nil), name)
		_, err := Assemble(s).Plan(Latest, nil)
		require.True(t, api.HasCode(err, api.Code_DAMAGED), "%s: %v", name, err)
	}
}

func TestURLBelongsToOneCluster(t *testing.T) {
	s := shelf{}
	s.add(t, nil, false, 10)
	_, err := Assemble(s).Draft("other", nil, true)
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
}

func withChecksum(content []byte) []byte {
	sum := sha256.Sum256(content)
	return append(content, sum[:]...)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	err := Decode(withChecksum([]byte(magic+"\x00\x00\x00\x06")), &chainpb.Manifest{})
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
}

// FuzzManifest gives the input a valid header and checksum too, so that it reaches the decoder and planner.
func FuzzManifest(f *testing.F) {
	s := shelf{}
	s.add(f, between("a", "m"), false, 10)
	s.add(f, between("k", ""), false, 20, func(m *chainpb.Manifest) {
		m.Ledger, m.Root = NewStatuses(map[uint64]hlc.Timestamp{1: 0, 2: 15}), []*chainpb.Ref{{Start: keys.Users.Start, End: keys.Users.End}}
	})
	for _, files := range s {
		f.Add(files.Manifest[headerSize:len(files.Manifest)-sha256.Size], uint64(15))
	}
	f.Fuzz(func(t *testing.T, body []byte, asOf uint64) {
		wrapped := withChecksum(append(Encode(&chainpb.Head{})[:headerSize], body...))
		for _, found := range []shelf{{{1, 0}: {body, body, body}}, {{1, 0}: {Base: wrapped}}, {{1, 0}: {Manifest: wrapped}}, {{1, 0}: s[ID{1, 0}], {1, 1}: {Manifest: wrapped}}} {
			c := Assemble(found)
			for _, link := range c.Links() {
				link.Public(func(name string) string { return name })
			}
			for _, at := range []hlc.Timestamp{asOf, Latest} {
				plan, err := c.Plan(at, nil)
				if err != nil {
					continue
				}
				w := c.Windows(nil)[0]
				require.True(t, w.Start <= plan.AsOf && plan.AsOf <= w.End)
				require.NotEmpty(t, plan.Layers)
				Clip(plan, Hull(chainpb.Set(plan.Spans)))
			}
		}
	})
}

// compacted returns a chain of links that weigh as given, once it has been compacted, and the runs merged.
func compacted(t *testing.T, weights ...uint64) (c Chain, merged []Run) {
	s := shelf{}
	for i, weight := range weights {
		s.add(t, nil, false, hlc.Timestamp(10*(i+1)), func(m *chainpb.Manifest) { m.Root = []*chainpb.Ref{{Weight: weight}} })
	}
	c = Assemble(s)[0]
	for runs := c.Compactions(); len(runs) > 0; runs = c.Compactions() {
		for _, run := range runs {
			m, plan := c.DraftMerged(run)
			for _, layer := range plan.Layers {
				m.Root = append(m.Root, layer.Root...)
			}
			require.NoError(t, c.AddMerged(MergedName(m), Encode(m)))
		}
		merged = append(merged, runs...)
	}
	return c, merged
}

// B8: a merged link serves only from its end on.
func TestCompactionShortensTheWayToEveryTimeAndServesNoneBeforeItsEnd(t *testing.T) {
	c, merged := compacted(t, slices.Repeat([]uint64{1 << 20}, 170)...)
	require.Len(t, merged, 21+2+1)
	require.Equal(t, 1, c.Reads())
	for at := hlc.Timestamp(1); at < 1700; at++ {
		plan, err := Catalog{c}.Plan(at, nil)
		require.NoError(t, err)
		require.LessOrEqual(t, len(plan.Layers), 1+2+7+7+1)
		require.Len(t, Unmerged(plan).Layers, int(at+9)/10)
		if at%10 != 0 {
			require.Equal(t, at/10*10, plan.Layers[0].Start, "the link that holds %d is read itself", at)
		}
	}
}

func TestCompactionCopiesTheFullBackupOnlyUnderHeavyIncrements(t *testing.T) {
	for _, c := range []struct {
		weights []uint64
		want    []Run
	}{
		{[]uint64{100}, nil},
		{[]uint64{100, 1}, nil},
		{[]uint64{100, 1, 1, 1}, []Run{{1, 3}}},
		{[]uint64{100, 30, 30}, []Run{{0, 2}}},
	} {
		_, merged := compacted(t, c.weights...)
		require.Equal(t, c.want, merged, c.weights)
	}
}

func TestMergedLinkOfAnotherChainOrPlaceIsLeftOut(t *testing.T) {
	c, _ := compacted(t, 100, 1)
	m, _ := c.DraftMerged(Run{0, 1})
	require.Error(t, c.AddMerged("merged/000001-000000-000002.manifest", Encode(m)))
	m.Link = c.Links[0].Hash
	require.Error(t, c.AddMerged(MergedName(m), Encode(m)))
	require.Empty(t, c.Merged)
}

// An expiry keeps the full backup that anchors the window, however old that is.
func TestOnlyChainsThatEndBeforeTheKeptTimeExpire(t *testing.T) {
	s := shelf{}
	for end := hlc.Timestamp(10); end <= 60; end += 10 {
		s.add(t, nil, end%20 == 10, end)
	}
	for before, want := range map[hlc.Timestamp][]uint32{20: nil, 21: {1}, 40: {1}, 41: {1, 2}, hlc.Max: {1, 2}} {
		require.Equal(t, want, Assemble(s).Expirable(before), "before %d", before)
	}
	s[ID{1, 1}] = Files{Head: s[ID{1, 1}].Head}
	require.Empty(t, Assemble(s).Expirable(15), "the lost manifest may be put back")
	s[ID{3, 0}] = Files{}
	require.Equal(t, []uint32{1}, Assemble(s).Expirable(hlc.Max), "the last chain that can be read stays")
}
