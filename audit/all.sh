#!/bin/sh
# Builds the programs, and does the named runs of the audit one after another on the given cores. With no names it does all of them.
#
#     audit/all.sh 0-8 /dev/shm/audit [NAME[:SEED]]...    # from the repository's root; Linux; the folder must be new
#
# Each run's report is NAME-SEED.txt in the folder, and runs.txt has a line for each. Only a failed run keeps its record.
# The exit status is 1 if any run failed. Several of these may run at once, on different cores.
# A seed modulo 256 picks the nodes' loopback addresses, so runs that overlap must differ in that.
set -eu
cores=$1 folder=$2
shift 2
[ $# -gt 0 ] || set -- long calls disks messenger rough damage clocks split hung halves zones device \
	standard library three rough3 pauses messenger:9602 power early flicker commands answers crowd
mkdir "$folder"
folder=$(cd "$folder" && pwd)
bin=$folder/bin
commit=$(git describe --always --dirty --exclude '*')
taskset -c "$cores" sh -c 'go build -o "$0/" ./cmd/... ./test/auditlines && go -C audit build -o "$0/audit" . && audit/wrongclock.sh "$0/wrong"' "$bin"
cp audit/*.py "$bin"

# Each of these takes the seed to use if none was given, and then more flags.
start() { setsid -w taskset -c "$cores" "$@" >"$folder/$name-$seed.txt" 2>&1; }
servers() {
	seed=${seed:-$1}
	shift
	start "$bin/audit" run -deaddrop "$bin/deaddrop-server" -dir "$folder/$name-$seed" -seed "$seed" "$@"
}
lines() { servers "$@" -library "$bin/auditlines"; }
script() {
	seed=${seed:-$1}
	start python3 "$bin/$2" "$bin/$3" "$folder/$name-$seed" --seed "$seed"
}

one() {
	case $name in
	standard) servers 9522 ;;
	library) lines 9604 ;;
	three) lines 9603 -replicas 3 ;;
	rough) lines 9615 -plan rough ;;
	rough3) lines 9611 -plan rough -replicas 3 -clients 800 ;;
	pauses) lines 9612 -plan pauses ;;
	disks) lines 9616 -plan disks -clients 1000 ;;
	long) lines 9613 -plan long -clients 2000 ;;
	calls) lines 9614 -plan calls -clients 800 -period 10s ;;
	power) lines 9704 -plan power -clients 1000 -period 10s -begin 15s ;;
	early) lines 9902 -plan power -shards 2 -clients 4800 -period 10s -begin 15s ;;
	flicker) servers 9707 -plan flicker -period 3s -replicas 3 -clients 800 ;;
	damage) lines 9801 -plan damage -replicas 3 -clients 800 ;;
	clocks) lines 9802 -plan clocks -replicas 3 -clients 800 -deaddrop "$bin/wrong/deaddrop-server" ;;
	split) lines 9803 -plan split -replicas 3 -clients 800 ;;
	hung) lines 9804 -plan hung -clients 800 -period 10s -begin 15s ;;
	halves) lines 9805 -plan halves -replicas 3 -clients 800 -period 10s ;;
	zones) lines 9807 -plan zones -clients 800 -period 10s ;;
	crowd) lines 10610 -plan crowd -clients 3000 -begin 2m ;;
	messenger) script 9523 messenger.py deaddrop ;;
	answers) script 9901 answers.py deaddrop ;;
	device) script 9806 device.py wrong ;;
	commands) seed=1 && start python3 "$bin/power.py" "$bin" "$folder/$name-$seed" ;;
	*) echo "no run $name" >&2 && exit 2 ;;
	esac
}

status=0
for run; do
	name=${run%%:*} seed=
	[ "$name" = "$run" ] || seed=${run#*:}
	if one; then
		result=passed
		rm -rf "${folder:?}/$name-$seed"
	else
		result=FAILED status=1
	fi
	echo "$commit $name seed $seed cores $cores $result" | tee -a "$folder/runs.txt"
done
exit $status
