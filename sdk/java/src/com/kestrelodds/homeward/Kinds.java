package com.kestrelodds.homeward;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.Receipt;
import com.kestrelodds.homeward.v1.RecordKind;
import com.kestrelodds.homeward.v1.ResolveRequest;
import io.grpc.MethodDescriptor;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Which methods go with each kind of record. */
final class Kinds {
  /** The method that resolves the keys of each kind but a bet's. */
  static final Map<RecordKind, MethodDescriptor<ResolveRequest, Receipt>> RESOLVERS = Map.of(
      RecordKind.RECORD_KIND_CANCEL, BetServiceGrpc.getResolveCancelMethod(),
      RecordKind.RECORD_KIND_RELEASE, BetServiceGrpc.getResolveReleaseMethod(),
      RecordKind.RECORD_KIND_PAYOUT, MarketServiceGrpc.getResolvePayoutMethod(),
      RecordKind.RECORD_KIND_REVERSAL, MarketServiceGrpc.getResolveReversalMethod(),
      RecordKind.RECORD_KIND_CHANGE, MarketServiceGrpc.getResolveAmendmentMethod());

  /** The kind that each request makes, by the name of its message. The rest are about bets. */
  static final Map<String, RecordKind> OF_REQUESTS = Map.ofEntries(
      Map.entry("CancelBetRequest", RecordKind.RECORD_KIND_CANCEL),
      Map.entry("ReleaseBetRequest", RecordKind.RECORD_KIND_RELEASE),
      Map.entry("PayOutRequest", RecordKind.RECORD_KIND_PAYOUT),
      Map.entry("ReversePayoutRequest", RecordKind.RECORD_KIND_REVERSAL),
      Map.entry("AmendMarketRequest", RecordKind.RECORD_KIND_CHANGE),
      Map.entry("SetMarketStatusRequest", RecordKind.RECORD_KIND_CHANGE),
      Map.entry("DepositRequest", RecordKind.RECORD_KIND_ENTRY),
      Map.entry("WithdrawRequest", RecordKind.RECORD_KIND_ENTRY),
      Map.entry("SetAccountStatusRequest", RecordKind.RECORD_KIND_ENTRY),
      Map.entry("SetAccountLimitRequest", RecordKind.RECORD_KIND_ENTRY),
      Map.entry("ResolveEntryRequest", RecordKind.RECORD_KIND_ENTRY),
      Map.entry("GetEntryRequest", RecordKind.RECORD_KIND_ENTRY));

  /** A program that moves money must repeat its request id after a crash, and so must choose it. */
  private static final Set<String> DRAW_IDS = Set.of("PlaceBetRequest", "CancelBetRequest", "SetMarketStatusRequest", "AmendMarketRequest",
      "SetAccountStatusRequest", "SetAccountLimitRequest");

  private Kinds() {}

  @SuppressWarnings("unchecked") // A builder makes its own message's type.
  static <Q extends Message> Q withRequestId(Q request) {
    if (!DRAW_IDS.contains(request.getDescriptorForType().getName())) {
      return request;
    }
    FieldDescriptor id = request.getDescriptorForType().findFieldByName("request_id");
    return request.hasField(id) ? request : (Q) request.toBuilder().setField(id, UUID.randomUUID().toString()).build();
  }
}
