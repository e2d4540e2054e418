package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.Answer;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.Item;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.PlaceBetResponse;
import com.kestrelodds.homeward.v1.PlaceBetsRequest;
import com.kestrelodds.homeward.v1.PlaceBetsResponse;
import com.kestrelodds.homeward.v1.Receipt;
import com.kestrelodds.homeward.v1.RecordKind;
import com.kestrelodds.homeward.v1.ResolveBetRequest;
import com.kestrelodds.homeward.v1.ResolveBetResponse;
import com.kestrelodds.homeward.v1.ResolveRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * One PlaceBets or MoveFunds stream, which carries a node's writes until it ends. A batch is whatever came while the {@link Loop}
 * was busy, so a busier client pays less for each bet. A call for each bet costs both ends several times the CPU.
 */
final class BetStream extends ClientCall.Listener<PlaceBetsResponse> {
  // These keep a message far below the 4 MiB that a node accepts. No valid request comes near the second.
  private static final int MAX_BATCH = 1024;
  private static final int MAX_REQUEST_BYTES = 1024;
  private static final Set<String> METHODS = Set.of("PlaceBet", "ResolveBet", "CancelBet", "ResolveCancel",
      "ReleaseBet", "ResolveRelease", "PayOut", "ResolvePayout", "ReversePayout", "ResolveReversal");

  private final Loop loop;
  private final ClientCall<PlaceBetsRequest, PlaceBetsResponse> call;
  private final Map<Long, Consumer<Reply<Answer>>> waiters = new HashMap<>();
  private final PlaceBetsRequest.Builder batch = PlaceBetsRequest.newBuilder();
  private long lastTag;
  private boolean answered;
  private boolean ended;

  BetStream(Loop loop, Channel channel, boolean movesFunds) {
    this.loop = loop;
    call = channel.newCall(movesFunds ? MarketServiceGrpc.getMoveFundsMethod() : BetServiceGrpc.getPlaceBetsMethod(), CallOptions.DEFAULT);
  }

  /** A request that is too large could break a whole message, and other people's bets with it. */
  static boolean carries(MethodDescriptor<?, ?> method, Message request) {
    return METHODS.contains(method.getBareMethodName()) && request.getSerializedSize() <= MAX_REQUEST_BYTES;
  }

  BetStream open() {
    call.start(this, new Metadata());
    call.request(1);
    return this;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Replies as a call of its own would. If no answer comes in time, the whole stream is taken to be lost. */
  void send(RecordKind kind, Message request, Duration timeout, Consumer<Reply<Message>> done) {
    boolean resolves = request instanceof ResolveBetRequest || request instanceof ResolveRequest;
    Item.Builder item = Item.newBuilder().setTag(++lastTag).setKind(kind).setResolve(resolves);
    request.getAllFields().forEach((field, value) -> item.setField(Item.getDescriptor().findFieldByName(field.getName()), value));
    Future<?> timer = loop.after(Lane.STREAMS, timeout.toNanos(),
        () -> end(Status.UNAVAILABLE.withDescription("a bet had no answer for " + timeout.toMillis() + " ms"), new Metadata()));
    waiters.put(lastTag, reply -> {
      timer.cancel(false);
      done.accept(new Reply<>(reply.status.isOk() ? response(request, reply.message) : null, reply.status, reply.pushback));
    });
    int size = batch.addItems(item).getItemsCount();
    if (size == 1) {
      loop.run(this::flush);
    } else if (size == MAX_BATCH) {
      flush();
    }
  }

  @Override
  public void onMessage(PlaceBetsResponse message) {
    loop.run(() -> {
      answered = true;
      message.getAnswersList().forEach(this::deliver);
      call.request(1);
    });
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    loop.run(() -> {
      // If the token was refused before any answer, no item was processed. After any other end they are undecided, whatever its code.
      boolean refused = !answered && HomewardException.ifFinal(status).filter(e -> e.failure() == Failure.DENIED).isPresent();
      String why = "the stream ended with " + status.getCode() + ": " + status.getDescription();
      end(refused ? status : Status.UNAVAILABLE.withDescription(why).withCause(status.getCause()), trailers);
    });
  }

  private static Message response(Message request, Answer answer) {
    if (request instanceof ResolveBetRequest) {
      return ResolveBetResponse.newBuilder().setRecord(answer.getRecord()).addAllDurableIn(answer.getDurableInList()).build();
    }
    if (request instanceof PlaceBetRequest) {
      return PlaceBetResponse.newBuilder().setRecord(answer.getRecord()).addAllDurableIn(answer.getDurableInList()).build();
    }
    return Receipt.newBuilder().setRecord(answer.getRecord()).addAllDurableIn(answer.getDurableInList()).build();
  }

  private void flush() {
    if (!ended && batch.getItemsCount() > 0) {
      call.sendMessage(batch.build());
    }
    batch.clear();
  }

  private void deliver(Answer answer) {
    Consumer<Reply<Answer>> waiter = waiters.remove(answer.getTag());
    if (waiter == null) {
      return;
    }
    if (answer.hasRecord()) {
      waiter.accept(new Reply<>(answer, Status.OK, Duration.ZERO));
      return;
    }
    int code = answer.getError().getCodeValue();
    Status status = (code == 0 ? Status.UNKNOWN : Status.fromCodeValue(code)).withDescription(answer.getError().getMessage());
    com.google.protobuf.Duration wait = answer.getError().getRetryAfter();
    waiter.accept(new Reply<>(null, status, Duration.ofSeconds(wait.getSeconds(), wait.getNanos())));
  }

  private void end(Status status, Metadata trailers) {
    ended = true;
    call.cancel("the stream has ended", null);
    List<Consumer<Reply<Answer>>> left = List.copyOf(waiters.values());
    waiters.clear();
    left.forEach(waiter -> waiter.accept(new Reply<>(null, status, trailers)));
  }
}
