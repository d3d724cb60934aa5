//go:build cluster

package privacy

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

// A new endpoint, JSON field or log attribute fails the test until it is listed
// here. List it only if its length, or in a log its value, is the same whoever
// talks and however the noise is split.
var (
	// The length of a JSON body follows its values, so all must be public.
	jsonEndpoints = strings.Fields("plan offer keys announcement intake reassignment roster working prefix early freeze received input replies outcome commits expiry")
	publicFields  = strings.Fields(`Format Edition Secret Offer Key Shards Network Round Offers Noise Keys
		Signatures Worker Boot Len Digest State Committed Empty ReplyReplicas From Below Rounds Absent Before Signature PageDigests PageBoxes Kept Logs UpstreamKey Early`)
	// These are for /config alone: the caller's edition, digests of its revocations and renewals, and a constant.
	syncFields = strings.Fields("Edition Digest Renewals Version")
	// These have one length of request and of answer; a share has two, and a share of a ticket key three.
	fixedEndpoints = strings.Fields("secret share signature boot keep echo leftout sent rollcall speed linktest load up epochshare pingback")

	publicAttributes = strings.Fields("time level msg node round err step index shard record reason sync to edition")
	// A busy machine can cause these messages in any round.
	trouble = []string{
		"round aborted", "gave up on a round", "staying out of a round", "record is held up", "step failed", "joined the ledger",
		"waiting to join the ledger", "not up to date", "not admitted to the ledger yet", "transferred the ledger's leadership because this disk is slow",
	}
	// A machine that stands still for seconds can cause these too.
	stallWarnings = []string{
		"asked another replica to lead the ledger, because this one's writes are not committed",
		"asked another replica to lead the ledger, because it reaches replicas that this one does not",
		"this gateway is short of processor time; give it more, or add gateways",
		"this gateway reaches no worker, so it sends its clients to other gateways; check its firewall and its links",
		"this worker cannot do its work, so its backup workers will; check its machine, its firewall and its links",
	}
)

// A view is all the calls of a run, and the public numbers that they carried.
type view struct {
	net       *netconf.Network
	exchanges []exchange
	inputs    map[stage]mix.Input
}

type stage struct {
	round    uint64
	position int
}

func newView(n *netconf.Network, exchanges []exchange) *view {
	v := &view{net: n, inputs: map[stage]mix.Input{}}
	for _, x := range exchanges {
		if x.endpoint == "rejoin" { // the ledger's start, before any round
			continue
		}
		v.exchanges = append(v.exchanges, x)
		if x.endpoint == "input" && x.status == http.StatusOK {
			v.inputs[stage{x.round, x.server.Position}] = nt.Must(record.Input.Decode(x.answer.body))
		}
	}
	return v
}

// pieceSize is the length of a piece, from the lengths of the input shards. It
// is -1 if the round aborted before those were logged.
func (v *view) pieceSize(x exchange) (size int, isPiece bool) {
	p := x.server.Position
	var keys onion.KeySet
	for i := range keys.Offers {
		keys.Offers[i].Shards = uint16(v.net.Newest().Positions[i].Shards)
	}
	shape := mix.NewShape(p, keys, v.net.Newest().Distribution)
	rule, isPiece := map[string]func(n int) int{
		"cell":   shape.CellSize,
		"back":   shape.BackCellSize,
		"output": func(n int) int { return mix.OutputHeaderSize + n*onion.SizeAt(p+1) },
		"reply":  func(n int) int { return n * onion.ReplySizeAt(p) },
		"onions": func(n int) int { return n * onion.Size },
		"table":  func(n int) int { return n * intake.RowSize },
		"kept":   func(n int) int { return n * intake.RowSize },
	}[x.endpoint]
	input := v.inputs[stage{x.round, p}]
	if x.endpoint == "output" {
		input = v.inputs[stage{x.round, p + 1}]
	}
	if !isPiece || input.Shards == nil {
		return -1, isPiece
	}
	i := x.numbers[0]
	if x.endpoint == "onions" { // one of a shard's logs
		return rule(input.Shards[i%shape.Shards][i/shape.Shards].Len), true
	}
	return rule(input.Source(i).Len), true
}

// requestSize is the length of a request for a piece. Between positions it is the
// hash of the key set.
func requestSize(x exchange) int {
	if x.caller.Position != x.server.Position {
		return sha256.Size
	}
	return 0
}

