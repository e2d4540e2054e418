swagger: "2.0"
info:
  title: Homeward
  description: Homeward's calls as JSON. docs/api.md says which answers are final.
    The methods that stream need a gRPC or Connect client, and are not usable from
    this description.
  version: v1
tags:
  - name: AccessService
    description: |-
      AccessService says who may call the cluster, and what its operators have done.
      It is for admin tokens. Any node takes a call, and a change holds for all of them.

      A change that the cluster refuses answers failed_precondition. After unavailable,
      it may or may not have been made: ListTokens tells.
  - name: BetService
    description: |-
      BetService decides each bet exactly once. Any node takes any request, and
      every call needs the header "Authorization: Bearer TOKEN".

      Every decision is a record, rejections included. An error is not a decision:

        - unavailable and resource_exhausted mean undecided. Send the same request
          again, in either region. A google.rpc.RetryInfo detail says when.
        - already_exists means that the key was used with other terms. It,
          invalid_argument, unauthenticated and permission_denied are final, and record nothing.
  - name: MarketService
    description: |-
      MarketService creates, changes, settles and reads markets. Its errors mean what
      BetService's do.
  - name: AccountService
    description: |-
      AccountService keeps the money of funded accounts, which are named north.NAME or
      south.NAME. Its errors mean what BetService's do.

      Each write happens once under its key, which is the account and the request id. Deposits,
      withdrawals and changes of status or limit share those keys. MarketService.MoveFunds is their form in bulk.
  - name: ClusterService
    description: |-
      ClusterService is for operators, and for clients that route their requests.
      Each call concerns only the node that receives it.

      A node's name is a site and a number, such as north-2. A shard's name is its
      home and a number from 0, such as north/7.
  - name: FeedService
    description: |-
      FeedService gives the systems behind Homeward every durable record, once. Any
      node serves the whole feed, and a cursor from one node is good at every other.
  - name: BackupService
    description: BackupService is what homeward backup reads.
  - name: NodeService
    description: |-
      NodeService changes a running cluster. But for the two about restarts, any node takes
      any of these calls, and answers once the change is durable. The shards then move by
      themselves, and ClusterService.GetStatus shows how far they have come.

      Every call is safe to repeat. One that may not be made answers failed_precondition.
schemes:
  - https
  - http
consumes:
  - application/json
produces:
  - application/json
paths:
  /homeward.v1.AccessService/CreateToken:
    post:
      summary: |-
        CreateToken makes a bearer token, which works at once. The cluster keeps only
        its hash, so this answer is the only copy.
      operationId: AccessService_CreateToken
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/CreateTokenResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/CreateTokenRequest'
      tags:
        - AccessService
  /homeward.v1.AccessService/ListTokens:
    post:
      summary: ListTokens returns the tokens that the answering node accepts.
      operationId: AccessService_ListTokens
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ListTokensResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ListTokensRequest'
      tags:
        - AccessService
  /homeward.v1.AccessService/RevokeToken:
    post:
      summary: |-
        RevokeToken refuses a token from now on, and ends its open streams. Once it has
        succeeded, no node answers the token. While any node has not confirmed it, it is
        unavailable, and names them. The revocation stands: call it again until it succeeds.
        The last admin token cannot be revoked. One from the configuration is gone for good
        only once no node's ListTokens has it under configured.
      operationId: AccessService_RevokeToken
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/RevokeTokenResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/RevokeTokenRequest'
      tags:
        - AccessService
  /homeward.v1.AccessService/ListActions:
    post:
      summary: ListActions returns a page of the record of admin actions, oldest first.
      operationId: AccessService_ListActions
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ListActionsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ListActionsRequest'
      tags:
        - AccessService
  /homeward.v1.BetService/PlaceBet:
    post:
      summary: PlaceBet returns the key's record, deciding the bet first if there
        is none.
      operationId: BetService_PlaceBet
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/PlaceBetResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/PlaceBetRequest'
      tags:
        - BetService
  /homeward.v1.BetService/PlaceBets:
    post:
      summary: |-
        PlaceBets is PlaceBet, CancelBet and their resolves in bulk. Every item gets one answer, in
        any order, and a bad item fails alone. After the client closes its side, the
        remaining answers still arrive. If the stream breaks, the items that have no
        answer are undecided.
      operationId: BetService_PlaceBets
      responses:
        "200":
          description: A successful response.(streaming responses)
          schema:
            type: object
            properties:
              result:
                $ref: '#/definitions/PlaceBetsResponse'
            title: Stream result of PlaceBetsResponse
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ' (streaming inputs)'
          in: body
          required: true
          schema:
            $ref: '#/definitions/PlaceBetsRequest'
      tags:
        - BetService
  /homeward.v1.BetService/ResolveBet:
    post:
      summary: |-
        ResolveBet ends the doubt about a key. It returns the key's record, or else
        records the key as aborted, so that a bet still on its way cannot get in.
      operationId: BetService_ResolveBet
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ResolveBetResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveBetRequest'
      tags:
        - BetService
  /homeward.v1.BetService/GetBet:
    post:
      summary: |-
        GetBet looks a key up and changes nothing. Its not_found is never final,
        because the bet may still be on its way: only ResolveBet settles that.
      operationId: BetService_GetBet
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/GetBetResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/GetBetRequest'
      tags:
        - BetService
  /homeward.v1.BetService/CancelBet:
    post:
      summary: |-
        CancelBet puts a customer's wish to withdraw a bet in the market's order, for the
        matcher to act on. It moves no money. It is rejected once the market is closed, and
        if it names no accepted bet of the account. If the bet's key has no record, that
        key is aborted first, so the bet cannot land afterwards.
      operationId: BetService_CancelBet
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/CancelBetRequest'
      tags:
        - BetService
  /homeward.v1.BetService/ResolveCancel:
    post:
      summary: ResolveCancel is ResolveBet for a cancel's key.
      operationId: BetService_ResolveCancel
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ResolveRequest names the key of a cancel, a release, a payout,
            a reversal or an amendment.
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveRequest'
      tags:
        - BetService
  /homeward.v1.BetService/ReleaseBet:
    post:
      summary: |-
        ReleaseBet gives back some or all of a bet's liability, whatever the market's status.
        It lowers the escrow, and what counts against max_liability. A bet's releases never
        add up to more than its liability. An unknown bet is treated as by CancelBet.
        During a halt a release is undecided. MarketService.MoveFunds is its form in bulk.
      operationId: BetService_ReleaseBet
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReleaseBetRequest'
      tags:
        - BetService
  /homeward.v1.BetService/ResolveRelease:
    post:
      summary: ResolveRelease is ResolveBet for a release's key.
      operationId: BetService_ResolveRelease
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ResolveRequest names the key of a cancel, a release, a payout,
            a reversal or an amendment.
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveRequest'
      tags:
        - BetService
  /homeward.v1.MarketService/CreateMarkets:
    post:
      summary: |-
        CreateMarkets is safe to repeat. If any market is malformed, none is created.
        Nor is any if an id was created with other rules or another status, which is already_exists.
        Otherwise each is created on its own, so after any other error some may exist.
      operationId: MarketService_CreateMarkets
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/CreateMarketsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/CreateMarketsRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/CheckMarkets:
    post:
      summary: |-
        CheckMarkets refuses what CreateMarkets would, and creates nothing. It is for a list of
        several batches, so that a mistake in a late one does not leave the list half made.
      operationId: MarketService_CheckMarkets
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/CheckMarketsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/CheckMarketsRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/SetMarketStatus:
    post:
      summary: |-
        SetMarketStatus suspends, reopens or closes a market, and bumps its version.
        Once a suspension is acknowledged, no later bet gets in until that very one is ended.
        A reopen ends the one whose version it names, and the market opens when none is left.
      operationId: MarketService_SetMarketStatus
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/SetMarketStatusResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/SetMarketStatusRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/SetMarketStatuses:
    post:
      summary: |-
        SetMarketStatuses is SetMarketStatus for up to 1,000 markets. If any change is
        malformed, none is made. Otherwise each is made on its own, and has its own
        answer: send again those that are undecided.
      operationId: MarketService_SetMarketStatuses
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/SetMarketStatusesResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/SetMarketStatusesRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/AmendMarket:
    post:
      summary: |-
        AmendMarket changes the rules of an open or suspended market, and bumps its version.
        Bets that were accepted stand. Its record is of RECORD_KIND_CHANGE.
      operationId: MarketService_AmendMarket
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: AmendMarketRequest changes the rules that it gives, and at
            least one. A retry repeats it exactly.
          in: body
          required: true
          schema:
            $ref: '#/definitions/AmendMarketRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/AmendMarkets:
    post:
      summary: AmendMarkets is AmendMarket for up to 1,000 markets, and behaves as
        SetMarketStatuses does.
      operationId: MarketService_AmendMarkets
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/AmendMarketsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/AmendMarketsRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ResolveAmendment:
    post:
      summary: |-
        ResolveAmendment is ResolveBet for an amendment's key. Changes of status
        share those keys, so it resolves one of them too.
      operationId: MarketService_ResolveAmendment
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ResolveRequest names the key of a cancel, a release, a payout,
            a reversal or an amendment.
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/PayOut:
    post:
      summary: |-
        PayOut pays winnings or commission from a market's escrow, which never goes below
        zero. A funded account can spend the money as soon as this returns, and must have
        been opened. During a halt a payout is undecided.
      operationId: MarketService_PayOut
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/PayOutRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ResolvePayout:
    post:
      summary: ResolvePayout is ResolveBet for a payout's key.
      operationId: MarketService_ResolvePayout
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ResolveRequest names the key of a cancel, a release, a payout,
            a reversal or an amendment.
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ReversePayout:
    post:
      summary: |-
        ReversePayout returns a payout to the escrow, once, even from a frozen account. A funded account has
        been charged when this returns, and what it had already spent is its debt. If the payout's key has no
        record, that key is aborted first, so the payout cannot land afterwards. During a halt a reversal is undecided.
      operationId: MarketService_ReversePayout
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReversePayoutRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ResolveReversal:
    post:
      summary: ResolveReversal is ResolveBet for a reversal's key.
      operationId: MarketService_ResolveReversal
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ResolveRequest names the key of a cancel, a release, a payout,
            a reversal or an amendment.
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/MoveFunds:
    post:
      summary: |-
        MoveFunds is ReleaseBet, PayOut, ReversePayout, the writes of AccountService and all their resolves in bulk. It has
        the messages of PlaceBets, and behaves as that does. Each item must give its kind or its entry_kind.
      operationId: MarketService_MoveFunds
      responses:
        "200":
          description: A successful response.(streaming responses)
          schema:
            type: object
            properties:
              result:
                $ref: '#/definitions/PlaceBetsResponse'
            title: Stream result of PlaceBetsResponse
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ' (streaming inputs)'
          in: body
          required: true
          schema:
            $ref: '#/definitions/PlaceBetsRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/Halt:
    post:
      summary: |-
        Halt suspends every market, including those that are created or reopened later,
        with one record in each shard. It succeeds once every shard has that. Until the
        halt is resumed, each bet is rejected with REASON_MARKET_SUSPENDED. An id whose
        halt has been ended is already_exists.
      operationId: MarketService_Halt
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/HaltResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/HaltRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/Resume:
    post:
      summary: |-
        Resume ends one halt, and no other suspension. If that halt is still on its way,
        it will do nothing. An id that no shard has had is not_found.
      operationId: MarketService_Resume
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ResumeResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResumeRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ListHalts:
    post:
      summary: ListHalts asks every shard's owner for the halts that are in force.
      operationId: MarketService_ListHalts
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ListHaltsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ListHaltsRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ListMarkets:
    post:
      summary: |-
        ListMarkets returns one page of the markets that are open or suspended, in the
        order of their ids. It asks their owners, so a page reflects every change that
        was acknowledged before the call was sent.
      operationId: MarketService_ListMarkets
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ListMarketsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ListMarketsRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ReadMarket:
    post:
      summary: ReadMarket returns a market and one page of its records, or not_found.
      operationId: MarketService_ReadMarket
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ReadMarketResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReadMarketRequest'
      tags:
        - MarketService
  /homeward.v1.MarketService/ReadMarkets:
    post:
      summary: |-
        ReadMarkets is ReadMarket in bulk, and behaves as PlaceBets does: every item
        gets one answer, in any order, and a bad item fails alone. An item takes room
        for as many records as its limit, so ask for no more than you need.
      operationId: MarketService_ReadMarkets
      responses:
        "200":
          description: A successful response.(streaming responses)
          schema:
            type: object
            properties:
              result:
                $ref: '#/definitions/ReadMarketsResponse'
            title: Stream result of ReadMarketsResponse
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ' (streaming inputs)'
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReadMarketsRequest'
      tags:
        - MarketService
  /homeward.v1.AccountService/Deposit:
    post:
      summary: |-
        Deposit adds to an account, and opens it if need be. The money can be spent
        as soon as this returns. It is rejected if the account is excluded, or if it would pass a limit, unless it only pays a debt.
      operationId: AccountService_Deposit
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/DepositRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/Withdraw:
    post:
      summary: |-
        Withdraw takes from an account, unless that is frozen or has too little. Look at the entry's
        outcome before handing any money over. If the account is short only by what is held for
        undecided bets, the call waits for them, or is undecided. During a halt it is undecided.
      operationId: AccountService_Withdraw
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/WithdrawRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/SetAccountStatus:
    post:
      summary: |-
        SetAccountStatus excludes, freezes or reopens an account, and bumps its version. A bet
        that is first sent after an exclusion or a freeze was answered is never accepted. A reopen
        ends the one exclusion or freeze whose version it names, and the account opens when none is left.
      operationId: AccountService_SetAccountStatus
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/SetAccountStatusRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/SetAccountLimit:
    post:
      summary: |-
        SetAccountLimit sets, changes or lifts one of an account's limits. A new limit or a cut applies at once, and
        cancels any rise that is waiting. A rise or a lifting applies after a cooling-off, which is 24 hours by default.
      operationId: AccountService_SetAccountLimit
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/SetAccountLimitRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ResolveEntry:
    post:
      summary: ResolveEntry is ResolveBet for the key of a deposit, a withdrawal,
        or a change of status or limit.
      operationId: AccountService_ResolveEntry
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResolveEntryRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ResendDeposit:
    post:
      summary: |-
        ResendDeposit is Deposit for money that was taken in before a salvage or a restore. While funds are on hold for
        that loss, no limit or exclusion stops it. Like the next two, it needs the role admin and protocol 15. Where its
        ordinary form would be rejected, it is invalid_argument and records nothing, so that its key stays free.
      operationId: AccountService_ResendDeposit
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResendEntryRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ResendWithdrawal:
    post:
      summary: |-
        ResendWithdrawal is Withdraw for money that was handed over before the loss. It passes the hold, and
        meanwhile a freeze too. It may then leave a debt of up to what has been reversed in its account since the loss.
      operationId: AccountService_ResendWithdrawal
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EntryReceipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResendEntryRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ResendDraw:
    post:
      summary: |-
        ResendDraw is for a release, a payout or a reversal that was accepted before the loss. During the hold, and unless the
        market had closed before the loss, it may overdraw the escrow, and the release of a lost bet is rejected with REASON_UNKNOWN_BET.
      operationId: AccountService_ResendDraw
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/Receipt'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ResendDrawRequest has exactly one of release, payout and reversal.
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResendDrawRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ResumeFunds:
    post:
      summary: |-
        ResumeFunds ends the hold that follows a salvage or a restore, during which funded bets are rejected, and deposits and withdrawals undecided.
        It says that all which was lost has been sent again, as homeward books resend does. It needs the role admin.
      operationId: AccountService_ResumeFunds
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ResumeFundsResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ResumeFundsRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/GetEntry:
    post:
      summary: GetEntry is GetBet for such a key. Its not_found is never final.
      operationId: AccountService_GetEntry
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/GetEntryResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/GetEntryRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ReadAccount:
    post:
      summary: ReadAccount returns an account and one page of its statement, or not_found.
      operationId: AccountService_ReadAccount
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ReadAccountResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReadAccountRequest'
      tags:
        - AccountService
  /homeward.v1.AccountService/ReadAccounts:
    post:
      summary: ReadAccounts is ReadAccount in bulk, and behaves as ReadMarkets does.
      operationId: AccountService_ReadAccounts
      responses:
        "200":
          description: A successful response.(streaming responses)
          schema:
            type: object
            properties:
              result:
                $ref: '#/definitions/ReadAccountsResponse'
            title: Stream result of ReadAccountsResponse
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          description: ' (streaming inputs)'
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReadAccountsRequest'
      tags:
        - AccountService
  /homeward.v1.ClusterService/GetStatus:
    post:
      summary: GetStatus returns the node's view of itself and of the cluster.
      operationId: ClusterService_GetStatus
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/GetStatusResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/GetStatusRequest'
      tags:
        - ClusterService
  /homeward.v1.ClusterService/Recover:
    post:
      summary: |-
        Recover lets this node, once, help to elect owners without the named nodes.
        It is for when too many are lost for an ordinary election, and every remaining
        node must be told. A shard goes on waiting unless most of its voters still have
        their data. The voters do not change, and the named nodes may return later.
        A node that refuses answers failed_precondition.
      operationId: ClusterService_Recover
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/RecoverResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/RecoverRequest'
      tags:
        - ClusterService
  /homeward.v1.ClusterService/Obey:
    post:
      summary: |-
        Obey takes one step of homeward found, salvage or mend. Only those commands should
        call it: the steps are private to a build, and one of them stops the node.
      operationId: ClusterService_Obey
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ObeyResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ObeyRequest'
      tags:
        - ClusterService
  /homeward.v1.FeedService/ReadFeed:
    post:
      summary: |-
        ReadFeed streams the records that come after a cursor. Each market's records
        come in order of position, with no gap or repeat. Different markets have no
        order among themselves.
      description: |-
        A message comes at least twice a second even if there are no records. After three
        seconds of silence, or the error unavailable or resource_exhausted, call again
        at any node with the last cursor. failed_precondition is final: the cursor is
        another ledger's or another filter's, or it names records that a salvage or a
        restore gave up, or the next records need all_kinds.
      operationId: FeedService_ReadFeed
      responses:
        "200":
          description: A successful response.(streaming responses)
          schema:
            type: object
            properties:
              result:
                $ref: '#/definitions/ReadFeedResponse'
            title: Stream result of ReadFeedResponse
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReadFeedRequest'
      tags:
        - FeedService
  /homeward.v1.BackupService/ReadLog:
    post:
      summary: |-
        ReadLog is ReadFeed without follow, and with each shard's log as it is stored.
        It includes the elections and the cluster's record of itself, which the feed leaves out.
      operationId: BackupService_ReadLog
      responses:
        "200":
          description: A successful response.(streaming responses)
          schema:
            type: object
            properties:
              result:
                $ref: '#/definitions/ReadLogResponse'
            title: Stream result of ReadLogResponse
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReadLogRequest'
      tags:
        - BackupService
  /homeward.v1.BackupService/NoteBackup:
    post:
      summary: NoteBackup tells this node that a whole backup has been saved. Only
        then do its status and its metrics count one.
      operationId: BackupService_NoteBackup
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/NoteBackupResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/NoteBackupRequest'
      tags:
        - BackupService
  /homeward.v1.NodeService/AddNode:
    post:
      summary: |-
        AddNode makes a node a member, or ends its drain. It takes its share of its
        site's replicas as soon as it runs.
      operationId: NodeService_AddNode
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/AddNodeResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/AddNodeRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/DrainNode:
    post:
      summary: DrainNode moves a node's replicas to its neighbours. The node may be
        dead.
      operationId: NodeService_DrainNode
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/DrainNodeResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/DrainNodeRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/RemoveNode:
    post:
      summary: RemoveNode has the others stop talking to a node whose drain is complete.
      operationId: NodeService_RemoveNode
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/RemoveNodeResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/RemoveNodeRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/EmptyRegion:
    post:
      summary: |-
        EmptyRegion hands all of a region's shards to the other. The region goes on
        keeping its copies, and would take over again if the other failed.
      operationId: NodeService_EmptyRegion
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/EmptyRegionResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/EmptyRegionRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/ReturnRegion:
    post:
      summary: ReturnRegion lets an emptied region own its shards again.
      operationId: NodeService_ReturnRegion
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/ReturnRegionResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/ReturnRegionRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/MoveShard:
    post:
      summary: |-
        MoveShard has a node of a shard's home own it, whenever that node can and is not drained.
        A node that has no copy of the shard is first given one, instead of its owner.
      operationId: NodeService_MoveShard
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/MoveShardResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/MoveShardRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/Restart:
    post:
      summary: |-
        Restart has the node that receives it hand over its shards, and then start
        again from the program and the configuration that are now at their paths.
      operationId: NodeService_Restart
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/RestartResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/RestartRequest'
      tags:
        - NodeService
  /homeward.v1.NodeService/CheckRestart:
    post:
      summary: |-
        CheckRestart says what the node that receives it would run after Restart, or why
        Restart would be refused. It changes nothing.
      operationId: NodeService_CheckRestart
      responses:
        "200":
          description: A successful response.
          schema:
            $ref: '#/definitions/CheckRestartResponse'
        default:
          description: An object with a code, such as "unavailable", and a message.
            The codes already_exists, invalid_argument, unauthenticated and permission_denied
            are final. Any other leaves a write undecided.
          schema:
            type: object
      parameters:
        - name: body
          in: body
          required: true
          schema:
            $ref: '#/definitions/CheckRestartRequest'
      tags:
        - NodeService
