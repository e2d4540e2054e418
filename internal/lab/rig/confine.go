package rig

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
)

// Confine makes the running nodes share a number of cores, so that a load from
// this same machine can overwhelm them. The relay and the caller keep to the other
// cores if there are as many, or a larger load would leave the nodes less. Zero gives them all their own cores back.
func (c *Control) Confine(cores int) error {
	var left []int
	if err := c.call(http.MethodPost, "/confine?cores="+strconv.Itoa(cores), &left); err != nil {
		return err
	}
	return confine(os.Getpid(), left)
}

// confine returns the cores that are left for a load.
func (s *supervisor) confine(count string) ([]int, error) {
	cores, err := strconv.Atoi(count)
	if err != nil || cores < 0 {
		return nil, fmt.Errorf("cannot confine the nodes to %s cores: give a number, or 0 for all", count)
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
	load, relay := s.machine.cores, s.machine.rest
	if cores > 0 && 2*cores <= len(load) {
		load, relay = load[cores:], load[cores:]
	}
	return load, errors.Join(err, confine(os.Getpid(), relay))
}
