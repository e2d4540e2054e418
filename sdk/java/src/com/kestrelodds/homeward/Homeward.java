package com.kestrelodds.homeward;

import com.google.common.base.Throwables;
import com.google.protobuf.DescriptorProtos.MethodOptions.IdempotencyLevel;
import com.google.protobuf.Message;
import com.kestrelodds.homeward.Call.Effect;
import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.AccountServiceGrpc;
import com.kestrelodds.homeward.v1.AmendMarketRequest;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.CancelBetRequest;
import com.kestrelodds.homeward.v1.ClusterServiceGrpc;
import com.kestrelodds.homeward.v1.DepositRequest;
import com.kestrelodds.homeward.v1.EntryReceipt;
import com.kestrelodds.homeward.v1.GetBetRequest;
import com.kestrelodds.homeward.v1.GetBetResponse;
import com.kestrelodds.homeward.v1.GetStatusRequest;
import com.kestrelodds.homeward.v1.GetStatusResponse;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.PayOutRequest;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.PlaceBetResponse;
import com.kestrelodds.homeward.v1.ReadAccountRequest;
import com.kestrelodds.homeward.v1.ReadAccountResponse;
import com.kestrelodds.homeward.v1.ReadFeedRequest;
import com.kestrelodds.homeward.v1.Receipt;
import com.kestrelodds.homeward.v1.RecordKind;
import com.kestrelodds.homeward.v1.ReleaseBetRequest;
import com.kestrelodds.homeward.v1.ResolveBetRequest;
import com.kestrelodds.homeward.v1.ResolveBetResponse;
import com.kestrelodds.homeward.v1.ResolveEntryRequest;
import com.kestrelodds.homeward.v1.ResolveRequest;
import com.kestrelodds.homeward.v1.ReversePayoutRequest;
import com.kestrelodds.homeward.v1.SetAccountLimitRequest;
import com.kestrelodds.homeward.v1.SetAccountStatusRequest;
import com.kestrelodds.homeward.v1.WithdrawRequest;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Talks to one cluster. It is safe for any number of threads, and is meant to live as long as the program.
 *
 * <p>A method that blocks does so for at most the client's patience, and an interrupt does not cut that short. One that
 * ends in Async fails its future with the same exceptions. To cancel such a future takes nothing back. Futures are completed
 * by a few threads that all calls share, so give a continuation that blocks an executor of its own.
 */
public final class Homeward implements AutoCloseable {
  private static final Pattern READS = Pattern.compile("Check|Get|List|Read");
  /** By a method's full name. To ask its schema is slow. */
  private static final Map<String, Boolean> SAFE_TO_REPEAT = new ConcurrentHashMap<>();

  private final Session session;
  private final Options options;

  /** Does not wait for any node. */
  public Homeward(Cluster cluster, Options options) {
    this(new Session(cluster, options), options);
  }

  private Homeward(Session session, Options options) {
    this.session = session;
    this.options = options;
  }

  /** Returns a view of this client whose calls are tried for that long. It is cheap to make, and to close one closes all. */
  public Homeward withPatience(Duration patience) {
    return new Homeward(session, options.withPatience(patience));
  }

  /** Returns a view for calls that are slow even when all is well, such as the creation of thousands of markets. */
  public Homeward withHedgeAfter(Duration hedgeAfter) {
    return new Homeward(session, options.withHedgeAfter(hedgeAfter));
  }

  /**
   * Returns the record of the bet's key: accepted, rejected, or aborted if a resolve got there first.
   *
   * <p>A bet with no request id is given one. To learn its fate after a crash of your own, store an id before you send it.
   */
  public PlaceBetResponse placeBet(PlaceBetRequest bet) throws InDoubtException, HomewardException {
    return awaitWrite(placeBetAsync(bet));
  }

  public CompletableFuture<PlaceBetResponse> placeBetAsync(PlaceBetRequest bet) {
    return writeAsync(BetServiceGrpc.getPlaceBetMethod(), bet);
  }

  /**
   * Puts a customer's wish to withdraw a bet in the market's order. It moves no money. If the bet has yet to arrive, its key is aborted.
   * A cancel with no request id is given one.
   */
  public Receipt cancelBet(CancelBetRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(cancelBetAsync(request));
  }

  public CompletableFuture<Receipt> cancelBetAsync(CancelBetRequest request) {
    return writeAsync(BetServiceGrpc.getCancelBetMethod(), request);
  }

  /**
   * Gives back an amount of a bet's liability, or without one all that is left. It needs the role settling.
   * The request id is required: a program that repeats its work after a crash must repeat the id too.
   */
  public Receipt releaseBet(ReleaseBetRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(releaseBetAsync(request));
  }

  public CompletableFuture<Receipt> releaseBetAsync(ReleaseBetRequest request) {
    return writeAsync(BetServiceGrpc.getReleaseBetMethod(), request);
  }

