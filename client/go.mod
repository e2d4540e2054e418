module github.com/kestrel-odds/homeward/client

go 1.26.0

require (
	connectrpc.com/connect v1.21.1
	github.com/kestrel-odds/homeward/api v0.0.0-00010101000000-000000000000
	github.com/zeebo/xxh3 v1.1.0
	golang.org/x/sys v0.50.0
	google.golang.org/genproto/googleapis/rpc v0.0.0-20261214173527-5f09e1c32006
	google.golang.org/protobuf v1.36.12
)

require (
	github.com/klauspost/cpuid/v2 v2.2.10 // indirect
	github.com/planetscale/vtprotobuf v0.6.1-0.20240319094008-0393e58bdf10 // indirect
	golang.org/x/text v0.42.0 // indirect
)

// Only a checkout uses this. Until a release requires its own tag above, the version there is below every
// commit's, so that a program can fetch both modules at any one commit: see docs/sdks.md.
replace github.com/kestrel-odds/homeward/api => ../api
