import com.google.protobuf.Timestamp;
import com.kestrelodds.homeward.Cluster;
import com.kestrelodds.homeward.FeedReader;
import com.kestrelodds.homeward.Homeward;
import com.kestrelodds.homeward.HomewardException;
import com.kestrelodds.homeward.InDoubtException;
import com.kestrelodds.homeward.Key;
import com.kestrelodds.homeward.Options;
import com.kestrelodds.homeward.Region;
import com.kestrelodds.homeward.v1.AccountStatus;
import com.kestrelodds.homeward.v1.AmendMarketRequest;
import com.kestrelodds.homeward.v1.Bet;
import com.kestrelodds.homeward.v1.BetServiceGrpc;
import com.kestrelodds.homeward.v1.CancelBetRequest;
import com.kestrelodds.homeward.v1.CreateMarketsRequest;
import com.kestrelodds.homeward.v1.DepositRequest;
import com.kestrelodds.homeward.v1.Entry;
import com.kestrelodds.homeward.v1.EntryReceipt;
import com.kestrelodds.homeward.v1.GetBetRequest;
import com.kestrelodds.homeward.v1.HaltRequest;
import com.kestrelodds.homeward.v1.LimitKind;
import com.kestrelodds.homeward.v1.LimitPeriod;
import com.kestrelodds.homeward.v1.Market;
import com.kestrelodds.homeward.v1.MarketServiceGrpc;
import com.kestrelodds.homeward.v1.MarketStatus;
import com.kestrelodds.homeward.v1.PayOutRequest;
import com.kestrelodds.homeward.v1.PlaceBetRequest;
import com.kestrelodds.homeward.v1.ReadAccountRequest;
import com.kestrelodds.homeward.v1.ReadFeedRequest;
import com.kestrelodds.homeward.v1.ReadFeedResponse;
import com.kestrelodds.homeward.v1.ReadMarketRequest;
import com.kestrelodds.homeward.v1.Receipt;
import com.kestrelodds.homeward.v1.Record;
import com.kestrelodds.homeward.v1.ReleaseBetRequest;
import com.kestrelodds.homeward.v1.ReleaseCause;
import com.kestrelodds.homeward.v1.ReversePayoutRequest;
import com.kestrelodds.homeward.v1.SetAccountLimitRequest;
import com.kestrelodds.homeward.v1.SetAccountStatusRequest;
import com.kestrelodds.homeward.v1.SetMarketStatusRequest;
import com.kestrelodds.homeward.v1.SetMarketStatusesRequest;
import com.kestrelodds.homeward.v1.Side;
import com.kestrelodds.homeward.v1.WithdrawRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Lets the scenarios in test/integration/sdks, which describe its commands, drive this SDK. */
public final class Driver {
  private static final Map<String, Key> DOUBTS = new ConcurrentHashMap<>();
  private static final CountDownLatch GO_ON = new CountDownLatch(1);

  private final Homeward homeward;

  private Driver(Homeward homeward) {
    this.homeward = homeward;
  }

