package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/internal/network/auth"
)

func certCommands(a *app) []*cobra.Command {
	var role, out string
	subject := auth.Subject{Lifetime: 365 * 24 * time.Hour}
	create := &cobra.Command{
		Use:   "create --certs-dir D [--role R] [--prefix P] [--ids own|shared] [--out D]",
		Short: "Make certificates, and the authority that signs them if there is none",
		Long: `Make certificates, signed by the authority in --certs-dir, which is made if there is none.
Without --role it makes one for a node and one for an administrator. Those already there are replaced.
With --ids own, a writer with prefixes has transaction IDs apart from all other names'. With --ids shared, it may repeat what
callers without prefixes have sent, and they what it has sent. With neither it has its own, but such a repeat is refused.`,
		Example: `  waybill cert create --certs-dir ./certs
  waybill cert create --certs-dir ./certs --role node --hosts db1.example,10.0.0.1 --out ./db1
  waybill cert create --certs-dir ./certs --role read --name auditor --out ./auditor
  waybill cert create --certs-dir ./certs --role write --name billing --prefix invoice/ --read-prefix shipment/ --ids own --out ./billing`,
		Args: cobra.NoArgs,
		RunE: a.local(func(context.Context, []string) error {
			roles := []auth.Role{auth.Node, auth.Admin}
			if role != "" {
				roles = []auth.Role{auth.ParseRole(role)}
			}
			switch {
			case a.certsDir == "":
				return usagef("--certs-dir must name the directory for the authority")
			case roles[0] == auth.Nobody:
				return usagef("--role %q is not read, write, admin, node or blob", role)
			}
			subject.Role = roles[0]
			if err := subject.Check(); err != nil {
				return usagef("%v", err)
			}
			for _, role := range roles {
				if err := a.issue(subject, role, cmp.Or(out, a.certsDir)); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	flags := create.Flags()
	flags.StringVar(&role, "role", "", "the holder's role `R`: read, write, admin, node, or blob for a blob server")
	flags.StringVar(&subject.Name, "name", "", "the holder's `NAME` (default the role)")
	flags.StringArrayVar(&subject.Prefixes, "prefix", nil, "the role holds only for keys that start with `P`; may be repeated")
	flags.StringArrayVar(&subject.ReadPrefixes, "read-prefix", nil, "keys that start with `P` may only be read; may be repeated")
	flags.StringVar((*string)(&subject.IDs), "ids", "", "whether a writer with prefixes has transaction IDs of its own: `own|shared`")
	flags.StringSliceVar(&subject.Hosts, "hosts", []string{"localhost", "127.0.0.1", "::1"}, "a server's names and addresses, as `H,...`")
	flags.Var((*positiveDuration)(&subject.Lifetime), "valid-for", "how long the certificate lasts, such as 90d")
	flags.StringVar(&out, "out", "", "the directory `D` to give to the holder (default --certs-dir)")
	group := &cobra.Command{Use: "cert", Short: "Make and revoke certificates for TLS"}
	group.AddCommand(create, certRevokeCommand(a), certRevokedCommand(a))
	return []*cobra.Command{group}
}

func (a *app) issue(subject auth.Subject, role auth.Role, out string) error {
	subject.Role, subject.Name = role, cmp.Or(subject.Name, role.String())
	if role != auth.Node && role != auth.Blob {
		subject.Hosts = nil
	}
	path, err := auth.Issue(a.certsDir, out, subject)
	if err != nil {
		return err
	}
	made, err := auth.HolderOf(path)
	if err != nil {
		return err
	}
	return a.print(map[string]string{"certificate": path, "role": role.String(), "serial": made.Serial},
		"made %s, with the role %s and the serial number %s", path, role, made.Serial)
}
