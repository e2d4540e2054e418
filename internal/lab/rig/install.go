package rig

import "os"

// Install renames a copy of a program into place, as a package manager does, since the old one may be running.
func Install(from, to string) error {
	program, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := os.WriteFile(to+".new", program, 0o755); err != nil {
		return err
	}
	return os.Rename(to+".new", to)
}
