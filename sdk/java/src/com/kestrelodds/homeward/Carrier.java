package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.AccountServiceGrpc;
import com.kestrelodds.homeward.v1.Answer;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.Item;
import com.kestrelodds.homeward.v1.ItemError;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.PlaceBetResponse;
import com.kestrelodds.homeward.v1.PlaceBetsRequest;
import com.kestrelodds.homeward.v1.PlaceBetsResponse;
import com.kestrelodds.homeward.v1.ReadAccountAnswer;
import com.kestrelodds.homeward.v1.ReadAccountItem;
import com.kestrelodds.homeward.v1.ReadAccountRequest;
import com.kestrelodds.homeward.v1.ReadAccountsRequest;
import com.kestrelodds.homeward.v1.ReadAccountsResponse;
import com.kestrelodds.homeward.v1.ReadAnswer;
import com.kestrelodds.homeward.v1.ReadItem;
import com.kestrelodds.homeward.v1.ReadMarketRequest;
import com.kestrelodds.homeward.v1.ReadMarketsRequest;
import com.kestrelodds.homeward.v1.ReadMarketsResponse;
import com.kestrelodds.homeward.v1.Receipt;
import com.kestrelodds.homeward.v1.RecordKind;
import com.kestrelodds.homeward.v1.ResolveBetRequest;
import com.kestrelodds.homeward.v1.ResolveBetResponse;
import com.kestrelodds.homeward.v1.ResolveRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A two-way stream's method, which takes batches of what would otherwise be single calls, at a tenth of their cost. */
abstract class Carrier<Q, R> {
  /** No valid request comes near this. One that is too large could break a whole message, and other people's bets with it. */
  private static final int MAX_REQUEST_BYTES = 1024;
  /** A longer page goes as a call of its own. That costs little beside its records, and it then holds up no short read. */
  private static final int MAX_RECORDS_OF_READ = 16;

  private static final Writes BETS = new Writes(BetServiceGrpc.getPlaceBetsMethod());
  /** To move funds needs a role of its own. */
  private static final Writes FUNDS = new Writes(MarketServiceGrpc.getMoveFundsMethod());
  private static final Map<String, Carrier<?, ?>> BY_METHOD = Map.ofEntries(
      Map.entry("PlaceBet", BETS), Map.entry("ResolveBet", BETS),
      Map.entry("CancelBet", BETS), Map.entry("ResolveCancel", BETS),
      Map.entry("ReleaseBet", FUNDS), Map.entry("ResolveRelease", FUNDS),
      Map.entry("PayOut", FUNDS), Map.entry("ResolvePayout", FUNDS),
      Map.entry("ReversePayout", FUNDS), Map.entry("ResolveReversal", FUNDS),
      Map.entry("ReadMarket", new MarketReads()), Map.entry("ReadAccount", new AccountReads()));

  final MethodDescriptor<Q, R> method;
  final Lane lane;

  Carrier(MethodDescriptor<Q, R> method, Lane lane) {
    this.method = method;
    this.lane = lane;
  }

  /** Returns null for a request that must go as a call of its own. */
  static Carrier<?, ?> of(MethodDescriptor<?, ?> method, Message request) {
    Carrier<?, ?> carrier = BY_METHOD.get(method.getBareMethodName());
    int records = 0;
    if (request instanceof ReadMarketRequest) {
      records = ((ReadMarketRequest) request).getLimit();
    } else if (request instanceof ReadAccountRequest) {
      records = ((ReadAccountRequest) request).getLimit();
    }
    boolean isShort = Integer.compareUnsigned(records, MAX_RECORDS_OF_READ) <= 0;
    return carrier != null && isShort && request.getSerializedSize() <= MAX_REQUEST_BYTES && isKnown(request) ? carrier : null;
  }

  /** A node refuses a field that it does not know. In an item, that would be dropped, or else end the stream for everyone. */
  private static boolean isKnown(Message message) {
    if (!hasNoUnknownField(message)) {
      return false;
    }
    if (message instanceof PlaceBetRequest) {
      PlaceBetRequest bet = (PlaceBetRequest) message;
      return hasNoUnknownField(bet.getBet()) && hasNoUnknownField(bet.getNotAfter()) && hasNoUnknownField(bet.getSentAt());
    }
    return message.getAllFields().values().stream().allMatch(value -> !(value instanceof Message) || isKnown((Message) value));
  }

  private static boolean hasNoUnknownField(Message message) {
    return message.getUnknownFields().getSerializedSize() == 0;
  }

  /** The attempts' tags run up from the one given. */
  abstract Q batch(List<Attempt> attempts, long tag);

  /** Replies to each attempt as a call of its own would. */
  abstract void deliver(R answers, Map<Long, Attempt> waiting);

  /** An item has each field of its request under the same name. */
  private static <B extends Message.Builder> B copyByName(Message request, B item) {
    request.getAllFields().forEach((field, value) -> item.setField(item.getDescriptorForType().findFieldByName(field.getName()), value));
    return item;
  }

