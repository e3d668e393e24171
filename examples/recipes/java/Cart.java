// Edits carts with Jedis. Usage: Cart.java HOST:PORT

import java.time.Instant;
import java.util.Scanner;
import java.util.Set;
import java.util.UUID;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

public class Cart {
  /** Adds once, however often it is sent. Returns the line's quantity, or null if no owner could say. */
  static Long add(UnifiedJedis store, String cart, String item, long quantity) throws InterruptedException {
    var command = new CommandArguments("CART.ADD"::getBytes).key(cart).add(item).add(quantity);
    command.add("ID").add(UUID.randomUUID().toString());
    var giveUp = Instant.now().plusSeconds(60); // well within the two minutes that a key is remembered
    while (true) {
      try {
        return (Long) store.executeCommand(command);
      } catch (JedisException error) {
        var isFinal = error.getClass() == JedisDataException.class && !error.getMessage().startsWith("UNCONFIRMED");
        if (isFinal || Instant.now().isAfter(giveUp)) throw error;
        Thread.sleep(200);
      }
    }
  }

  public static void main(String[] args) throws InterruptedException {
    var config = DefaultJedisClientConfig.builder().password(System.getenv("CARTWHEEL_TOKEN")).build();
    var nodes = Set.of(HostAndPort.from(args[0]));
    try (var store = RedisClusterClient.builder().nodes(nodes).clientConfig(config).build()) {
      for (var input = new Scanner(System.in); input.hasNextLine(); ) {
        var words = input.nextLine().split(" ");
        var cart = words[1];
        switch (words[0]) {
          case "add" -> add(store, cart, words[2], Long.parseLong(words[3]));
          case "set" -> store.hset(cart, words[2], words[3]);
          case "remove" -> store.hdel(cart, words[2]);
          case "clear" -> store.del(cart);
          default -> throw new IllegalArgumentException("not an order: " + words[0]);
        }
        var lines = store.hgetAll(cart).entrySet().stream().map(line -> line.getKey() + "=" + line.getValue());
        System.out.println(String.join(" ", lines.sorted().toList()));
      }
    }
  }
}
