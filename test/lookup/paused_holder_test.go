package lookup

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// The holder answers a question that has waited in its socket, after a pause that its lease has survived.
func TestWatchReportsNoAnswerToOldQuestion(t *testing.T) {
	const maxAge = renewInterval * 3 / 2
	c := newCell(t)
	c.holdSteadily()
	vm := c.AddReader("vm")
	questions := c.Block(from(vm), withKind(wire.KindConfirm))
	answers := vm.Watch(volume)
	c.RunFor(2 * renewInterval)
	questions.Remove()
	deliveredAt, count := vm.Host().Now(), len(answers.All)
	questions.Deliver()
	c.RunUntilTrue("the watch names the holder", time.Second, func() bool { return answers.GetLastHolder() == "a" })
	for _, answer := range answers.All[count:] {
		if age := deliveredAt.Sub(answer.AskedAt); answer.Holder != "" && age > maxAge {
			t.Errorf("the watch reported an answer that was %s old, expected at most %s", age, maxAge)
		}
	}
}
