package blob

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// signerWith stores an object at a mock, with a shared credentials file and then a fixed key as the only sources.
// It returns the request's signature, if there was a request.
func signerWith(t *testing.T, profile, file string) (authorization string, err error) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "credentials"), []byte(file), 0o600))
	t.Setenv("HOME", dir) // It has no SSO token, so the library asks no portal.
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "credentials"))
	t.Setenv("AWS_CONFIG_FILE", "")
	t.Setenv("AWS_PROFILE", profile)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	signatures := make(chan string, 1)
	endpoint := mock(t, func(_ http.ResponseWriter, r *http.Request) { signatures <- r.Header.Get("Authorization") })
	next := &credentials.Static{Value: credentials.Value{AccessKeyID: "next", SecretAccessKey: "made-up", SignerType: credentials.SignatureV4}}
	err = storeAt(t, endpoint, false, credentialSources(Location{Endpoint: endpoint}, os.Getenv)[1], next).Put(t.Context(), "x", nil)
	close(signatures)
	return <-signatures, err
}

func TestProfileThatFailsIsNeverPassedOver(t *testing.T) {
	const key = "aws_access_key_id=own\naws_secret_access_key=hidden\n"
	for cause, test := range map[string]struct{ profile, file string }{
		"role_arn":        {"p", "[base]\n" + key + "[p]\nrole_arn=arn:aws:iam::1:role/x\nsource_profile=base\n"},
		"not supported":   {"", "[default]\n" + key + "role_arn=arn:aws:iam::1:role/x\nsource_profile=default\n"},
		"no such file":    {"p", "[p]\ncredential_process=/no/such/helper\n"},
		"/no/such/helper": {"", "[default]\ncredential_process=/no/such/helper get\n"},
		"sso":             {"p", "[p]\nsso_start_url=https://sso.invalid/start\nsso_role_name=r\n"},
		"is in no shared": {"p", "[other]\n" + key},
		"unset":           {"p", "[p]\nregion=eu-west-1\n"},
		"partial":         {"", "[default]\naws_access_key_id=own\n"},
		"malformed":       {"", "[default]\nhidden\n"},
	} {
		signature, err := signerWith(t, test.profile, test.file)
		require.Empty(t, signature, cause)
		require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
		require.ErrorContains(t, err, cause)
		require.NotContains(t, err.Error(), "hidden")
	}
	for file, signer := range map[string]string{"[default]\n" + key: "=own/", "[default]\nregion=eu-west-1\n": "=next/", "[other]\n" + key: "=next/"} {
		signature, err := signerWith(t, "", file)
		require.NoError(t, err)
		require.Contains(t, signature, signer)
	}
}

// Bug 2117.
func TestHalfAKeyInTheEnvironmentSendsNoRequest(t *testing.T) {
	endpoint := mock(t, func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") })
	other := &credentials.Static{Value: credentials.Value{AccessKeyID: "other", SecretAccessKey: "made-up", SignerType: credentials.SignatureV4}}
	for set, missing := range map[string]string{"AWS_ACCESS_KEY_ID": "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY": "AWS_ACCESS_KEY_ID"} {
		for _, name := range []string{"AWS_ACCESS_KEY", "AWS_SECRET_KEY", missing} {
			t.Setenv(name, "")
		}
		t.Setenv(set, "hidden")
		err := storeAt(t, endpoint, false, credentialSources(Location{Endpoint: endpoint}, os.Getenv)[0], other).Put(t.Context(), "x", nil)
		require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
		require.ErrorContains(t, err, missing)
		require.NotContains(t, err.Error(), "hidden")
	}
}
