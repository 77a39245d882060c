package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// identityKeys are the settings by which a profile says who its user is.
var identityKeys = []string{
	"aws_access_key_id", "aws_secret_access_key", "credential_process", "role_arn",
	"sso_session", "sso_start_url", "sso_account_id", "sso_role_name", "login_session",
}

// profileSource is the library's reader of AWS's shared files. That has the same kind of error for a profile that is
// absent as for one that fails, and ignores roles.
type profileSource struct{ credentials.FileAWSCredentials }

// RetrieveWithCredContext gives no key and no error only if no profile is named, and the default one sets no identity.
func (p *profileSource) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	named := os.Getenv("AWS_PROFILE")
	p.Profile = cmp.Or(named, "default")
	settings, err := readProfile(p.Profile)
	switch {
	case err != nil:
	case named == "" && !slices.ContainsFunc(identityKeys, func(key string) bool { return settings[key] != "" }):
		return credentials.Value{}, nil
	case len(settings) == 0:
		err = errors.New("AWS_PROFILE names it, and it is in no shared credentials or config file that can be read")
	case settings["role_arn"] != "":
		err = errors.New("role_arn is not supported, so assume the role in a credential_process")
	default:
		value, failure := p.retrieve(cc, settings)
		if failure == nil && value.AccessKeyID != "" || errors.Is(failure, errProcessHung) {
			return value, failure
		}
		err = cmp.Or(failure, errors.New("give it one, or unset AWS_PROFILE to use another source"))
	}
	return credentials.Value{}, identityError{fmt.Errorf("the AWS profile %q gives no key: %w", p.Profile, err)}
}

// retrieve runs a credential_process itself, since the library would wait for it for ever. A key or an SSO login comes first.
func (p *profileSource) retrieve(cc *credentials.CredContext, settings map[string]string) (credentials.Value, error) {
	line := settings["credential_process"]
	if line == "" || cmp.Or(settings["aws_access_key_id"], settings["aws_secret_access_key"], settings["sso_role_name"]) != "" {
		return p.FileAWSCredentials.RetrieveWithCredContext(cc)
	}
	return runProcess(line, processLimit, hasTerminal())
}

// readProfile returns a profile's settings from both shared files.
func readProfile(name string) (map[string]string, error) {
	home, _ := os.UserHomeDir() // With no home there are no default files.
	settings := map[string]string{}
	for _, file := range []struct{ variable, base string }{{"AWS_CONFIG_FILE", "config"}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials"}} {
		named := os.Getenv(file.variable)
		if named == "" && home == "" {
			continue
		}
		path := cmp.Or(named, filepath.Join(home, ".aws", file.base))
		// A service often has a home directory that it may not enter.
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err != nil && named == "" {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		parsed, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}, text)
		if err != nil {
			return nil, fmt.Errorf("%s is malformed", path) // The parser's error quotes a line, which may hold a secret.
		}
		maps.Copy(settings, parsed.Section(name).KeysHash())
		maps.Copy(settings, parsed.Section("profile "+name).KeysHash())
	}
	return settings, nil
}
