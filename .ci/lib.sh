# What .ci/run and .ci/explore share.

# cpus lists the processors that this process may use.
cpus=()
for span in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , ' '); do
	mapfile -t -O ${#cpus[@]} cpus < <(seq "${span%-*}" "${span#*-}")
done

# work holds the programs, and a folder for each job. A failed job's folder is kept.
work=$(mktemp -d -t deaddrop-ci.XXXXXX)
mkdir "$work/jobs"

logged() { ("$@") </dev/null >"$JOB/log" 2>&1; }

# clock_offset prints how far the wall clock is from the time since boot, in seconds. It changes
# when the clock is set, which also happens after a virtual machine has been suspended.
clock_offset() {
	local uptime
	read -r uptime _ </proc/uptime
	echo $((EPOCHSECONDS - ${uptime%.*}))
}

# job NAME COMMAND... runs a command once, and prints its result with its wall and CPU time.
# The command can leave files that explain a failure in the folder $JOB.
job() {
	local name=$1 result=ok TIMEFORMAT='%0R %0U %0S' wall user system offset
	shift
	local -x JOB
	JOB=$(mktemp -d "$work/jobs/XXXXXX")
	offset=$(clock_offset)

	{ time logged "$@"; } 2>"$JOB/time" || result=FAIL
	read -r wall user system < <(tail -n 1 "$JOB/time")
	local line
	printf -v line '%-4s %4d s %5d CPU-s  %s' "$result" "$wall" $((user + system)) "$name"
	local jump=$(($(clock_offset) - offset))
	((${jump#-} < 2)) || line+=" (the machine's clock jumped by $jump s during this job)"
	echo "$line" >>"$work/results"

	if [ $result = ok ]; then
		rm -rf "$JOB"
		((wall < ${quiet_under:-0})) || echo "$line"
	else
		echo "$line"$'\n'"$(excerpt "$JOB/log")"$'\n'"The whole log is in $JOB."
	fi
}

# excerpt prints the lines of a log that name a failure, and its end.
excerpt() {
	grep -E -m 20 -A 3 -- '--- FAIL|DATA RACE|^panic|_test\.go:[0-9]+: [^l]' "$1" | cut -c 1-300
	echo ...
	tail -n 25 "$1" | cut -c 1-300
}

# step NAME COMMAND... is a job whose failure ends the run.
step() {
	job "$@"
	! grep -q ^FAIL "$work/results" || finish
}

# finish prints the verdict and exits.
finish() {
	echo
	if grep ^FAIL "$work/results"; then
		echo "FAIL after $SECONDS s on ${#cpus[@]} cores"
		find "$work" -mindepth 1 -maxdepth 1 ! -name jobs ! -name results -exec rm -rf {} +
		exit 1
	fi
	echo "ok: $(wc -l <"$work/results") jobs in $SECONDS s on ${#cpus[@]} cores"
	rm -rf "$work"
	exit 0
}
