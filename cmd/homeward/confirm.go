package main

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// askToGoAhead returns an error unless the operator types yes.
func askToGoAhead(cmd *cobra.Command) error {
	fmt.Fprint(cmd.ErrOrStderr(), "\nType yes to go ahead: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No input is no.
		typed <- strings.TrimSpace(line)
	}()
	var answer string
	select {
	case answer = <-typed:
	case <-cmd.Context().Done():
	}
	if answer != "yes" {
		return errors.New("not confirmed, and nothing was changed: type yes, or pass --yes")
	}
	return nil
}
