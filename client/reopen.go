package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// ReopenAll reopens the markets that a restore or [Client.SuspendAll] suspended, except any that
// a trader has suspended since. Each reopen names the version that was first listed, so one that is delayed
// cannot undo a later suspension of its market. It looks at the markets a second time before it reopens
// any, and returns [ErrSuspendedAgain] if a SuspendAll may have begun meanwhile. So that it can tell, it does
// not wait for a cluster that lists no market at all. In all else it is like SuspendAll.
func (c *Client) ReopenAll(ctx context.Context, report func(Progress)) (Progress, error) {
	sample, err := c.sampleVersions(ctx)
	if err != nil || len(sample) == 0 {
		return Progress{}, err
	}
	r := &reopening{client: c, sample: sample, listed: versions{}}
	return c.changeAll(ctx, report, plan{
		first:   r.reopen,
		next:    func(*Market, *Record) *v1.SetMarketStatusRequest { return nil },
		confirm: r.lookAgain,
	})
}

// ErrSuspendedAgain stops a ReopenAll. To call it again would end the newer suspensions too.
var ErrSuspendedAgain = errors.New("somebody may have begun to suspend every market since this reopen began")

// reopening keeps a ReopenAll from ending the suspensions of a later SuspendAll. A listing does not show
// how new a suspension is. But a SuspendAll changes every market, so those that were listed earlier do show it.
type reopening struct {
	client *Client
	sample versions // Of some markets, as the call began.
	listed versions // Of each market, as it was first listed.
}

func (r *reopening) reopen(m *Market) *v1.SetMarketStatusRequest {
	// While one shard cannot answer, all are listed again and again. A suspension
	// that appears meanwhile is newer than this call, and must stand.
	if _, again := r.listed[m.Id]; again {
		return nil
	}
	r.listed[m.Id] = m.Version
	if !m.Blanket {
		return nil
	}
	return &v1.SetMarketStatusRequest{Status: Open, MarketVersion: m.Version}
}

// lookAgain reports whether the markets show that no SuspendAll has run since the sample was taken.
// It returns false and no error if the shards that could show that do not answer.
func (r *reopening) lookAgain(ctx context.Context, via string) (bool, error) {
	var spared, partial bool
	for page, err := range r.client.listPages(ctx, via, listQuery{allowPartial: true}) {
		if err != nil {
			return false, err
		}
		for _, m := range page.Markets {
			if r.sample.predateBlanket(m) || r.listed.predateBlanket(m) {
				return false, fmt.Errorf("%w, as %s shows", ErrSuspendedAgain, m.Id)
			}
			spared = spared || r.sample.proveSpared(m)
		}
		partial = partial || len(page.Unreachable) > 0
	}
	if !spared && !partial {
		return false, fmt.Errorf("%w, as every market that it saw at first has changed", ErrSuspendedAgain)
	}
	return spared, nil
}

// versions holds the versions that some markets had, by their ids.
type versions map[string]uint64

// predateBlanket reports whether m has had a blanket suspension since.
func (vs versions) predateBlanket(m *Market) bool {
	was, known := vs[m.Id]
	return known && m.Blanket && m.Version > was
}

// proveSpared reports whether m is known to have had no suspension since: it has had no change, or just one reopen.
func (vs versions) proveSpared(m *Market) bool {
	was, known := vs[m.Id]
	return known && (m.Version == was || m.Version == was+1 && m.Status == Open)
}

// sampleWithin bounds how long after the start of a ReopenAll its sample may be taken. It
// allows for a region that is cut off and has yet to notice, and then for a stopped shard.
const sampleWithin = 10 * time.Second

// sampleVersions returns the first markets that either region lists. It returns none only if there are none.
func (c *Client) sampleVersions(ctx context.Context) (versions, error) {
	deadline := time.Now().Add(sampleWithin)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, via := range []region{c.firstRegion(), c.firstRegion().other()} {
		sample, partial, err := c.firstVersions(ctx, via.String())
		if err != nil {
			return nil, err
		}
		if (len(sample) > 0 || !partial) && time.Now().Before(deadline) {
			return sample, nil
		}
	}
	return nil, errors.New("no shard that has markets answers, so a later suspension could not be told from an earlier one")
}

// firstVersions reads the list up to the first page that has a market, and says whether that left out a shard.
func (c *Client) firstVersions(ctx context.Context, via string) (sample versions, partial bool, _ error) {
	sample = versions{}
	for page, err := range c.listPages(ctx, via, listQuery{allowPartial: true}) {
		if err != nil {
			return nil, false, err
		}
		for _, m := range page.Markets {
			sample[m.Id] = m.Version
		}
		partial = partial || len(page.Unreachable) > 0
		if len(sample) > 0 {
			break
		}
	}
	return sample, partial, nil
}
