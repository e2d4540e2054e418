# Builds build/homeward.jar from the packages in debian-packages. The messages and stubs come from proto/.
.PHONY: jar lint

PROTO = ../../proto
SCHEMA = $(wildcard $(PROTO)/homeward/v1/*.proto)
SOURCE = $(wildcard src/com/kestrelodds/homeward/*.java)
JARS = /usr/share/java

# The jar's manifest names these, so on Debian it is all that a class path needs.
LIBRARIES = $(patsubst %,$(JARS)/%.jar,grpc-api grpc-context grpc-core grpc-netty grpc-protobuf grpc-protobuf-lite grpc-stub \
	protobuf proto-google-common-protos gson guava perfmark-api jctools-core \
	netty-buffer netty-codec netty-codec-http netty-codec-http2 netty-codec-socks netty-common netty-handler netty-handler-proxy \
	netty-resolver netty-transport netty-transport-native-unix-common)
ANNOTATIONS = $(patsubst %,$(JARS)/%.jar,geronimo-annotation-1.3-spec jsr305 error_prone_annotations)
JAVAC = javac --release 17 -encoding UTF-8 -proc:none -cp "build/classes:$$(echo $(LIBRARIES) $(ANNOTATIONS) | tr ' ' :)"
STRICT = -Xlint:all,-path,-classfile -Werror

jar: build/homeward.jar

# Java's options are added to a copy of the schema, so that programs which generate their own classes keep their names.
build/generated: $(SCHEMA) Makefile
	rm -rf build && mkdir -p build/proto/homeward/v1 build/java build/classes
	for file in $(SCHEMA); do \
		name=$$(basename $$file .proto); \
		{ cat $$file; \
		  echo 'option java_package = "com.kestrelodds.homeward.v1"; option java_multiple_files = true;'; \
		  echo "option java_outer_classname = \"$$(echo $$name | sed 's/./\u&/')Proto\";"; \
		} > build/proto/homeward/v1/$$name.proto; done
	protoc -I build/proto --plugin=protoc-gen-grpc="$$(command -v grpc_java_plugin)" --java_out=build/java --grpc_out=build/java \
		build/proto/homeward/v1/*.proto
	$(JAVAC) -nowarn -d build/classes build/java/com/kestrelodds/homeward/v1/*.java
	touch $@

build/homeward.jar: build/generated $(SOURCE)
	rm -f build/classes/com/kestrelodds/homeward/*.class
	$(JAVAC) $(STRICT) -d build/classes $(SOURCE)
	{ echo 'Automatic-Module-Name: com.kestrelodds.homeward'; echo 'Class-Path: '; printf '  %s\n' $(LIBRARIES); } > build/manifest
	jar --create --file $@ --manifest build/manifest -C build/classes .

lint: build/homeward.jar
	checkstyle -c checkstyle.xml src test
	$(JAVAC) $(STRICT) -d build/test test/*.java
