package com.kestrelodds.homeward;

import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.Receipt;
import com.kestrelodds.homeward.v1.RecordKind;
import com.kestrelodds.homeward.v1.ResolveRequest;
import io.grpc.MethodDescriptor;
import java.util.Map;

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
  static final Map<String, RecordKind> OF_REQUESTS = Map.of(
      "CancelBetRequest", RecordKind.RECORD_KIND_CANCEL,
      "ReleaseBetRequest", RecordKind.RECORD_KIND_RELEASE,
      "PayOutRequest", RecordKind.RECORD_KIND_PAYOUT,
      "AmendMarketRequest", RecordKind.RECORD_KIND_CHANGE,
      "SetMarketStatusRequest", RecordKind.RECORD_KIND_CHANGE,
      "DepositRequest", RecordKind.RECORD_KIND_ENTRY,
      "WithdrawRequest", RecordKind.RECORD_KIND_ENTRY,
      "SetAccountStatusRequest", RecordKind.RECORD_KIND_ENTRY,
      "ResolveEntryRequest", RecordKind.RECORD_KIND_ENTRY,
      "GetEntryRequest", RecordKind.RECORD_KIND_ENTRY);

  private Kinds() {}
}
