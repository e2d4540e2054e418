package drill

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// usualTimes is how many times the cluster's capacity a surge is, unless the plan says.
const usualTimes = 3

// surgeSuspensions is how many markets a second are suspended before a surge. Each of them must get through it.
const surgeSuspensions = 5

func overload(p Plan, w load.Workload) Scenario { return surge(p, w, load.Surge{}) }

func tokenSurge(p Plan, w load.Workload) Scenario { return surge(p, w, load.Surge{ByToken: true}) }

// hotSurgeRate is what the hot market of hotSurge rises to, before scaling.
const hotSurgeRate = 600_000

func hotSurge(p Plan, w load.Workload) Scenario {
	if p.Times != 0 {
		return surge(p, w, load.Surge{HotOnly: true})
	}
	w.Surge = load.Surge{At: p.FaultAt, For: p.Outage, Times: hotSurgeRate * p.Scale / w.HotRate, HotOnly: true, Unruly: p.Unruly}
	w.Suspensions = surgeSuspensions
	return Scenario{Source: w, Surge: w.Surge}
}

// surge rises from half of the cluster's capacity, which beside a second token is the first one's fair share.
// Without Times, it takes the plan's rate for that capacity.
func surge(p Plan, mix load.Workload, s load.Surge) Scenario {
	const usual = 0.5
	hotShare := mix.HotRate / mix.Rate
	s.At, s.For, s.Times, s.Unruly = p.FaultAt, p.Outage, cmp.Or(p.Times, usualTimes)/usual, p.Unruly
	if s.HotOnly {
		s.Times = 1 + (s.Times-1)/hotShare
	}
	forCapacity := func(capacity float64) load.Workload {
		w := mix
		w.Rate, w.HotRate, w.Surge, w.Suspensions = capacity*usual, capacity*usual*hotShare, s, surgeSuspensions
		return w
	}
	scenario := Scenario{Source: forCapacity(mix.Rate), Surge: s}
	if p.Times != 0 {
		scenario.ForCapacity = forCapacity
	}
	return scenario
}

// prepareSurge measures the capacity, and completes the options of a load that has a surge.
func (r *run) prepareSurge(ctx context.Context, options *load.Options) (err error) {
	s := &r.Scenario
	w, generated := s.Source.(load.Workload)
	if !generated || s.Surge.For == 0 {
		return nil
	}
	h := history.New()
	r.preloaded = append(r.preloaded, h)
	if r.capacity, err = load.Capacity(ctx, *options, w, h); err != nil {
		return err
	}
	r.say("A closed loop has %.0f bets a second decided.", r.capacity)
	if s.ForCapacity != nil {
		s.Source = s.ForCapacity(r.capacity)
		options.Source = s.Source
	}
	if !s.Surge.ByToken {
		return nil
	}
	request := &homewardv1.CreateTokenRequest{Token: &homewardv1.Token{Name: "flood", Role: "bets"}}
	created, err := r.nodes.All[0].Access.CreateToken(ctx, connect.NewRequest(request))
	if err != nil {
		return fmt.Errorf("create the flood's token: %w", err)
	}
	options.FloodToken = created.Msg.GetSecret()
	return nil
}
