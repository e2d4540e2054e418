#!/bin/sh
# Runs Spin on the models.
#
#   check.sh                     every search in the file "searches", JOBS at a time
#   check.sh MODEL [SWITCH...]   one search, printing the schedule that breaks it, if any
set -eu

here=$(cd "$(dirname "$0")" && pwd)

for tool in spin cc; do
	command -v $tool >/dev/null || {
		echo "$tool is missing. Install Spin and a C compiler: 'apt-get install spin gcc', or 'brew install spin'." >&2
		exit 1
	}
done

# search MODEL [SWITCH...] sets $verdict to holds, broken or incomplete, and $detail.
search() {
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	trap 'exit 1' INT TERM
	cd "$work"
	cp "$here"/*.pml .
	model=$1 switches=
	shift
	sources="$model.pml $(sed -n 's/^#include "\(.*\)"/\1/p' "$model.pml")"
	for switch; do
		# A misspelt switch would quietly check something else.
		grep -qw "${switch%=*}" $sources || { echo "$model.pml has no switch $switch" >&2; exit 1; }
		switches="$switches -D$switch"
	done
	# Every state is stored whole: no hash compaction, and no bit-state search.
	{
		spin $switches -a "$model.pml" &&
			cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c &&
			./pan -n -m2000000 -w24
	} >out 2>&1 || true

	property=$(sed -n 's/.*assertion violated \([a-z_]*\) (at depth.*/\1/p' out)
	if [ -n "$property" ]; then
		verdict=broken detail=$property
	elif grep -q 'errors: 0' out && ! grep -qE 'not completed|too small|out of memory|MEMLIM' out; then
		verdict=holds
		detail=$(awk '/states, stored/ { n = $1 } /elapsed time/ { printf "%d states, %.0f s", n, $4 }' out)
	else
		verdict=incomplete detail=$(cat out)
	fi
}

case ${1-} in
"")
	awk '/^[a-z]/ { search = $0; print "holds", search } /^\t/ { print "broken", search, $1 }' "$here/searches" |
		xargs -L 1 -P "${JOBS:-4}" "$here/check.sh" --expect ||
		{ echo "The models did not check out. To see a schedule: model/check.sh MODEL SWITCH..." >&2; exit 1; }
	echo "Every search was complete, and removing any one rule broke a property."
	;;
--expect)
	expected=$2
	shift 2
	search "$@"
	if [ "$verdict" != "$expected" ]; then
		echo "FAIL  $*: wanted $expected, got $verdict: $detail"
		exit 1
	fi
	printf 'ok    %-72s %s: %s\n' "$*" "$verdict" "$detail"
	;;
*)
	search "$@"
	[ "$verdict" != broken ] || spin $switches -t -T -B "$model.pml" | sed '/^spin:/,$d'
	echo "$verdict: $detail"
	[ "$verdict" = holds ]
	;;
esac
