# Read by `make generate`. The first two plugins are at the versions in go.mod.
version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: api
    opt: paths=source_relative
  - local: [go, run, connectrpc.com/connect/cmd/protoc-gen-connect-go]
    out: api
    opt: paths=source_relative
  # Codecs that need no reflection, for the streams that carry most bets.
  - local: [go, run, github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0]
    out: api
    opt: [paths=source_relative, features=marshal+unmarshal+size]
  # docs/api-reference.md, from the schema's comments.
  - local: [go, run, github.com/pseudomuto/protoc-gen-doc/cmd/protoc-gen-doc@v1.5.1]
    out: docs
    opt: proto/api-reference.tmpl,api-reference.md
    strategy: all
  # docs/openapi.swagger.yaml. A method with no HTTP rule gets the path that Connect gives it.
  - local: [go, run, github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-openapiv2@v2.34.0]
    out: docs
    opt:
      - generate_unbound_methods=true
      - allow_merge=true
      - merge_file_name=openapi
      - output_format=yaml
      - openapi_configuration=proto/openapi.yaml
      - openapi_naming_strategy=simple
      - disable_default_errors=true
      - preserve_rpc_order=true
    strategy: all
