package host

import (
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/storage/background"
)

// lane runs one kind of job in order, a few at a time.
type lane struct {
	width  int
	runner background.Runner
	run    func(*node.Job)

	mu      sync.Mutex
	waiting fifo.Queue[*node.Job]
	running int
}

func (l *lane) add(job *node.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Push(job)
	l.startNext()
}

// startNext is called with mu held.
func (l *lane) startNext() {
	if l.running == l.width || l.waiting.Len() == 0 {
		return
	}
	l.running++
	job := l.waiting.Pop()
	l.runner.Run(0, func() {
		l.run(job)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.running--
		l.startNext()
	})
}

func (l *lane) backlog() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.running + l.waiting.Len()
}
