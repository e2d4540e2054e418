package rig

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// Confine makes the running nodes share a number of cores, so that a load from
// this same machine can overwhelm them. Zero gives them their own cores back.
func (c *Control) Confine(cores int) error {
	return c.call(http.MethodPost, "/confine?cores="+strconv.Itoa(cores), new(struct{}))
}

func (s *supervisor) confine(count string) error {
	cores, err := strconv.Atoi(count)
	if err != nil || cores < 0 {
		return fmt.Errorf("cannot confine the nodes to %s cores: give a number, or 0 for all", count)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		allowed := n.cores
		if cores > 0 {
			allowed = s.machine.cores[:min(cores, len(s.machine.cores))]
		}
		if n.running() {
			err = errors.Join(err, confine(n.process.pid(), allowed))
		}
	}
	return err
}