  /** Pays winnings or commission from a market's escrow. Like a release, it needs the role settling and a request id. */
  public Receipt payOut(PayOutRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(payOutAsync(request));
  }

  public CompletableFuture<Receipt> payOutAsync(PayOutRequest request) {
    return writeAsync(MarketServiceGrpc.getPayOutMethod(), request);
  }

  /** Returns a payout to the escrow, once. What a funded account has spent is a debt. It needs the role settling and a request id. */
  public Receipt reversePayout(ReversePayoutRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(reversePayoutAsync(request));
  }

  public CompletableFuture<Receipt> reversePayoutAsync(ReversePayoutRequest request) {
    return writeAsync(MarketServiceGrpc.getReversePayoutMethod(), request);
  }

  /** Changes a market's rules, if it is at the version named. An amendment with no request id is given one. */
  public Receipt amendMarket(AmendMarketRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(amendMarketAsync(request));
  }

  public CompletableFuture<Receipt> amendMarketAsync(AmendMarketRequest request) {
    return writeAsync(MarketServiceGrpc.getAmendMarketMethod(), request);
  }

  /** Ends doubt about any market's key. Returns its record, or else aborts it, so that a request still on its way cannot get in. */
  public ResolveBetResponse resolveBet(Key key) throws InDoubtException, HomewardException {
    return awaitWrite(resolveBetAsync(key));
  }

  public CompletableFuture<ResolveBetResponse> resolveBetAsync(Key key) {
    if (Kinds.RESOLVERS.containsKey(key.kind())) {
      ResolveRequest ask =
          ResolveRequest.newBuilder().setMarket(key.market()).setAccount(key.account()).setRequestId(key.requestId()).build();
      return writeAsync(Kinds.RESOLVERS.get(key.kind()), ask)
          .thenApply(got -> ResolveBetResponse.newBuilder().setRecord(got.getRecord()).addAllDurableIn(got.getDurableInList()).build());
    }
    return writeAsync(BetServiceGrpc.getResolveBetMethod(),
        ResolveBetRequest.newBuilder().setMarket(key.market()).setAccount(key.account()).setRequestId(key.requestId()).build());
  }

  /** Returns a key's record, or fails as {@code NOT_FOUND}, which is never final. */
  public GetBetResponse getBet(Key key) throws HomewardException {
    return read(BetServiceGrpc.getGetBetMethod(), lookupOf(key).build());
  }

  /** Is {@link #getBet} for a bet or a payout, with how much of that has not been released or reversed. The market's owner answers. */
  public GetBetResponse getRemaining(Key key) throws HomewardException {
    return read(BetServiceGrpc.getGetBetMethod(), lookupOf(key).setWithRemaining(true).build());
  }

  private static GetBetRequest.Builder lookupOf(Key key) {
    return GetBetRequest.newBuilder().setMarket(key.market()).setAccount(key.account()).setRequestId(key.requestId()).setKind(key.kind());
  }

  /** Adds to a funded account, and opens it if need be. It needs the role cashier and a request id, and may be rejected. */
  public EntryReceipt deposit(DepositRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(depositAsync(request));
  }

  public CompletableFuture<EntryReceipt> depositAsync(DepositRequest request) {
    return writeAsync(AccountServiceGrpc.getDepositMethod(), request);
  }

  /** Takes from a funded account. A rejection is no exception, so hand the money over only if the entry's outcome is accepted. */
  public EntryReceipt withdraw(WithdrawRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(withdrawAsync(request));
  }

  public CompletableFuture<EntryReceipt> withdrawAsync(WithdrawRequest request) {
    return writeAsync(AccountServiceGrpc.getWithdrawMethod(), request);
  }

  /** Excludes, freezes or reopens a funded account. A reopen names the version that it ends. A change with no request id is given one. */
  public EntryReceipt setAccountStatus(SetAccountStatusRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(setAccountStatusAsync(request));
  }

  public CompletableFuture<EntryReceipt> setAccountStatusAsync(SetAccountStatusRequest request) {
    return writeAsync(AccountServiceGrpc.getSetAccountStatusMethod(), request);
  }

  /** Sets a funded account's limit, or with no amount lifts it. A rise waits for a cooling-off. A missing request id is drawn. */
  public EntryReceipt setAccountLimit(SetAccountLimitRequest request) throws InDoubtException, HomewardException {
    return awaitWrite(setAccountLimitAsync(request));
  }

  public CompletableFuture<EntryReceipt> setAccountLimitAsync(SetAccountLimitRequest request) {
    return writeAsync(AccountServiceGrpc.getSetAccountLimitMethod(), request);
  }

