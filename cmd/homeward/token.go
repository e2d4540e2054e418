package main

import (
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/survey"
)

func newToken() *cobra.Command {
	cmd := newNoun("token", "Create, list and revoke the tokens that clients call with", `  homeward token create wallet --role bets
  homeward token list
  homeward token revoke wallet`)
	cmd.AddCommand(newTokenCreate(), newTokenList(), newTokenRevoke())
	return cmd
}

func newTokenCreate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME --role ROLE",
		Short: "Make a token, and print it once",
		Long: `Make a token, and print it once: the cluster keeps only its hash. Any role may read
bets, markets and the cluster's status. Beyond that:

  bets        places, cancels and resolves bets
  trading     creates, lists and amends markets, and suspends, reopens and closes them
  settling    follows the feed, releases bets and pays out: all that a matcher needs
  cashier     deposits and withdraws any amount
  compliance  excludes, freezes and reopens accounts, and sets their limits
  funds       releases, pays out, deposits, withdraws, excludes, freezes and reopens: prefer the three above
  read        follows the feed, and opens the console
  admin       does all of that, takes backups, and changes the cluster

With --out, it writes a cluster file for the client instead: the nodes' URLs, the
authority's certificate, and that token alone. Never hand out your own cluster.json
or cluster.operator-token. The token in each can make an admin token.`,
		Example: `  homeward token create wallet --role bets --out wallet.json
  homeward token create reports --role read > reports.token`,
		Args: wantArgs(1, 1),
	}
	f := addSurveyFlags(cmd)
	role := cmd.Flags().String("role", "", "bets, trading, settling, cashier, compliance, funds, read or admin (required)")
	out := cmd.Flags().String("out", "", "write a new cluster `file` that has this token and no other, and print no token")
	cobra.CheckErr(cmd.MarkFlagRequired("role"))
	cmd.RunE = f.withAccess(func(cmd *cobra.Command, access *survey.Access, args []string) error {
		f.separateSecrets(cmd)
		create := func() (string, error) {
			created, err := access.CreateToken(cmd.Context(), connect.NewRequest(&pb.CreateTokenRequest{Token: &pb.Token{Name: args[0], Role: *role}}))
			if err != nil {
				return "", err
			}
			return created.Msg.Secret, nil
		}
		if !cmd.Flags().Changed("out") {
			secret, err := create()
			if err != nil {
				return err
			}
			cmd.PrintErrf("Created the token %s, with the role %s. It will not be shown again.\n", args[0], *role)
			_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
			return err
		}
		cluster, err := f.cluster()
		if err == nil {
			err = bootstrap.WriteClientFile(*out, cluster, create)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Created the token %s, with the role %s. Its only copy is in %s.\n", args[0], *role, *out)
		}
		return err
	})
	return cmd
}

// separateSecrets comes before a token is made, which its maker might put in a copy of the cluster file.
// A file that cannot be changed, as in a mounted secret, still works.
func (f *clusterFlags) separateSecrets(cmd *cobra.Command) {
	if len(f.urls) > 0 {
		return
	}
	keys, err := f.keyring()
	if err == nil {
		err = keys.Separate(cmd.Context())
	}
	if err != nil {
		cmd.PrintErrf("Give nobody a copy of %s until you have moved its operator_token to %s: %v\n", keys.File, bootstrap.OperatorFile(keys.File), err)
	}
}

func newTokenList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show each token's name and role", Example: "  homeward token list", Args: wantArgs(0, 0)}
	cmd.RunE = addSurveyFlags(cmd).withAccess(func(cmd *cobra.Command, access *survey.Access, _ []string) error {
		listed, err := access.ListTokens(cmd.Context(), connect.NewRequest(&pb.ListTokensRequest{}))
		if err != nil {
			return err
		}
		table := newColumns(cmd.OutOrStdout())
		fmt.Fprintln(table, "NAME\tROLE")
		for _, t := range listed.Msg.Tokens {
			fmt.Fprintf(table, "%s\t%s\n", t.Name, t.Role)
		}
		return table.Flush()
	})
	return cmd
}

func newTokenRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Refuse a token from now on, and end its streams",
		Long: `Refuse a token from now on, and end its streams. It exits 0 only once every node
refuses the token. Until then it names the nodes that have not confirmed, and says
what they may still do for it. The revocation stands: run it again once they are back.

An operator's token is also in the nodes' token_hashes, which is all that a node with an
empty disk knows. So the command exits 1 until every node has restarted without that hash.`,
		Example: "  homeward token revoke wallet",
		Args:    wantArgs(1, 1),
	}
	cmd.RunE = addSurveyFlags(cmd).withAccess(func(cmd *cobra.Command, access *survey.Access, args []string) error {
		if err := revokeToken(cmd.Context(), access, args[0]); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Revoked %s. Every node refuses it.\n", args[0])
		return nil
	})
	return cmd
}