// checkBodies compares each body's length with the rule for its endpoint.
func (v *view) checkBodies(t *testing.T) {
	var failures []string
	fixed := map[string][][2]int{}
	for _, x := range v.exchanges {
		asked, got := len(x.request.body), len(x.answer.body)
		size, isPiece := v.pieceSize(x)
		var ok bool
		switch {
		case x.status != http.StatusOK:
			ok = got == 0
		case isPiece:
			ok = asked == requestSize(x) && (got == size || size < 0)
		case x.endpoint == "append": // the answer is the log's length
			ok = asked%onion.Size == 0 && got == 4
		case x.endpoint == "accepted": // the logs' lengths
			ok = json.Unmarshal(x.request.body, new([]int)) == nil && got == 0
		case x.endpoint == "check": // a byte for each worker, and one for each of its vitals
			ok = asked == len(v.net.All(x.server.Position, netconf.Worker)) && got == 7
		case x.endpoint == "reached": // a byte for each worker
			ok = asked == len(v.net.All(1, netconf.Worker)) && got == 0
		case x.endpoint == "copy":
			ok = asked%onion.Size == 0 && got == 0
		case x.endpoint == "rest": // what the copies have carried
			ok = asked == 0 && got%onion.Size == 0
		case x.endpoint == "board", x.endpoint == "page", x.endpoint == "leaf": // bare boxes, which any reader can count
			ok = asked == requestSize(x) && got%onion.BoxSize == 0
		case x.endpoint == "summary": // a signature, and an entry for each page unless the round aborted
			entries := got - len(netconf.Signature{})
			ok = asked == 0 && (entries == 0 || entries == board.Pages(v.net.Newest())*board.EntrySize)
		case x.endpoint == "filler": // its length follows from the edition
			edition := v.net.Newest()
			p := x.caller.Position
			ok = asked == 0 && got == edition.Capacity/edition.Positions[p-1].Shards*onion.SizeAt(p)
		case x.endpoint == "config": // a version, a flag, an empty configuration and no renewals, since nothing is published
			ok = onlyFields(x.request.body, syncFields) && got == 7
		case x.endpoint == "probe":
			ok = namesOnlyPeers(x)
		case x.endpoint == "poll":
			ok = asked == 0 && isPollAnswerFor(x.caller, x.answer.body)
		case x.endpoint == "exclusions":
			ok = got == asked/intake.IDSize*len(netconf.Signature{})
		case x.endpoint == "lookup", x.endpoint == "prefetch":
			ok = got == asked/intake.IDSize*intake.AnswerSize
		case slices.Contains(jsonEndpoints, x.endpoint):
			ok = onlyPublicFields(x.request.body) && onlyPublicFields(x.answer.body)
		case slices.Contains(fixedEndpoints, x.endpoint):
			if lengths := [2]int{asked, got}; !slices.Contains(fixed[x.endpoint], lengths) {
				fixed[x.endpoint] = append(fixed[x.endpoint], lengths)
			}
			ok = len(fixed[x.endpoint]) <= max(1, map[string]int{"share": 2, "epochshare": 3}[x.endpoint])
		}
		if !ok {
			failures = append(failures, fmt.Sprintf("no rule allows %v to ask %v for /%s/%d%v with %d bytes and get %d: %.200q",
				x.caller, x.server, x.endpoint, x.round, x.numbers, asked, got, x.answer.body))
		}
	}
	report(t, failures, len(v.exchanges))
}

// namesOnlyPeers checks that a request lists only nodes of the caller's position, and its answer only some of those.
// A replica may also list the other positions' replicas.
func namesOnlyPeers(x exchange) bool {
	var asked, answered []netconf.ID
	if json.Unmarshal(x.request.body, &asked) != nil || json.Unmarshal(x.answer.body, &answered) != nil {
		return false
	}
	isForeign := func(id netconf.ID) bool { return id.Position != x.caller.Position }
	isUnasked := func(id netconf.ID) bool { return !slices.Contains(asked, id) }
	isNoPeer := func(id netconf.ID) bool {
		return isForeign(id) && (id.Role != netconf.Replica || x.caller.Role != netconf.Replica)
	}
	return !isForeign(x.server) && !slices.ContainsFunc(asked, isNoPeer) && !slices.ContainsFunc(answered, isUnasked)
}

// isPollAnswerFor checks that only position 1's gateways get ticket keys. Each has a fixed
// length. A stale replica must send none.
func isPollAnswerFor(caller netconf.ID, body []byte) bool {
	var answer struct {
		Config, TicketKeys []byte
		Stale              bool
	}
	if json.Unmarshal(body, &answer) != nil {
		return false
	}

	allowed := strings.Fields("UnixNano Agreed Healthy Config Stale")
	if caller.Role == netconf.Gateway {
		allowed = append(allowed, "Bulletin", "Reserved", "Shed") // while a worker cannot work, or the position is overloaded
		// The latency of a round, and its number of uploads, are public.
		allowed = append(allowed, "Mixed", "Round", "Uploads", "Latency")
	}
	if caller.Role == netconf.Gateway && caller.Position == 1 && !answer.Stale {
		allowed = append(allowed, "TicketKeys")
	}
	return onlyFields(body, allowed) && len(answer.Config) == sha256.Size && len(answer.TicketKeys)%api.TicketKeySize == 0
}

var jsonField = regexp.MustCompile(`"([^"]*)":`)

func onlyPublicFields(body []byte) bool { return onlyFields(body, publicFields) }

func onlyFields(body []byte, allowed []string) bool {
	for _, field := range jsonField.FindAllSubmatch(body, -1) {
		if !slices.Contains(allowed, string(field[1])) {
			return false
		}
	}
	return len(body) == 0 || json.Valid(body)
}