  public static void main(String[] args) throws IOException {
    Options options = Options.DEFAULTS.withRegion(args.length > 1 ? Region.valueOf(args[1].toUpperCase(Locale.ROOT)) : null);
    if (System.getenv("MAX_IN_FLIGHT") != null) {
      options = options.withMaxInFlight(Integer.parseInt(System.getenv("MAX_IN_FLIGHT")));
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try (Homeward homeward = new Homeward(Cluster.load(Path.of(args[0])), options)) {
      Driver driver = new Driver(homeward);
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines()
          .forEach(line -> driver.answer(line.split(" ", -1), threads));
    }
    threads.shutdown();
  }

  /** Commands that come by the thousand take no thread. Every other has one, and uses the methods that block. */
  private void answer(String[] words, ExecutorService threads) {
    CompletableFuture<String> answer;
    switch (words[1]) {
      case "place":
        Key key = key(words);
        PlaceBetRequest bet = PlaceBetRequest.newBuilder().setMarket(key.market()).setAccount(key.account()).setRequestId(key.requestId())
            .setBet(Bet.newBuilder().setSelection(1).setSide(Side.SIDE_BACK).setPrice(250).setStake(Long.parseLong(words[6]))).build();
        answer = patient(words).placeBetAsync(bet).thenApply(placed -> describe(placed.getRecord()));
        break;
      case "resolve":
        answer = patient(words).resolveBetAsync(key(words)).thenApply(resolved -> describe(resolved.getRecord()));
        break;
      case "get":
        GetBetRequest lookup = GetBetRequest.newBuilder().setMarket(words[3]).setAccount(words[4]).setRequestId(words[5]).build();
        boolean ofAFlood = System.getenv("MAX_IN_FLIGHT") != null;
        answer = ofAFlood ? patient(words).readAsync(BetServiceGrpc.getGetBetMethod(), lookup).thenApply(got -> describe(got.getRecord()))
            : obeyInThread(words, threads);
        break;
      case "escrow":
        ReadMarketRequest read = ReadMarketRequest.newBuilder().setMarket(key(words).market()).build();
        answer = patient(words).readAsync(MarketServiceGrpc.getReadMarketMethod(), read).thenApply(got -> "escrow " + got.getEscrow());
        break;
      default:
        answer = obeyInThread(words, threads);
    }
    answer.exceptionally(error -> describeError(error.getCause())).thenAccept(text -> say(words[0], text));
  }

  private CompletableFuture<String> obeyInThread(String[] words, ExecutorService threads) {
    return CompletableFuture.supplyAsync(() -> {
      try {
        return obey(words);
      } catch (InDoubtException | HomewardException | InterruptedException e) {
        return describeError(e);
      }
    }, threads);
  }

  private static SetMarketStatusRequest suspension(String[] words) {
    return SetMarketStatusRequest.newBuilder().setMarket(words[3]).setRequestId(words[5]).setStatus(MarketStatus.MARKET_STATUS_SUSPENDED)
        .build();
  }

  /** The SDK has threads of its own, so this only competes with them. */
  private static void beBusy() {
    Thread work = new Thread(() -> {
      while (true) {
        Thread.onSpinWait();
      }
    });
    work.setDaemon(true);
    work.start();
  }

  private static CreateMarketsRequest creation(String[] words) {
    CreateMarketsRequest.Builder list = CreateMarketsRequest.newBuilder();
    for (String id : key(words).market().split(",")) {
      list.addMarkets(Market.newBuilder().setId(id).setSelections(2));
    }
    return list.build();
  }

  private String obey(String[] words) throws InDoubtException, HomewardException, InterruptedException {
    switch (words[1]) {
      case "get":
        return describe(patient(words).getBet(key(words)).getRecord());
      case "remaining":
        return "remaining " + patient(words).getRemaining(key(words)).getRemaining();
      case "cancel":
      case "release":
      case "payout":
      case "reverse":
      case "amend":
        return describe(writeLater(words[1], patient(words), key(words), Long.parseLong(words[6])).getRecord());
      case "settle":
        return describe(patient(words).resolveBet(DOUBTS.get(key(words).requestId())).getRecord());
      case "deposit":
      case "withdraw":
      case "exclude":
      case "exclude-until":
      case "limit":
      case "settle-entry":
        return describe(writeEntry(words[1], patient(words), key(words), Long.parseLong(words[6])).getEntry());
      case "balance":
      case "newest":
        ReadAccountRequest read = ReadAccountRequest.newBuilder().setAccount(words[4]).setNewestFirst(words[1].equals("newest")).build();
        return "balance " + patient(words).readAccount(read).getBalance();
      case "create":
        patient(words).write(MarketServiceGrpc.getCreateMarketsMethod(), creation(words));
        return "created";
      case "suspend":
        return describe(patient(words).write(MarketServiceGrpc.getSetMarketStatusMethod(), suspension(words)).getRecord());
      case "suspend-many":
        SetMarketStatusesRequest changes = SetMarketStatusesRequest.newBuilder().addChanges(suspension(words)).build();
        patient(words).write(MarketServiceGrpc.getSetMarketStatusesMethod(), changes);
        return "suspended";
      case "be-busy":
        beBusy();
        return "busy";
      case "go-on":
        GO_ON.countDown();
        return "going";
      case "halt":
        patient(words).write(MarketServiceGrpc.getHaltMethod(), HaltRequest.newBuilder().setHalt("storm").build());
        return "halted";
      case "create-as-read":
        patient(words).read(MarketServiceGrpc.getCreateMarketsMethod(), creation(words));
        return "created";
      case "read":
      case "read-pausing":
      case "follow":
      case "follow-all":
        return readFeed(words);
      case "close":
        homeward.close();
        return "closed";
      default:
        throw new IllegalArgumentException("unknown command " + words[1]);
    }
  }

  private static Receipt writeLater(String verb, Homeward client, Key key, long amount) throws InDoubtException, HomewardException {
    String id = key.requestId();
    switch (verb) {
      case "cancel":
        return client.cancelBet(
            CancelBetRequest.newBuilder().setMarket(key.market()).setAccount(key.account()).setRequestId(id).setBetRequestId(id).build());
      case "release":
        ReleaseBetRequest.Builder release = ReleaseBetRequest.newBuilder().setMarket(key.market()).setAccount(key.account())
            .setRequestId(id).setBetRequestId(id.split(":")[0]).setCause(ReleaseCause.RELEASE_CAUSE_VOID);
        return client.releaseBet((amount == 0 ? release : release.setAmount(amount)).build());
      case "payout":
        return client.payOut(
            PayOutRequest.newBuilder().setMarket(key.market()).setAccount(key.account()).setRequestId(id).setAmount(amount).build());
      case "reverse":
        return client.reversePayout(ReversePayoutRequest.newBuilder().setMarket(key.market()).setAccount(key.account())
            .setRequestId(id).setPayoutRequestId(id.split(":")[0]).build());
      default:
        return client.amendMarket(
            AmendMarketRequest.newBuilder().setMarket(key.market()).setRequestId(id).setMarketVersion(1).setMaxStake(amount).build());
    }
  }

  private static EntryReceipt writeEntry(String verb, Homeward client, Key key, long amount) throws InDoubtException, HomewardException {
    String id = key.requestId();
    switch (verb) {
      case "deposit":
        return client.deposit(DepositRequest.newBuilder().setAccount(key.account()).setRequestId(id).setAmount(amount).build());
      case "withdraw":
        return client.withdraw(WithdrawRequest.newBuilder().setAccount(key.account()).setRequestId(id).setAmount(amount).build());
      case "limit":
        return client.setAccountLimit(SetAccountLimitRequest.newBuilder().setAccount(key.account()).setRequestId(id)
            .setKind(LimitKind.LIMIT_KIND_DEPOSIT).setPeriod(LimitPeriod.LIMIT_PERIOD_DAY).setAmount(amount).build());
      case "exclude":
        return client.setAccountStatus(SetAccountStatusRequest.newBuilder().setAccount(key.account()).setRequestId(id)
            .setStatus(AccountStatus.ACCOUNT_STATUS_EXCLUDED).build());
      case "exclude-until":
        return client.setAccountStatus(SetAccountStatusRequest.newBuilder().setAccount(key.account()).setRequestId(id)
            .setStatus(AccountStatus.ACCOUNT_STATUS_EXCLUDED).setUntil(Timestamp.newBuilder().setSeconds(1L << 32)).build());
      default:
        return client.resolveEntry(DOUBTS.get(id));
    }
  }

  private Homeward patient(String[] words) {
    return homeward.withPatience(Duration.ofMillis(Long.parseLong(words[2])));
  }

  private static Key key(String[] words) {
    return new Key(words[3], words[4], words[5]);
  }

  private String readFeed(String[] words) throws HomewardException, InterruptedException {
    boolean all = words[1].equals("follow-all");
    ReadFeedRequest request =
        ReadFeedRequest.newBuilder().setAfter(words[2]).setFollow(words[1].startsWith("follow")).setAllKinds(all).setEntries(all).build();
    try (FeedReader feed = homeward.readFeed(request)) {
      for (Optional<ReadFeedResponse> page = feed.next(); page.isPresent(); page = feed.next()) {
        page.get().getRecordsList().forEach(record -> say(words[0], describe(record)));
        page.get().getEntriesList().forEach(entry -> say(words[0], describe(entry)));
        page.get().getBooksList().forEach(books -> say(words[0], "books " + books.getShard()));
        say(words[0], "cursor " + page.get().getCursor());
        if (words[1].equals("read-pausing")) {
          GO_ON.await();
        }
      }
    }
    return "end";
  }

  private static String describe(Record record) {
    String outcome = record.getOutcome().name().substring("OUTCOME_".length());
    return "record " + Key.of(record) + " " + outcome + " " + record.getPosition() + " " + record.getLiability();
  }

  private static String describe(Entry entry) {
    String outcome = entry.getOutcome().name().substring("OUTCOME_".length());
    return "entry " + Key.of(entry) + " " + outcome + " " + entry.getPosition() + " " + entry.getBalance();
  }

  private static String describeError(Throwable error) {
    if (error instanceof InDoubtException) {
      Key key = ((InDoubtException) error).key();
      DOUBTS.put(key.requestId(), key);
      return "doubt " + key;
    }
    if (error instanceof HomewardException) {
      return "error " + ((HomewardException) error).failure().name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
    return error.toString();
  }

  private static void say(String id, String text) {
    System.out.print(id + " " + text + "\n");
  }
}
