package chain

import (
	"crypto/ed25519"

	"github.com/tallowmere/waybill/api/chainpb"
)

// A marker explains why a chain is gone. Unless it is signed, whoever can write to the storage can make a deletion pass for an expiry (B13).

// SignMarker completes the marker of an expired chain.
func (s Signer) SignMarker(number uint32, m *chainpb.Expired) {
	if m.Signature = nil; s != nil {
		m.Signature = ed25519.Sign(ed25519.PrivateKey(s), toSign(ExpiredName(number), m))
	}
}

// ProveMarker fails if a link, which must have been proved itself, says that a chain's marker is signed, and the file is not.
func (l Link) ProveMarker(number uint32, file []byte) error {
	if l.MarkersSignedFrom == 0 || number < l.MarkersSignedFrom || len(l.Key) != ed25519.PublicKeySize {
		return nil
	}
	var marker chainpb.Expired
	err := Decode(file, &marker)
	signature := marker.Signature
	if marker.Signature = nil; err != nil || !ed25519.Verify(l.Key, toSign(ExpiredName(number), &marker), signature) {
		return unsigned(ExpiredName(number))
	}
	return nil
}
