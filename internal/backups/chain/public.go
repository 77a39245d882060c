package chain

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Wanted returns the keys that a caller named, or nil if it named none.
func Wanted(s *api.BackupSpan) (span.Set, error) {
	if s == nil {
		return nil, nil
	}
	tagged := keys.UserSpan(s.From, s.To)
	if tagged.Empty() {
		return nil, api.Errorf(api.Code_INVALID, "there are no keys from %q to %q: the end is excluded, and must lie after the start", s.From, s.To)
	}
	if size := max(len(s.From), len(s.To)); size > api.MaxKeyBytes+1 {
		return nil, api.Errorf(api.Code_INVALID, "a bound of the span has %d bytes, and keys have at most %d", size, api.MaxKeyBytes)
	}
	return span.Set{tagged}, nil
}

// Public returns the link as users see it. pathOf gives a name's path in the bucket.
func (l Link) Public(pathOf func(name string) string) *api.BackupLink {
	return &api.BackupLink{
		Chain: l.Chain, Link: l.Link, Start: l.Start, End: l.End, Bytes: l.Bytes,
		Scope: bare(l.Scope), Introduced: bare(l.Introduced), Manifest: pathOf(l.Name()), Base: l.IsBase(),
		Head: l.Head(), Reason: l.Reason, First: l.Run().First,
	}
}

func bare(spans []*chainpb.Span) []*api.BackupSpan {
	var public []*api.BackupSpan
	for _, s := range UsersOf(chainpb.Set(spans)) {
		public = append(public, &api.BackupSpan{From: keys.Bare(s.Start), To: keys.Bare(s.End)})
	}
	return public
}

// PublicSetup returns a link's setup as users see it, or nil if it has none.
func PublicSetup(setup *chainpb.Setup) *api.ClusterSetup {
	if setup == nil {
		return nil
	}
	public := &api.ClusterSetup{Settings: map[string]string{}}
	for _, s := range setup.Settings {
		public.Settings[s.Name] = s.Value
	}
	for _, s := range setup.Schedules {
		schedule := &api.BackupSchedule{Url: s.Url, Every: s.Every, FullEvery: s.FullEvery, Keep: s.Keep, Lock: s.Lock}
		if s.Span != nil {
			schedule.Span = &api.BackupSpan{From: s.Span.Start, To: s.Span.End}
		}
		public.Schedules = append(public.Schedules, schedule)
	}
	return public
}
