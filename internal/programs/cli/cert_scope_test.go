package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixesAuthorsRevocationAndDiagnosisOnTheCommandLine(t *testing.T) {
	s := startSecured(t)
	s.dirs["billing"] = t.TempDir()
	create := s.as("admin", "cert", "create", "--name", "bill\ting", "--prefix", "a,b/", "--read-prefix", "r/", "--out", s.dirs["billing"])
	s.fails(2, "invalid", create...)
	s.fails(2, "invalid", append(create, "--role", "admin")...)
	s.fails(2, "invalid", append(create, "--role", "write", "--ids", "mine")...)
	made := s.fields(append(create, "--role", "write", "--ids", "shared")...)
	first := s.fields(s.as("admin", "put", "a,b/0", "v", "--id", "order")...)
	require.Equal(t, first, s.fields(s.as("billing", "put", "a,b/0", "v", "--id", "order")...))
	s.ok(s.as("billing", "put", "a,b/1", "v")...)
	s.ok(s.as("billing", "scan", "--prefix", "r/")...)
	s.fails(1, "permission_denied", s.as("billing", "put", "r/1", "v")...)
	s.fails(1, "permission_denied", s.as("billing", "scan")...)
	s.fails(1, "permission_denied", s.as("billing", "events")...)
	require.Equal(t, "bill\ting", s.fields(s.as("read", "history", "a,b/1")...)["author"])
	require.Contains(t, s.ok(s.as("read", "history", "a,b/1")...), `by "bill\ting"`)

	s.fails(2, "invalid", s.as("admin", "cert", "revoke", "--serial", "xyz")...)
	s.fails(1, "refused", s.as("admin", "cert", "revoke", filepath.Join(s.dirs["admin"], "client.crt"))...)
	s.ok(s.as("admin", "cert", "revoke", filepath.Join(s.dirs["billing"], "client.crt"))...)
	require.Equal(t, made["serial"], s.fields(s.as("read", "cert", "revoked")...)["serial"])
	listed, err := os.ReadFile(filepath.Join(s.dirs["admin"], "revoked"))
	require.NoError(t, err)
	require.Contains(t, string(listed), made["serial"])
	require.Contains(t, s.ok(s.as("read", "top", "--json")...), `"contended":[`)

	bundle := filepath.Join(t.TempDir(), "report.zip")
	s.fails(1, "permission_denied", s.as("read", "debug", "bundle", bundle)...)
	require.Equal(t, "wrote "+bundle+"\n", s.ok(s.as("admin", "debug", "bundle", bundle)...))
	s.fails(2, "invalid", s.as("admin", "debug", "bundle", bundle)...)
}
