package restore_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// outsider reads a sound chain of format 5 as docs/reference/backup-format.md says to, with none of Waybill's own code.
type outsider struct {
	t      *testing.T
	file   func(name string) []byte
	codecs map[uint64]bool
}

type storedVersion struct {
	key, value   []byte
	at, imported uint64
	deleted      bool
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func take(from *bytes.Reader, n uint64) []byte {
	taken := make([]byte, n)
	must(io.ReadFull(from, taken))
	return taken
}

func (o outsider) part(from *bytes.Reader) *bytes.Reader {
	head := must(binary.ReadUvarint(from))
	stored := take(from, head/4)
	o.codecs[head%4] = true
	switch head % 4 {
	case 1:
		stored = must(snappy.DecodeStrict(nil, stored))
	case 2:
		stored = must(zstd.DecodeTo(nil, stored))
	}
	return bytes.NewReader(stored)
}

func (o outsider) sheet(from *bytes.Reader) (versions []storedVersion) {
	flags := must(from.ReadByte())
	if flags&2 != 0 {
		take(from, 16)
	}
	heads, live, other := o.part(from), o.part(from), o.part(from)
	for v := (storedVersion{}); heads.Len() > 0; versions = append(versions, v) {
		shared, own, size := must(binary.ReadUvarint(heads)), must(binary.ReadUvarint(heads)), must(binary.ReadUvarint(heads))
		v.at, v.deleted = v.at+uint64(must(binary.ReadVarint(heads))), size&1 != 0
		if size&2 != 0 {
			v.imported = must(binary.ReadUvarint(heads))
		}
		v.key = slices.Concat(v.key[:shared], take(heads, own))
		if own > 0 && !v.deleted {
			v.value = take(live, size/4)
		} else {
			v.value = take(other, size/4)
		}
		if flags&1 != 0 {
			v.value = v.value[1+int(v.value[0]):]
		}
	}
	return versions
}

func (o outsider) versions(refs []*chainpb.Ref) (all []storedVersion) {
	for _, ref := range refs {
		block := o.file(ref.Object)[ref.Offset:][:ref.Size]
		require.Equal(o.t, [32]byte(ref.Sha256), sha256.Sum256(block))
		if ref.Codec == chainpb.Ref_SNAPPY {
			block = must(snappy.DecodeStrict(nil, block))
		}
		if ref.Level > 0 {
			var index chainpb.Index
			require.NoError(o.t, proto.Unmarshal(block, &index))
			all = append(all, o.versions(index.Refs)...)
			continue
		}
		require.Equal(o.t, chainpb.Ref_SHEETS, ref.Codec)
		for from := bytes.NewReader(block); from.Len() > 0; {
			all = append(all, o.sheet(from)...)
		}
	}
	return all
}

func (o outsider) stateAt(at uint64) state {
	var links []*chainpb.Manifest
	committed := map[uint64]uint64{}
	for len(links) == 0 || links[0].End < at {
		file, link := o.file(fmt.Sprintf("links/000001-%06d.manifest", len(links))), &chainpb.Manifest{}
		require.Equal(o.t, "WAYBILLB\x00\x00\x00\x05", string(file[:12]))
		require.NoError(o.t, proto.Unmarshal(file[12:len(file)-32], link))
		for _, outcome := range link.Ledger {
			committed[outcome.Import] = outcome.Committed
		}
		links = slices.Insert(links, 0, link)
	}
	rows, decided := state{}, map[string]bool{}
	var introduced []*chainpb.Span
	for _, link := range links {
		for _, v := range o.versions(link.Root) {
			if v.imported != 0 {
				v.at = committed[v.imported]
			}
			later := slices.ContainsFunc(introduced, func(s *chainpb.Span) bool {
				return bytes.Compare(s.Start, v.key) <= 0 && bytes.Compare(v.key, s.End) < 0
			})
			if v.key[0] != 4 || later || decided[string(v.key)] || v.at == 0 || v.at > at {
				continue
			}
			if decided[string(v.key)] = true; !v.deleted {
				rows[string(v.key[1:])] = string(v.value)
			}
		}
		introduced = append(introduced, link.Introduced...)
	}
	return rows
}

func TestOutsiderReadsAChainByTheManualAlone(t *testing.T) {
	c := start(t, 1, blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.Backup.Pack.BlockBytes = 6000 })
	moments, store := c.eventful(), c.store(chainURL)
	o := outsider{t, func(name string) []byte { return must(store.Get(t.Context(), name)) }, map[uint64]bool{}}
	for _, m := range moments {
		require.Equal(t, m.rows, o.stateAt(uint64(m.at)), m.name)
	}
	require.Len(t, o.codecs, 3, "plain, Snappy and zstd")
}
