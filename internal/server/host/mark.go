package host

// MoveMark syncs a write of nothing. If that fails, so does the node's next write.
func (s *Storage) MoveMark(done func()) { s.disk.Write(nil, func(error) { done() }) }
