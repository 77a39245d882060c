// Package chain decides what a backup's manifests mean: which links can be trusted, which times they
// cover, and what to merge to get the state at one of those times. It does no I/O.
//
// A URL holds chains, and a chain holds links. Link 0 is a full backup; each later link starts where
// the one before it ends, and names that one's hash. A [Catalog] keeps the links of each chain up to
// the first that fails a check, so whatever it plans is exact. Once its early links have expired, a
// chain starts with a base, which holds their last state and takes the last one's number and hash.
package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tallowmere/waybill/api"
)

// Version is the version of the backup format. It governs a link's blocks as well as its manifest.
// Earlier versions have fewer kinds of files and fields, and are read alike.
const Version = 5

// RowsVersion is the last whose blocks have no sheets. A cluster writes it until its upgrade is finished.
const RowsVersion = 4

// sharedVersion is that of a file whose message names no format. Nodes of the last release read those during an upgrade.
const sharedVersion = 3

const (
	magic = "WAYBILLB"
	// encryptedMagic starts a file whose content is a wrapped file, encrypted.
	encryptedMagic = "WAYBILLE"
	headerSize     = len(magic) + 4
)

// Names under a backup's URL.
const (
	OwnerName     = "owner"
	LinksPrefix   = "links/"
	HeadsPrefix   = "heads/"
	BasesPrefix   = "bases/"
	MergedPrefix  = "merged/"
	JoinedPrefix  = "joined/"
	ExpiredPrefix = "expired/"
	FlawsPrefix   = "damaged/"
	PinsPrefix    = "pins/"
	ProbesPrefix  = "probes/"
	ObjectsPrefix = "data/"
	// OutdatedPrefix comes before the name of a merged link whose objects are being deleted.
	OutdatedPrefix = "outdated/"
)

// ID is a link's place under a URL.
type ID struct{ Chain, Link uint32 }

func (id ID) String() string { return fmt.Sprintf("link %d of chain %d", id.Link, id.Chain) }

// ManifestName returns the name of the link's manifest. Rivals for one place collide on it.
func (id ID) ManifestName() string {
	return fmt.Sprintf("%s%06d-%06d.manifest", LinksPrefix, id.Chain, id.Link)
}

// HeadName returns the name of the marker that says that the link was published.
func (id ID) HeadName() string { return fmt.Sprintf("%s%06d-%06d", HeadsPrefix, id.Chain, id.Link) }

// BaseName returns the name of the base that replaces the link and all before it.
func (id ID) BaseName() string {
	return fmt.Sprintf("%s%06d-%06d.manifest", BasesPrefix, id.Chain, id.Link)
}

// ExpiredName returns the name of the marker that says that a chain was given up.
func ExpiredName(chain uint32) string { return fmt.Sprintf("%s%06d", ExpiredPrefix, chain) }

// Message is what a wrapped file holds.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Encode returns the file that holds m: a header with the version, m, and the hash of both.
func Encode(m Message) []byte {
	body, err := m.MarshalVT()
	if err != nil {
		panic(err) // the generated encoders have no failing path
	}
	if versioned, ok := m.(interface{ GetFormat() uint32 }); ok {
		return wrap(magic, max(versioned.GetFormat(), sharedVersion), body)
	}
	return wrap(magic, sharedVersion, body)
}

// WrapEncrypted is Encode for what has been encrypted.
func WrapEncrypted(ciphertext []byte) []byte { return wrap(encryptedMagic, sharedVersion, ciphertext) }

func wrap(kind string, version uint32, body []byte) []byte {
	file := append(binary.BigEndian.AppendUint32([]byte(kind), version), body...)
	sum := sha256.Sum256(file)
	return append(file, sum[:]...)
}

// Hash returns the hash of a wrapped file. That of its manifest identifies a link.
func Hash(file []byte) []byte { return bytes.Clone(file[len(file)-sha256.Size:]) }

// Decode checks a file and decodes it into m. Its errors read on from the file's name.
func Decode(file []byte, m Message) error {
	body, encrypted, err := Unwrap(file)
	if err != nil {
		return err
	}
	if encrypted {
		return api.Errorf(api.Code_REFUSED, "is encrypted: add encrypt=true to the URL's options")
	}
	if err := m.UnmarshalVT(body); err != nil {
		return damaged("is malformed: %v", err)
	}
	return nil
}

// Unwrap checks a file of either kind, and returns what lies between its header and its hash.
func Unwrap(file []byte) (body []byte, encrypted bool, err error) {
	end := len(file) - sha256.Size
	encrypted = bytes.HasPrefix(file, []byte(encryptedMagic))
	if end < headerSize || !encrypted && !bytes.HasPrefix(file, []byte(magic)) {
		return nil, false, damaged("is cut off or is no backup file")
	}
	if sum := sha256.Sum256(file[:end]); !bytes.Equal(sum[:], file[end:]) {
		return nil, false, damaged("fails its checksum")
	}
	if version := binary.BigEndian.Uint32(file[len(magic):]); version < 1 || version > Version {
		return nil, false, api.Errorf(api.Code_REFUSED, "has format version %d, and this program reads up to version %d: use a newer one", version, Version)
	}
	return file[headerSize:end], encrypted, nil
}

func damaged(format string, args ...any) error { return api.Errorf(api.Code_DAMAGED, format, args...) }
