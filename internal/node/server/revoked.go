package server

import "context"

// heedRevocations has the node refuse the certificates that the newest policy that it knows of lists (W4).
func (inc *incarnation) heedRevocations() {
	if inc.cfg.Certs == nil {
		return
	}
	var serials []string
	for _, r := range inc.members.Policy().GetRevocations() {
		serials = append(serials, r.Serial)
	}
	inc.cfg.Certs.Revoke(serials)
}

func (inc *incarnation) keepHeedingRevocations(ctx context.Context) {
	for inc.cfg.Certs != nil && ctx.Err() == nil {
		changed := inc.members.Changed()
		inc.heedRevocations()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
