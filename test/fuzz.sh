#!/bin/sh
# Gives every fuzz target in the repository a number of inputs, and prints the total.
#
#   fuzz.sh INPUTS [WORKERS]
#
# It counts inputs and not time, so a slow machine checks as much as a fast one.
set -eu
cd "$(dirname "$0")/.."

inputs=$1 workers=${2:-$(getconf _NPROCESSORS_ONLN)}
targets=$(grep -r --include='*_test.go' '^func Fuzz' . | sed 's/:func \([A-Za-z0-9_]*\).*/:\1/' | sort)

# These start a server, make many calls or write a file for each input.
share() {
	case $1 in
	FuzzDirectCalls) echo $((inputs / 100 + 1)) ;;
	FuzzAgainstTheLibrary | FuzzCalls | FuzzRequests | FuzzStream | FuzzRun | FuzzScenario) echo $((inputs / 25 + 1)) ;;
	*) echo "$inputs" ;;
	esac
}

# These make much garbage on one goroutine and keep little. With Go's defaults, collecting it takes half their time.
runtime_settings() {
	case $1 in
	FuzzFunds | FuzzScenario | FuzzThinning) echo GOMAXPROCS=1 GOGC=1600 ;;
	esac
}

# fuzz INPUTS runs the target $name of $package, and sets $out and $ran.
fuzz() {
	# Go also minimizes each input that reaches new code, and by default spends up to a minute on it.
	out=$(go test -C "$package" -exec "env $(runtime_settings "$name")" -run '^$' -fuzz "^$name\$" \
		-fuzztime "$1x" -fuzzminimizetime 10x -parallel "$workers" 2>&1) ||
		{ echo "$out"; exit 1; }
	ran=$(echo "$out" | sed -n 's/.*execs: \([0-9]*\).*/\1/p' | tail -n 1)
}

count=0 total=0
for target in $targets; do
	package=$(dirname "${target%:*}") name=${target#*:}
	fuzz "$(share "$name")"
	if [ -z "$ran" ]; then
		# Go counts the inputs that it kept from earlier runs, and passes even if it got no further.
		kept=$(echo "$out" | sed -n 's/.*baseline coverage: [0-9]*.\([0-9]*\) .*/\1/p' | tail -n 1)
		fuzz $((${kept:-0} + $(share "$name")))
	fi
	[ "${ran:-0}" -gt 0 ] || { echo "$out"; echo "$name was given no new input." >&2; exit 1; }
	printf 'ok  %-28s %-22s %9d inputs\n' "$package" "$name" "$ran"
	count=$((count + 1)) total=$((total + ran))
done
echo "$total inputs to $count targets, and none failed."
