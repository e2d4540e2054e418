package shelf

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Find is volume.Reader's method, for any entries that are in volumes. There is no record with the key in the rest of them.
//
// It searches evicted volumes side by side. A market that was live for a year is in hundreds, and in turn they would outlast any call.
func (v View) Find(within volume.Range, k volume.Key) ([]volume.Range, error) {
	parts := v.splitAtStubs(within)
	found := make([][]volume.Range, len(parts))
	err := v.Tuning.Each(len(parts), func(i int) (err error) {
		found[i], err = v.findInTurn(parts[i], k)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(found...), nil
}

func (v View) splitAtStubs(within volume.Range) (parts []volume.Range) {
	for at := within.First; v.waits; {
		f := v.find(v.id, at)
		if f == nil || f.Last >= within.Last {
			break
		}
		if at = f.Last + 1; f.Stub {
			parts, within.First = append(parts, volume.Range{First: within.First, Last: f.Last}), at
		}
	}
	return append(parts, within)
}

func (v View) findInTurn(within volume.Range, k volume.Key) (found []volume.Range, _ error) {
	search := func(r *volume.Reader) error {
		ranges, err := r.Find(k)
		if err == volume.ErrNoKeys {
			ranges = []volume.Range{r.Name().Range()}
		} else if err != nil {
			return err
		}
		for _, some := range ranges {
			if some.First <= within.Last && some.Last >= within.First {
				found = append(found, volume.Range{First: max(some.First, within.First), Last: min(some.Last, within.Last)})
			}
		}
		within.First = r.End.Index + 1
		return nil
	}
	for within.First <= within.Last {
		var err error
		f := v.find(v.id, within.First)
		switch {
		case f == nil || f.missing || f.Last > v.log.Packed(v.id):
			return append(found, within), nil // No table of keys speaks for these.
		case f.Stub:
			err = v.useStored(within.First, search)
		default:
			err = v.use(f, search)
		}
		if err != nil && v.lists(f) {
			return nil, v.explain(f, err)
		}
	}
	return found, nil
}
