package messenger

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
)

// assignedSource returns a desk whose conversation with a running source is assigned to Ana. Ben is her colleague.
func (b fixture) assignedSource() (desk, source *user, toSource, toDesk ID) {
	desk, source = b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
	must(desk.AddJournalist("Ana"))
	must(desk.AddJournalist("Ben"))
	toSource, toDesk = introduce(desk, source)
	check(desk.As("Ana").Assign(toSource, "ana"))
	return desk, source, toSource, toDesk
}

// Every method that takes an ID is called, so one that is added later must be harmless or be listed.
func TestAJournalistDestroysAndHidesNothingOfAColleagues(t *testing.T) {
	adds := []string{"AddNote", "Send", "SendAs", "SendFile", "SendFileAs"}
	withFixtureOver(t, false, func(b fixture) {
		desk, source, id, toDesk := b.assignedSource()
		check(source.SetExpiry(toDesk, time.Hour))
		must(source.Send(toDesk, "fleeting"))
		must(source.SendFile(toDesk, photo("long.jpg", 5000)))
		b.until("a file is arriving", func() bool { return desk.sees(id).Unread == 1 && desk.sees(id).IncomingFile != nil })
		check(source.Close())
		b.rounds(2)
		must(desk.As("Ana").Send(id, "queued"))
		must(desk.As("Ana").AddNote(id, "works at the port"))
		request := desk.addRequest()
		check(desk.Assign(request, "Ana"))

		everything := func() []any { return []any{desk.Contacts(), desk.Messages(id), desk.Notes(id)} }
		before := everything()
		ben := desk.As("Ben")
		view := reflect.ValueOf(ben)
		for i := range view.NumMethod() {
			method, name := view.Method(i), view.Type().Method(i).Name
			for _, values := range [][]any{{id, uint64(1), "Ben", []string{"Ben"}}, {id, uint64(2), ""}, {request, "Ben"}} {
				arguments, takesID := argumentsFor(method.Type(), append(values, time.Minute))
				if !takesID || slices.Contains(adds, name) {
					continue
				}
				for _, result := range method.Call(arguments) {
					if strings.Contains(fmt.Sprint(result.Interface()), "fleeting") {
						b.Errorf("%s shows Ben the disappearing message", name)
					}
				}
				if after := everything(); !reflect.DeepEqual(after, before) {
					b.Fatalf("%s has changed\n%+v to\n%+v", name, before, after)
				}
			}
		}
		check(ben.DeclineAll())
		b.want(ben.Remove(id), ErrColleagues)
		if !reflect.DeepEqual(everything(), before) {
			b.Fatal("Ben has declined Ana's request")
		}

		if his, hers := must(ben.Contact(id)).Withheld, must(desk.As("Ana").Contact(id)).Withheld; his != 1 || hers != 0 {
			b.Errorf("%d messages are said to be withheld from Ben, and %d from Ana", his, hers)
		}

		check(ben.Cancel(id, must(ben.Send(id, "a slip"))))
		check(ben.DeleteNote(id, must(ben.AddNote(id, "a slip"))))
		if shown := must(desk.As("Ana").Show(id)); shown[0].Expires.IsZero() || ben.Messages(id)[0].Text != "fleeting" {
			b.Errorf("Ana is shown %+v, and then Ben %+v", shown, ben.Messages(id))
		}
		check(desk.As("Ana").Remove(id))

		check(desk.RevokeJournalist("Ana"))
		check(ben.Decline(request))
	})
}

// addRequest gives a desk one request, and returns it.
func (u *user) addRequest() ID {
	must(u.fixture.create(Options{}).start().Knock("", must(u.Card())))
	u.fixture.until("the request arrives", func() bool { return len(u.requests()) == 1 })
	return u.requests()[0]
}

// argumentsFor fills each of a method's parameters with the value that has its type, or else with zero.
func argumentsFor(method reflect.Type, values []any) (arguments []reflect.Value, takesID bool) {
	for kind := range method.Ins() {
		if kind == reflect.TypeFor[[]ID]() { // it is variadic
			kind = kind.Elem()
		}
		takesID = takesID || kind == reflect.TypeFor[ID]()

		argument := reflect.Zero(kind)
		for _, v := range values {
			if reflect.TypeOf(v) == kind {
				argument = reflect.ValueOf(v)
			}
		}
		arguments = append(arguments, argument)
	}
	return arguments, takesID
}

func TestARequestThatContinuesAConversationIsItsJournalists(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(2)
		check(desk.Accept(ids[0], ""))
		check(desk.Assign(ids[0], "Ana"))
		check(desk.edit(ids[1], func(s *contact.Snapshot) error {
			s.Continues = ids[0]
			return nil
		}))
		b.want(desk.As("Ben").Decline(ids[1]), ErrColleagues)
		b.want(desk.As("Ben").Accept(ids[1], ""), ErrColleagues)
		check(desk.As("Ana").Decline(ids[1]))
	})
}