  /** Is {@link #resolveBet} for a key of {@code RECORD_KIND_ENTRY}: a deposit's, a withdrawal's, or a change of status or limit. */
  public EntryReceipt resolveEntry(Key key) throws InDoubtException, HomewardException {
    return awaitWrite(resolveEntryAsync(key));
  }

  public CompletableFuture<EntryReceipt> resolveEntryAsync(Key key) {
    if (key.kind() != RecordKind.RECORD_KIND_ENTRY) {
      return CompletableFuture.failedFuture(new HomewardException(Failure.INVALID, "the key is not of RECORD_KIND_ENTRY: use resolveBet"));
    }
    return writeAsync(AccountServiceGrpc.getResolveEntryMethod(),
        ResolveEntryRequest.newBuilder().setAccount(key.account()).setRequestId(key.requestId()).build());
  }

  /** Returns a funded account and one page of its statement, or fails as {@code NOT_FOUND}. */
  public ReadAccountResponse readAccount(ReadAccountRequest request) throws HomewardException {
    return read(AccountServiceGrpc.getReadAccountMethod(), request);
  }

  /** Calls any method that records something and is safe to repeat, such as {@code MarketServiceGrpc.getSetMarketStatusMethod()}. */
  public <Q extends Message, R> R write(MethodDescriptor<Q, R> method, Q request) throws InDoubtException, HomewardException {
    return awaitWrite(writeAsync(method, request));
  }

  public <Q extends Message, R> CompletableFuture<R> writeAsync(MethodDescriptor<Q, R> method, Q request) {
    return start(method, Kinds.withRequestId(request), Effect.WRITES);
  }

  /** Calls any method that changes nothing, such as {@code MarketServiceGrpc.getReadMarketMethod()}. It is never in doubt. */
  public <Q extends Message, R> R read(MethodDescriptor<Q, R> method, Q request) throws HomewardException {
    try {
      return readAsync(method, request).join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(e.getCause(), HomewardException.class);
      throw e;
    }
  }

  public <Q extends Message, R> CompletableFuture<R> readAsync(MethodDescriptor<Q, R> method, Q request) {
    // The schema marks reads and writes alike as safe to repeat, so only a method's name tells them apart.
    if (!READS.matcher(method.getBareMethodName()).lookingAt()) {
      String why = method.getFullMethodName() + " records something, and can be in doubt: use write";
      return CompletableFuture.failedFuture(new HomewardException(Failure.INVALID, why));
    }
    return start(method, request, Effect.READS);
  }

  /** The caller must close the reader. */
  public FeedReader readFeed(ReadFeedRequest request) throws HomewardException {
    return session.start(new FeedReader(session, options, request));
  }

  /** Drops the connections, and ends every call that has no result yet: a write ends in doubt. */
  @Override
  public void close() {
    session.close();
  }

  private <Q extends Message, R> CompletableFuture<R> start(MethodDescriptor<Q, R> method, Q request, Effect effect) {
    boolean isUnary = method.getType() == MethodDescriptor.MethodType.UNARY;
    if (!isUnary || !SAFE_TO_REPEAT.computeIfAbsent(method.getFullMethodName(), name -> isSafeToRepeat(method))) {
      String why = method.getFullMethodName() + " is a stream, or is not safe to repeat: call it at one node, with a stock client";
      return CompletableFuture.failedFuture(new HomewardException(Failure.INVALID, why));
    }
    Call<Q, R> call = new Call<>(session, options, method, request, effect, Lane.of(Carrier.of(method, request), request));
    if (!session.gate.holdsBack(request)) {
      return session.start(call);
    }
    Region first = options.firstFor(Key.of(method, request).startsAt());
    return askStatus(first, call.lane)
        .thenCompose(status -> ProtocolGate.isOld(status) ? askStatus(first.other(), call.lane) : CompletableFuture.completedFuture(status))
        .thenCompose(session.gate::pass).thenCompose(passed -> session.start(call));
  }

  /** It takes the lane of the call that waits, so that a stop stays one. */
  private CompletableFuture<GetStatusResponse> askStatus(Region first, Lane lane) {
    return session.start(new Call<>(session, options.withRegion(first), ClusterServiceGrpc.getGetStatusMethod(),
        GetStatusRequest.getDefaultInstance(), Effect.READS, lane));
  }

  private static boolean isSafeToRepeat(MethodDescriptor<?, ?> method) {
    ProtoMethodDescriptorSupplier schema = (ProtoMethodDescriptorSupplier) method.getSchemaDescriptor();
    return schema.getMethodDescriptor().getOptions().getIdempotencyLevel() != IdempotencyLevel.IDEMPOTENCY_UNKNOWN;
  }

  private static <R> R awaitWrite(CompletableFuture<R> future) throws InDoubtException, HomewardException {
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(e.getCause(), InDoubtException.class);
      Throwables.throwIfInstanceOf(e.getCause(), HomewardException.class);
      throw e;
    }
  }
}
