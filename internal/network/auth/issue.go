package auth

import (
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
	}
	return nil
}

// Issue writes a certificate and its key to the directory out, with a copy of the trusted authorities, and
// returns the certificate's path. It is signed by the authority in dir, which is made if there is none.
func Issue(dir, out string, s Subject) (string, error) {
	if err := s.Check(); err != nil {
		return "", err
	}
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
	bundle, err := os.ReadFile(filepath.Join(dir, AuthorityName+".crt"))
	if err != nil {
		return "", err
	}
	return filepath.Join(out, name+".crt"), replaceFile(filepath.Join(out, AuthorityName+".crt"), bundle, 0o644)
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
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(dir, name)
	return errors.Join(
		replaceFile(path+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600),
		replaceFile(path+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o644),
	)
}

func replaceFile(path string, data []byte, mode fs.FileMode) error {
	if err := os.WriteFile(path+".new", data, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
