package segment

import (
	"bytes"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The targets go in behind the checksums, which a fuzzer could never satisfy.

func seedRecords() (b []byte) {
	for _, r := range []record{
		{kind: resetBase, point: shardlog.Point{Index: 4, Epoch: 1}},
		{kind: nextEntry, data: []byte("bet")},
		{kind: placedEntry, point: shardlog.Point{Index: 6, Epoch: 2}},
		{kind: newBase, point: shardlog.Point{Index: 5, Epoch: 1}},
		{kind: newState, data: []byte("vote")},
	} {
		r.shard = busy
		b = appendRecord(b, &r)
	}
	return b
}

// FuzzManifestAndRecords replays any records over any manifest. Whatever is accepted
// must make a manifest that is accepted in its turn.
func FuzzManifestAndRecords(f *testing.F) {
	rs := make(replicas)
	f.Add(appendManifest(nil, manifest{}), seedRecords())
	if err := rs.applyRecords(seedRecords(), new(segment), 0, nil); err != nil {
		f.Fatal(err)
	}
	f.Add(appendManifest(nil, manifest{mark: 9, older: []*segment{{number: 3, end: 100}}, replicas: rs}), seedRecords())
	f.Fuzz(func(t *testing.T, manifestBytes, records []byte) {
		h, err := parseManifest(manifestBytes)
		if err != nil || h.replicas.applyRecords(records, new(segment), 0, nil) != nil {
			return
		}
		encoded := appendManifest(nil, h)
		if again, err := parseManifest(encoded); err != nil || !bytes.Equal(appendManifest(nil, again), encoded) {
			t.Fatalf("the manifest does not survive being stored: %v", err)
		}
	})
}

func FuzzSummary(f *testing.F) {
	f.Add(appendSummary(nil, summary{extents: []extent{{busy, span{first: 1, last: 20}}, {busy, span{first: 5, last: 9}}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		in := new(segment)
		s, err := parseSummary(b, in)
		if err != nil {
			return
		}
		placeExtents(s.extents, 0)
		p := replayed{manifest: manifest{replicas: make(replicas)}, segment: new(segment)}
		p.assemble(s.extents)
		if in.spans != 0 {
			t.Fatalf("%d spans lie outside every replica's log", in.spans)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(finishFrame(append(beginFrame(nil), seedRecords()...), 0, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		holdsFrameAfter(b, 0, 0)
		body, err := newFrameReader(bytes.NewReader(b), 0, int64(len(b)), 64).next(0, 1)
		if err == nil && !bytes.HasPrefix(b, finishFrame(append(beginFrame(nil), body...), 0, 1)) {
			t.Fatal("accepted a frame that would not have been written so")
		}
	})
}

func FuzzEntry(f *testing.F) {
	point := shardlog.Point{Index: 1, Epoch: 1}
	for _, data := range [][]byte{nil, make([]byte, firstReadBytes)} {
		f.Add(appendRecord(nil, &record{checksum: entryChecksum(0, point, data), data: data}), uint16(0))
	}
	f.Fuzz(func(t *testing.T, file []byte, offset uint16) {
		data, err := new(entryReader).readEntry(bytes.NewReader(file), point, int64(offset), int64(len(file)))
		if err == nil && !bytes.Contains(file[offset:], data) {
			t.Fatal("returned data that the file does not hold")
		}
	})
}
