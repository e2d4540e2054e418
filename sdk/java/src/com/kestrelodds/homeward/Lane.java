package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.AccountStatus;
import com.kestrelodds.homeward.v1.HaltRequest;
import com.kestrelodds.homeward.v1.MarketStatus;
import com.kestrelodds.homeward.v1.SetAccountStatusRequest;
import com.kestrelodds.homeward.v1.SetMarketStatusRequest;
import com.kestrelodds.homeward.v1.SetMarketStatusesRequest;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Which of a node's three connections a request takes, and which threads serve it. Whatever shares those waits
 * for all that is ahead of it, and a bet on a stream must not wait for the pages of single calls, nor a stop for either.
 */
enum Lane {
  STREAMS(2),
  CALLS(2),
  STOPS(1);

  /** Shared by every client in the program. Its threads also decode the answers. */
  final EventLoopGroup network;
  /** Runs callers' continuations. A pool that grew with its backlog would bury a starved machine in threads. */
  final Executor callbacks = Executors.newWorkStealingPool(Math.max(Runtime.getRuntime().availableProcessors(), 2));

  Lane(int threads) {
    network = new NioEventLoopGroup(threads, new DefaultThreadFactory("homeward-network", true));
  }

  /** Takes null for a request that no stream carries. */
  static Lane of(Carrier<?, ?> carrier, Message request) {
    if (carrier != null) {
      return carrier.lane;
    }
    return isStop(request) ? STOPS : CALLS;
  }

  /** A stop keeps bets out: it suspends or closes markets, halts them all, or restricts an account. Bets get in until it is decided. */
  private static boolean isStop(Message request) {
    if (request instanceof SetMarketStatusRequest) {
      return ((SetMarketStatusRequest) request).getStatus() != MarketStatus.MARKET_STATUS_OPEN;
    }
    if (request instanceof SetMarketStatusesRequest) {
      return ((SetMarketStatusesRequest) request).getChangesList().stream().anyMatch(Lane::isStop);
    }
    if (request instanceof SetAccountStatusRequest) {
      return ((SetAccountStatusRequest) request).getStatus() != AccountStatus.ACCOUNT_STATUS_OPEN;
    }
    return request instanceof HaltRequest;
  }
}
