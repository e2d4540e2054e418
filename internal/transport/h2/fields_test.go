package h2

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func TestRememberedFieldsAreEncodedAsTheLibraryWould(t *testing.T) {
	var ours fieldEncoder
	var want bytes.Buffer
	ours.init()
	library, random := hpack.NewEncoder(&want), rand.New(rand.NewPCG(1, 2))
	for i := range 50_000 {
		if random.IntN(500) == 0 {
			size := random.Uint32N(4) * random.Uint32N(1000)
			ours.setTableSize(size)
			library.SetMaxDynamicTableSize(size)
		}
		field := Field{Name: []string{":status", "date", "x"}[random.IntN(3)], Value: strconv.Itoa(200 + int(random.ExpFloat64()*3))}
		if ours.write(field) != nil || library.WriteField(field) != nil || !bytes.Equal(ours.encoded.Bytes(), want.Bytes()) {
			t.Fatalf("field %d, %v, is %x, want %x", i, field, ours.encoded.Bytes(), want.Bytes())
		}
		ours.encoded.Reset()
		want.Reset()
	}
}
