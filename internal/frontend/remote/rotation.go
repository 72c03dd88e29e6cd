package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Rotation replaces all keys of a fleet with one new key, in the steps AddKey, UseKey and RemoveOldKeys.
//
// Each step edits every file relative to its own content, and the new key has an ID above those of all files. The
// files therefore need not agree at the start, and a new Rotation can follow one that stopped at any point.
type Rotation struct {
	// NewKeyring is the members' keyring at the end.
	NewKeyring *keyring.Keyring

	// currentKeyring is the admin host's at the start.
	currentKeyring *keyring.Keyring
	fleet          Fleet
	// keyFiles is indexed like the result of applyEverywhere.
	keyFiles [][]KeyFile
}

// PrepareRotation reads all key files, and changes none. keyringPath is the members' keyring of the admin host.
// The keyring of an acceptor changes only if acceptors has its name. A host that would get no key must have only acceptors of retired.
func PrepareRotation(ctx context.Context, fleet Fleet, keyringPath string, acceptors, retired []placement.Acceptor) (*Rotation, error) {
	keys, err := keyring.Load(keyringPath)
	if err != nil {
		return nil, err
	}
	keyFiles, err := fleet.applyEverywhere(ctx, func(int) Request { return Request{} })
	if err != nil {
		return nil, err
	}
	if keyringPath, err = resolvePath(keyringPath); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(keyFiles[len(fleet.Hosts)], func(file KeyFile) bool { return file.Path == keyringPath }) {
		return nil, fmt.Errorf("no configuration in %s names the keyring %s", fleet.Directory, keyringPath)
	}
	r, highestID := &Rotation{currentKeyring: keys, fleet: fleet, keyFiles: keyFiles}, uint32(0)
	for index, host := range append(slices.Clone(fleet.Hosts), "this host") {
		name := findOtherAcceptor(keyFiles[index], retired)
		if r.keyFiles[index], err = selectKeyFiles(keyFiles[index], keys, acceptors); err != nil {
			return nil, fmt.Errorf("%s: %w", host, err)
		}
		if name != "" && len(r.keyFiles[index]) == 0 {
			return nil, fmt.Errorf("%s has only the acceptor %s, which is not in the map; if its name is new, add it to this host's topology_file, "+
				`and otherwise omit the host, and run "volease hosts deploy acceptor" for it before it joins again`, host, name)
		}
		for _, file := range r.keyFiles[index] {
			highestID = max(highestID, file.Keys.FindHighestID())
		}
	}
	r.NewKeyring, err = keyring.GenerateAfter(keys.ClusterID, highestID)
	return r, err
}

// findOtherAcceptor returns the name of an acceptor that uses one of files and is not among acceptors, or "".
func findOtherAcceptor(files []KeyFile, acceptors []placement.Acceptor) string {
	for _, file := range files {
		for _, user := range file.Users {
			if user.AcceptorName != "" && !hasAcceptorName(acceptors, user.AcceptorName) {
				return user.AcceptorName
			}
		}
	}
	return ""
}

func hasAcceptorName(acceptors []placement.Acceptor, name string) bool {
	return slices.ContainsFunc(acceptors, func(acceptor placement.Acceptor) bool { return acceptor.Name == name })
}

// selectKeyFiles returns the files that get the new key. A file must prove its role with a current key, so that a
// host cannot obtain the members' key by claiming to have it.
func selectKeyFiles(files []KeyFile, keys *keyring.Keyring, acceptors []placement.Acceptor) (selected []KeyFile, err error) {
	for _, file := range files {
		isInUse := slices.ContainsFunc(file.Users, func(user User) bool {
			return user.AcceptorName == "" || hasAcceptorName(acceptors, user.AcceptorName)
		})
		expected, err := keys.DeriveFor(file.Keys)
		if err != nil {
			return nil, err
		}
		isAuthentic := file.Keys.ClusterID == keys.ClusterID &&
			slices.ContainsFunc(file.Keys.Keys, func(key keyring.Key) bool { return slices.Contains(expected.Keys, key) })
		switch {
		case isInUse && !isAuthentic:
			return nil, fmt.Errorf(`%s has no key in common with this host's keyring; if it is outdated, run "volease hosts deploy", `+
				"and otherwise copy an acceptor's keyring to this host", file.Path)
		case isInUse, isAuthentic && !file.Keys.IsMember():
			selected = append(selected, file)
		}
	}
	return selected, nil
}

