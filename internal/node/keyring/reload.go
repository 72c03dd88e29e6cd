package keyring

// Reload returns the keyring at path, for a command that outlasts a rotation. It returns current
// if WatchFile would refuse the file.
func Reload(path string, current *Keyring) *Keyring {
	watcher := fileWatcher{path: path, running: current}
	loaded, err := watcher.loadIfChanged()
	if err != nil {
		return current
	}
	return loaded
}
