package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;

/** One sending of a call to one node, and the way back. */
interface Attempt {
  /** A node answers every request within a few seconds, so an older attempt has been lost. */
  Duration TIMEOUT = Duration.ofSeconds(10);

  MethodDescriptor<?, ?> method();

  Message request();

  /** It is called once, by the {@link Loop}, and never before the sending has returned. A message is the method's response. */
  void end(Reply<?> reply);
}