definitions:
  AccountStatus:
    type: string
    enum:
      - ACCOUNT_STATUS_UNSPECIFIED
      - ACCOUNT_STATUS_OPEN
      - ACCOUNT_STATUS_FROZEN
      - ACCOUNT_STATUS_EXCLUDED
    default: ACCOUNT_STATUS_UNSPECIFIED
    description: |-
      AccountStatus says what an account may do. Refunds and credits always go on.

       - ACCOUNT_STATUS_FROZEN: Bets and withdrawals are rejected.
       - ACCOUNT_STATUS_EXCLUDED: Bets and deposits are rejected, and the customer may withdraw.
  Action:
    type: object
    properties:
      position:
        type: string
        format: uint64
        description: Rises, though not always by one. Actions that were recorded together
          share it, and a page has all of them.
      at:
        type: string
        format: date-time
        description: When it was recorded.
      by:
        type: string
        description: The name of the token that asked for it.
      kind:
        type: string
        description: Such as "token created" or "node drained".
      detail:
        type: string
        description: What it was done to, for people to read.
    description: Action is one thing that the holder of an admin token did.
  AddNodeRequest:
    type: object
    properties:
      name:
        type: string
        description: Such as north-4.
      url:
        type: string
        description: Where clients reach it.
      peerAddress:
        type: string
        description: Where other nodes reach it, as HOST:PORT.
  AddNodeResponse:
    type: object
  AmendMarketRequest:
    type: object
    properties:
      market:
        type: string
      requestId:
        type: string
      marketVersion:
        type: string
        format: uint64
        description: 'Required: the version to change. If the market is at any other,
          the amendment is rejected.'
      selections:
        type: integer
        format: int64
        description: How many selections there are from now on. The number can only
          rise.
      removedSelections:
        type: array
        items:
          type: integer
          format: int64
        description: Selections that take no more bets, besides those removed before.
          None comes back.
      minStake:
        type: string
        format: int64
        description: Zero lifts the limit.
      maxStake:
        type: string
        format: int64
        description: Zero lifts the limit.
      maxLiability:
        type: string
        format: int64
        description: Only for a market that was created with one, and positive.
    description: AmendMarketRequest changes the rules that it gives, and at least
      one. A retry repeats it exactly.
  AmendMarketsRequest:
    type: object
    properties:
      amendments:
        type: array
        items:
          type: object
          $ref: '#/definitions/AmendMarketRequest'
        description: From 1 to 1,000.
  AmendMarketsResponse:
    type: object
    properties:
      answers:
        type: array
        items:
          type: object
          $ref: '#/definitions/Answer'
        description: One for each amendment, in the same order. Their tags are not
          used.
  Amendment:
    type: object
    properties:
      selections:
        type: integer
        format: int64
      removedSelections:
        type: array
        items:
          type: integer
          format: int64
      minStake:
        type: string
        format: int64
      maxStake:
        type: string
        format: int64
      maxLiability:
        type: string
        format: int64
    description: Amendment holds an amendment's terms. Its fields are those of AmendMarketRequest.
  Answer:
    type: object
    properties:
      record:
        $ref: '#/definitions/Record'
      durableIn:
        type: array
        items:
          type: string
      tag:
        type: string
        format: uint64
        description: The item's tag.
      error:
        $ref: '#/definitions/ItemError'
      entry:
        $ref: '#/definitions/Entry'
        description: In place of record, for a key of RECORD_KIND_ENTRY.
    description: Answer holds a record or an entry, and where that is durable, or
      else an error.
  Archive:
    type: object
    properties:
      shards:
        type: array
        items:
          type: object
          $ref: '#/definitions/ArchivedShard'
        description: Those of which it has a whole replica.
      trouble:
        type: string
        description: Why its last round of uploads failed, if it did.
    description: Archive is what a node knows of its region's store.
  ArchivedShard:
    type: object
    properties:
      shard:
        type: string
      entries:
        type: string
        format: uint64
        description: It has the log from its start to this entry.
      bytes:
        type: string
        format: int64
        description: The size of the files that hold those.
      lackingBytes:
        type: string
        format: int64
        description: The size of the node's volumes that it lacks.
      wholeThrough:
        type: string
        format: date-time
        description: It has every record that was acknowledged before this. Absent
          until the node knows that.
      behind:
        type: string
        description: How long ago that was.
      firstLost:
        type: string
        format: uint64
        description: The first entry of the volumes that the node has evicted, and
          that the store lacks or cannot be seen to have. Zero if there are none.
      evictedBytes:
        type: string
        format: int64
        description: The size of all the volumes that the node has evicted.
      listedAgo:
        type: string
        description: How long ago the node last listed all of its volumes. One may
          have been lost since. Absent until it has.
      lostEdges:
        type: array
        items:
          type: string
          format: uint64
        description: The entries after first_lost at which, in turn, the store has
          those volumes again and lacks them again. Up to 64.
      partedReceipt:
        type: string
        description: The path of a receipt in the store for entries that the ledger
          lacks, as after every disk was put back to a snapshot.
    description: ArchivedShard is how much of one shard's log a store holds.
  Bet:
    type: object
    properties:
      selection:
        type: integer
        format: int64
        description: From 1.
      side:
        $ref: '#/definitions/Side'
      price:
        type: integer
        format: int64
        description: 'Decimal odds in hundredths, from 101 to 100000: 250 is 2.50.'
      stake:
        type: string
        format: int64
        description: In minor units, and positive.
    description: Bet holds a bet's terms. A retry must repeat them exactly.
  CancelBetRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
      requestId:
        type: string
        description: The cancel's own id. Each kind has its own keys, so it may equal
          the bet's.
      betRequestId:
        type: string
        description: The request id of the bet.
  CheckMarketsRequest:
    type: object
    properties:
      markets:
        type: array
        items:
          type: object
          $ref: '#/definitions/Market'
        description: From 1 to 10,000.
  CheckMarketsResponse:
    type: object
  CheckRestartRequest:
    type: object
  CheckRestartResponse:
    type: object
    properties:
      release:
        type: string
        description: The version of the program that is now at the node's path.
      protocol:
        $ref: '#/definitions/Protocol'
        description: What that program speaks.
  Consistency:
    type: string
    enum:
      - CONSISTENCY_UNSPECIFIED
      - CONSISTENCY_OWNER
      - CONSISTENCY_LOCAL
    default: CONSISTENCY_UNSPECIFIED
    description: |-
      Consistency says who serves a read.

       - CONSISTENCY_UNSPECIFIED: The same as CONSISTENCY_OWNER.
       - CONSISTENCY_OWNER: The owner, once it has confirmed that it still is. The read includes every
      record that was acknowledged before it was sent.
       - CONSISTENCY_LOCAL: A replica in the region that received the request. The read may lag.
  CreateMarketsRequest:
    type: object
    properties:
      markets:
        type: array
        items:
          type: object
          $ref: '#/definitions/Market'
        description: From 1 to 10,000.
  CreateMarketsResponse:
    type: object
    properties:
      markets:
        type: array
        items:
          type: object
          $ref: '#/definitions/Market'
        description: In the order asked for, and as they were when created. A halt
          may cover one that is open.
  CreateTokenRequest:
    type: object
    properties:
      token:
        $ref: '#/definitions/Token'
        description: A name that no other token has, and a role.
  CreateTokenResponse:
    type: object
    properties:
      secret:
        type: string
        description: 'What its holder sends after "Authorization: Bearer".'
  Cure:
    type: string
    enum:
      - CURE_UNSPECIFIED
      - CURE_RECOVER
      - CURE_SALVAGE
    default: CURE_UNSPECIFIED
    description: |-
      Cure is what a replica finds that its shard needs from an operator.

       - CURE_UNSPECIFIED: Nothing, or only that the silent nodes are started.
       - CURE_RECOVER: homeward recover, without the voters that have lost their data.
       - CURE_SALVAGE: homeward salvage: there is no way on that is sure to lose nothing.
  Debt:
    type: object
    properties:
      account:
        type: string
      amount:
        type: string
        format: int64
        description: What it owes now, having spent money that was lost, or a payout
          that was then reversed.
      refunded:
        type: string
        format: int64
        description: All that it was ever refunded for bets and reversals which were
          accepted, or may have been, and could not be rebuilt.
      reversed:
        type: string
        format: int64
        description: All that was ever taken back from it, of releases and payouts
          which could not be.
      fromReversals:
        type: boolean
        description: All of amount is from payouts that ReversePayout took back, so
          no money was lost.
    description: Debt is what one account owes, and what salvages and restores have
      cost it.
  DepositRequest:
    type: object
    properties:
      account:
        type: string
        description: |-
          north.NAME or south.NAME, where NAME is [A-Za-z0-9_-]{1,48}. The prefix is the
          region that owns the account whenever it can.
      requestId:
        type: string
        description: '[A-Za-z0-9_.:-]{1,64}. A retry repeats it, with the same amount.'
      amount:
        type: string
        format: int64
        description: In minor units, and positive.
  Disk:
    type: object
    properties:
      incarnation:
        type: string
        format: uint64
        description: Drawn anew whenever the disk is found to be empty, damaged or
          old.
      mark:
        type: string
        format: uint64
        description: Counts the syncs of this incarnation.
      found:
        type: string
        description: |-
          How it was found at boot: intact, empty, damaged, partly damaged or old. A
          partly damaged disk keeps its incarnation, and only some replicas lose data.
      logBytes:
        type: string
        format: int64
        description: The log entries that it keeps.
      budgetBytes:
        type: string
        format: int64
        description: |-
          The most that a witness may keep: `witness_budget`, or less if its disk has
          no room for that. Zero in a region.
      verified:
        type: boolean
        description: |-
          The whole log has been read back since boot, and no damage has been found
          since. Until then, none of the node's replicas counts as a copy.
      verifiedBytes:
        type: string
        format: int64
        description: How much of the log has been read back, out of how much.
      verifyBytes:
        type: string
        format: int64
      freeBytes:
        type: string
        format: int64
        description: The free space on the file system of the data directory.
      sizeBytes:
        type: string
        format: int64
        description: The size of that file system.
      reserveBytes:
        type: string
        format: int64
        description: The free space that bets may not use.
      full:
        type: boolean
        description: |-
          Only the reserve is left, or a witness has spent its budget. Bets that need
          this node are refused until there is room.
      damagedEntries:
        type: string
        format: int64
        description: Entries of the log that are damaged, and wait for a copy from
          a peer.
      damagedRuns:
        type: string
        format: int64
        description: Files of the index that are damaged, and are being rebuilt from
          the log.
      fullIn:
        type: string
        description: How long until it is full, at its recent rate. Absent if it is
          not filling.
      lastingHoles:
        type: boolean
        description: It would be verified, but for damaged entries of which no copy
          has come for a long time.
    description: Disk describes a node's storage.
  DrainNodeRequest:
    type: object
    properties:
      name:
        type: string
  DrainNodeResponse:
    type: object
  EmptyRegionRequest:
    type: object
    properties:
      region:
        type: string
        description: north or south.
  EmptyRegionResponse:
    type: object
  Entry:
    type: object
    properties:
      account:
        type: string
      position:
        type: string
        format: uint64
        description: Counts the account's entries from 1, with no gaps.
      epoch:
        type: string
        format: uint64
        description: The ownership under which it was decided. It never falls as position
          rises.
      requestId:
        type: string
        description: With a market, it is that of the record there.
      kind:
        $ref: '#/definitions/EntryKind'
      amount:
        type: string
        format: int64
        description: |-
          In minor units, and never negative: kind says which way it went. It moved only
          if the outcome is accepted.
      outcome:
        $ref: '#/definitions/Outcome'
        description: |-
          An accepted debit says only that the money was taken. The market's record says
          what became of the bet, and a refund follows if that is not accepted.
      reason:
        $ref: '#/definitions/Reason'
        description: Why it was rejected.
      market:
        type: string
        description: For a debit, a refund, a credit or a reversal.
      balance:
        type: string
        format: int64
        description: What could be spent afterwards.
      decidedAt:
        type: string
        format: date-time
        description: By the clock of the account's owner, to the microsecond.
      bet:
        $ref: '#/definitions/Bet'
        description: 'For a debit: the bet''s terms, as are ref, market_version and
          not_after.'
      askedBy:
        type: string
        description: 'For a deposit, a withdrawal or a change of status or limit:
          the name of the token that asked for it first.'
      status:
        $ref: '#/definitions/AccountStatus'
        description: |-
          For a change of status: the status that was asked for, except that a reopen which
          leaves another exclusion or freeze in force has the status that is left.
      version:
        type: string
        format: uint64
        description: 'For a change of status: the account''s version afterwards.'
      accountVersion:
        type: string
        format: uint64
        description: 'For a change of status: the version that its request named,
          if any.'
      recordKind:
        $ref: '#/definitions/RecordKind'
        description: |-
          With a market: the kind of the record there, which is a bet, a release, a payout or a reversal.
          Market, account, request id and this make that record's key.
      betRequestId:
        type: string
        description: 'For the credit of a release: the request id of its bet.'
      cause:
        $ref: '#/definitions/ReleaseCause'
        description: 'For the credit of a release: why the money came back.'
      ref:
        type: string
      marketVersion:
        type: string
        format: uint64
      notAfter:
        type: string
        format: date-time
      debt:
        type: string
        format: int64
        description: What the account owed afterwards. If this is not zero, balance
          is.
      rebuilt:
        type: boolean
        description: No client asked for this entry. After a salvage or a restore,
          it was written to agree with the market.
      beginsStop:
        type: boolean
        description: 'For an accepted exclusion or freeze: as Record.begins_stop.'
      endsStop:
        type: string
        format: uint64
        description: 'For an accepted change of status after which the account is
          not open: as Record.ends_stop.'
      limit:
        $ref: '#/definitions/LimitChange'
        description: 'For a change of limit: which one, and what was asked for. No
          money moves, so the entry''s own amount is zero.'
      until:
        type: string
        format: date-time
        description: 'For an exclusion: the time before which it cannot be ended,
          if it has one.'
      resent:
        type: boolean
        description: It was sent again after a salvage or a restore. So a deposit
          was let past a limit or an exclusion, or a withdrawal left a debt.
      payoutRequestId:
        type: string
        description: 'For the reversal of a payout: that payout''s request id.'
    description: Entry is one line of a funded account's statement. It never changes.
  EntryKind:
    type: string
    enum:
      - ENTRY_KIND_UNSPECIFIED
      - ENTRY_KIND_DEPOSIT
      - ENTRY_KIND_WITHDRAWAL
      - ENTRY_KIND_DEBIT
      - ENTRY_KIND_REFUND
      - ENTRY_KIND_CREDIT
      - ENTRY_KIND_STATUS_CHANGE
      - ENTRY_KIND_RESOLVE
      - ENTRY_KIND_REVERSAL
      - ENTRY_KIND_LIMIT_CHANGE
    default: ENTRY_KIND_UNSPECIFIED
    description: |-
      EntryKind says what made an entry.

       - ENTRY_KIND_DEBIT: A bet's liability left the account.
       - ENTRY_KIND_REFUND: A debit came back, because its bet was rejected or aborted. Or else a reversal did,
      because a salvage or a restore left it with no record.
       - ENTRY_KIND_CREDIT: A release or a payout arrived from a market's escrow.
       - ENTRY_KIND_STATUS_CHANGE: The account was excluded, frozen or reopened.
       - ENTRY_KIND_RESOLVE: A resolve claimed the key before any other request did. Its outcome is aborted.
       - ENTRY_KIND_REVERSAL: A credit was taken back, because its payout was reversed, or because a salvage or a restore
      left it with no release or payout. What the account had already spent is a debt.
       - ENTRY_KIND_LIMIT_CHANGE: A limit was set, changed or lifted.
  EntryReceipt:
    type: object
    properties:
      entry:
        $ref: '#/definitions/Entry'
      durableIn:
        type: array
        items:
          type: string
        description: The two or more sites that have synced the entry.
    description: EntryReceipt answers a deposit, a withdrawal or a change of status
      or limit, or a resolve of one.
  ErrorCode:
    type: string
    enum:
      - ERROR_CODE_UNSPECIFIED
      - ERROR_CODE_INVALID_ARGUMENT
      - ERROR_CODE_NOT_FOUND
      - ERROR_CODE_ALREADY_EXISTS
      - ERROR_CODE_PERMISSION_DENIED
      - ERROR_CODE_RESOURCE_EXHAUSTED
      - ERROR_CODE_FAILED_PRECONDITION
      - ERROR_CODE_UNAVAILABLE
    default: ERROR_CODE_UNSPECIFIED
    description: |-
      ErrorCode holds the gRPC status codes that an item can get, under gRPC's numbers.

       - ERROR_CODE_INVALID_ARGUMENT: Final: the item is malformed.
       - ERROR_CODE_NOT_FOUND: Only for a read: there is no such market or account yet.
       - ERROR_CODE_ALREADY_EXISTS: Final: the key was used with other terms.
       - ERROR_CODE_PERMISSION_DENIED: Final, and only on MoveFunds: the token's role does not allow this kind of item.
       - ERROR_CODE_RESOURCE_EXHAUSTED: Undecided: a queue was full.
       - ERROR_CODE_FAILED_PRECONDITION: Final: a read's page has a kind of record that needs all_kinds, or the item needs a protocol that is not yet in force.
       - ERROR_CODE_UNAVAILABLE: Undecided: no owner could be reached in time.
  Flow:
    type: object
    properties:
      count:
        type: string
        format: uint64
      sum:
        type: string
        format: uint64
      hash:
        type: string
        format: uint64
        description: The sum of a hash of each one's key and amount.
    description: Flow sums up some transfers. Each number wraps around at 2^64.
  Flows:
    type: object
    properties:
      shard:
        type: string
        description: The other shard.
      stakes:
        $ref: '#/definitions/Flow'
        description: Bets accepted from its accounts.
      debits:
        $ref: '#/definitions/Flow'
        description: Debits for its markets, less refunds.
      draws:
        $ref: '#/definitions/Flow'
        description: Releases, payouts and reversals accepted for its accounts. A
          reversal lowers the sum.
      credits:
        $ref: '#/definitions/Flow'
        description: The arrivals of those from its markets, less any that were undone
          after a loss.
    description: |-
      Flows sums up one shard's halves of its transfers with another. When none is open,
      the stakes of each equal the debits of the other, and its draws the other's credits.
  Follower:
    type: object
    properties:
      node:
        type: string
      synced:
        type: string
        format: uint64
        description: The index up to which it holds the owner's log.
      healthy:
        type: boolean
        description: Vouched for, answering and up to date.
    description: Follower is what an owner knows of another replica.
  Generation:
    type: object
    properties:
      id:
        type: string
        description: 16 hex digits.
      kind:
        $ref: '#/definitions/GenerationKind'
      madeAt:
        type: string
        format: date-time
        description: When it was made, by the operator's clock. Absent for an upgraded
          cluster.
      without:
        type: array
        items:
          type: string
        description: The nodes that a salvage gave up.
      halt:
        type: string
        description: The halt that it began with, if any.
      verifiedThrough:
        type: string
        format: date-time
        description: |-
          Each shard was kept up to some record, with none missing before it. This is the time of the
          earliest such record. Bets that were answered after it may have been given up. Absent if
          some shard kept no record, since that one is verified through no time at all.
      newestKept:
        type: string
        format: date-time
        description: The time of the latest such record.
      earlier:
        type: array
        items:
          type: object
          $ref: '#/definitions/Generation'
        description: The generations that it descends from, oldest first. Those list
          none themselves.
      shardsWithoutRecords:
        type: integer
        format: int64
        description: How many shards kept no record. Any bet that they ever took was
          given up.
      withoutRecords:
        type: array
        items:
          type: string
        description: Their names. An earlier generation lists none.
    description: Generation names one history of the ledger. Only homeward found,
      salvage and restore make one.
  GenerationKind:
    type: string
    enum:
      - GENERATION_KIND_UNSPECIFIED
      - GENERATION_KIND_UPGRADED
      - GENERATION_KIND_FOUNDED
      - GENERATION_KIND_SALVAGED
      - GENERATION_KIND_RESTORED
    default: GENERATION_KIND_UNSPECIFIED
    description: |-
      GenerationKind says how a generation began.

       - GENERATION_KIND_UPGRADED: The cluster is older than generations.
       - GENERATION_KIND_FOUNDED: By homeward found.
       - GENERATION_KIND_SALVAGED: By homeward salvage.
       - GENERATION_KIND_RESTORED: By homeward restore.
  GetBetRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
      requestId:
        type: string
      kind:
        $ref: '#/definitions/RecordKind'
        description: 'Whose key it is: a bet''s (the default), a cancel''s, a release''s,
          a payout''s or a reversal''s.'
      withRemaining:
        type: boolean
        description: Asks for remaining too, of a bet or a payout. The market's owner
          then answers, as for CONSISTENCY_OWNER.
  GetBetResponse:
    type: object
    properties:
      record:
        $ref: '#/definitions/Record'
      remaining:
        type: string
        format: int64
        description: 'Only for with_remaining: the bet''s liability that has not been
          released, or the payout''s amount unless it has been reversed.'
  GetEntryRequest:
    type: object
    properties:
      account:
        type: string
      requestId:
        type: string
  GetEntryResponse:
    type: object
    properties:
      entry:
        $ref: '#/definitions/Entry'
  GetStatusRequest:
    type: object
    properties:
      routesOnly:
        type: boolean
        description: Leave out replicas, peers and disk, which routing does not need.
  GetStatusResponse:
    type: object
    properties:
      node:
        type: string
        description: The node that answers.
      ready:
        type: boolean
        description: |-
          What /readyz says: send bets here. The first time in a boot, its replicas must have
          caught up, and it must reach an owner for every shard. After that it must reach
          some. It is not slow, stopping, draining, out of disk, or in an emptied region.
      cluster:
        type: string
        description: The cluster's id.
      shardsPerHome:
        type: integer
        format: int64
        description: The market HOME.NAME is in the shard HOME/(xxh3_64(NAME) mod
          shards_per_home).
      copies:
        type: integer
        format: int64
        description: Full replicas of a shard in each region.
      nodes:
        type: array
        items:
          type: object
          $ref: '#/definitions/Node'
        description: Every member, the witness included.
      routes:
        type: array
        items:
          type: object
          $ref: '#/definitions/Route'
        description: One for every shard.
      replicas:
        type: array
        items:
          type: object
          $ref: '#/definitions/Replica'
        description: This node's own. At the witness, this is the table of grants.
      peers:
        type: array
        items:
          type: object
          $ref: '#/definitions/Peer'
      disk:
        $ref: '#/definitions/Disk'
      emptied:
        type: string
        description: The region that has been emptied for maintenance, if any.
      registryPosition:
        type: string
        format: uint64
        description: Grows with each change to nodes or emptied. Believe the node
          with the highest.
      boot:
        type: string
        format: uint64
        description: Tells this run of the node from every other.
      release:
        type: string
        description: The version of its program.
      origin:
        $ref: '#/definitions/Origin'
        description: Only in a cluster that was restored from a backup, and not at
          the witness.
      neverStandsIn:
        type: boolean
        description: Its stand_in_after is "never", so its shards take bets only while
          both regions run.
      notReady:
        type: string
        description: Unless it is ready, why not.
      speed:
        $ref: '#/definitions/Speed'
      mayBeOld:
        type: array
        items:
          type: string
        description: |-
          The shards whose replicas here have neither caught up nor retired since it started, even
          if they have moved away. Its disk may be an old one, so those do not have every copy.
      removedNodes:
        type: array
        items:
          type: string
        description: The names of former members.
      removedAt:
        type: array
        items:
          type: string
          format: date-time
        description: When each of those was removed, or 1970 if that is unknown. A
          node that takes such a name needs a certificate that is dated no earlier.
      protocol:
        $ref: '#/definitions/Protocol'
      generation:
        $ref: '#/definitions/Generation'
        description: The history that its disk belongs to. Absent while the disk is
          empty, and with routes_only.
      nextGeneration:
        $ref: '#/definitions/Generation'
        description: One that it has saved for homeward found or homeward salvage,
          and has yet to begin.
      stopped:
        type: boolean
        description: One of those commands has stopped it. It neither votes nor answers.
      givenUpBy:
        type: array
        items:
          type: string
        description: Peers that have shown it a later generation, which a salvage
          began without it. It neither votes nor answers.
      registryLost:
        type: boolean
        description: Its homeward.registry was lost or damaged. Until it reaches the
          registry's owner, it takes no part in a recovery or a salvage.
      archive:
        $ref: '#/definitions/Archive'
        description: Absent if its site has no store.
      backupAge:
        type: string
        description: Since the start of the last backup that it was told is saved.
          Absent if it has heard of none since it started.
      certificateEnds:
        type: string
        format: date-time
        description: When the certificate that it shows its peers ends. Absent with
          routes_only.
      judgesCertificatesAt:
        type: string
        format: date-time
        description: The time by which it judges its peers' certificates. It refuses
          one that ended earlier. Absent with routes_only.
  Grant:
    type: object
    properties:
      epoch:
        type: string
        format: uint64
      owner:
        type: string
      voters:
        type: array
        items:
          type: string
    description: 'Grant is the first record of an epoch: who owns the shard, and by
      whose votes.'
  HaltRecord:
    type: object
    properties:
      shard:
        type: string
      halt:
        type: string
        description: The halt's id.
      resume:
        type: boolean
        description: True for its end. The shard stays halted while any other halt
          is in force.
      afterRecords:
        type: integer
        format: int64
        description: How many of the same message's records come before it.
      epoch:
        type: string
        format: uint64
      decidedAt:
        type: string
        format: date-time
      askedBy:
        type: string
        description: As in Halt.
      leap:
        type: string
        format: uint64
        description: |-
          Zero, unless a salvage or a restore made the halt. It is also added to the
          first version of each market that the shard creates later.
    description: |-
      HaltRecord is the beginning or the end of a halt, in one shard. It raises the
      version of every open or suspended market of that shard by 1 + leap.
  HaltRequest:
    type: object
    properties:
      halt:
        type: string
        description: 'The halt''s id: [A-Za-z0-9_-]{1,64}. Draw a new one for each
          halt. A retry repeats it.'
      allowPartial:
        type: boolean
        description: |-
          Name the shards that gave no answer in undecided. Otherwise one such shard makes
          the call undecided. Either way, the other shards are halted.
  HaltResponse:
    type: object
    properties:
      undecided:
        type: array
        items:
          type: string
        description: |-
          The shards that may still take bets, such as north/7. Send the request again, in the
          other region. A shard is done once any answer has left it out.
      full:
        type: array
        items:
          type: string
        description: Those of undecided that have 64 halts already. They take no bets,
          and no other halt until one is ended.
  Item:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
      requestId:
        type: string
      bet:
        $ref: '#/definitions/Bet'
      marketVersion:
        type: string
        format: uint64
      notAfter:
        type: string
        format: date-time
      tag:
        type: string
        format: uint64
        description: |-
          Comes back on the answer, and means nothing to the server. It is optional,
          because every answer also names its key.
      resolve:
        type: boolean
        description: Resolve the key, as ResolveBet does. Give only the key, its kind
          and a tag.
      ref:
        type: string
      sentAt:
        type: string
        format: date-time
      kind:
        $ref: '#/definitions/RecordKind'
        description: |-
          On PlaceBets, a bet (the default) or a cancel. On MoveFunds, a release, a payout, a reversal or
          RECORD_KIND_ENTRY, which an item that has an entry_kind may leave out.
      betRequestId:
        type: string
      cause:
        $ref: '#/definitions/ReleaseCause'
      amount:
        type: string
        format: int64
      wholeMarket:
        type: boolean
      entryKind:
        $ref: '#/definitions/EntryKind'
        description: 'On MoveFunds: a deposit, a withdrawal, or a change of status
          or limit. Such an item has no market.'
      status:
        $ref: '#/definitions/AccountStatus'
      accountVersion:
        type: string
        format: uint64
      payoutRequestId:
        type: string
      until:
        type: string
        format: date-time
      limitKind:
        $ref: '#/definitions/LimitKind'
        description: The kind and period of SetAccountLimitRequest, whose amount is
          above.
      limitPeriod:
        $ref: '#/definitions/LimitPeriod'
    description: |-
      Item is one request on a stream. Its fields are those of the single call for
      its kind. It is invalid if it has any that the call lacks.
  ItemError:
    type: object
    properties:
      code:
        $ref: '#/definitions/ErrorCode'
      message:
        type: string
      retryAfter:
        type: string
        description: 'Set if the item is undecided: how soon it is worth sending again.'
      market:
        type: string
        description: The item's key.
      account:
        type: string
      requestId:
        type: string
      kind:
        $ref: '#/definitions/RecordKind'
        description: Set for a cancel, a release, a payout, a reversal or an entry.
    description: ItemError is the error that an item would have got as a call of its
      own.
  Limit:
    type: object
    properties:
      kind:
        $ref: '#/definitions/LimitKind'
      period:
        $ref: '#/definitions/LimitPeriod'
      amount:
        type: string
        format: int64
      used:
        type: string
        format: int64
        description: Since the period began, or since the limit was first set if that
          is later. A net loss is negative if the account has won.
      remaining:
        type: string
        format: int64
        description: The largest deposit or liability that this limit would now let
          through.
      resetsAt:
        type: string
        format: date-time
        description: When the period ends.
      pending:
        $ref: '#/definitions/LimitChange'
        description: A rise or a lifting that waits for its cooling-off.
    description: Limit is one of an account's limits, in the period that holds the
      time of the read.
  LimitChange:
    type: object
    properties:
      kind:
        $ref: '#/definitions/LimitKind'
      period:
        $ref: '#/definitions/LimitPeriod'
      amount:
        type: string
        format: int64
        description: Absent if the limit was lifted.
      appliesAt:
        type: string
        format: date-time
        description: 'For a rise or a lifting: when its cooling-off ends. Anything
          else applied at once.'
    description: LimitChange is what an entry did to one of its account's limits.
  LimitKind:
    type: string
    enum:
      - LIMIT_KIND_UNSPECIFIED
      - LIMIT_KIND_DEPOSIT
      - LIMIT_KIND_STAKE
      - LIMIT_KIND_LOSS
    default: LIMIT_KIND_UNSPECIFIED
    description: |-
      LimitKind says what a limit bounds.

       - LIMIT_KIND_DEPOSIT: Accepted deposits. A withdrawal gives no room back.
       - LIMIT_KIND_STAKE: The liabilities of bets, less those that were refunded.
       - LIMIT_KIND_LOSS: The same, less releases and payouts, and plus reversals. An open bet counts as lost.
  LimitPeriod:
    type: string
    enum:
      - LIMIT_PERIOD_UNSPECIFIED
      - LIMIT_PERIOD_DAY
      - LIMIT_PERIOD_WEEK
      - LIMIT_PERIOD_MONTH
    default: LIMIT_PERIOD_UNSPECIFIED
    description: |-
      LimitPeriod says when a limit's count begins again. The periods are those of the calendar, in UTC.

       - LIMIT_PERIOD_WEEK: From Monday.
  ListActionsRequest:
    type: object
    properties:
      after:
        type: string
        format: uint64
        description: Return only the actions beyond this position.
  ListActionsResponse:
    type: object
    properties:
      actions:
        type: array
        items:
          type: object
          $ref: '#/definitions/Action'
        description: Up to 500. An empty page is the end.
  ListHaltsRequest:
    type: object
  ListHaltsResponse:
    type: object
    properties:
      halts:
        type: array
        items:
          type: object
          $ref: '#/definitions/v1.Halt'
        description: Oldest first.
      unreachable:
        type: array
        items:
          type: string
        description: The shards that could not be asked. They may have other halts.
      fundsOnHold:
        type: boolean
        description: Some shard still waits for ResumeFunds, after a salvage or a
          restore.
  ListMarketsRequest:
    type: object
    properties:
      prefix:
        type: string
        description: Lists only the markets whose ids start with this, such as "north.tennis-".
      after:
        type: string
        description: The page starts after this id. Give the last page's next_after.
      limit:
        type: integer
        format: int64
        description: The most markets to return, up to 10,000. Zero means 1,000.
      allowPartial:
        type: boolean
        description: |-
          Leave out the shards that cannot answer, and name them in unreachable.
          Otherwise one such shard makes the call undecided.
      skip:
        type: array
        items:
          type: string
        description: |-
          With allow_partial, shards to name in unreachable without asking them. Each page
          can wait 2 s for one that cannot answer, so give those that an earlier page named.
  ListMarketsResponse:
    type: object
    properties:
      markets:
        type: array
        items:
          type: object
          $ref: '#/definitions/Market'
        description: There may be fewer than the limit, even if more are to come.
      nextAfter:
        type: string
        description: Where the next page starts. Empty on the last page.
      unreachable:
        type: array
        items:
          type: string
        description: The shards whose markets are missing from this page, such as
          north/7.
      listedAt:
        type: string
        format: date-time
        description: When the page was complete, by the clock of the node that answered.
  ListTokensRequest:
    type: object
  ListTokensResponse:
    type: object
    properties:
      tokens:
        type: array
        items:
          type: object
          $ref: '#/definitions/Token'
        description: Those of the configuration, and then the others in the order
          of their making.
      configured:
        type: array
        items:
          type: string
        description: |-
          The names of all the tokens in this node's configuration, even those that are revoked.
          It would accept them again if its disk were emptied.
  LogEnd:
    type: object
    properties:
      last:
        type: string
        format: uint64
        description: Its index.
      epoch:
        type: string
        format: uint64
        description: Its epoch.
    description: The last entry of a log. Both fields are zero if it is empty.
  LogEntry:
    type: object
    properties:
      shard:
        type: integer
        format: int64
        description: North's shards count from 0, and South's follow them.
      epoch:
        type: string
        format: uint64
      data:
        type: string
        format: byte
        description: In the log's own format, which holds the entry's link in the
          hash chain.
      index:
        type: string
        format: uint64
        description: It counts a shard's entries from 1.
    description: LogEntry is one entry of a shard's log.
  Market:
    type: object
    properties:
      id:
        type: string
        description: |-
          north.NAME or south.NAME, where NAME is [a-z0-9_.-]{1,48}. The prefix is the
          region that owns the market whenever it can.
      selections:
        type: integer
        format: int64
        description: How many selections there are to bet on.
      minStake:
        type: string
        format: int64
      maxStake:
        type: string
        format: int64
      maxLiability:
        type: string
        format: int64
        description: Caps the sum of one account's accepted liabilities, less their
          releases.
      status:
        $ref: '#/definitions/MarketStatus'
        description: 'In a request: open, which is the default, or suspended.'
      version:
        type: string
        format: uint64
        description: Set in answers, and ignored in requests.
      blanket:
        type: boolean
        description: Set in a list, if the market's only suspension is a blanket one,
          of one token and series. Ignored in requests.
      halted:
        type: boolean
        description: Set in a list, if the market is suspended only because of a halt.
          Ignored in requests.
      removedSelections:
        type: array
        items:
          type: integer
          format: int64
        description: 'Set in a list: the selections that amendments have removed.
          A request must leave it out.'
      fundedOnly:
        type: boolean
        description: Reject bets from plain accounts.
      suspensions:
        type: array
        items:
          type: object
          $ref: '#/definitions/Suspension'
        description: 'Set in a list: see ReadMarketResponse.suspensions. Ignored in
          requests.'
    description: Market is a market's id and rules. A limit of zero is no limit.
  MarketStatus:
    type: string
    enum:
      - MARKET_STATUS_UNSPECIFIED
      - MARKET_STATUS_OPEN
      - MARKET_STATUS_SUSPENDED
      - MARKET_STATUS_CLOSED
    default: MARKET_STATUS_UNSPECIFIED
    description: |-
      MarketStatus says whether a market takes bets.

       - MARKET_STATUS_UNSPECIFIED: In a read: the market has records, all refusals, but was never created.
       - MARKET_STATUS_CLOSED: A closed market never opens again.
  MoveShardRequest:
    type: object
    properties:
      shard:
        type: string
        description: Such as north/3.
      node:
        type: string
        description: Such as north-2. Leave it out to undo the shard's move.
  MoveShardResponse:
    type: object
  Node:
    type: object
    properties:
      name:
        type: string
      site:
        type: string
      url:
        type: string
      draining:
        type: boolean
        description: Its replicas are moving to its neighbours, or have moved.
    description: Node says where clients reach a node.
  NoteBackupRequest:
    type: object
    properties:
      age:
        type: string
        description: How long ago the backup began. It is required, and may not be
          negative.
  NoteBackupResponse:
    type: object
  ObeyRequest:
    type: object
    properties:
      step:
        type: string
        format: byte
        description: The step, as JSON.
  ObeyResponse:
    type: object
    properties:
      reply:
        type: string
        format: byte
        description: The node's reply, as JSON.
  Origin:
    type: object
    properties:
      cluster:
        type: string
        description: The id of the cluster that was backed up.
      completeBefore:
        type: string
        format: date-time
        description: |-
          Every record that it acknowledged before this time was restored, and so may
          some later ones have been. The clock is that of the machine that took the backup.
      shards:
        type: array
        items:
          type: object
          $ref: '#/definitions/RestoredShard'
        description: One for every shard.
      suspended:
        type: string
        format: uint64
        description: How many markets were open in the backup. The restore stopped
          their bets.
    description: Origin says which backup a cluster was restored from, and how far
      that reached.
  Outcome:
    type: string
    enum:
      - OUTCOME_UNSPECIFIED
      - OUTCOME_ACCEPTED
      - OUTCOME_REJECTED
      - OUTCOME_ABORTED
    default: OUTCOME_UNSPECIFIED
    description: |-
      Outcome is what became of a request. Every outcome is final.

       - OUTCOME_ABORTED: A resolve claimed the key before any bet did, so no bet ever will.
  Overdraft:
    type: object
    properties:
      market:
        type: string
      amount:
        type: string
        format: int64
    description: Overdraft is what a market has paid out beyond the stakes that a
      salvage or a restore has left it.
  PayOutRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
        description: Who is paid. It need not have bet on the market.
      requestId:
        type: string
      amount:
        type: string
        format: int64
        description: In minor units, and positive.
  Peer:
    type: object
    properties:
      node:
        type: string
      heard:
        type: boolean
        description: It is being heard now, by some path.
      silent:
        type: string
        description: Since it was last heard, or since this node started.
      via:
        type: string
        description: |-
          The node that passes frames on to it, while the direct link is cut or late.
          Otherwise empty.
      linkCut:
        type: boolean
        description: The direct link carries nothing, one way or both.
      late:
        type: boolean
        description: Frames to it are late, and no path does better.
      roundTrip:
        type: string
        description: By the path in use.
      speed:
        $ref: '#/definitions/Speed'
        description: As it last described itself.
      otherGeneration:
        type: string
        description: The id of its generation, if that is not this node's. They then
          exchange nothing else.
      metSecondLedger:
        type: boolean
        description: It has stopped because an owner contradicted its committed entries.
          This node forgets that at a restart.
    description: Peer is another node, as heard from this one.
  PlaceBetRequest:
    type: object
    properties:
      market:
        type: string
        description: north.NAME or south.NAME, where NAME is [a-z0-9_.-]{1,48}.
      account:
        type: string
        description: |-
          A plain account is [A-Za-z0-9_-]{1,64}. A funded one, which pays for its bets, is
          north.NAME or south.NAME, where NAME is [A-Za-z0-9_-]{1,48}.
      requestId:
        type: string
        description: '[A-Za-z0-9_.:-]{1,64}. The client chooses it, and repeats it
          in every retry.'
      bet:
        $ref: '#/definitions/Bet'
      marketVersion:
        type: string
        format: uint64
        description: If not zero, reject the bet unless the market is at this version.
      notAfter:
        type: string
        format: date-time
        description: If set, reject the bet if it is decided later than this.
      ref:
        type: string
        description: |-
          Optional, and [A-Za-z0-9_.:-]{1,64}: for the operator's own use, such as the
          accumulator that the bet is a leg of. It is a term, so a retry repeats it.
      sentAt:
        type: string
        format: date-time
        description: Accepted, and ignored. A sender's clock proves nothing of the
          owner's.
  PlaceBetResponse:
    type: object
    properties:
      record:
        $ref: '#/definitions/Record'
      durableIn:
        type: array
        items:
          type: string
        description: 'The two or more sites that have synced the record: north, south,
          witness.'
  PlaceBetsRequest:
    type: object
    properties:
      items:
        type: array
        items:
          type: object
          $ref: '#/definitions/Item'
        description: At most 10,000.
      wantsCredits:
        type: boolean
        description: Asks for credits and silent_shards in every later response of
          this stream.
  PlaceBetsResponse:
    type: object
    properties:
      answers:
        type: array
        items:
          type: object
          $ref: '#/definitions/Answer'
      credits:
        type: integer
        format: int64
        description: |-
          The allowance: how many items the stream may have unanswered from now on, if it has set wants_credits.
          A client that sends more gets resource_exhausted for those that the node's line has no room for.
      silentShards:
        type: array
        items:
          type: integer
          format: int64
        description: |-
          The shards for which the node hears no owner, in order. They count from 0, North's
          first. Items that wait for those do not count against the allowance, up to twice its size.
  Protocol:
    type: object
    properties:
      inForce:
        type: integer
        format: int64
        description: The newest that the cluster uses. It rises once every member
          speaks a newer one.
      oldest:
        type: integer
        format: int64
        description: The program speaks these, and those between.
      newest:
        type: integer
        format: int64
    description: Protocol gives versions of the protocol between nodes. It does not
      concern clients.
  ReadAccountAnswer:
    type: object
    properties:
      reading:
        $ref: '#/definitions/ReadAccountResponse'
      tag:
        type: string
        format: uint64
        description: The item's tag.
      error:
        $ref: '#/definitions/ItemError'
    description: ReadAccountAnswer holds either a reading or an error.
  ReadAccountItem:
    type: object
    properties:
      account:
        type: string
      after:
        type: string
        format: uint64
      limit:
        type: integer
        format: int64
      consistency:
        $ref: '#/definitions/Consistency'
      tag:
        type: string
        format: uint64
        description: Comes back on the answer, which has no other way to name its
          read.
      newestFirst:
        type: boolean
      since:
        type: string
        format: date-time
      before:
        type: string
        format: date-time
    description: ReadAccountItem is one read on a stream. But for the tag, its fields
      are those of ReadAccountRequest.
  ReadAccountRequest:
    type: object
    properties:
      account:
        type: string
      after:
        type: string
        format: uint64
        description: The page starts after this position, in the order of reading.
          So to read on, give that of the last entry.
      limit:
        type: integer
        format: int64
        description: The most entries to return, from 0 to 1,000.
      consistency:
        $ref: '#/definitions/Consistency'
      newestFirst:
        type: boolean
        description: Read from the newest entry backwards.
      since:
        type: string
        format: date-time
        title: Return only entries that were decided at or after this time,
      before:
        type: string
        format: date-time
        description: and before this one.
  ReadAccountResponse:
    type: object
    properties:
      balance:
        type: string
        format: int64
        description: What can be spent.
      held:
        type: string
        format: int64
        description: Debited for bets that the account does not yet know to be decided.
          It is no part of balance.
      status:
        $ref: '#/definitions/AccountStatus'
        description: Frozen while the account has a debt, whatever status it was given.
      version:
        type: string
        format: uint64
        description: Each change of status bumps it.
      epoch:
        type: string
        format: uint64
        description: The ownership under which the read was served.
      position:
        type: string
        format: uint64
        description: Of the account's newest entry, whatever page is returned.
      servedBy:
        type: string
        description: The name of the node that served the read.
      authoritative:
        type: boolean
        description: True only for a confirmed owner read.
      entries:
        type: array
        items:
          type: object
          $ref: '#/definitions/Entry'
      debt:
        type: string
        format: int64
        description: What the account has spent of money that a salvage or a restore
          lost. Money that comes in pays it first.
      opened:
        type: boolean
        description: 'It has had a deposit, and so can be paid. A name may have a
          statement before that: it may have been excluded, or misspelt in a withdrawal.'
      restrictions:
        type: array
        items:
          type: object
          $ref: '#/definitions/Restriction'
        description: 'The exclusions and freezes in force, oldest first and freezes
          last. Empty if the only one is from before protocol 13: version ends that.'
      limits:
        type: array
        items:
          type: object
          $ref: '#/definitions/Limit'
        description: The limits in force, by kind and then period.
  ReadAccountsRequest:
    type: object
    properties:
      items:
        type: array
        items:
          type: object
          $ref: '#/definitions/ReadAccountItem'
        description: At most 10,000.
  ReadAccountsResponse:
    type: object
    properties:
      answers:
        type: array
        items:
          type: object
          $ref: '#/definitions/ReadAccountAnswer'
  ReadAnswer:
    type: object
    properties:
      reading:
        $ref: '#/definitions/ReadMarketResponse'
      tag:
        type: string
        format: uint64
        description: The item's tag.
      error:
        $ref: '#/definitions/ItemError'
    description: ReadAnswer holds either a reading or an error.
  ReadFeedRequest:
    type: object
    properties:
      after:
        type: string
        description: The cursor of the last message that was dealt with. Empty for
          the beginning.
      follow:
        type: boolean
        description: |-
          Never end. Otherwise the stream ends without error once it has given every
          record that was acknowledged before the call, which each shard's owner confirms.
      end:
        type: string
        description: |-
          The end that an earlier call was given, if this call carries on for it. The stream
          then ends once it has given every record that was acknowledged before that call.
      prefix:
        type: string
        description: |-
          Only the markets whose ids begin with this, such as north.final. A cursor holds its
          prefix, part and parts, and is refused under any others.
      part:
        type: integer
        format: int64
        description: Only the markets in this one of the parts, counting from 0.
      parts:
        type: integer
        format: int64
        description: How many parts the markets are split into, up to 1,024. A market
          is always in the same one.
      fromNow:
        type: boolean
        description: |-
          If after is empty, leave out every record that was acknowledged before the call.
          Whatever is requested after the first message has come is in the stream.
      allKinds:
        type: boolean
        description: |-
          The reader looks at each record's kind. Without this the stream ends with failed_precondition
          short of its first cancel, release or payout, and the last cursor goes on once it is set.
      linger:
        type: string
        description: |-
          The least time between two messages that are not full, up to 0.5 s. With zero, each record is
          sent once it is durable, and a node that can read every shard sends a following reader a message at
          least every 50 ms. The default is zero if any of the five fields above is set, and otherwise 0.25 s.
      entries:
        type: boolean
        description: |-
          Give the entries of funded accounts' statements too. Without this the cursor passes over them.
          Prefix, part and parts then apply to each entry's account, as they do to a record's market.
      books:
        type: boolean
        description: 'With from_now and no cursor: the first message sums up the funded
          money that the stream leaves out.'
      debtsAfter:
        type: string
        description: 'With books: list the debts of only those accounts whose names
          follow this.'
  ReadFeedResponse:
    type: object
    properties:
      records:
        type: array
        items:
          type: object
          $ref: '#/definitions/Record'
      cursor:
        type: string
        description: |-
          Stands for these records and all before them. It is opaque. For exactly once,
          save it in the same transaction as whatever the records cause.
      end:
        type: string
        description: Where the stream will end. It is opaque, and comes once, unless
          the stream follows.
      halts:
        type: array
        items:
          type: object
          $ref: '#/definitions/HaltRecord'
        description: The halts and resumes, each in order with its shard's records.
          The cursor stands for these too.
      shards:
        type: array
        items:
          type: string
        description: The shard of each of the records, such as north/7, which says
          what halts cover it.
      entries:
        type: array
        items:
          type: object
          $ref: '#/definitions/Entry'
        description: |-
          Only if the request asked for them. Each account's come in order of position, with no
          gap or repeat. They have no order against records. The cursor stands for these too.
      books:
        type: array
        items:
          type: object
          $ref: '#/definitions/ShardBooks'
        description: |-
          Only if the request asked for them: the books of each shard that the stream reads, exactly as they stood before its first record.
          Beyond 2 MiB they take several messages, of which only the last has a cursor.
  ReadItem:
    type: object
    properties:
      market:
        type: string
      after:
        type: string
        format: uint64
      limit:
        type: integer
        format: int64
      consistency:
        $ref: '#/definitions/Consistency'
      tag:
        type: string
        format: uint64
        description: Comes back on the answer, which has no other way to name its
          read.
      allKinds:
        type: boolean
    description: ReadItem is one read on a stream. But for the tag, its fields are
      those of ReadMarketRequest.
  ReadLogRequest:
    type: object
    properties:
      after:
        type: string
        description: The cursor of the last message that was dealt with. Empty for
          the beginning.
      end:
        type: string
        description: As in ReadFeedRequest.
  ReadLogResponse:
    type: object
    properties:
      cursor:
        type: string
        description: Stands for these entries and all before them.
      end:
        type: string
        description: As in ReadFeedResponse.
      entries:
        type: array
        items:
          type: object
          $ref: '#/definitions/LogEntry'
        description: In order within each shard, with no gap. Those after a shard's
          last records may wait for its next.
      cluster:
        type: string
        description: The cluster's id.
      lineage:
        type: string
        format: byte
        description: The cluster's generation and those that it comes down from, as
          a restore needs them. It is opaque, and comes once, with the cluster's id.
  ReadMarketRequest:
    type: object
    properties:
      market:
        type: string
      after:
        type: string
        format: uint64
        description: The page starts after this position.
      limit:
        type: integer
        format: int64
        description: The most records to return, from 0 to 1,000.
      consistency:
        $ref: '#/definitions/Consistency'
      allKinds:
        type: boolean
        description: |-
          Says that the reader looks at each record's kind. Without it, a page that has a
          cancel, a release, a payout or a reversal is failed_precondition, so that none is taken for a bet.
  ReadMarketResponse:
    type: object
    properties:
      status:
        $ref: '#/definitions/MarketStatus'
      version:
        type: string
        format: uint64
        description: Each change to the market bumps it. Until it closes, so does
          each halt and resume.
      escrow:
        type: string
        format: int64
        description: The accepted liabilities, less the accepted releases and paid_out,
          up to position.
      epoch:
        type: string
        format: uint64
        description: The ownership under which the read was served.
      position:
        type: string
        format: uint64
        description: Of the market's newest record, whatever page is returned.
      servedBy:
        type: string
        description: The name of the node that served the read.
      authoritative:
        type: boolean
        description: True only for a confirmed owner read.
      records:
        type: array
        items:
          type: object
          $ref: '#/definitions/Record'
      rules:
        $ref: '#/definitions/Rules'
      halted:
        type: boolean
        description: The market is suspended only because of a halt, and will open
          when that ends.
      paidOut:
        type: string
        format: int64
        description: The sum of the accepted payouts up to position, less those that
          were reversed.
      fundedEscrow:
        type: string
        format: int64
        description: The part of escrow that came from funded accounts, and can go
          only to them.
      suspensions:
        type: array
        items:
          type: object
          $ref: '#/definitions/Suspension'
        description: |-
          The suspensions in force, oldest first. Empty if the only one is from before protocol 13,
          or from a creation by an earlier build: version ends that.
  ReadMarketsRequest:
    type: object
    properties:
      items:
        type: array
        items:
          type: object
          $ref: '#/definitions/ReadItem'
        description: At most 10,000.
  ReadMarketsResponse:
    type: object
    properties:
      answers:
        type: array
        items:
          type: object
          $ref: '#/definitions/ReadAnswer'
  Reason:
    type: string
    enum:
      - REASON_UNSPECIFIED
      - REASON_UNKNOWN_MARKET
      - REASON_MARKET_SUSPENDED
      - REASON_MARKET_CLOSED
      - REASON_VERSION_CHANGED
      - REASON_TOO_LATE
      - REASON_UNKNOWN_SELECTION
      - REASON_BELOW_MIN_STAKE
      - REASON_ABOVE_MAX_STAKE
      - REASON_OVER_LIABILITY_CAP
      - REASON_ESCROW_FULL
      - REASON_UNKNOWN_BET
      - REASON_OVER_RELEASE
      - REASON_INSUFFICIENT_ESCROW
      - REASON_SELECTION_REMOVED
      - REASON_INVALID_AMENDMENT
      - REASON_MARKET_PAID_OUT
      - REASON_MARKET_VOIDED
      - REASON_INSUFFICIENT_FUNDS
      - REASON_ACCOUNT_FROZEN
      - REASON_FUNDED_ONLY
      - REASON_TOO_MUCH_MONEY
      - REASON_UNKNOWN_ACCOUNT
      - REASON_UNKNOWN_PAYOUT
      - REASON_ALREADY_REVERSED
      - REASON_ACCOUNT_LIMIT
    default: REASON_UNSPECIFIED
    description: |-
      Reason says why a request was rejected. Overload and handover never are one.

       - REASON_VERSION_CHANGED: The market was not at the request's market_version, or the account at its account_version.
      For a reopen: that version names no suspension, exclusion or freeze in force.
       - REASON_TOO_LATE: The request's not_after had passed.
       - REASON_ESCROW_FULL: The market's escrow would pass 2^63 - 1, or the liability or the reversal is over 10^12
      and the escrow would pass 2^62. That keeps room for ordinary bets, whatever
      the market's rules.
       - REASON_UNKNOWN_BET: A cancel or a release named no accepted bet of its account.
       - REASON_OVER_RELEASE: Less is left of the bet's liability than the release asked for, or nothing is.
       - REASON_INSUFFICIENT_ESCROW: A release or a payout is more than the escrow that came from its own kind of account, funded or plain.
       - REASON_SELECTION_REMOVED: An amendment has removed the bet's selection.
       - REASON_INVALID_AMENDMENT: The amendment does not fit the market: it has fewer selections, removes too
      many, puts min_stake above max_stake, or caps a market that has no cap.
       - REASON_MARKET_PAID_OUT: A market cannot be voided while it has a payout that has not been reversed.
       - REASON_MARKET_VOIDED: A market that has been voided pays nothing out.
       - REASON_INSUFFICIENT_FUNDS: The account could not pay for the bet or the withdrawal, even if every undecided bet
      of its own were refunded. An account that was never opened has nothing.
       - REASON_ACCOUNT_FROZEN: The account is frozen or has a debt, or it is excluded, and the request is a bet,
      a deposit, or a reopen before the exclusion's until.
       - REASON_FUNDED_ONLY: The account is plain, and the market was created with funded_only, or the cluster has had a deposit.
       - REASON_TOO_MUCH_MONEY: A deposit would pass the bound on all the money in the cluster, which keeps
      every balance and escrow within 64 bits.
       - REASON_UNKNOWN_ACCOUNT: The funded account was never opened.
       - REASON_UNKNOWN_PAYOUT: A reversal named no accepted payout of its account.
       - REASON_ALREADY_REVERSED: The payout has been reversed under another request id.
       - REASON_ACCOUNT_LIMIT: A deposit or a bet would pass one of its account's limits.
  Receipt:
    type: object
    properties:
      record:
        $ref: '#/definitions/Record'
      durableIn:
        type: array
        items:
          type: string
        description: The two or more sites that have synced the record.
    description: Receipt answers a cancel, a release, a payout, a reversal or an amendment,
      or a resolve of one.
  Record:
    type: object
    properties:
      market:
        type: string
      position:
        type: string
        format: uint64
        description: Counts the market's records from 1, with no gaps.
      epoch:
        type: string
        format: uint64
        description: The ownership under which it was decided. It never falls as position
          rises.
      account:
        type: string
        description: Empty for a change to the market.
      requestId:
        type: string
        description: Empty for the record that creates the market.
      outcome:
        $ref: '#/definitions/Outcome'
      reason:
        $ref: '#/definitions/Reason'
        description: Why it was rejected.
      bet:
        $ref: '#/definitions/Bet'
        description: Only on a bet, and absent if its key was aborted.
      liability:
        type: string
        format: int64
        description: |-
          What moved from the account to escrow, in minor units. Zero on all but an accepted bet.
          For a back it is the stake, and for a lay stake * (price - 100) / 100,
          rounded up.
      decidedAt:
        type: string
        format: date-time
        description: |-
          By the owner's clock, to the microsecond. It never decreases along a market's records: while the
          clock is behind the market's newest record, new records repeat that record's time.
          While no majority agrees with that clock, it is the median of the replicas' clocks, which can be
          early by as long as their messages took.
      status:
        $ref: '#/definitions/MarketStatus'
        description: |-
          For a creation or a change of status: the status that was asked for, except that a reopen
          which leaves another suspension in force says suspended. For an amendment: the status that the market kept.
      version:
        type: string
        format: uint64
        description: 'For a change to the market: its version afterwards.'
      rules:
        $ref: '#/definitions/Rules'
        description: Only on the record that creates the market.
      marketVersion:
        type: string
        format: uint64
        description: 'For a bet or a change to the market: the version that its request
          named, if any.'
      blanket:
        type: boolean
        description: |-
          For a suspension: it was one of many, to be ended together. See
          SetMarketStatusRequest.blanket.
      askedBy:
        type: string
        description: |-
          For a change to the market, its creation included: the name of the token that
          asked for it first, or "(restore)". Empty if the cluster could not yet record
          that: before protocol 7 was in force.
      kind:
        $ref: '#/definitions/RecordKind'
      ref:
        type: string
        description: 'For a bet: the operator''s own reference, if its request had
          one.'
      notAfter:
        type: string
        format: date-time
        description: 'For a bet: the deadline of the attempt that was decided, if
          it had one.'
      betRequestId:
        type: string
        description: 'For a cancel or a release: the request id of its bet, which
          has the same market and account.'
      cause:
        $ref: '#/definitions/ReleaseCause'
        description: 'For a release: why the money goes back.'
      amount:
        type: string
        format: int64
        description: |-
          For a release or a payout, in minor units. If it was accepted, this much moved
          from escrow to the account. If it was rejected, this much was asked for.
          For an accepted reversal: this much came back to the escrow.
      remaining:
        type: string
        format: int64
        description: 'For a release: what is left of the bet''s liability afterwards.'
      amendment:
        $ref: '#/definitions/Amendment'
        description: 'For an amendment: what it asked for.'
      wholeMarket:
        type: boolean
        description: 'For a release: it was part of voiding the whole market.'
      rebuilt:
        type: boolean
        description: No client asked for this record. After a salvage or a restore,
          it was written to agree with a funded account's statement.
      beginsStop:
        type: boolean
        description: |-
          For an accepted suspension, or a suspended creation: it stands beside any others, until a reopen names its version.
          Before protocol 13 it replaced them, and this is not set.
      endsStop:
        type: string
        format: uint64
        description: |-
          For an accepted change of status after which the market is still suspended: the version in
          the record of the suspension that it ended, if any. Without begins_stop, it is a reopen.
      payoutRequestId:
        type: string
        description: 'For a reversal: the request id of its payout, which has the
          same market and account.'
    description: |-
      Record is one decision about one market. It never changes, and it is kept for
      ever under its key: kind, market, account and request id.
  RecordKind:
    type: string
    enum:
      - RECORD_KIND_UNSPECIFIED
      - RECORD_KIND_BET
      - RECORD_KIND_CHANGE
      - RECORD_KIND_CANCEL
      - RECORD_KIND_RELEASE
      - RECORD_KIND_PAYOUT
      - RECORD_KIND_ENTRY
      - RECORD_KIND_REVERSAL
    default: RECORD_KIND_UNSPECIFIED
    description: |-
      RecordKind says what a record is.

       - RECORD_KIND_BET: A bet, or the aborted key of one.
       - RECORD_KIND_CHANGE: A market's creation, a change of its status, or an amendment of its rules.
       - RECORD_KIND_CANCEL: A customer's wish to withdraw a bet. It moves no money.
       - RECORD_KIND_RELEASE: Some or all of a bet's liability, given back.
       - RECORD_KIND_PAYOUT: Winnings or commission, paid from the escrow.
       - RECORD_KIND_ENTRY: No Record has this kind. It names the key of a deposit, a withdrawal or a change of an
      account's status, each of which ends in an Entry.
       - RECORD_KIND_REVERSAL: A payout, returned to the escrow.
  RecoverRequest:
    type: object
    properties:
      without:
        type: array
        items:
          type: string
        description: The names of the nodes to do without.
  RecoverResponse:
    type: object
    properties:
      ignored:
        type: boolean
        description: |-
          The node did not take the permission, since it is out of touch and cannot vouch
          for the token. Ask it again.
  ReleaseBetRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
      requestId:
        type: string
        description: The release's own id. A bet may have many releases, each under
          its own.
      betRequestId:
        type: string
        description: The request id of the bet.
      cause:
        $ref: '#/definitions/ReleaseCause'
      amount:
        type: string
        format: int64
        description: |-
          In minor units, and positive. Leave it out to release all that is left.
          Zero is invalid_argument, so a sum that came to nothing cannot release everything.
      wholeMarket:
        type: boolean
        description: |-
          The release is part of voiding the whole market, so its cause is RELEASE_CAUSE_VOID.
          It is rejected if the market has a payout that has not been reversed. Once one is accepted, payouts are rejected.
  ReleaseCause:
    type: string
    enum:
      - RELEASE_CAUSE_UNSPECIFIED
      - RELEASE_CAUSE_CANCELLED
      - RELEASE_CAUSE_LAPSED
      - RELEASE_CAUSE_VOID
    default: RELEASE_CAUSE_UNSPECIFIED
    description: |-
      ReleaseCause says why a bet's money goes back. The ledger treats all causes alike.

       - RELEASE_CAUSE_CANCELLED: The customer cancelled what had not been matched.
       - RELEASE_CAUSE_LAPSED: It was never matched, or was matched at a better price.
       - RELEASE_CAUSE_VOID: The bet does not stand.
  RemoveNodeRequest:
    type: object
    properties:
      name:
        type: string
  RemoveNodeResponse:
    type: object
  Replica:
    type: object
    properties:
      shard:
        type: string
      role:
        $ref: '#/definitions/Role'
      epoch:
        type: string
        format: uint64
        description: The newest that it has heard of.
      owner:
        type: string
        description: Empty if it knows of none.
      grant:
        $ref: '#/definitions/Grant'
        description: The newest that it knows to be committed.
      lease:
        type: string
        description: What is left of the owner's lease, or of this replica's promise.
      last:
        type: string
        format: uint64
        description: Indexes in the shard's log.
      committed:
        type: string
        format: uint64
      released:
        type: string
        format: uint64
      applied:
        type: string
        format: uint64
      waiting:
        type: string
        description: |-
          Empty while the shard takes bets, as far as this replica can tell. Otherwise
          it says for what or whom the shard waits.
      standIn:
        type: boolean
        description: 'From the owner only: the witness is standing in for the other
          region.'
      redundant:
        type: boolean
        description: |-
          From the owner only: as far as it has heard, every voter is vouched for,
          answering and up to date, and has verified its disk. This can be 100 ms old,
          and an owner cannot know of a restart that it has yet to hear of. Before you
          act on it, ask each follower for its own role and disk, as homeward status does.
      followers:
        type: array
        items:
          type: object
          $ref: '#/definitions/Follower'
        description: From the owner only.
      lostData:
        type: boolean
        description: |-
          Its disk was found empty, damaged or old, in this boot or an earlier one, and
          it has not been vouched for since.
      voters:
        type: array
        items:
          type: string
        description: |-
          Who votes, as far as it knows. While one voter is being swapped for another, a
          decision needs a majority of the outgoing voters too.
      outgoingVoters:
        type: array
        items:
          type: string
      base:
        type: string
        format: uint64
        description: Its log starts after this index. Only the witness forgets entries.
      clockDisputed:
        type: boolean
        description: |-
          From the owner only: no majority agrees with its wall clock, so it leaves bets
          with not_after undecided.
      halts:
        type: array
        items:
          type: string
        description: 'From the owner only: the ids of the halts in force, under which
          it rejects every bet.'
      takeover:
        type: string
        description: |-
          From the owner only: an estimate of how long the other region would need to take
          bets, if the owner's died now. It assumes that the other region is running.
      catchUp:
        type: string
        description: |-
          The part of takeover that is spent fetching the log from the witness. Shards share
          the witness's links, so for a whole region add these up.
      lag:
        type: string
        format: uint64
        description: |-
          From the owner only: the entries that catch_up stands for. They are what the majority
          that would take over lacks, which may be more than the best replica does.
      lastEpoch:
        type: string
        format: uint64
        description: The epoch of the entry at last, which may be later than the grant.
      unassigned:
        type: boolean
        description: 'Only with lost_data: its node is not meant to keep this shard,
          by the list of nodes that it has.'
      diskHung:
        type: boolean
        description: Its disk has stopped finishing writes, so it counts towards no
          majority.
      exhausted:
        type: boolean
        description: Its disk has so little room that it takes no entries.
      cure:
        $ref: '#/definitions/Cure'
        description: What would end the wait, if the silent nodes stay away.
      floor:
        $ref: '#/definitions/LogEnd'
        description: It was emptied, and is fetching the log. Until it reaches this
          entry, it votes only for a log that does.
      copied:
        type: string
        format: uint64
        description: 'While it is rebuilding: how many of the entries up to base it
          has copied.'
      reconciling:
        type: boolean
        description: 'From the owner only: since a salvage or a restore, its funds
          have yet to agree with every other shard''s.'
      reconcilingInVain:
        type: boolean
        description: 'From the owner only: it has offered the others all that it can
          read, and their funds still differ.'
      fundsOnHold:
        type: boolean
        description: 'From the owner only: it has funded accounts, whose bets and
          withdrawals wait for AccountService.ResumeFunds.'
      evicted:
        type: string
        format: uint64
        description: The last entry that may have left its disk for its region's store.
          Zero if none has.
    description: Replica is one replica's account of itself.
  ResendDrawRequest:
    type: object
    properties:
      release:
        $ref: '#/definitions/ReleaseBetRequest'
      payout:
        $ref: '#/definitions/PayOutRequest'
      reversal:
        $ref: '#/definitions/ReversePayoutRequest'
      loss:
        type: string
        description: As in ResumeFundsRequest.
      toBeReversed:
        type: boolean
        description: The payout's reversal will be sent next. During the hold it then
          passes a void, and may overdraw any escrow.
    description: ResendDrawRequest has exactly one of release, payout and reversal.
  ResendEntryRequest:
    type: object
    properties:
      account:
        type: string
      requestId:
        type: string
      amount:
        type: string
        format: int64
      loss:
        type: string
        description: As in ResumeFundsRequest.
  ResolveBetRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
      requestId:
        type: string
  ResolveBetResponse:
    type: object
    properties:
      record:
        $ref: '#/definitions/Record'
        description: The record that existed, or a new aborted one.
      durableIn:
        type: array
        items:
          type: string
  ResolveEntryRequest:
    type: object
    properties:
      account:
        type: string
      requestId:
        type: string
  ResolveRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
        description: An amendment has none.
      requestId:
        type: string
    description: ResolveRequest names the key of a cancel, a release, a payout, a
      reversal or an amendment.
  RestartRequest:
    type: object
    properties:
      boot:
        type: string
        format: uint64
        description: The boot to end, from GetStatus. If the node is in another, it
          does nothing.
  RestartResponse:
    type: object
  RestoredShard:
    type: object
    properties:
      shard:
        type: string
      records:
        type: string
        format: uint64
      epoch:
        type: string
        format: uint64
        description: The epoch of the last. Every record made since the restore has
          a higher one.
      lastDecidedAt:
        type: string
        format: date-time
        description: When the last was decided, by its owner's clock. Absent if there
          were none.
    description: |-
      RestoredShard says how much of a shard was restored: all of its records up to
      one of them, and none after it.
  Restriction:
    type: object
    properties:
      version:
        type: string
        format: uint64
      status:
        $ref: '#/definitions/AccountStatus'
      requestId:
        type: string
      askedBy:
        type: string
      since:
        type: string
        format: date-time
      until:
        type: string
        format: date-time
        description: 'For an exclusion: the time before which it cannot be ended,
          if it has one.'
    description: Restriction is an exclusion or a freeze that is in force. But for
      status and until, its fields are those of Suspension.
  ResumeFundsRequest:
    type: object
    properties:
      loss:
        type: string
        description: |-
          The id of the generation that the salvage or the restore began. Any but the cluster's present one is invalid_argument.
          So is none, after a restore or a second salvage.
  ResumeFundsResponse:
    type: object
  ResumeRequest:
    type: object
    properties:
      halt:
        type: string
        description: The id of the halt to end.
      allowPartial:
        type: boolean
        description: As in HaltRequest. The call is then never not_found.
  ResumeResponse:
    type: object
    properties:
      undecided:
        type: array
        items:
          type: string
        description: The shards in which the halt may still be in force. See HaltResponse.
      resumed:
        type: array
        items:
          type: string
        description: The shards in which the halt was in force, and has been ended
          by this call or an earlier one.
  ReturnRegionRequest:
    type: object
    properties:
      region:
        type: string
        description: north or south.
  ReturnRegionResponse:
    type: object
  ReversePayoutRequest:
    type: object
    properties:
      market:
        type: string
      account:
        type: string
        description: Who was paid.
      requestId:
        type: string
        description: The reversal's own id. Each kind has its own keys, so it may
          equal the payout's.
      payoutRequestId:
        type: string
        description: The request id of the payout.
  RevokeTokenRequest:
    type: object
    properties:
      name:
        type: string
        description: The token's name.
      id:
        type: string
        format: uint64
        description: |-
          If set, only the token with this id is revoked. So a call that is delayed
          cannot end a later token of the same name.
  RevokeTokenResponse:
    type: object
  Role:
    type: string
    enum:
      - ROLE_UNSPECIFIED
      - ROLE_UNVOUCHED
      - ROLE_SEAT
      - ROLE_BEHIND
      - ROLE_OWNERLESS
      - ROLE_FOLLOWING
      - ROLE_OWNING
      - ROLE_REBUILDING
    default: ROLE_UNSPECIFIED
    description: |-
      Role is what a replica can do for clients just now.

       - ROLE_UNVOUCHED: It has restarted, and neither votes nor answers yet.
       - ROLE_SEAT: A voter at the witness. It has no ledger.
       - ROLE_BEHIND: It is too far behind to give timely answers.
       - ROLE_OWNERLESS: It knows of no owner, and holds calls until there is one.
       - ROLE_FOLLOWING: It answers retries and local reads, and passes the rest on.
       - ROLE_OWNING: It decides.
       - ROLE_REBUILDING: A voter in a region that began on an empty disk. It has no ledger until it has copied the entries up to its base.
  Route:
    type: object
    properties:
      shard:
        type: string
      epoch:
        type: string
        format: uint64
      owner:
        type: string
        description: Empty if this node hears none.
      entrances:
        type: array
        items:
          type: string
        description: |-
          For each region that has one, the node to which a client in that region had
          best send the shard's requests.
      preferred:
        type: string
        description: The node that should own it.
      placed:
        type: boolean
        description: Its owner says that its replicas are on the nodes where they
          should be.
      placedIn:
        type: array
        items:
          type: string
        description: Until then, the sites in which they are.
      readers:
        type: array
        items:
          type: string
        description: |-
          For each region that can answer a local read, the node to which a client had
          best send one. It is not the entrance if another copy will do as well.
    description: Route says where a shard is.
  Rules:
    type: object
    properties:
      selections:
        type: integer
        format: int64
        description: How many selections there are to bet on.
      minStake:
        type: string
        format: int64
      maxStake:
        type: string
        format: int64
      maxLiability:
        type: string
        format: int64
        description: Caps the sum of one account's accepted liabilities, less their
          releases.
      removedSelections:
        type: array
        items:
          type: integer
          format: int64
        description: The selections that take no more bets, in rising order.
      fundedOnly:
        type: boolean
        description: Bets from plain accounts are rejected. No amendment changes this.
    description: Rules are set when a market is created, and changed by AmendMarket.
      A limit of zero is no limit.
  SetAccountLimitRequest:
    type: object
    properties:
      account:
        type: string
      requestId:
        type: string
        description: A retry repeats it, with the same kind, period and amount.
      kind:
        $ref: '#/definitions/LimitKind'
      period:
        $ref: '#/definitions/LimitPeriod'
      amount:
        type: string
        format: int64
        description: In minor units. Zero allows nothing. Leave it out to lift the
          limit.
  SetAccountStatusRequest:
    type: object
    properties:
      account:
        type: string
      requestId:
        type: string
        description: A retry repeats it, with the same status, version and until.
      status:
        $ref: '#/definitions/AccountStatus'
      accountVersion:
        type: string
        format: uint64
        description: |-
          For a reopen, which is invalid_argument without it: the version in the entry of the
          exclusion or freeze to end. Those may leave it out, and are otherwise rejected unless the account is at this version.
      until:
        type: string
        format: date-time
        description: 'For an exclusion: a reopen before this time is rejected with
          REASON_ACCOUNT_FROZEN, whoever sends it. The exclusion does not end by itself.'
  SetMarketStatusRequest:
    type: object
    properties:
      market:
        type: string
      requestId:
        type: string
        description: '[A-Za-z0-9_.:-]{1,64}. A retry repeats it, with the same status
          and version.'
      status:
        $ref: '#/definitions/MarketStatus'
      marketVersion:
        type: string
        format: uint64
        description: |-
          For a reopen, which is invalid_argument without it: the version in the record of the
          suspension to end. A suspension or a close may leave it out, and is otherwise
          rejected unless the market is at this version.
      blanket:
        type: boolean
        description: |-
          Marks a suspension as one of many, to be ended together. With market_version, it
          replaces the newest suspension, if that is a blanket one of the same token, whose request id
          is the same as far as the last colon. A retry repeats it.
  SetMarketStatusResponse:
    type: object
    properties:
      record:
        $ref: '#/definitions/Record'
        description: |-
          Rejected if the market is unknown or closed, or market_version no longer fits.
          An accepted reopen has the status suspended if another suspension is still in force.
      durableIn:
        type: array
        items:
          type: string
  SetMarketStatusesRequest:
    type: object
    properties:
      changes:
        type: array
        items:
          type: object
          $ref: '#/definitions/SetMarketStatusRequest'
        description: From 1 to 1,000.
  SetMarketStatusesResponse:
    type: object
    properties:
      answers:
        type: array
        items:
          type: object
          $ref: '#/definitions/Answer'
        description: One for each change, in the same order. Their tags are not used.
  ShardBooks:
    type: object
    properties:
      shard:
        type: string
        description: Such as north/7.
      accounts:
        type: string
        format: uint64
        description: How many funded accounts have a statement.
      openTransfers:
        type: string
        format: uint64
        description: The debits, releases and payouts that the shard does not yet
          know to have arrived.
      deposited:
        type: string
        format: uint64
        description: All that was ever deposited, and withdrawn. Both wrap around
          at 2^64.
      withdrawn:
        type: string
        format: uint64
      balances:
        type: string
        format: int64
        description: The sum of its accounts' balances, less their debts.
      escrow:
        type: string
        format: int64
        description: The sum of its markets' funded escrows.
      flows:
        type: array
        items:
          type: object
          $ref: '#/definitions/Flows'
        description: One for each shard with which it has had a transfer, itself included.
      debts:
        type: array
        items:
          type: object
          $ref: '#/definitions/Debt'
        description: The accounts that have a Debt, in order of name, from after ReadFeedRequest.debts_after.
      moreDebts:
        type: boolean
        description: More of those follow than one message has room for.
      reconciling:
        type: boolean
        description: 'After a salvage or a restore: it has yet to agree with every
          other shard.'
      onHold:
        type: boolean
        description: It has reconciled, and accepts no funded bet or withdrawal until
          AccountService.ResumeFunds.
      overdrafts:
        type: array
        items:
          type: object
          $ref: '#/definitions/Overdraft'
        description: The markets whose escrows are in debt. They are paged with debts,
          where each one's name has a Debt that may be empty.
      serial:
        type: string
        format: uint64
        description: How many records of money it has, and the number among those
          of its oldest open transfer, or zero.
      oldestOpen:
        type: string
        format: uint64
    description: ShardBooks sums up the funded money of one shard, at one point in
      its log.
  Side:
    type: string
    enum:
      - SIDE_UNSPECIFIED
      - SIDE_BACK
      - SIDE_LAY
    default: SIDE_UNSPECIFIED
    description: Side says whether a bet is for its selection or against it.
  Slowness:
    type: string
    enum:
      - SLOWNESS_UNSPECIFIED
      - SLOWNESS_DISK
      - SLOWNESS_CPU
      - SLOWNESS_LINKS
    default: SLOWNESS_UNSPECIFIED
    description: |-
      Slowness is the main cause of a node's being slow.

       - SLOWNESS_UNSPECIFIED: It has not stepped aside.
       - SLOWNESS_DISK: Its syncs take long.
       - SLOWNESS_CPU: It is often not running.
       - SLOWNESS_LINKS: Every path to the other sites is late.
  Speed:
    type: object
    properties:
      slow:
        $ref: '#/definitions/Slowness'
        description: |-
          Why it is so much slower than another node that it has stepped aside: it gives up its
          shards, is not ready, and sends its clients elsewhere. It still follows and votes.
      syncTime:
        type: string
        description: From a write to its sync, on average over the last moments.
      turnLateness:
        type: string
        description: How long an event waits because the node is not running, likewise.
    description: Speed is what a node says of how fast it is.
  Suspension:
    type: object
    properties:
      version:
        type: string
        format: uint64
        description: What a reopen names to end it. Zero for a merged one, until the
          others have ended.
      blanket:
        type: boolean
      requestId:
        type: string
        description: This and the next two are from its record. A merged one may lack
          them, as may one that an earlier build made. A creation has no request id.
      askedBy:
        type: string
      since:
        type: string
        format: date-time
    description: Suspension is a suspension that is in force. A market keeps up to
      8 apart, and then merges the oldest.
  Token:
    type: object
    properties:
      name:
        type: string
        description: |-
          [a-z0-9_-]{1,48}. A token in the nodes' configuration is called init-, and then
          the first eight digits of its hash.
      role:
        type: string
        description: One of bets, trading, settling, cashier, compliance, funds, read
          and admin.
      id:
        type: string
        format: uint64
        description: Set by ListTokens. It tells the token from any other that has
          had its name, or will.
    description: Token describes a bearer token, and is no secret.
  WithdrawRequest:
    type: object
    properties:
      account:
        type: string
      requestId:
        type: string
        description: A retry repeats it, with the same amount.
      amount:
        type: string
        format: int64
        description: In minor units, and positive.
  v1.Halt:
    type: object
    properties:
      id:
        type: string
      askedBy:
        type: string
        description: The name of the token that asked for it, or "(generation)" after
          a salvage or a restore.
      since:
        type: string
        format: date-time
        description: When its first shard decided it.
      shards:
        type: array
        items:
          type: string
        description: The shards in which it is in force.
    description: Halt is a halt that is in force.
securityDefinitions:
  token:
    type: apiKey
    description: The word Bearer, a space, and the token.
    name: Authorization
    in: header
security:
  - token: []
