package com.kestrelodds.homeward;

/**
 * A write has no final answer, and may have committed. Send the same request again, or resolve its key.
 *
 * <p>It is no {@link HomewardException}, so code that takes those to mean "nothing happened" cannot catch it by mistake.
 */
public final class InDoubtException extends Exception {
  private static final long serialVersionUID = 1;

  private final Key key;

  InDoubtException(Key key, String why) {
    super((key.requestId().isEmpty() ? "the request" : key)
        + " is in doubt: it may have committed, so resolve it or send it again with the same request id (" + why + ")");
    this.key = key;
  }

  public Key key() {
    return key;
  }
}
