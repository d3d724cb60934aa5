#!/bin/bash
# Makes a release's archive with the programs of that commit. It needs curl, jq and zstd, and takes about four minutes.
#
#   git worktree add /tmp/released cadb7796
#   go -C /tmp/released build -o bin/ ./cmd/...
#   test/released/testdata/make.sh /tmp/released /tmp/released/bin /tmp/new-folder cadb7796
#
# Every key and passphrase here and in the archive is a throwaway for tests, and has never protected anything.
# Do not make the archive again to get a test to pass: it stands for files that users already have.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
source=$1
PATH=$2:$PATH
release=$4
mkdir "$3"
cd "$3"
mkdir logs
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

# Each of these programs takes the place of an example, so that it is built in the released module.
for program in lines boards; do
	echo "{\"Replace\": {\"$source/examples/greet/main.go\": \"$here/$program/main.go\"}}" >logs/overlay.json
	go -C "$source" build -overlay "$PWD/logs/overlay.json" -o "$PWD/logs/$program" ./examples/greet
done

declare -A pid
is_later() { [ "$release" != cadb7796 ]; } # the first release had no zones or table servers
has_files() { is_later && [ "$release" != 0695a79b ]; } # the earlier archives were made without this part
start() { for n; do deaddrop-server node "$n/node.toml" >>"logs/${n//\//-}" 2>&1 & pid[$n]=$!; done; }
chat() { for n; do deaddrop chat --store "$n" --json >"logs/$n.json" 2>>"logs/$n" & pid[$n]=$!; done; for n; do await test -s "logs/$n.json"; done; }
stop() { for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}" || true; done; }
operator() { DEADDROP_OPERATOR=office$1 deaddrop-server operator "${@:2}"; }
as() { DEADDROP_STORE=$1 deaddrop "${@:2}"; }
shows() { as "$1" inbox --json | jq -e "$2"; }
await() {
	for _ in {1..300}; do
		"$@" &>/dev/null && return
		sleep 0.2
	done
	"$@"
}
sign() {
	for p in 1 2 3; do operator $p sign "$1" --root root$p.pem --approve "$(operator $p show "$1" | awk '$1 ~ /^draft/ {print $2}')"; done
}

# The network has loopback addresses of its own, so its fixed ports are free.
for p in 1 2 3; do
	{
		echo '[nodes]'
		for i in 0 1 2; do
			host=127.77.9$p.1$i
			zone=
			if is_later; then
				zone=", zone = \"site$i\""
				echo "table$i = { address = \"$host:7004\"$zone }"
			fi
			echo "replica$i = { address = \"$host:7000\", ledger = \"$host:7001\"$zone }"
			echo "worker$i = { address = \"$host:7002\"$zone }"
			[ $p != 1 ] || echo "gateway$i = { address = \"$host:7003\"$zone }"
		done
	} >logs/inventory.toml
	deaddrop-server operator init office$p --inventory logs/inventory.toml --position $p --floor 60 --root root$p.pem
done
terms=()
if is_later; then terms=(--table-rounds 8); fi
operator 1 draft edition1.toml --part office2/position2.part.toml --part office3/position3.part.toml \
	--name Released --period 1s --noise 60 --capacity 100 --begin 12s "${terms[@]}"
