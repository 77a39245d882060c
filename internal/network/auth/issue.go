package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
)

const authorityLifetime = 10 * 365 * 24 * time.Hour

// Subject describes a certificate to be made.
type Subject struct {
	Name string
	Role Role
	// Hosts are a server's names and addresses, for callers that check them, such as browsers.
	Hosts    []string
	Lifetime time.Duration
	// Unless both are empty, the role holds only under Prefixes, and nothing else may be read but what lies under ReadPrefixes.
	Prefixes, ReadPrefixes []string
	// IDs counts only with prefixes.
	IDs IDs
}

// Check fails unless such a certificate can be made.
func (s Subject) Check() error {
	prefixes := slices.Concat(s.Prefixes, s.ReadPrefixes)
	switch {
	case len(s.Name) > rows.MaxAuthorBytes || !utf8.ValidString(s.Name):
		return api.Errorf(api.Code_INVALID, "a name must be UTF-8, of at most %d bytes", rows.MaxAuthorBytes)
	case len(prefixes) > 0 && !s.Role.takesRemit():
		return api.Errorf(api.Code_INVALID, "only the roles read and write can be limited to prefixes, since the others concern the whole cluster")
	case len(prefixes) > maxPrefixes || slices.ContainsFunc(prefixes, func(p string) bool { return p == "" || len(p) > maxPrefixBytes }):
		return api.Errorf(api.Code_INVALID, "a certificate has at most %d prefixes, each of 1 to %d bytes", maxPrefixes, maxPrefixBytes)
	case !slices.Contains([]IDs{UnstatedIDs, OwnIDs, SharedIDs}, s.IDs):
		return api.Errorf(api.Code_INVALID, "a certificate's IDs are %s or %s, not %q", OwnIDs, SharedIDs, s.IDs)
	case s.IDs == OwnIDs && len(prefixes) == 0:
		return api.Errorf(api.Code_INVALID, "only a certificate with prefixes can have IDs of its own")
	}
	return nil
}

// Issue writes a certificate and its key to the directory out, has that trust the signer, and
// returns the certificate's path. It is signed by the authority in dir, which is made if there is none.
func Issue(dir, out string, s Subject) (string, error) {
	if err := s.Check(); err != nil {
		return "", err
	}
	locked, err := lockDir(dir)
	if err != nil {
		return "", err
	}
	defer locked.Close()
	authority, err := openAuthority(dir)
	if err != nil {
		return "", err
	}
	name, template := ClientName, &x509.Certificate{
		Subject:  pkix.Name{CommonName: s.Name, OrganizationalUnit: []string{s.Role.String()}},
		NotAfter: time.Now().Add(s.Lifetime), KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = slices.Concat(prefixURIs(prefixName, s.Prefixes), prefixURIs(readPrefixName, s.ReadPrefixes))
	if len(template.URIs) > 0 {
		template.Subject.OrganizationalUnit = []string{limitedUnit + s.Role.String()}
		s.IDs.stateIn(template)
	}
	switch s.Role {
	case Node:
		name, template.ExtKeyUsage = NodeName, append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	case Blob:
		name, template.ExtKeyUsage = BlobName, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	}
	for _, host := range s.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := writePair(out, name, template, &authority); err != nil {
		return "", err
	}
	return filepath.Join(out, name+".crt"), passOnTrust(dir, out, authority.Certificate[0])
}

// passOnTrust gives a new directory the authorities that dir trusts. One that has its own keeps them, and gains only the
// signer: it may be in the middle of a change of authority, or have been rid of an old one.
func passOnTrust(dir, out string, signer []byte) error {
	const name = AuthorityName + ".crt"
	bundle, err := os.ReadFile(filepath.Join(out, name))
	if errors.Is(err, fs.ErrNotExist) {
		bundle, err = os.ReadFile(filepath.Join(dir, name))
	}
	if err != nil {
		return err
	}
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if bytes.Equal(block.Bytes, signer) {
			return replaceFiles(out, file{name, bundle, 0o644})
		}
	}
	return replaceFiles(out, file{name, slices.Concat(bundle, []byte("\n"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signer})), 0o644})
}

func openAuthority(dir string) (tls.Certificate, error) {
	_, noCert := os.Stat(filepath.Join(dir, AuthorityName+".crt"))
	_, noKey := os.Stat(filepath.Join(dir, AuthorityName+".key"))
	if errors.Is(noCert, fs.ErrNotExist) && errors.Is(noKey, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "Waybill authority " + rand.Text()[:8]}, NotAfter: time.Now().Add(authorityLifetime),
			IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if err := writePair(dir, AuthorityName, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := loadPair(dir, AuthorityName)
	if err != nil {
		return authority, api.Errorf(api.Code_INVALID, "cannot sign with the authority in %s: %v; run this where ca.key is kept", dir, err)
	}
	return authority, nil
}

// writePair makes a key and its certificate, which signs itself if signer is nil.
func writePair(dir, name string, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-time.Hour)
	cert, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, &key.PublicKey, signer.PrivateKey)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return replaceFiles(dir,
		file{name + ".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600},
		file{name + ".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o644},
	)
}
