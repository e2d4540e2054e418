.PHONY: build test lint demo generate mutants

build:
	CGO_ENABLED=0 go build -trimpath -o bin/homeward ./cmd/homeward

test: lint
	go test -timeout 9m ./...

lint:
	@test -z "$$(gofmt -l .)" || { echo "run gofmt -w on:"; gofmt -l .; exit 1; }
	go vet ./...
	go tool staticcheck ./...

demo: build
	bin/homeward demo

generate:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate proto --template proto/buf.gen.yaml

# Plants bugs in the core, one at a time. The simulator must catch each.
mutants:
	go run ./internal/lab/mutants
