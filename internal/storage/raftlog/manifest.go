package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

const (
	manifestName  = "MANIFEST"
	manifestMagic = "waybill log\n"
	formatVersion = 2
)

// A manifest lists the segments that make up the log, so that a missing one is noticed.
type manifest struct {
	salt      uint32
	positions []uint64 // of each segment's first frame
}

func (m manifest) encode() []byte {
	b := appendNumbers([]byte(manifestMagic), formatVersion, uint64(m.salt))
	b = appendNumbers(b, m.positions...)
	return binary.LittleEndian.AppendUint32(b, checksum(b))
}

func decodeManifest(b []byte) (manifest, error) {
	end := len(b) - 4
	if end < len(manifestMagic) || !bytes.HasPrefix(b, []byte(manifestMagic)) ||
		checksum(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return manifest{}, api.Errorf(api.Code_DAMAGED, "%s fails its checksum", manifestName)
	}
	in := reader{rest: b[len(manifestMagic):end]}
	if v := in.number(math.MaxUint64); v != formatVersion {
		return manifest{}, api.Errorf(api.Code_REFUSED,
			"its format is version %d, but this release reads version %d: run the release that wrote it", v, formatVersion)
	}
	m := manifest{salt: uint32(in.number(math.MaxUint32))}
	for previous := uint64(0); len(in.rest) > 0 && !in.bad; {
		position := in.number(math.MaxInt64)
		in.bad = position <= previous
		m.positions, previous = append(m.positions, position), position
	}
	if in.bad {
		return manifest{}, api.Errorf(api.Code_DAMAGED, "%s is malformed", manifestName)
	}
	return m, nil
}

func (d *disk) readManifest() (manifest, error) {
	f, err := d.FS.Open(d.path(manifestName))
	if err != nil {
		return manifest{}, err
	}
	defer f.Close()
	b, err := io.ReadAll(f)
	if err != nil {
		return manifest{}, statefile.ReadError(manifestName, err)
	}
	return decodeManifest(b)
}

// writeManifest replaces the manifest, atomically and durably.
func (d *disk) writeManifest(segments []*segment) error {
	m := manifest{salt: d.salt}
	for _, s := range segments {
		m.positions = append(m.positions, s.position)
	}
	next := d.path(manifestName + ".next")
	err := d.withSpace(func() error {
		f, err := d.FS.Create(next, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = f.Write(m.encode())
		if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
			return err
		}
		return d.FS.Rename(next, d.path(manifestName))
	})
	if err != nil {
		return err
	}
	return d.syncDir(d.Dir)
}
