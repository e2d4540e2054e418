package com.kestrelodds.homeward;

import io.grpc.Status;
import java.util.Optional;

/** The call recorded nothing. */
public final class HomewardException extends Exception {
  private static final long serialVersionUID = 1;

  /** Why a call failed. */
  public enum Failure {
    /** The key, or a market's id, exists with other terms. */
    CONFLICT,
    /** The request is malformed. */
    INVALID,
    /** The cluster does not accept the token for this call. */
    DENIED,
    /** There is no such record or market yet. A bet may still be on its way: only a resolve settles that. */
    NOT_FOUND,
    /** The feed cannot go on from this cursor. */
    CURSOR_REFUSED,
    /** A read got no answer in time. */
    UNANSWERED,
    /** The client has as many calls open as {@link Options#withMaxInFlight} allows. */
    BUSY,
    CLOSED
  }

  private final Failure failure;

  HomewardException(Failure failure, String message) {
    super(failure + ": " + message);
    this.failure = failure;
  }

  public Failure failure() {
    return failure;
  }

  /** Returns nothing if the attempt is undecided, which is whatever is not known to be final. */
  static Optional<HomewardException> ifFinal(Status status) {
    switch (status.getCode()) {
      case ALREADY_EXISTS:
        return Optional.of(new HomewardException(Failure.CONFLICT, status.getDescription()));
      case INVALID_ARGUMENT:
      case FAILED_PRECONDITION: // A read of a market lacked allKinds.
        return Optional.of(new HomewardException(Failure.INVALID, status.getDescription()));
      case UNAUTHENTICATED:
      case PERMISSION_DENIED:
        return Optional.of(new HomewardException(Failure.DENIED, status.getDescription()));
      case NOT_FOUND:
        return Optional.of(new HomewardException(Failure.NOT_FOUND, status.getDescription()));
      default:
        return Optional.empty();
    }
  }
}
