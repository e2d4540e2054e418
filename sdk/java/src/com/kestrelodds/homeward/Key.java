package com.kestrelodds.homeward;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.Serializable;
import java.util.Objects;

/** Names one decision for ever. A change to a market has no account. */
public final class Key implements Serializable {
  private static final long serialVersionUID = 1;

  private final String market;
  private final String account;
  private final String requestId;

  public Key(String market, String account, String requestId) {
    this.market = Objects.requireNonNull(market, "market");
    this.account = Objects.requireNonNull(account, "account");
    this.requestId = Objects.requireNonNull(requestId, "requestId");
  }

  /** Returns the key of a request or a record. Its parts are empty where the message has none. */
  public static Key of(Message message) {
    return new Key(text(message, "market"), text(message, "account"), text(message, "request_id"));
  }

  private static String text(Message message, String name) {
    FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
    return field == null ? "" : message.getField(field).toString();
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

  @Override
  public boolean equals(Object object) {
    if (!(object instanceof Key)) {
      return false;
    }
    Key other = (Key) object;
    return market.equals(other.market) && account.equals(other.account) && requestId.equals(other.requestId);
  }

  @Override
  public int hashCode() {
    return Objects.hash(market, account, requestId);
  }

  @Override
  public String toString() {
    return market + "/" + account + "/" + requestId;
  }
}