// checkRounds compares the rounds. The same pieces must cross the same links, each
// client's link must carry the same number of bytes, and the batch must grow by an
// amount that the noise distribution allows.
func (v *view) checkRounds(t *testing.T, rounds []played) {
	var want map[string]int
	for _, r := range rounds {
		pieces := map[string]int{} // each is counted once, though a backup worker may fetch it again
		for _, x := range v.exchanges {
			if _, isPiece := v.pieceSize(x); isPiece && x.round == r.number && x.status == http.StatusOK && x.endpoint != "onions" && x.endpoint != "kept" {
				pieces[fmt.Sprint(x.server.Position, x.endpoint, x.numbers)] = x.request.bytes + x.answer.bytes
			}
		}
		if want == nil {
			want = pieces
		}
		if len(pieces) == 0 || !maps.EqualFunc(pieces, want, func(int, int) bool { return true }) {
			t.Errorf("round %d moved the pieces %v, and the first %v", r.number, pieces, want)
		}
		for _, got := range r.visits {
			if first := rounds[0].visits[0]; got != first {
				t.Fatalf("a client's link carried %+v in round %d, and another's %+v", got, r.number, first)
			}
		}
		before := r.crowd.size()
		for p := 1; p < onion.Positions; p++ {
			after := 0
			input := v.inputs[stage{r.number, p + 1}]
			for i := range input.Shards {
				after += input.Source(i).Len
			}
			if err := oracle.Noise(v.net.Newest().Distribution, v.net.Newest().Noise, 1, oracle.Input{Least: before, Most: before}, after); err != nil {
				t.Errorf("among %+v, position %d: %v", r.crowd, p, err)
			}
			before = after
		}
		v.checkBoard(t, r)
		bytes := 0
		for _, n := range pieces {
			bytes += n
		}
		t.Logf("round %d, %+v: %d onions reach position 3; %d pieces take %d bytes of frames, and the ledgers %d",
			r.number, r.crowd, before, len(pieces), bytes, r.ledger)
	}
}

// checkBoard checks that only the board grows with the number of knocks, by one box
// each.
func (v *view) checkBoard(t *testing.T, r played) {
	parts, boxes := map[int]bool{}, 0
	for _, x := range v.exchanges {
		if x.endpoint == "board" && x.round == r.number && x.status == http.StatusOK && !parts[x.numbers[0]] {
			parts[x.numbers[0]], boxes = true, boxes+len(x.answer.body)/onion.BoxSize
		}
	}
	if fakes := boxes - r.crowd.knocks; len(parts) != v.net.Newest().Positions[onion.Positions-1].Shards || fakes < 0 || fakes > onion.Positions*v.net.Newest().Distribution.K {
		t.Errorf("among %+v the board has %d boxes in %d parts", r.crowd, boxes, len(parts))
	}
}

var logAttribute = regexp.MustCompile(`([^ =]+)=("(?:[^"\\]|\\.)*"|[^ ]*)`)

// checkLogs checks that each line has only public attributes, and that each round
// writes the same lines apart from those that a busy machine causes. It reports whether it left out an excused message.
func checkLogs(t *testing.T, c *cluster.Cluster, rounds []played, excused []string) (leftOut bool) {
	lines := map[uint64]map[string]int{}
	for _, r := range rounds {
		lines[r.number] = map[string]int{}
	}
	var failures []string
	checks := 0
	for _, n := range c.Nodes() {
		_, text, _ := strings.Cut(string(nt.Must(os.ReadFile(n.Log()))), "msg=listening")
		for _, line := range slices.Collect(strings.Lines(text))[1:] {
			checks++
			values := map[string]string{}
			for _, pair := range logAttribute.FindAllStringSubmatch(line, -1) {
				values[pair[1]] = strings.Trim(pair[2], `"`)
			}
			at, err := time.Parse(time.RFC3339, values["time"])
			private := slices.ContainsFunc(slices.Collect(maps.Keys(values)), func(key string) bool { return !slices.Contains(publicAttributes, key) })
			if err != nil || private {
				failures = append(failures, fmt.Sprintf("%v logs what is not known to be public: %s", n.ID, line))
			}
			round, err := strconv.ParseUint(values["round"], 10, 64)
			if err != nil { // the round that is being mixed
				round = c.Net.RoundAt(at) - 1
			}
			switch {
			case lines[round] == nil || slices.Contains(trouble, values["msg"]):
			case slices.Contains(excused, values["msg"]):
				t.Logf("%v logs %s", n.ID, line)
				leftOut = true
			default:
				delete(values, "time")
				delete(values, "round")
				lines[round][fmt.Sprint(values)]++
			}
		}
	}
	for _, r := range rounds {
		if first := rounds[0]; !maps.Equal(lines[r.number], lines[first.number]) {
			failures = append(failures, fmt.Sprintf("among %+v the nodes log %v, and among %+v %v", r.crowd, lines[r.number], first.crowd, lines[first.number]))
		}
	}
	report(t, failures, checks+len(rounds))
	return leftOut
}