  /** Takes null for an answer that has no response. */
  private static void reply(Attempt attempt, Message response, ItemError error) {
    if (attempt == null) {
      return;
    }
    if (response != null) {
      attempt.end(new Reply<>(response));
      return;
    }
    Status status = error.getCodeValue() == 0 ? Status.UNKNOWN : Status.fromCodeValue(error.getCodeValue());
    Duration wait = Duration.ofSeconds(error.getRetryAfter().getSeconds(), error.getRetryAfter().getNanos());
    attempt.end(new Reply<>(null, status.withDescription(error.getMessage()), wait));
  }

  /** PlaceBets or MoveFunds. */
  private static final class Writes extends Carrier<PlaceBetsRequest, PlaceBetsResponse> {
    Writes(MethodDescriptor<PlaceBetsRequest, PlaceBetsResponse> method) {
      super(method, Lane.STREAMS);
    }

    @Override
    PlaceBetsRequest batch(List<Attempt> attempts, long tag) {
      PlaceBetsRequest.Builder batch = PlaceBetsRequest.newBuilder();
      for (Attempt attempt : attempts) {
        batch.addItems(item(attempt).setTag(tag++));
      }
      return batch.build();
    }

    private static Item.Builder item(Attempt attempt) {
      Message request = attempt.request();
      if (request instanceof PlaceBetRequest) {
        return item((PlaceBetRequest) request);
      }
      boolean resolves = request instanceof ResolveBetRequest || request instanceof ResolveRequest;
      return copyByName(request, Item.newBuilder()).setKind(Key.of(attempt.method(), request).kind()).setResolve(resolves);
    }

    /** To copy by name would double a bet's cost. */
    private static Item.Builder item(PlaceBetRequest bet) {
      Item.Builder item = Item.newBuilder().setKind(RecordKind.RECORD_KIND_BET).setMarket(bet.getMarket()).setAccount(bet.getAccount())
          .setRequestId(bet.getRequestId()).setMarketVersion(bet.getMarketVersion()).setRef(bet.getRef());
      if (bet.hasBet()) {
        item.setBet(bet.getBet());
      }
      if (bet.hasNotAfter()) {
        item.setNotAfter(bet.getNotAfter());
      }
      return bet.hasSentAt() ? item.setSentAt(bet.getSentAt()) : item;
    }

    @Override
    void deliver(PlaceBetsResponse answers, Map<Long, Attempt> waiting) {
      for (Answer answer : answers.getAnswersList()) {
        Attempt attempt = waiting.remove(answer.getTag());
        reply(attempt, attempt != null && answer.hasRecord() ? response(attempt.request(), answer) : null, answer.getError());
      }
    }

    private static Message response(Message request, Answer answer) {
      if (request instanceof PlaceBetRequest) {
        return PlaceBetResponse.newBuilder().setRecord(answer.getRecord()).addAllDurableIn(answer.getDurableInList()).build();
      }
      if (request instanceof ResolveBetRequest) {
        return ResolveBetResponse.newBuilder().setRecord(answer.getRecord()).addAllDurableIn(answer.getDurableInList()).build();
      }
      return Receipt.newBuilder().setRecord(answer.getRecord()).addAllDurableIn(answer.getDurableInList()).build();
    }
  }

  /** ReadMarkets. */
  private static final class MarketReads extends Carrier<ReadMarketsRequest, ReadMarketsResponse> {
    MarketReads() {
      super(MarketServiceGrpc.getReadMarketsMethod(), Lane.CALLS);
    }

    @Override
    ReadMarketsRequest batch(List<Attempt> attempts, long tag) {
      ReadMarketsRequest.Builder batch = ReadMarketsRequest.newBuilder();
      for (Attempt attempt : attempts) {
        batch.addItems(copyByName(attempt.request(), ReadItem.newBuilder()).setTag(tag++));
      }
      return batch.build();
    }

    @Override
    void deliver(ReadMarketsResponse answers, Map<Long, Attempt> waiting) {
      for (ReadAnswer answer : answers.getAnswersList()) {
        reply(waiting.remove(answer.getTag()), answer.hasReading() ? answer.getReading() : null, answer.getError());
      }
    }
  }

  /** ReadAccounts. */
  private static final class AccountReads extends Carrier<ReadAccountsRequest, ReadAccountsResponse> {
    AccountReads() {
      super(AccountServiceGrpc.getReadAccountsMethod(), Lane.CALLS);
    }

    @Override
    ReadAccountsRequest batch(List<Attempt> attempts, long tag) {
      ReadAccountsRequest.Builder batch = ReadAccountsRequest.newBuilder();
      for (Attempt attempt : attempts) {
        batch.addItems(copyByName(attempt.request(), ReadAccountItem.newBuilder()).setTag(tag++));
      }
      return batch.build();
    }

    @Override
    void deliver(ReadAccountsResponse answers, Map<Long, Attempt> waiting) {
      for (ReadAccountAnswer answer : answers.getAnswersList()) {
        reply(waiting.remove(answer.getTag()), answer.hasReading() ? answer.getReading() : null, answer.getError());
      }
    }
  }
}
