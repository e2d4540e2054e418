import com.google.gson.Gson;
import com.kestrelodds.homeward.Cluster;
import com.kestrelodds.homeward.FeedReader;
import com.kestrelodds.homeward.Homeward;
import com.kestrelodds.homeward.HomewardException;
import com.kestrelodds.homeward.InDoubtException;
import com.kestrelodds.homeward.Options;
import com.kestrelodds.homeward.Region;
import com.kestrelodds.homeward.v1.Bet;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.GetBetRequest;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.MarketStatus;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.ReadFeedRequest;
import com.kestrelodds.homeward.v1.ReadMarketRequest;
import com.kestrelodds.homeward.v1.SetMarketStatusRequest;
import com.kestrelodds.homeward.v1.Side;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** Lets bench/sdks, which describes its trials, time this SDK. An instance is one trial, with times in nanoseconds from its start. */
public final class Timer {
  private static final long MILLISECOND = 1_000_000;
  private static Homeward homeward;

  private final long began = System.nanoTime();
  private final String call;
  private final int rate;
  private final int open;
  private final long from;
  private final long until;
  private final AtomicInteger unfinished = new AtomicInteger();
  private final LongStream.Builder waits = LongStream.builder();
  private final LongStream.Builder stops = LongStream.builder();
  private long done;
  private int doubts;
  private int failed;
  private String lastError = "";

  private Timer(String[] words) {
    call = words[0];
    rate = Integer.parseInt(words[1]);
    open = Integer.parseInt(words[2]);
    from = Long.parseLong(words[3]) * MILLISECOND;
    until = from + Long.parseLong(words[4]) * MILLISECOND;
  }

  public static void main(String[] args) throws Exception {
    homeward = new Homeward(Cluster.load(Path.of(args[0])), Options.DEFAULTS.withRegion(Region.NORTH));
    suspend().join();
    System.out.println("{}");
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      System.out.println(new Timer(line.split(" ")).play());
    }
    homeward.close();
  }

  private String play() {
    inThread(call.equals("feed") ? this::readFeed : rate > 0 ? this::offer : this::keepOpen);
    if (open != 1) {
      inThread(this::suspendOften);
    }
    sleepUntil(from);
    double before = cpuSeconds();
    sleepUntil(until);
    double used = cpuSeconds() - before;
    while (unfinished.get() > 0) {
      sleepUntil(now() + MILLISECOND);
    }
    return new Gson().toJson(Map.of("done", done, "waits", waits.build().toArray(), "stops", stops.build().toArray(),
        "cpuSeconds", used, "doubts", doubts, "failed", failed, "lastError", lastError));
  }

  private void inThread(Runnable work) {
    unfinished.incrementAndGet();
    new Thread(() -> {
      work.run();
      unfinished.decrementAndGet();
    }).start();
  }

  private long now() {
    return System.nanoTime() - began;
  }

  private void sleepUntil(long time) {
    while (now() < time) {
      LockSupport.parkNanos(time - now());
    }
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private void offer() {
    for (double due = 0; due < until; due += 1e9 / (rate * Math.min(0.05 + 2 * due / from, 1))) {
      if (due > now()) {
        sleepUntil((long) due + MILLISECOND);
      }
      time(draw(), waits, (long) due, 1, () -> { });
    }
  }

  private void keepOpen() {
    Semaphore slots = new Semaphore(open);
    for (slots.acquireUninterruptibly(); now() < until; slots.acquireUninterruptibly()) {
      long due = now();
      time(draw(), waits, due, 1, slots::release);
    }
  }

  private void suspendOften() {
    for (long due = 0; due < until; due += 100 * MILLISECOND) {
      sleepUntil(due);
      time(suspend(), stops, due, 0, () -> { });
    }
  }

  private void readFeed() {
    for (long askedAt = 0; askedAt < until; askedAt = now()) {
      try (FeedReader feed = homeward.readFeed(ReadFeedRequest.getDefaultInstance())) {
        for (var page = feed.next(); page.isPresent() && askedAt < until; page = feed.next()) {
          note(waits, askedAt, page.get().getRecordsCount());
          askedAt = now();
        }
      } catch (HomewardException | InterruptedException e) {
        fail(e);
      }
    }
  }

  private void time(CompletableFuture<Boolean> isRight, LongStream.Builder into, long due, int count, Runnable then) {
    unfinished.incrementAndGet();
    isRight.whenComplete((right, error) -> {
      if (error == null && right) {
        note(into, due, count);
      } else {
        fail(error == null ? new AssertionError("a wrong answer") : error.getCause());
      }
      then.run();
      unfinished.decrementAndGet();
    });
  }

  private synchronized void note(LongStream.Builder into, long due, int count) {
    long now = now();
    if (due >= from) {
      into.add((now - due) / 1000);
    }
    if (now >= from && now < until) {
      done += count;
    }
  }

  private synchronized void fail(Throwable error) {
    if (error instanceof InDoubtException) {
      doubts++;
    } else {
      failed++;
    }
    lastError = error.toString();
  }

  private CompletableFuture<Boolean> draw() {
    switch (call) {
      case "bet":
        return bet("a" + below(1_000_000));
      case "funded":
        return bet(named(".a", below(100_000)));
      case "lookup":
        var key = GetBetRequest.newBuilder().setMarket(marketBelow(400)).setAccount("a").setRequestId("b" + below(1000)).build();
        return homeward.readAsync(BetServiceGrpc.getGetBetMethod(), key)
            .thenApply(got -> got.getRecord().getRequestId().equals(key.getRequestId()));
      default:
        var read = ReadMarketRequest.newBuilder().setMarket(marketBelow(400)).setLimit(call.equals("page") ? 1000 : 0).build();
        return homeward.readAsync(MarketServiceGrpc.getReadMarketMethod(), read)
            .thenApply(got -> got.getRecordsCount() == read.getLimit() && got.getPosition() > 1000);
    }
  }

  private static CompletableFuture<Boolean> bet(String account) {
    String id = newId();
    long stake = 1 + below(5000);
    var bet = PlaceBetRequest.newBuilder().setMarket(marketBelow(2000)).setAccount(account).setRequestId(id)
        .setBet(Bet.newBuilder().setSelection(1).setSide(Side.SIDE_BACK).setPrice(250).setStake(stake)).build();
    return homeward.placeBetAsync(bet)
        .thenApply(got -> got.getRecord().getRequestId().equals(id) && got.getRecord().getLiability() == stake);
  }

  private static CompletableFuture<Boolean> suspend() {
    var change = SetMarketStatusRequest.newBuilder().setMarket("north.stop").setRequestId(newId())
        .setStatus(MarketStatus.MARKET_STATUS_SUSPENDED).build();
    return homeward.writeAsync(MarketServiceGrpc.getSetMarketStatusMethod(), change).thenApply(got -> got.hasRecord());
  }

  private static String newId() {
    return new UUID(ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong()).toString();
  }

  private static int below(int limit) {
    return ThreadLocalRandom.current().nextInt(limit);
  }

  private static String named(String letter, int i) {
    return (i % 2 == 0 ? "north" : "south") + letter + i;
  }

  private static String marketBelow(int limit) {
    double u = ThreadLocalRandom.current().nextDouble();
    return named(".m", (int) (limit * u * u * u));
  }
}
