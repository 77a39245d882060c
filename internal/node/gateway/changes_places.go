package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
)

// maxFeeds bounds the feeds that a node reads for its callers.
const maxFeeds = 64

var (
	errManyFeeds = api.Errorf(api.Code_OVERLOADED, "the node is giving changes to %d callers, which is the limit; ask another node, or use the Go client", maxFeeds)
	errGaveWay   = api.Errorf(api.Code_OVERLOADED,
		"this certificate's name had the most of the node's %d feeds, and another needs one; resume at another node, or use the Go client", maxFeeds)
)

// feedPlaces shares a node's feeds among the callers' names. One name may have all, until another wants some. The zero value is ready.
type feedPlaces struct {
	mu sync.Mutex
	// feeds are in the order in which they began.
	feeds []*feedPlace
}

type feedPlace struct {
	name string
	end  context.CancelCauseFunc
}

// run calls feed, and ends its context if its place is needed.
func (p *feedPlaces) run(ctx context.Context, name string, feed func(context.Context) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	place := &feedPlace{name, end}
	if taken := p.take(place); !taken {
		return errManyFeeds
	}
	defer p.leave(place)
	err := feed(ctx)
	if err != nil && context.Cause(ctx) == errGaveWay { //nolint:errorlint // Errors of one code match each other.
		return errGaveWay
	}
	return err
}

// take ends the newest feed of the name with the most if no place is free, unless that would leave it with fewer than the new one's.
func (p *feedPlaces) take(place *feedPlace) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.feeds) == maxFeeds {
		counts, victim := map[string]int{}, 0
		for i, f := range p.feeds {
			counts[f.name]++
			if counts[f.name] >= counts[p.feeds[victim].name] {
				victim = i
			}
		}
		if counts[p.feeds[victim].name] < counts[place.name]+2 {
			return false
		}
		p.feeds[victim].end(errGaveWay)
		p.feeds = slices.Delete(p.feeds, victim, victim+1)
	}
	p.feeds = append(p.feeds, place)
	return true
}

func (p *feedPlaces) leave(place *feedPlace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.feeds = slices.DeleteFunc(p.feeds, func(f *feedPlace) bool { return f == place })
}
