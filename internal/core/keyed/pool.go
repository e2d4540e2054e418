package keyed

// Pool holds millions of items that never move and never leave. It grows a chunk at a time, and if T has no
// pointer, the garbage collector does not look inside. The zero value is empty.
type Pool[T any] struct {
	chunks []*[poolChunk]T
	last   Ref
}

const poolChunk = 256

// New adds a zero item.
func (p *Pool[T]) New() Ref {
	if p.last++; int(p.last/poolChunk) == len(p.chunks) {
		p.chunks = append(p.chunks, new([poolChunk]T))
	}
	return p.last
}

// At returns the item that New has added as ref.
func (p *Pool[T]) At(ref Ref) *T { return &p.chunks[ref/poolChunk][ref%poolChunk] }
