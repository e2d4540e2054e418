package com.kestrelodds.homeward;

import com.google.protobuf.Timestamp;
import com.google.protobuf.UnknownFieldSet;
import com.kestrelodds.homeward.v1.AccountServiceGrpc;
import com.kestrelodds.homeward.v1.Bet;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.ReadAccountRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tests what only this SDK has, and a driver cannot reach. */
public final class Parts {
  private Parts() {}

  public static void main(String[] args) throws Exception {
    unknownFieldsGoAlone();
    blockedContinuationHoldsUpNoOther();
  }

  private static void unknownFieldsGoAlone() {
    var unknown = UnknownFieldSet.newBuilder().addField(999, UnknownFieldSet.Field.newBuilder().addVarint(7).build()).build();
    var time = Timestamp.newBuilder().setUnknownFields(unknown);
    var place = BetServiceGrpc.getPlaceBetMethod();
    require(Carrier.of(place, PlaceBetRequest.getDefaultInstance()) != null, "a plain bet goes alone");
    for (var bet : List.of(PlaceBetRequest.newBuilder().setUnknownFields(unknown), PlaceBetRequest.newBuilder().setNotAfter(time),
        PlaceBetRequest.newBuilder().setBet(Bet.newBuilder().setUnknownFields(unknown)))) {
      require(Carrier.of(place, bet.build()) == null, "a stream takes " + bet);
    }
    var read = ReadAccountRequest.newBuilder().setSince(time).build();
    require(Carrier.of(AccountServiceGrpc.getReadAccountMethod(), read) == null, "a stream takes " + read);
  }

  /** The first result's continuation waits for the second, which came in the same turn. */
  private static void blockedContinuationHoldsUpNoOther() throws Exception {
    Loop loop = new Loop();
    Results results = new Results(loop, Lane.STREAMS);
    var first = new CompletableFuture<String>();
    var second = new CompletableFuture<String>();
    loop.run(() -> {
      results.add(() -> first.complete(second.join()));
      results.add(() -> second.complete("done"));
    });
    loop.start();
    first.get(1, TimeUnit.MINUTES);
    loop.stop();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
