package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A link's hash proves the links before it. But bases, joined and merged links and further chains come later, and
// readers prefer them. So the cluster signs every manifest, and a head names its key too (B13).

// Head returns what proves the link, as users see it.
func (l Link) Head() string { return FormatHead(l.Hash, l.Key) }

// FormatHead returns the head of a link with a hash and a key, which may be empty.
func FormatHead(hash, key []byte) string { return hex.EncodeToString(slices.Concat(hash, key)) }

// ParseHead returns a hash, followed by a key if the head has one.
func ParseHead(head string) ([]byte, error) {
	parsed, err := hex.DecodeString(head)
	if err != nil || len(parsed) != sha256.Size && len(parsed) != sha256.Size+ed25519.PublicKeySize {
		return nil, api.Errorf(api.Code_INVALID, "%q is not a link's head, which has 128 hexadecimal digits, or 64 if its chain is not signed", head)
	}
	return parsed, nil
}

// Signer is a cluster's key. A nil one signs nothing.
type Signer ed25519.PrivateKey

// Key returns the public key.
func (s Signer) Key() []byte {
	if s == nil {
		return nil
	}
	return ed25519.PrivateKey(s).Public().(ed25519.PublicKey)
}

// Lacks reports whether a manifest's chain is signed with another key.
func (s Signer) Lacks(m *chainpb.Manifest) bool {
	return len(m.Key) > 0 && !bytes.Equal(m.Key, s.Key())
}

// Begin makes a full link the first of a signed chain.
func (s Signer) Begin(m *chainpb.Manifest, before []Chain) {
	if s == nil {
		return
	}
	m.Key, m.SignedFrom = s.Key(), m.Chain
	for _, l := range slices.Backward(Part(before).Links()) {
		if l.signedBy(m.Key) {
			m.SignedFrom, m.MarkersSignedFrom = l.SignedFrom, l.MarkersSignedFrom
			return
		}
	}
}

// Sign completes a manifest, if its chain has this key.
func (s Signer) Sign(m *chainpb.Manifest) {
	if m.Signature = nil; s != nil && bytes.Equal(m.Key, s.Key()) {
		m.Signature = ed25519.Sign(ed25519.PrivateKey(s), toSign(Link{Manifest: m}.Name(), m))
	}
}

// SignMerged completes a merged link's manifest.
func (s Signer) SignMerged(m *chainpb.Merged) {
	if m.Signature = nil; s != nil {
		m.Signature = ed25519.Sign(ed25519.PrivateKey(s), toSign(MergedName(m), m))
	}
}

// For returns the signer of what is made from a chain, which is nil unless the chain has this key. It fails if the
// cluster has not signed all of such a chain.
func (s Signer) For(c Chain) (Signer, error) {
	if s == nil || !slices.ContainsFunc(c.Links, func(l Link) bool { return bytes.Equal(l.Key, s.Key()) }) {
		return nil, nil
	}
	if names := c.unproven(s.Key(), hlc.Max, map[string]bool{}); len(names) > 0 {
		return nil, unsigned(names[0])
	}
	return s, nil
}

func unsigned(name string) error {
	return damaged("%s is not signed by the cluster that made this backup", name)
}

func toSign(name string, m Message) []byte {
	body, err := m.MarshalVT()
	if err != nil {
		panic(err) // the generated encoders have no failing path
	}
	return slices.Concat([]byte(name), []byte{0}, body)
}

func (l Link) signedBy(key []byte) bool {
	bare := l.CloneVT()
	bare.Signature = nil
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, toSign(l.Name(), bare), l.Signature)
}

func mergedSignedBy(m *chainpb.Merged, key []byte) bool {
	bare := m.CloneVT()
	bare.Signature = nil
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, toSign(MergedName(m), bare), m.Signature)
}

// isOriginal reports whether l's hash is that of its own file.
func (l Link) isOriginal() bool { return !l.IsBase() && !l.IsJoined() }

// serves reports whether a read as of a time up to end may use l.
func (l Link) serves(end hlc.Timestamp) bool { return l.Start < end || l.End <= end }

// unproven returns the manifests that serve up to end, and that neither a key has signed nor a proven one names.
// named holds the hashes that those do, and gains the chain's.
func (c Chain) unproven(key []byte, end hlc.Timestamp, named map[string]bool) (names []string) {
	for _, l := range slices.Backward(c.Links) {
		if l.isOriginal() && named[string(l.Hash)] || l.signedBy(key) {
			named[string(l.Parent)] = true
			for _, t := range l.Earlier {
				named[string(t.Hash)] = true
			}
		} else if l.serves(end) {
			names = append(names, l.Name())
		}
	}
	for _, m := range c.Merged {
		if c.link(m.Last).End <= end && !mergedSignedBy(m, key) {
			names = append(names, MergedName(m))
		}
	}
	return names
}

// Prove fails unless the catalog has the link of a parsed head, and all that reads up to that link's end may use comes
// from the same cluster. It returns the manifests of which that cannot be known, because their chains are not signed.
func (c Catalog) Prove(head []byte) (unproven []string, err error) {
	hash, key := head[:sha256.Size], head[sha256.Size:]
	var own *Link
	for _, l := range c.Links() {
		if l.has(hash) && (own == nil || l.End > own.End) {
			own = &l
		}
	}
	if own == nil {
		return nil, damaged("no link has the head %x: that link is lost or has expired, or this is another backup", head)
	}
	if len(key) == 0 && own.isOriginal() {
		key = own.Key
	}
	if len(key) > 0 && !own.signedBy(key) {
		return nil, unsigned(own.Name())
	}
	named := map[string]bool{string(hash): true}
	for _, chain := range slices.Backward(c) {
		for _, l := range chain.Links {
			if l.serves(own.End) && l.Cluster != own.Cluster {
				return nil, damaged("%v comes from cluster %s, and the head from cluster %s", l.ID(), l.Cluster, own.Cluster)
			}
		}
		names := chain.unproven(key, own.End, named)
		if len(names) > 0 && len(key) > 0 && (chain.Number >= own.SignedFrom || chain.Number == 0) {
			return nil, unsigned(names[0])
		}
		unproven = append(unproven, names...)
	}
	return unproven, nil
}
