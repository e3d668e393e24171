// Edits carts with Lettuce. Usage: Lettuce.java HOST:PORT

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.IntegerOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.time.Duration;
import java.time.Instant;
import java.util.Scanner;
import java.util.UUID;
import java.util.function.Supplier;

public class Lettuce {
  static final ProtocolKeyword CART_ADD = "CART.ADD"::getBytes;

  /** Adds once, however often it is sent. Returns the line's quantity, or null if no owner could say. */
  static Long add(RedisClusterCommands<String, String> store, String cart, String item, long quantity) throws InterruptedException {
    var words = new CommandArgs<>(StringCodec.UTF8).addKey(cart).addValue(item).add(quantity);
    words.add("ID").add(UUID.randomUUID().toString());
    return insist(() -> store.dispatch(CART_ADD, new IntegerOutput<>(StringCodec.UTF8), words));
  }

  /** For commands that are safe to repeat. */
  static <T> T insist(Supplier<T> command) throws InterruptedException {
    var giveUp = Instant.now().plusSeconds(60); // well within the two minutes that an idempotency key is remembered
    while (true) {
      try {
        return command.get();
      } catch (RedisException error) {
        var isFinal = error instanceof RedisCommandExecutionException && !error.getMessage().matches("(UNCONFIRMED|CLUSTERDOWN).*");
        if (isFinal || Instant.now().isAfter(giveUp)) throw error;
        Thread.sleep(200);
      }
    }
  }

  public static void main(String[] args) throws InterruptedException {
    // Its default timeouts are 60 s and 10 s, and each fetch of the map waits that long for a machine that has lost power.
    var node = RedisURI.builder(RedisURI.create("redis://" + args[0])).withTimeout(Duration.ofSeconds(4));
    var socket = SocketOptions.builder().connectTimeout(Duration.ofSeconds(1)).build();
    var refresh = ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofSeconds(10));
    refresh.adaptiveRefreshTriggersTimeout(Duration.ofSeconds(1));
    if (System.getenv("CARTWHEEL_TOKEN") != null) node.withPassword(System.getenv("CARTWHEEL_TOKEN").toCharArray());
    try (var client = RedisClusterClient.create(node.build())) {
      client.setOptions(ClusterClientOptions.builder().socketOptions(socket).topologyRefreshOptions(refresh.build()).build());
      var store = insist(() -> client.connect()).sync();
      for (var input = new Scanner(System.in); input.hasNextLine(); ) {
        var words = input.nextLine().split(" ");
        var cart = words[1];
        switch (words[0]) {
          case "add" -> add(store, cart, words[2], Long.parseLong(words[3]));
          case "set" -> insist(() -> store.hset(cart, words[2], words[3]));
          case "remove" -> insist(() -> store.hdel(cart, words[2]));
          case "clear" -> insist(() -> store.del(cart));
          default -> throw new IllegalArgumentException("not an order: " + words[0]);
        }
        var lines = insist(() -> store.hgetall(cart)).entrySet().stream().map(line -> line.getKey() + "=" + line.getValue());
        System.out.println(String.join(" ", lines.sorted().toList()));
      }
    }
  }
}