// findPreparation returns nil unless earlier attempts have filled a file. It then returns the rotation to the newest key that
// all files have. Only its check shows that no omitted node still sends with a key that must make room.
func (r *Rotation) findPreparation() (*Rotation, error) {
	files := slices.Concat(r.keyFiles...)
	fullIndex := slices.IndexFunc(files, func(file KeyFile) bool { return len(file.Keys.Keys) == keyring.MaxKeyCount })
	if fullIndex < 0 {
		return nil, nil
	}
	for _, key := range slices.Backward(r.currentKeyring.Keys) {
		common := *r.currentKeyring
		common.PrimaryID, common.Keys = key.ID, []keyring.Key{key}
		lacksKey := func(file KeyFile) bool {
			derived, err := common.DeriveFor(file.Keys)
			return err != nil || !slices.Contains(file.Keys.Keys, derived.Keys[0])
		}
		if !slices.ContainsFunc(files, lacksKey) {
			return &Rotation{NewKeyring: &common, currentKeyring: r.currentKeyring, fleet: r.fleet, keyFiles: r.keyFiles}, nil
		}
	}
	return nil, fmt.Errorf(`%s has the maximum of %d keys, and no key is in all files; run "volease hosts deploy" for the outdated hosts`,
		files[fullIndex].Path, keyring.MaxKeyCount)
}

// AddKey makes every file accept the new key.
func (r *Rotation) AddKey(ctx context.Context) error {
	return r.editFiles(ctx, func(keys *keyring.Keyring, newKey keyring.Key) {
		if !slices.Contains(keys.Keys, newKey) {
			keys.Keys = append(keys.Keys, newKey)
		}
	})
}

// UseKey makes the new key the primary key of every file.
func (r *Rotation) UseKey(ctx context.Context) error {
	return r.editFiles(ctx, func(keys *keyring.Keyring, newKey keyring.Key) { keys.PrimaryID = newKey.ID })
}

// RemoveOldKeys leaves only the new key in every file.
func (r *Rotation) RemoveOldKeys(ctx context.Context) error {
	return r.editFiles(ctx, func(keys *keyring.Keyring, newKey keyring.Key) { keys.Keys = []keyring.Key{newKey} })
}

func (r *Rotation) editFiles(ctx context.Context, edit func(keys *keyring.Keyring, newKey keyring.Key)) error {
	requests := make([]Request, len(r.keyFiles))
	for index, files := range r.keyFiles {
		for fileIndex, file := range files {
			derived, err := r.NewKeyring.DeriveFor(file.Keys)
			if err != nil {
				return err
			}
			next := *file.Keys
			next.Keys = slices.Clone(next.Keys)
			edit(&next, derived.Keys[0])
			requests[index].KeyChanges = append(requests[index].KeyChanges, KeyChange{Path: file.Path, Previous: file.Keys, Next: &next})
			files[fileIndex].Keys = &next
		}
	}
	_, err := r.fleet.applyEverywhere(ctx, func(index int) Request { return requests[index] })
	return err
}

// CoversAcceptor reports whether one of the hosts has the configuration of the acceptor called name.
func (r *Rotation) CoversAcceptor(name string) bool {
	return slices.ContainsFunc(r.listNodeFiles(), func(file KeyFile) bool { return slices.Contains(file.Users, User{AcceptorName: name}) })
}

// listNodeFiles omits the keyrings of admin hosts, beside which the configurations of nodes are only templates.
func (r *Rotation) listNodeFiles() []KeyFile {
	return slices.DeleteFunc(slices.Concat(r.keyFiles[:len(r.fleet.Hosts)]...), func(file KeyFile) bool {
		return slices.Contains(file.Users, User{IsAdmin: true})
	})
}

// listServersWithoutCredential returns those of names whose credential no host has. It also reports whether a host has a
// server's configuration with the members' keyring, which allows any name.
func (r *Rotation) listServersWithoutCredential(names []string) (others []string, allowsAnyName bool) {
	isCovered := map[string]bool{}
	for _, file := range r.listNodeFiles() {
		allowsAnyName = allowsAnyName || file.Keys.IsMember() && slices.Contains(file.Users, User{})
		isCovered[file.Keys.ServerName] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isCovered[name] }), allowsAnyName
}
