package com.kestrelodds.homeward;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.Entry;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.RecordKind;
import io.grpc.MethodDescriptor;
import java.io.Serializable;
import java.util.Objects;

/** Names one decision for ever. Each kind has its own keys. A change to a market has no account, and an entry no market. */
public final class Key implements Serializable {
  private static final long serialVersionUID = 1;

  private final String market;
  private final String account;
  private final String requestId;
  /** Null for a bet, as it is in a key that was serialized before there were kinds. */
  private final RecordKind kind;

  /** Makes a bet's key. */
  public Key(String market, String account, String requestId) {
    this(market, account, requestId, RecordKind.RECORD_KIND_BET);
  }

  public Key(String market, String account, String requestId, RecordKind kind) {
    this.kind = kind.getNumber() > RecordKind.RECORD_KIND_BET_VALUE ? kind : null;
    this.market = Objects.requireNonNull(market, "market");
    this.account = Objects.requireNonNull(account, "account");
    this.requestId = Objects.requireNonNull(requestId, "requestId");
  }

  /** Returns the key of a request or a record. Its parts are empty where the message has none. */
  public static Key of(Message message) {
    if (message instanceof PlaceBetRequest) { // Reflection would cost a third of what the rest of a bet does.
      PlaceBetRequest bet = (PlaceBetRequest) message;
      return new Key(bet.getMarket(), bet.getAccount(), bet.getRequestId());
    }
    return new Key(text(message, "market"), text(message, "account"), text(message, "request_id"), kindOf(message));
  }

  /** The resolves of several kinds share one message, so only the method tells them apart. */
  static Key of(MethodDescriptor<?, ?> method, Message request) {
    Key key = of(request);
    if (request instanceof PlaceBetRequest) {
      return key;
    }
    for (RecordKind kind : Kinds.RESOLVERS.keySet()) {
      if (Kinds.RESOLVERS.get(kind).getFullMethodName().equals(method.getFullMethodName())) {
        return new Key(key.market, key.account, key.requestId, kind);
      }
    }
    return key;
  }

  private static RecordKind kindOf(Message message) {
    if (message instanceof Entry) { // One that has a market is half of a transfer, and has the key of the record there.
      Entry entry = (Entry) message;
      return entry.getMarket().isEmpty() ? RecordKind.RECORD_KIND_ENTRY : entry.getRecordKind();
    }
    FieldDescriptor field = message.getDescriptorForType().findFieldByName("kind");
    if (field != null && field.getType() == FieldDescriptor.Type.ENUM && field.getEnumType() == RecordKind.getDescriptor()) {
      return RecordKind.valueOf((EnumValueDescriptor) message.getField(field));
    }
    return Kinds.OF_REQUESTS.getOrDefault(message.getDescriptorForType().getName(), RecordKind.RECORD_KIND_BET);
  }

  private static String text(Message message, String name) {
    FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
    return field == null ? "" : message.getField(field).toString();
  }

  /** Returns the market or the funded account where the key's request is decided first. A funded bet is debited before it is placed. */
  String startsAt() {
    boolean funded = account.startsWith("north.") || account.startsWith("south.");
    return funded && (kind == null || kind == RecordKind.RECORD_KIND_ENTRY) ? account : market;
  }

  public String market() {
    return market;
  }

  public String account() {
    return account;
  }

  public String requestId() {
    return requestId;
  }

  public RecordKind kind() {
    return kind == null ? RecordKind.RECORD_KIND_BET : kind;
  }

  @Override
  public boolean equals(Object object) {
    if (!(object instanceof Key)) {
      return false;
    }
    Key other = (Key) object;
    return market.equals(other.market) && account.equals(other.account) && requestId.equals(other.requestId) && kind == other.kind;
  }

  @Override
  public int hashCode() {
    return Objects.hash(market, account, requestId, kind().getNumber());
  }

  @Override
  public String toString() {
    return market + "/" + account + "/" + requestId;
  }
}
