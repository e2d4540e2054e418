package payments

// MayBeSaved reports whether a name could be what a spreadsheet has made of another.
func MayBeSaved(name string) bool { return mayBeSaved(name) }

// MayBecome reports whether a spreadsheet could have saved one name as another.
func MayBecome(was, now string) bool { return mayBecome(was, now) }
