package messenger

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// overflowPart is how many knocks share a record, so that adding one is a small write.
const overflowPart = 100

// An overflow is a queue of the knocks that found the inbox full. It changes only after the
// change has been saved. Only the desk's saveLoop may use it, except for the field size.
type overflow struct {
	m     *Messenger
	parts [][]knock
	first int // the number of the record that holds parts[0]
	has   map[convo.Note]bool
	size  atomic.Int64
}

func overflowRecord(part int) string { return fmt.Sprint(overflowPrefix, part) }

func (o *overflow) load(m *Messenger, records map[string][]byte) {
	o.m = m
	o.has = map[convo.Note]bool{}
	found := map[int][]knock{}
	for name, data := range records {
		text, ours := strings.CutPrefix(name, overflowPrefix)
		var part []knock
		if number, err := strconv.Atoi(text); ours && err == nil && json.Unmarshal(data, &part) == nil {
			found[number] = part
		}
	}
	if len(found) == 0 {
		return
	}
	numbers := slices.Sorted(maps.Keys(found))
	o.first = numbers[0]
	o.parts = make([][]knock, numbers[len(numbers)-1]-o.first+1) // damage may have left gaps
	for number, part := range found {
		o.set(number-o.first, part)
	}
}

func (o *overflow) set(i int, part []knock) {
	if i == len(o.parts) {
		o.parts = append(o.parts, nil)
	}
	for _, k := range o.parts[i] {
		delete(o.has, k.Note)
	}
	for _, k := range part {
		o.has[k.Note] = true
	}
	o.size.Add(int64(len(part) - len(o.parts[i])))
	o.parts[i] = part
}

func (o *overflow) push(knocks []knock) error {
	for len(knocks) > 0 {
		i := len(o.parts)
		part := []knock(nil)
		if i > 0 && len(o.parts[i-1]) < overflowPart {
			i--
			part = o.parts[i]
		}
		n := min(len(knocks), overflowPart-len(part))
		part = slices.Concat(part, knocks[:n])
		knocks = knocks[n:]
		if err := o.m.put(overflowRecord(o.first+i), encode(part)); err != nil {
			return err
		}
		o.set(i, part)
	}
	return nil
}

// drop forgets the first n knocks of the first part.
func (o *overflow) drop(n int) error {
	name := overflowRecord(o.first)
	rest := o.parts[0][n:]
	if len(rest) > 0 {
		err := o.m.put(name, encode(rest))
		if err == nil {
			o.set(0, rest)
		}
		return err
	}
	err := o.m.store.Delete(name)
	if err == nil {
		o.set(0, nil)
		o.parts = o.parts[1:]
		o.first = o.first + 1
	}
	return diskError(err)
}
