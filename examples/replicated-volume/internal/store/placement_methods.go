package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// addPlacementMethods adds the methods that create, add and remove copies.
func (s *multiServer) addPlacementMethods(mux *http.ServeMux) {
	for name, method := range map[string]rpc.Method{
		"open-copy":       s.routeToNewCopy((*volumeCopy).serveOpen),
		"initialize-copy": s.routeToCopy((*volumeCopy).serveInitialize),
		"start-copy":      s.routeToNewCopy((*volumeCopy).serveStart),
		"promote-copy":    s.promoteCopy,
		"delete-copy":     s.deleteCopy,
	} {
		mux.Handle("POST /"+name, method.WithHeartbeats())
	}
}

// routeToNewCopy is routeToCopy, and first creates an empty copy if the server has none.
func (s *multiServer) routeToNewCopy(method copyMethod) rpc.Method {
	return func(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
		if !slices.Contains(argument.Placement.Servers, s.address) {
			return rpc.Message{}, fmt.Errorf("%w: this server's address %s is not in %v", rpc.ErrInvalidRequest, s.address, argument.Placement.Servers)
		}
		if _, err := s.openCopy(argument.Volume, argument.Placement); err != nil {
			return rpc.Message{}, err
		}
		return s.routeToCopy(method)(ctx, argument)
	}
}

// serveOpen returns the copy's status. An empty copy first takes argument.Placement.
func (c *volumeCopy) serveOpen(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	if c.isEmpty() {
		if _, err := c.updatePlacement(ctx, func(rpc.Placement) rpc.Placement { return argument.Placement }); err != nil {
			return rpc.Message{}, err
		}
	}
	return c.serveStatus(ctx, argument)
}

// serveInitialize makes an empty copy one of the first copies of a new volume. Another first copy may be filling it
// instead, because a copy that a restarted server has found competes as soon as it is initialized.
func (c *volumeCopy) serveInitialize(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	if err := c.placement.updateSlot.Acquire(ctx, 1); err != nil {
		return rpc.Message{}, err
	}
	defer c.placement.updateSlot.Release(1)
	if servers := c.placement.get().Servers; !slices.Equal(servers, argument.Placement.Servers) {
		return rpc.Message{}, fmt.Errorf("%w: a concurrent command has placed the copy on %v", rpc.ErrInvalidRequest, servers)
	}
	if !c.isEmpty() {
		return rpc.Message{}, nil
	}
	err := c.data.Create(argument.Size)
	if err == nil {
		err = c.local.InitializeSet(argument.Members...)
	}
	if role := c.local.GetStatus().Role; role == replica.RoleRebuilding || role == replica.RoleSecondary {
		return rpc.Message{}, nil
	}
	return rpc.Message{}, err
}

func (c *volumeCopy) serveStart(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	placement, err := c.updatePlacement(ctx, func(rpc.Placement) rpc.Placement { return argument.Placement })
	startCopy(c)
	return rpc.Message{Placement: placement}, err
}

// serveSetPlacement replaces the placement that has the version argument.Placement.Version. If that adds the copy on
// argument.Server, it fails until every later primary will have the placement.
func (c *volumeCopy) serveSetPlacement(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.getTerm(ctx, argument.Token)
	if err != nil {
		return rpc.Message{}, err
	}
	placement, err := c.updatePlacement(ctx, func(current rpc.Placement) rpc.Placement {
		isRepeated := current.Version.Token == argument.Token && slices.Equal(current.Servers, argument.Placement.Servers)
		if isRepeated || current.Version != argument.Placement.Version {
			return current
		}
		return rpc.Placement{Version: current.Version.Next(argument.Token), Servers: argument.Placement.Servers}
	})
	if err == nil && !slices.Equal(placement.Servers, argument.Placement.Servers) {
		err = fmt.Errorf("a concurrent change has set the placement to %v", placement.Servers)
	}
	exchangeErrors := map[string]error{}
	for _, server := range c.listPeers(placement) {
		if err := c.exchangePlacement(ctx, server); err != nil && !c.placement.isConfirmed(server) { // pollPeers repeats it.
			exchangeErrors[server] = err
		}
	}
	if err == nil && argument.Server != "" && len(exchangeErrors) > 0 {
		err = c.excludePeers(ctx, term, exchangeErrors, argument.Server)
	}
	if err == nil && argument.Server != "" && isNewer(c.placement.get(), placement) {
		err = errors.New("the placement has changed")
	}
	return rpc.Message{Placement: placement}, err
}

// excludePeers makes the copies on the servers in exchangeErrors stale, with an empty write that skips them. They get the placement
// before their resynchronization. The copy on addedServer must be current first, or this one could be left alone. A current
// copy that has answered with an error, as for a full disk, stays current, and the call fails.
func (c *volumeCopy) excludePeers(ctx context.Context, term *replica.Term, exchangeErrors map[string]error, addedServer string) error {
	peers := c.local.GetStatus().Peers
	isCurrent := func(server string) bool {
		return server == c.server.address ||
			slices.ContainsFunc(peers, func(peer replica.PeerStatus) bool { return peer.Server == server && peer.State == replica.PeerCurrent })
	}
	for server, err := range exchangeErrors {
		if !isCurrent(addedServer) || server == addedServer || isCurrent(server) && !isUnanswered(err) {
			return fmt.Errorf("%s has not stored the placement: %s", server, err.Error()) // Its error class is not that of this call.
		}
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.ensureSession(term); err != nil {
		return err
	}
	return term.Write(ctx, c.session, replica.Extent{}, func() error { return nil }, func(ctx context.Context, session replica.Session) error {
		if exchangeErrors[session.Server] != nil && !c.placement.isConfirmed(session.Server) {
			return errors.New("the copy has not stored the placement")
		}
		return c.sendMirrorWrite(ctx, rpc.Message{Session: session})
	})
}

// serveWait returns the placement and the members once exactly its copies are current, and all of them have stored it.
func (c *volumeCopy) serveWait(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.getTerm(ctx, argument.Token)
	if err != nil {
		return rpc.Message{}, err
	}
	if err := c.placement.updateSlot.Acquire(ctx, 1); err != nil { // An update passes its peers to package replica last.
		return rpc.Message{}, err
	}
	placement := c.placement.get()
	c.placement.updateSlot.Release(1)
	if err := term.WaitForPeers(ctx); err != nil {
		return rpc.Message{}, err
	}
	for _, server := range c.listPeers(placement) {
		err = errors.Join(err, c.exchangePlacement(ctx, server), c.checkDamage(ctx, server))
	}
	if isNewer(c.placement.get(), placement) {
		err = errors.New("the placement has changed")
	}
	return rpc.Message{Placement: placement, Members: c.local.GetStatus().Members}, err
}

// checkDamage fails while the copy on server or this one awaits a repair.
func (c *volumeCopy) checkDamage(ctx context.Context, server string) error {
	result, err := c.callPeer(ctx, c.server.getHeartbeatTimeout(), server, "get-status", rpc.Message{})
	var peer Status
	if err := cmp.Or(err, json.Unmarshal(result.Data, &peer)); err != nil {
		return err
	}
	if peer.IsDamaged || c.isDamaged.Load() {
		return fmt.Errorf("the copy on %s or the primary is damaged", server)
	}
	return nil
}