sign edition1.toml
for p in 1 2 3; do operator $p accept edition1.signed?.toml --enrol p$p; done
cp office1/network.toml first-edition.toml
for n in p?/replica?; do deaddrop-server ledger init "$n/node.toml"; done
for n in p1/worker0 p1/gateway0; do sed -i 's/^board_mib = .*/board_mib = 512/' $n/node.toml; done
start p?/*

# Normalisation would change this passphrase: it has a combining accent and a ligature.
DEADDROP_PASSPHRASE=$(printf 'cafe\xcc\x81 \xef\xac\x81nch harbor lantern')
export DEADDROP_PASSPHRASE
as desk init --network first-edition.toml --desk 'The Harbor Times' --lines 4
as source init --network first-edition.toml --lines 5
as desk card >desk.card
chat desk source
as desk journalist add Editor --json | jq -r .url >editor.url
as desk journalist add Intern --json | jq -r .url >intern.url
as desk journalist revoke Intern

as source knock desk.card --name Newsroom --tip - <<<'The accounts were altered.'
as source invite Nobody >invitation.txt
await shows desk '.contacts[0].tip.state == "whole"'
as desk accept "$(shows desk '.contacts[0].id' | jq -r .)" --name Source
as source knock desk.card --name Request
as desk assign Source Editor
as desk send Source 'Which year?' --wait 1m
as source send Newsroom '2026, en el año pasado. 港' --wait 1m

# Only the page can set a lifetime.
url=$(jq -r .url logs/source.json)
id=$(shows source '.contacts[] | select(.name == "Newsroom") | .id' | jq -r .)
curl -fsS --noproxy '*' "${url}api/contacts/$id/expiry" --json '{"seconds": 604800}'
as source send Newsroom 'This one lasts a week.' --wait 1m

# A second edition, a revocation, and a ledger that inherits the commits so far.
if is_later; then terms=(--desk "$(as desk listing)"); fi
operator 1 draft edition2.toml --noise 80 --begin 12s "${terms[@]}"
sign edition2.toml
for p in 1 2 3; do operator $p publish edition2.signed?.toml; done
stop p1/worker2
operator 1 revoke worker2
mv p1/worker2 revoked-worker
operator 1 enrol worker2 --into p1
start p1/worker2
sleep 14
stop p1/replica?
from=$(($(shows desk .status.round) + 12))
echo $from >replaced-from.txt
stolen=()
if is_later; then stolen=(--stolen none); fi
for n in p1/replica?; do deaddrop-server ledger replace "$n/node.toml" --from $from "${stolen[@]}"; done
start p1/replica?
await operator 1 renew
await shows desk ".status.round > $from + 2"

# An answer that waits on the table servers, for a source that is offline.
if is_later; then
	as reader init --network office1/network.toml
	chat reader
	as reader knock desk.card --name Newsroom --tip - <<<'I hold no line.'
	request='.contacts[] | select(any(.messages[]; .text == "I hold no line.")) | .id'
	await shows desk "$request"
	stop reader
	as desk accept "$(shows desk "$request" | jq -r .)" --name Reader
	as desk send Reader 'This answer has waited.'
	await shows desk 'any(.contacts[].messages[]; .state == "published")'
fi

# An unlisted desk with a note, a whole file, a half-sent one, and a tip that is only in its spool.
if has_files; then
	as unlisted init --network office1/network.toml --desk 'The Harbor Post'
	as filer init --network office1/network.toml --lines 2
	as unlisted card >unlisted.card
	chat unlisted filer
	as filer knock unlisted.card --name Newsroom --tip - <<<'Two files follow.'
	await shows unlisted '.contacts[0].tip.state == "whole"'
	as unlisted accept "$(shows unlisted '.contacts[0].id' | jq -r .)" --name Filer
	as unlisted note add Filer 'Check the dates.'
	await shows filer '.contacts[0].state == "active"'
	head -c 300 /dev/urandom >whole.bin
	head -c 1200 /dev/urandom >half.bin
	as filer send Newsroom --file whole.bin --original --name whole.bin --wait 1m
	as filer send Newsroom --file half.bin --original --name half.bin
	await shows unlisted '.contacts[0].incomingFile | .name == "half.bin" and .received * 2 >= .total'
	stop unlisted
	as filer knock unlisted.card --name Spooled --tip - --wait 1m <<<'This tip is in the spool.'
	posted=$(shows filer .status.round)
	stop filer
	sleep 3

	# The desk fetches all the boards that it has missed before it files one.
	deaddrop chat --store unlisted &>>logs/unlisted &
	until [ -s unlisted/spool.*."$posted".true ]; do sleep 0.01; done
	kill -KILL $!
fi

# What is on its way when everything stops.
for i in {1..30}; do echo "$i" | sha256sum | cut -c-64; done | xargs | tr -d '\n' >long.txt
as source send Newsroom <long.txt
await shows desk 'any(.contacts[]; .incoming.received >= 3)'
stop desk
as source knock desk.card --name Posted --tip - --wait 1m <<<'Nobody has read this tip yet.'
as source knock desk.card --name Halfway --tip - <<<'This tip was half posted.'
sleep 6
mkdir lines
logs/lines leave office1/network.toml lines >unclaimed-round.txt
stop source
for n in desk source; do
	as $n inbox >/dev/null # this starts the lifetimes
	as $n inbox --json >$n.json
	as $n backup $n.backup
done
logs/boards office1/network.toml "$(cat unclaimed-round.txt)" >boards.txt
stop p1/gateway?
if is_later; then stop p?/table?; fi
stop p?/worker? p?/replica?
date -u +%FT%TZ >stopped.txt

sed -i "s|$PWD/|../|" office?/operator.toml
tar -c --exclude logs --owner 0 --group 0 --numeric-owner -- * | zstd -12 --long=27 >"logs/$release.tar.zst"
echo "wrote $PWD/logs/$release.tar.zst"
