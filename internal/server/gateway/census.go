package gateway

import (
	"math"
	"reflect"
	"runtime"
	runtimemetrics "runtime/metrics"
	"strings"
)

// memoryStats is what the Go runtime says of the whole process. Reading it takes microseconds.
type memoryStats struct {
	stacks      int64 // Nearly all are clients': the node itself has a few dozen goroutines.
	liveHeap    int64 // As of the last garbage collection.
	allocated   int64 // Ever.
	collections int64
}

func readMemoryStats() memoryStats {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}
	runtimemetrics.Read(samples)
	return memoryStats{
		stacks:      int64(samples[0].Value.Uint64()),
		liveHeap:    int64(samples[1].Value.Uint64()),
		allocated:   int64(samples[2].Value.Uint64()),
		collections: int64(samples[3].Value.Uint64()),
	}
}

// census divides the live heap between the node and its clients.
type census struct{ node, clients int64 }

// takeCensus collects the garbage, and then reads the runtime's heap profile, which says what
// code allocated each sampled object. So a ledger of any size is not mistaken for clients.
func takeCensus() census {
	before := readMemoryStats()
	runtime.GC()
	after := readMemoryStats()

	var clients int64
	for _, record := range heapProfile() {
		if record.InUseObjects() > 0 && !allocatedByNode(record.Stack()) {
			clients += unsampledBytes(&record)
		}
	}
	// Whatever is allocated during a collection survives it, garbage or not.
	floating := after.allocated - before.allocated
	return census{node: max(after.liveHeap-clients, 0), clients: max(clients-floating, 0)}
}

func heapProfile() []runtime.MemProfileRecord {
	var records []runtime.MemProfileRecord
	for {
		n, fits := runtime.MemProfile(records, false)
		if fits {
			return records[:n]
		}
		records = make([]runtime.MemProfileRecord, n+n/4)
	}
}

// unsampledBytes scales a record up by the chance that one of its objects was sampled, as pprof does.
func unsampledBytes(r *runtime.MemProfileRecord) int64 {
	size := float64(r.InUseBytes()) / float64(r.InUseObjects())
	chance := 1 - math.Exp(-size/float64(runtime.MemProfileRate))
	return int64(float64(r.InUseBytes()) / chance)
}

var (
	gatewayPackage = reflect.TypeFor[census]().PkgPath()
	internalFolder = strings.TrimSuffix(gatewayPackage, "server/gateway")
)

// allocatedByNode goes by the innermost of our own functions in a stack. If there is none, a library
// allocated on a goroutine of its own, and the only library that does much of that is net/http.
// But the runtime keeps its records of threads and dead goroutines for ever, and no dropping frees those.
func allocatedByNode(stack []uintptr) bool {
	onlyRuntime := true
	frames := runtime.CallersFrames(stack)
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		switch name := frame.Function; {
		case strings.HasPrefix(name, gatewayPackage+"."), strings.HasPrefix(name, internalFolder+"transport/h2."):
			return false
		case strings.HasPrefix(name, internalFolder+"codec."): // Its caller decides.
		case strings.HasPrefix(name, internalFolder):
			return true
		case !strings.HasPrefix(name, "runtime."):
			onlyRuntime = false
		}
	}
	return onlyRuntime
}
