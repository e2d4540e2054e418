package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.GetBetRequest;
import com.kestrelodds.homeward.v1.GetStatusResponse;
import com.kestrelodds.homeward.v1.ReadAccountRequest;
import com.kestrelodds.homeward.v1.SetAccountStatusRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back a request of which a node of protocol 13 would ignore a part, until a node has said that no such node is left.
 * Later nodes refuse a field that they do not know. The protocol never falls, so one pass is enough.
 */
final class ProtocolGate {
  private static final int FIELDS_SINCE = 14;

  private volatile boolean passed;

  boolean holdsBack(Message request) {
    return !passed && usesNewFields(request);
  }

  /** A node that is cut off may be behind, so it takes two to refuse a request. */
  static boolean isOld(GetStatusResponse status) {
    return status.getProtocol().getInForce() < FIELDS_SINCE;
  }

  /** Fails unless the status lets such requests go. */
  CompletableFuture<Void> pass(GetStatusResponse status) {
    if (isOld(status)) {
      int inForce = status.getProtocol().getInForce();
      String why = "nothing was sent: the request needs protocol %d, and %d is in force: upgrade every node first";
      return CompletableFuture.failedFuture(new HomewardException(Failure.INVALID, why.formatted(FIELDS_SINCE, inForce)));
    }
    passed = true;
    return CompletableFuture.completedFuture(null);
  }

  private static boolean usesNewFields(Message request) {
    if (request instanceof SetAccountStatusRequest change) {
      return change.hasUntil();
    }
    if (request instanceof ReadAccountRequest read) {
      return read.getNewestFirst() || read.hasSince() || read.hasBefore();
    }
    return request instanceof GetBetRequest lookup && lookup.getWithRemaining();
  }
}
