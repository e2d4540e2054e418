package operate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

var regions = []topology.Site{topology.North, topology.South}

// storeName is how the operator gives up a region's store.
func storeName(region topology.Site) string { return region.String() + "-store" }

// storeView is what one node finds where its configuration puts a region's store.
type storeView struct {
	archive.Remote
	via   topology.NodeID
	owner topology.Site
	id    string
	err   error
}

// viewsOf asks every node of the regions that knows of the store. One may lack its share or its keys, or find another folder at its path.
func (r *run) viewsOf(region topology.Site) (views []*storeView) {
	var asking sync.WaitGroup
	for _, site := range []topology.Site{region, region.Other()} {
		for _, n := range r.Nodes {
			if n.Site() != site {
				continue
			}
			v := &storeView{via: n}
			v.Remote = archive.Remote{Region: region, Call: func(req generation.Request) (generation.Reply, error) { return r.Call(n, req) }}
			views = append(views, v)
			asking.Go(func() { v.owner, v.id, v.err = archive.Whose(r.ctx, v.Remote, "") })
		}
	}
	asking.Wait()
	return slices.DeleteFunc(views, func(v *storeView) bool { return errors.Is(v.err, archive.ErrNotConfigured) })
}

// requireNewStores refuses to found a ledger beside a store that holds one. Disks that were not mounted look just like new ones.
//
// So does one that cannot be read, since no file of the operator's proves a cluster new. An empty one stops it if the cluster is known to have had a ledger.
func (r *run) requireNewStores(founding Founding) error {
	if founding.IsNew {
		return nil
	}
	var doubts []copies.Doubt
	for _, region := range regions {
		var trouble error
		seen := false
		for _, v := range r.viewsOf(region) {
			holds, err := false, v.err
			if err == nil {
				holds, err = archive.HoldsLedger(r.ctx, v.Remote, "")
			}
			switch {
			case holds:
				return fmt.Errorf("%w: every disk is empty, but %v holds it. Put the disks back, or run homeward init for a new cluster, and homeward restore with both stores",
					generation.ErrHasLedger, topology.StoreOf(cmp.Or(v.owner, region)))
			case err == nil && founding.Again:
				trouble = cmp.Or(trouble, fmt.Errorf("%v finds no ledger in %v, although the cluster has had one: it is empty, or is not mounted there", v.via, topology.StoreOf(region)))
			case err == nil || errors.Is(err, archive.ErrDestroyed):
				seen = seen || v.via.Site() == region || v.owner == region
			default:
				trouble = cmp.Or(trouble, fmt.Errorf("%v cannot read %v, which may hold an earlier ledger: %w", v.via, topology.StoreOf(region), err))
			}
		}
		if trouble != nil && !seen {
			doubts = append(doubts, copies.Doubt{Name: storeName(region), Why: trouble})
		}
	}
	return copies.Refuse(doubts, founding.GiveUp)
}

func (r *run) openCopies(found generation.Remains, salvage Salvage) (generation.Copies, error) {
	sources := slices.Clone(salvage.From)
	var doubts []copies.Doubt
	for _, region := range regions {
		stores, trouble := r.openStore(region)
		sources = append(sources, stores...)
		given := slices.ContainsFunc(salvage.From, func(s *copies.Source) bool { return s.Region == region && s.Cluster == found.Cluster.ID })
		if trouble != nil && !given {
			doubts = append(doubts, copies.Doubt{Name: storeName(region), Why: trouble})
		}
	}
	if err := copies.Refuse(doubts, salvage.GiveUp); err != nil {
		return nil, err
	}
	r.sources = slices.Clone(sources)
	return copies.ForSalvage(r.ctx, found, sources, salvage.GiveUp, r.Call)
}

// openStore returns each different folder that the nodes find to be a region's store, or else why there is none.
func (r *run) openStore(region topology.Site) (sources []*copies.Source, trouble error) {
	var unseen, destroyed error
	failures := map[string]error{} // By id.
	for _, v := range r.viewsOf(region) {
		cannot := func(why error) error {
			return fmt.Errorf("%v cannot read %v: %w", v.via, topology.StoreOf(region), why)
		}
		switch failure, tried := failures[v.id]; {
		case errors.Is(v.err, archive.ErrDestroyed):
			destroyed = v.err
		case v.err != nil:
			unseen = cmp.Or(unseen, cannot(v.err))
		case v.owner == 0:
			unseen = cmp.Or(unseen, cannot(errors.New("it is empty, or is not mounted there")))
		case v.owner != region:
			unseen = cmp.Or(unseen, cannot(fmt.Errorf("it finds %v at that path; mount the other anywhere on this machine, and name it with --from", topology.StoreOf(v.owner))))
		case !tried || failure != nil:
			if contents, err := archive.InspectFolder(r.ctx, storeName(region), archive.ReadingAhead(v.Remote), ""); err != nil {
				failures[v.id] = cannot(err)
			} else {
				sources, failures[v.id] = append(sources, &contents.Source), nil
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(failures)) {
		trouble = cmp.Or(trouble, failures[id])
	}
	if len(sources) == 0 {
		if trouble = cmp.Or(trouble, unseen); trouble == nil && destroyed != nil {
			r.o.Report(fmt.Sprintf("%v holds nothing: %v.", topology.StoreOf(region), destroyed))
		}
	}
	return sources, trouble
}
