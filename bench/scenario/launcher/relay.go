package launcher

import (
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/node"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

// maxStoredDatagramCount bounds the datagrams that hold and replay events keep in the launcher.
const maxStoredDatagramCount = 1 << 22

// storeDatagram delivers datagram, when it is due, to whichever process then has its destination address.
func (l *launcher) storeDatagram(datagram *node.Datagram) {
	if l.storedCount.Add(1) > maxStoredDatagramCount {
		l.fail(fmt.Errorf("the network stores more than the limit of %d datagrams", maxStoredDatagramCount))
		return
	}
	socket, _ := l.state.FindSocket(datagram.To) // The sender has checked the address.
	destination := l.hosts[socket.Host]
	if destination == nil {
		l.fail(fmt.Errorf("a stored datagram cannot be delivered to %s, which is on another machine", datagram.To))
		return
	}
	time.AfterFunc(datagram.DueAt.Sub(sharedstate.ReadReferenceClock()), func() {
		destination.queue.addTask(func() {
			l.storedCount.Add(-1)
			destination.sendCommand(socket.Role, &node.Command{Datagram: datagram})
		})
	})
}
